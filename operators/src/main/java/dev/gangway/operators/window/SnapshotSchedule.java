package dev.gangway.operators.window;

import dev.gangway.protocol.job.JobSpec;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a key group takes a snapshot. The next is due when a restore would read a few times more changelog than snapshot, or
 * before retention makes the last one useless. None is written while the whole window's changelog is only a few times larger: it would
 * save a restore little, and the log keeps those of a whole window.
 */
public final class SnapshotSchedule {
    /** A snapshot is written only if the changelog of the largest window exceeds this many times its size. */
    public static final int MIN_WINDOW_FACTOR = 8;

    /** The changelog that a restore reads is at most 3 to 5 times the snapshot. It varies, so that key groups take turns. */
    private static final double MIN_REPLAY_FACTOR = 3;

    /** Multiplies that while the window adds history without rows, since a restore then delays no row for much longer. */
    private static final double HISTORY_REPLAY_FACTOR = 4;

    private static final double GOLDEN_RATIO = 0.618;

    enum Action {
        NONE,
        /** Encode a snapshot only to learn its size. */
        MEASURE,
        WRITE
    }

    private final long largestSizeMs;
    private final long intervalMs;
    private final double replayFactor;

    /** What {@link #appliedBytes} was at some times, {@link #intervalMs} apart. The first is at or before the window's start. */
    private final TreeMap<Long, Long> appliedBytesByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private long appliedBytes;

    /** Of the last snapshot that was started or loaded. */
    private long windowEnd = Long.MIN_VALUE;

    private long horizon = Long.MIN_VALUE;

    /** The changelog that has been applied or read back since then. */
    private long replayBytes;

    /** Of the last snapshot that was encoded or loaded. */
    private long measuredWindowEnd = Long.MIN_VALUE;

    private double bytesPerItem;

    SnapshotSchedule(JobSpec.Window window, int keyGroup) {
        largestSizeMs = window.findLargestSizeMs();
        intervalMs = computeIntervalMs(window);
        replayFactor = MIN_REPLAY_FACTOR + 2 * (keyGroup * GOLDEN_RATIO % 1);
    }

    /** A snapshot is due after this time, whatever has changed. */
    public static long computeIntervalMs(JobSpec.Window window) {
        return window.computeMaxSnapshotAgeMs() / 2;
    }

    void countAppliedBytes(long byteCount) {
        appliedBytes += byteCount;
        replayBytes += byteCount;
    }

    void countReadBytes(long byteCount) {
        replayBytes += byteCount;
    }

    /** The applied entries are below {@code endTime}. */
    void advanceTime(long endTime, long newHorizon) {
        if (endTime > appliedBytesByTime.lastKey() + intervalMs) {
            appliedBytesByTime.put(endTime, appliedBytes);
            appliedBytesByTime.headMap(findWindowStartTime(newHorizon)).clear();
        }
    }

    private long findWindowStartTime(long newHorizon) {
        Long time = appliedBytesByTime.floorKey(newHorizon - largestSizeMs);
        return time == null ? appliedBytesByTime.firstKey() : time;
    }

    /** {@code itemCount} is the number of keys and pairs now. */
    Action chooseAction(long newWindowEnd, long newHorizon, long itemCount, long minReplayBytes) {
        double expectedBytes = bytesPerItem * (double) itemCount;
        double factor = newWindowEnd < newHorizon ? HISTORY_REPLAY_FACTOR * replayFactor : replayFactor;
        boolean isDue = horizon < newHorizon - intervalMs
                || (replayBytes > minReplayBytes && (double) replayBytes > factor * expectedBytes);
        if (!isDue || newWindowEnd <= windowEnd) {
            return Action.NONE;
        } else if (measuredWindowEnd < newWindowEnd - largestSizeMs) {
            return Action.MEASURE;
        }
        long windowBytes = appliedBytes - appliedBytesByTime.getOrDefault(findWindowStartTime(newHorizon), 0L);
        return (double) windowBytes > MIN_WINDOW_FACTOR * expectedBytes ? Action.WRITE : Action.NONE;
    }

    void recordStart(long newWindowEnd, long newHorizon) {
        windowEnd = newWindowEnd;
        horizon = newHorizon;
        replayBytes = 0;
    }

    /** Makes another snapshot due. */
    void recordCancellation() {
        recordStart(Long.MIN_VALUE, Long.MIN_VALUE);
    }

    void recordSize(long snapshotWindowEnd, long byteCount, long itemCount) {
        measuredWindowEnd = snapshotWindowEnd;
        bytesPerItem = (double) byteCount / (double) Math.max(1, itemCount);
    }

    /** The changelog before a loaded snapshot is not applied. It is known only to have justified that snapshot, so snapshots continue. */
    void recordLoad(long newWindowEnd, long newHorizon, long byteCount, long itemCount) {
        recordStart(newWindowEnd, newHorizon);
        recordSize(newWindowEnd, byteCount, itemCount);
        appliedBytes += 2 * MIN_WINDOW_FACTOR * byteCount;
        appliedBytesByTime.put(newWindowEnd, appliedBytes);
    }
}
