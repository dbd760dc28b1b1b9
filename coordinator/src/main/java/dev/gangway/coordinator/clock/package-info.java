/** The time and timers of one leader term, and the maximum of recent samples. */
package dev.gangway.coordinator.clock;
