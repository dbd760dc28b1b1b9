package dev.gangway.protocol.log;

/**
 * A replicated fact of an input shard that watermarks depend on. It follows every batch with an append time below
 * {@code timeMs} and precedes all others.
 *
 * @param sinceMs for {@code OUTAGE}, the shard's clock before it. No reader ever saw a clock between the two times
 * @param producerId for {@code PRODUCER_CLOSED}
 */
public record LogEvent(Kind kind, long timeMs, long sinceMs, long producerId) {
    public enum Kind {
        /**
         * Producers may have been unable to append, to this shard or to another one: a leader change, a pause, a
         * stalled disk, an unreachable log node or a refusal for space. Repeated at least every 200 ms while the cause
         * lasts.
         */
        OUTAGE,
        /** The producer closed its connection after it had received every acknowledgement. */
        PRODUCER_CLOSED
    }
}
