package dev.gangway.operators;

import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts records by the step of their effective time, so that a commit at any barrier has exact totals. */
public final class StepCounts {
    public enum Kind {
        VALID,
        LATE,
        DUPLICATE,
        EXPIRED,
        FUTURE,
        MALFORMED
    }

    private static final int KIND_COUNT = Kind.values().length;
    private static final int CACHED_STEP_COUNT = 16;

    /** The counts by kind of one step. */
    private record Step(long index, long[] counts) {}

    private final TreeMap<Long, Step> stepsByIndex = new TreeMap<>();
    /** A direct-mapped cache of the tree. */
    private final @Nullable Step[] cachedSteps = new Step[CACHED_STEP_COUNT];

    private final long[] passedCounts = new long[KIND_COUNT];
    private long recordCount;
    private long startMs = Long.MIN_VALUE;

    /** Leaves the records before {@code startMs} out of {@link #sumCountsBelow}. */
    public void setStartMs(long startMs) {
        this.startMs = startMs;
    }

    @SuppressWarnings("EnumOrdinal") // An array is the fastest map for the path of every record.
    public void countRecord(Kind kind, long effectiveTime) {
        recordCount++;
        if (effectiveTime < startMs) {
            return;
        }
        long index = Math.floorDiv(effectiveTime, Watermarks.STEP_MS);
        int cacheIndex = (int) index & (CACHED_STEP_COUNT - 1);
        Step step = cachedSteps[cacheIndex];
        if (step == null || step.index != index) {
            step = stepsByIndex.computeIfAbsent(index, unused -> new Step(index, new long[KIND_COUNT]));
            cachedSteps[cacheIndex] = step;
        }
        step.counts[kind.ordinal()]++;
    }

    /** The number of calls of {@link #countRecord}. */
    public long getRecordCount() {
        return recordCount;
    }

    /** Sums the steps that end at or before {@code watermark}. It must not decrease, and they get no more records. */
    public RecordCounts sumCountsBelow(long watermark) {
        Map<Long, Step> passed = stepsByIndex.headMap(Math.floorDiv(watermark, Watermarks.STEP_MS));
        for (Step step : passed.values()) {
            Arrays.setAll(passedCounts, kind -> passedCounts[kind] + step.counts[kind]);
        }
        passed.clear();
        long[] sums = passedCounts;
        return new RecordCounts(sums[0], sums[1], sums[2], sums[3], sums[4], sums[5]);
    }
}
