package promisecheck;

/** One call of {@code send} and its result. */
final class SentRecord {
    final Event event;
    final int producerIndex;
    /** Whether the event time is the scheduled send time, as opposed to a copy or a deliberately wrong time. */
    final boolean isOnSchedule;

    final long sendTime = System.currentTimeMillis();
    /** When the record would have been passed to the producer, had the producer never blocked. */
    long readyTime;

    long acknowledgementTime;
    long appendTime;
    int partition;
    long offset = -1;

    SentRecord(Event event, int producerIndex, boolean isOnSchedule) {
        this.event = event;
        this.producerIndex = producerIndex;
        this.isOnSchedule = isOnSchedule;
    }

    @Override
    public String toString() {
        return "producer=%d partition=%d offset=%d event_time=%d, sent %+d, appended %+d, acknowledged %+d ms"
                .formatted(
                        producerIndex,
                        partition,
                        offset,
                        event.eventTime(),
                        sendTime - event.eventTime(),
                        appendTime - event.eventTime(),
                        acknowledgementTime - event.eventTime());
    }
}
