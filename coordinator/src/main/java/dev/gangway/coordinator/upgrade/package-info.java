/** Upgrades or repairs the jobs and metadata that earlier releases stored. */
package dev.gangway.coordinator.upgrade;
