package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerIntervals.REGULAR_GAP_MS;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.Watermarks;

/**
 * The event time that one producer has reached in one partition. While its records arrive promptly, that is its newest
 * one, since the log's clock bounds the watermark anyway. After an old record or a long gap, it is the median of its
 * latest records, so that neither resent duplicates nor event times that are ahead move it. That trails by up to eight
 * records, so a producer that is only slightly behind also advances with the clock, as far as its last record.
 * journal/decisions/producer-position.md has the alternatives.
 */
final class ProducerPosition {
    private static final long NONE = Watermarks.MIN;

    /** How much one unconfirmed record can reduce the producer's delay: less than ordinary disorder leaves of 50 ms. */
    private static final long MAX_CATCH_UP_MS = 20;

    /** The event times since the producer was last current. */
    private final EventTimeWindow window = new EventTimeWindow();

    private long confirmedMs = NONE;
    private long lastAppendMs;
    private boolean current;

    /** The number of consecutive prompt records at the end of {@link #window}. */
    private int promptCount;

    /** Whether the previous batch ended with an event time after its append time. */
    private boolean clockAhead;

    /** Whether the producer's latest records arrived promptly. */
    boolean isCurrent() {
        return current;
    }

    /** At most the last append time. It decreases only before the producer's first records have confirmed it. */
    long getTimeMs() {
        return confirmedMs != NONE || window.getCount() == 0
                ? confirmedMs
                : Math.min(lastAppendMs, window.findMedianMs());
    }

    /** The number of records since the producer was last current, up to the size of the median's window. */
    int getUnconfirmedCount() {
        return window.getCount();
    }

    /** Whether those records are too unordered for a backlog, which a client sends in the order of its creation. */
    boolean isUnordered(long maxAgeMs) {
        return window.isUnordered(maxAgeMs);
    }

    void resetPosition() {
        window.clearTimes();
        confirmedMs = NONE;
        current = false;
        promptCount = 0;
    }

    /**
     * @param maxAgeMs a record is prompt if it is at most this much older than its append time
     * @param isIdleGap whether the producer is known to have had no record for the partition since its previous batch
     */
    void observeBatch(BatchSummary batch, long maxAgeMs, boolean isIdleGap) {
        if (!batch.usesMedian()) {
            acceptTime(batch.getNewestTimeMs(), batch.getAppendTimeMs());
            return;
        }
        EventTimeWindow times = batch.getLatestTimes();
        long appendTimeMs = batch.getAppendTimeMs();
        if (times.getCount() == 0) {
            return;
        }
        if (appendTimeMs - lastAppendMs > LONG_GAP_MS && !isIdleGap) {
            current = false;
            promptCount = 0;
        }
        long lastTimeMs = times.getTimeMs(times.getCount() - 1);
        boolean isOutlier =
                !clockAhead && batch.getNewestTimeMs() == appendTimeMs && lastTimeMs > appendTimeMs + REGULAR_GAP_MS;
        clockAhead = lastTimeMs > appendTimeMs;
        if (isOutlier) {
            return;
        }
        if (current
                && (batch.getDelayMs() <= maxAgeMs || !times.hasTimeBetween(confirmedMs, appendTimeMs - maxAgeMs))) {
            acceptTime(batch.getNewestTimeMs(), appendTimeMs);
        } else {
            addTimes(batch, maxAgeMs);
        }
    }

    private void addTimes(BatchSummary batch, long maxAgeMs) {
        long gapMs = batch.getAppendTimeMs() - lastAppendMs;
        current = false;
        lastAppendMs = batch.getAppendTimeMs();
        EventTimeWindow times = batch.getLatestTimes();
        long lastTimeMs = confirmedMs;
        for (int index = 0; index < times.getCount(); index++) {
            long timeMs = times.getTimeMs(index);
            if (timeMs >= confirmedMs - maxAgeMs) {
                window.addTime(timeMs);
                promptCount = timeMs >= lastAppendMs - maxAgeMs ? promptCount + 1 : 0;
                lastTimeMs = timeMs > confirmedMs && timeMs <= batch.getNewestTimeMs() ? timeMs : lastTimeMs;
            }
        }
        if (gapMs <= LONG_GAP_MS && lastAppendMs - confirmedMs <= maxAgeMs + LONG_GAP_MS) {
            confirmedMs = Math.min(lastTimeMs, confirmedMs + gapMs + MAX_CATCH_UP_MS);
        }
        if (promptCount >= window.getQuorumCount()) {
            acceptTime(batch.getNewestTimeMs(), lastAppendMs);
        } else if (window.hasQuorum()) {
            confirmedMs = Math.max(confirmedMs, Math.min(lastAppendMs, window.findMedianMs()));
        }
    }

    /** Makes the producer current at {@code timeMs}. Release 0.3.0 did so for every batch. */
    void acceptTime(long timeMs, long appendTimeMs) {
        confirmedMs = Math.max(confirmedMs, timeMs);
        lastAppendMs = appendTimeMs;
        current = true;
        promptCount = 0;
        window.clearTimes();
    }

    void writeState(ByteWriter output, long clockMs) {
        output.writeByte(promptCount << 2 | (clockAhead ? 2 : 0) | (current ? 1 : 0));
        ProducerHold.writeTime(output, confirmedMs, clockMs);
        output.writeZigzag(clockMs - lastAppendMs);
        window.writeState(output, clockMs);
    }

    void readState(ByteReader input, long clockMs) {
        int bits = input.readByte();
        promptCount = bits >> 2;
        clockAhead = (bits & 2) != 0;
        current = (bits & 1) != 0;
        confirmedMs = ProducerHold.readTime(input, clockMs);
        lastAppendMs = clockMs - input.readZigzag();
        window.readState(input, clockMs);
    }
}
