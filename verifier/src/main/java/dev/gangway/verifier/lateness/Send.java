package dev.gangway.verifier.lateness;

/**
 * An acknowledged record, as its application saw it.
 *
 * @param isCopy whether the application had already sent this event
 * @param readyTimeMs when the application would have passed the record to its client, had the client never blocked it
 * @param idleSinceMs the producer's last send before it was idle or stopped, or 0 before its first send
 * @param activeSinceMs when the producer started or resumed sending after {@code idleSinceMs}
 * @param isFirst whether the record was ready before the partition's first acknowledgement since {@code activeSinceMs}
 */
public record Send(
        int partition,
        long offset,
        int producer,
        String eventId,
        boolean isCopy,
        long eventTimeMs,
        long readyTimeMs,
        long appendTimeMs,
        long idleSinceMs,
        long activeSinceMs,
        boolean isFirst) {
    /** Returns the send of a new event by a producer that is never idle. */
    public static Send createContinuousSend(
            int partition, long offset, int producer, long eventTimeMs, long readyTimeMs, long appendTimeMs) {
        return new Send(partition, offset, producer, "", false, eventTimeMs, readyTimeMs, appendTimeMs, 0, 0, false);
    }

    static Send parseFields(String[] fields) {
        return new Send(
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                Integer.parseInt(fields[3]),
                fields[4],
                fields[5].equals("1"),
                Long.parseLong(fields[6]),
                Long.parseLong(fields[7]),
                Long.parseLong(fields[8]),
                Long.parseLong(fields[9]),
                Long.parseLong(fields[10]),
                fields[11].equals("1"));
    }

    /** Returns the line of the send record, without a line separator. */
    public String formatLine() {
        return "send," + partition + "," + offset + "," + producer + "," + eventId + "," + (isCopy ? 1 : 0) + ","
                + eventTimeMs + "," + readyTimeMs + "," + appendTimeMs + "," + idleSinceMs + "," + activeSinceMs + ","
                + (isFirst ? 1 : 0);
    }

    public String describeDelays() {
        return "producer=" + producer + " partition=" + partition + " offset=" + offset + " event_time=" + eventTimeMs
                + ": ready after " + (readyTimeMs - eventTimeMs) + " ms, appended after " + (appendTimeMs - eventTimeMs)
                + " ms";
    }

    Send withReadyTime(long newReadyTimeMs) {
        return new Send(
                partition,
                offset,
                producer,
                eventId,
                isCopy,
                eventTimeMs,
                newReadyTimeMs,
                appendTimeMs,
                idleSinceMs,
                activeSinceMs,
                isFirst);
    }
}
