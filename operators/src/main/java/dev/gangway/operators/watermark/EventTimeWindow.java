package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;

/** The last 16 event times of a sequence, in order of arrival. */
final class EventTimeWindow {
    /** Fewer records than this confirm no time. */
    static final int MIN_QUORUM_COUNT = 4;

    /** A power of two. If 3% of the times are outliers, half of a full window is so once in 10^8 windows. */
    static final int CAPACITY = 16;

    private final long[] timesMs = new long[CAPACITY];
    private long addedCount;

    void addTime(long timeMs) {
        timesMs[(int) addedCount++ & (CAPACITY - 1)] = timeMs;
    }

    void clearTimes() {
        addedCount = 0;
    }

    int getCount() {
        return (int) Math.min(addedCount, CAPACITY);
    }

    /** {@code index} 0 is the earliest arrival. */
    long getTimeMs(int index) {
        return timesMs[(int) (addedCount - getCount() + index) & (CAPACITY - 1)];
    }

    /** The number of records that must agree: half of the window, and at least {@link #MIN_QUORUM_COUNT}. */
    int getQuorumCount() {
        return Math.max(MIN_QUORUM_COUNT, getCount() / 2);
    }

    boolean hasQuorum() {
        return addedCount >= MIN_QUORUM_COUNT;
    }

    /** The largest time that a quorum has reached, or the smallest time without a quorum. The window must not be empty. */
    long findMedianMs() {
        int requiredCount = Math.min(getCount(), getQuorumCount());
        long medianMs = Long.MIN_VALUE;
        for (int index = 0; index < getCount(); index++) {
            if (timesMs[index] > medianMs && countTimesFrom(timesMs[index]) >= requiredCount) {
                medianMs = timesMs[index];
            }
        }
        return medianMs;
    }

    /** Whether at least a quarter of the times, and two, are over {@code toleranceMs} before the time that arrived before them. */
    boolean isUnordered(long toleranceMs) {
        int descentCount = 0;
        for (int index = 1; index < getCount(); index++) {
            descentCount += getTimeMs(index) < getTimeMs(index - 1) - toleranceMs ? 1 : 0;
        }
        return descentCount >= Math.max(2, getCount() / 4);
    }

    /** Both bounds are exclusive. */
    boolean hasTimeBetween(long lowerMs, long upperMs) {
        return countTimesFrom(lowerMs + 1) > countTimesFrom(upperMs);
    }

    int countTimesFrom(long minTimeMs) {
        int count = 0;
        for (int index = 0; index < getCount(); index++) {
            count += timesMs[index] >= minTimeMs ? 1 : 0;
        }
        return count;
    }

    void writeState(ByteWriter output, long clockMs) {
        output.writeByte(getCount());
        for (int index = 0; index < getCount(); index++) {
            output.writeZigzag(clockMs - getTimeMs(index));
        }
    }

    void readState(ByteReader input, long clockMs) {
        for (int count = input.readByte(); count > 0; count--) {
            addTime(clockMs - input.readZigzag());
        }
    }
}
