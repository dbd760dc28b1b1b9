/** Drives the attempts of jobs: deploys them, commits their epochs and detects stalls. */
package dev.gangway.coordinator.execution;
