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
    private static final int BASE_DISTANCE_STEPS = 1 << 20;

    /** The counts by kind of one step. */
    private record Step(long index, long[] counts) {}

    private final TreeMap<Long, Step> stepsByIndex = new TreeMap<>();
    /** A direct-mapped cache of the tree. */
    private final @Nullable Step[] cachedSteps = new Step[CACHED_STEP_COUNT];

    private final long[] passedCounts = new long[KIND_COUNT];
    private long recordCount;
    private long baseIndex;
    private long baseMs;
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
        long distanceMs = effectiveTime - baseMs;
        // C1 compiles the division of a long to a call.
        long index = distanceMs >>> 31 == 0
                ? baseIndex + (int) distanceMs / (int) Watermarks.STEP_MS
                : moveBase(effectiveTime);
        Step step = cachedSteps[(int) index & (CACHED_STEP_COUNT - 1)];
        if (step == null || step.index != index) {
            step = loadStep(index);
        }
        step.counts[kind.ordinal()]++;
    }

    /** Returns the index of the step of {@code time}, which is then near the base. */
    private long moveBase(long time) {
        long index = Math.floorDiv(time, Watermarks.STEP_MS);
        baseIndex = index - BASE_DISTANCE_STEPS;
        baseMs = baseIndex * Watermarks.STEP_MS;
        return index;
    }

    private Step loadStep(long index) {
        Step step = stepsByIndex.computeIfAbsent(index, unused -> new Step(index, new long[KIND_COUNT]));
        cachedSteps[(int) index & (CACHED_STEP_COUNT - 1)] = step;
        return step;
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
