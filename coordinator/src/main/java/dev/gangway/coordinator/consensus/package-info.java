/** The replicated metadata log on Apache Ratis, and its recovery from empty, old or damaged directories. */
package dev.gangway.coordinator.consensus;
