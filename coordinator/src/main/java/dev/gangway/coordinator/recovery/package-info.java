/** Builds the commands with which shards, jobs and the metadata continue after a loss of data. */
package dev.gangway.coordinator.recovery;
