/** The rules and metadata changes for new, updated, chained and continued jobs. */
package dev.gangway.coordinator.update;
