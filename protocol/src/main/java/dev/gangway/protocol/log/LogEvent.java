package dev.gangway.protocol.log;

/**
 * A replicated fact of an input shard that watermarks depend on. It follows every batch with an append time below
 * {@code timeMs} and precedes all others.
 *
 * @param sinceMs except for {@code PRODUCER_CLOSED}, the shard's clock before it. No reader ever saw a clock between
 *     the two times
 * @param producerId except for {@code OUTAGE}
 */
public record LogEvent(Kind kind, long timeMs, long sinceMs, long producerId) {
    /** A producer that appends nothing to a shard for longer than this is paused there. */
    public static final long PAUSE_THRESHOLD_MS = 30;

    public enum Kind {
        /**
         * Producers may have been unable to append, to this shard or to another one: a leader change, a pause, a
         * stalled disk, an unreachable log node or a refusal for space. Repeated at least every 200 ms while the cause
         * lasts.
         */
        OUTAGE,
        /** The producer closed its connection after it had received every acknowledgement. */
        PRODUCER_CLOSED,
        /** The first pause of the producer after a batch with {@link RecordBatches#SPARSE_PRODUCER_FLAG}. */
        PRODUCER_PAUSED,
        /** The producer appended such a batch at {@code sinceMs}, its first since a pause. */
        PRODUCER_RESUMED
    }
}
