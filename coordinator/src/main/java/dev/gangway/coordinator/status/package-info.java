/** Describes the cluster and its jobs from the committed metadata, and records incidents. */
package dev.gangway.coordinator.status;
