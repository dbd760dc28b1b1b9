/** Builds the metadata changes by which a job stops, switches its definition or bootstraps added stages. */
package dev.gangway.coordinator.lifecycle;
