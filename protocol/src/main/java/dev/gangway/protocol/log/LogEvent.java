package dev.gangway.protocol.log;

/**
 * A replicated fact of an input shard that watermarks depend on. It follows every batch with an append time below
 * {@code timeMs} and precedes all others.
 *
 * @param sinceMs except for {@code PRODUCER_CLOSED}, the shard's clock before it. No reader ever saw a clock between
 *     the two times
 * @param value an encoded {@link FaultReport} for {@code FAULTS}, and otherwise a producer id or -1
 */
public record LogEvent(Kind kind, long timeMs, long sinceMs, long value) {
    public enum Kind {
        /** The first event of each term, and each change of the topic's faults. */
        FAULTS,
        /** The producer closed its connection after it had received every acknowledgement. */
        PRODUCER_CLOSED,
        /** Stored by releases 0.1.0 and 0.2.0 only: producers may have been unable to append. */
        OUTAGE,
        /** The first pause of the producer after a batch with {@link RecordBatches#CONTINUOUS_PRODUCER_FLAG}. */
        PRODUCER_PAUSED,
        /** The producer appended such a batch at {@code sinceMs}, its first since a pause. */
        PRODUCER_RESUMED
    }
}
