/** Decides when jobs start, restart, move and switch their definition. */
package dev.gangway.coordinator.scheduling;
