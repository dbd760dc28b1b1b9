package dev.gangway.operators.event;

/** The outgoing edges of a producer of events. They derive each receiver's record and key group from the event. */
public interface EventEdge {
    /**
     * {@code array} has a record of {@link EventRecords} from {@code record} to {@code end}.
     *
     * @return the offset of the record's part that the edges did not use, which is the event's value or nothing
     */
    int routeEvent(byte[] array, int record, int end);

    /** Routes the buffered records. Call it before each barrier. */
    default void flushRecords() {}

    /** The largest distance of a late event that it has reported behind the event's watermark, or 0. */
    default long getMaxLatenessMs() {
        return 0;
    }
}
