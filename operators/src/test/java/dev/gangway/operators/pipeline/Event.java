package dev.gangway.operators.pipeline;

/** A classified input record. Every window stage uses {@code key}; a malformed record has only a position. */
record Event(String id, String key, long eventTime, long effectiveTime, int partition, long offset, boolean malformed) {
    static Event createOnTime(String id, String key, long time) {
        return new Event(id, key, time, time, 0, 0, false);
    }

    boolean isLate() {
        return eventTime < effectiveTime;
    }

    String formatValue() {
        return id + "@" + partition + ":" + offset;
    }
}
