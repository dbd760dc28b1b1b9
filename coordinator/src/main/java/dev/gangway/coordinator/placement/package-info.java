/** Allocates slots to jobs, and assigns tasks, key groups and standbys to members. */
package dev.gangway.coordinator.placement;
