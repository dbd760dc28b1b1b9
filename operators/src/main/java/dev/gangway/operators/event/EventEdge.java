package dev.gangway.operators.event;

/** The outgoing edges of a producer of events. They derive each receiver's record and key group from the event. */
public interface EventEdge {
    /** {@code array} has consecutive {@link EventRecords}. Record i starts at {@code offsets[i]}, and ends where the next starts. */
    void routeEvents(byte[] array, int[] offsets, int recordCount);

    /** Routes the buffered records. Call it before each barrier. */
    default void flushRecords() {}

    /** The largest distance of a late event that it has reported behind the event's watermark, or 0. */
    default long getMaxLatenessMs() {
        return 0;
    }
}
