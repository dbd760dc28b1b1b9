/** The log's clock: the median of the log nodes' clocks, without their transient steps. */
package dev.gangway.log.clock;
