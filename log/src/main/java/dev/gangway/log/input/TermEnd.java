package dev.gangway.log.input;

import dev.gangway.log.fault.ProducerMonitor;

/**
 * What the leader of an input shard knows beyond its entries, at a planned end of its term.
 *
 * @param clockMs the clock of its last entry
 * @param readClockMs at least every read clock that it has stored or served
 */
public record TermEnd(long clockMs, long readClockMs, ProducerMonitor producers) {}
