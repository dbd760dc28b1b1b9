package dev.gangway.operators.source;

import dev.gangway.operators.format.Key;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * Splits the records of one batch by effective time. A record below {@code startTime} was committed or pushed earlier,
 * one below {@code endTime} is pushed now, and any other is deferred. Reusable.
 */
final class RecordFilter {
    /** What a held record needs besides its value: times, keys and its position. */
    private static final int RECORD_OVERHEAD_BYTES = 16;

    /** What each further stage that receives the record allocates, besides its key. */
    private static final int COPY_OVERHEAD_BYTES = 48;

    private final int extraCopyCount;
    private final InputHistogram scanned;
    private final InputHistogram outliers;
    private long startTime;
    private long endTime;
    private long outlierStartTime;
    private boolean scanning;

    /** Null if nothing is deferred. */
    private @Nullable DeferredRange range;

    /** Of the pushed and the deferred records. */
    long maxTime;

    RecordFilter(JobSpec job, InputHistogram scanned, InputHistogram outliers) {
        extraCopyCount = job.deduplicate() == null ? Math.max(0, job.windows().size() - 1) : 0;
        this.scanned = scanned;
        this.outliers = outliers;
    }

    /** Begins the first read of a batch, which defers all of its records to {@code range}, or none if that is null. */
    void startScan(long committedWatermark, @Nullable DeferredRange range) {
        startReread(committedWatermark, Long.MAX_VALUE, range == null ? Long.MAX_VALUE : Long.MIN_VALUE, range);
        scanning = true;
    }

    /** Begins a further read. The pushed records from {@code outlierStartTime} on count as outliers. */
    void startReread(long startTime, long outlierStartTime, long endTime, @Nullable DeferredRange range) {
        this.startTime = startTime;
        this.outlierStartTime = outlierStartTime;
        this.endTime = endTime;
        this.range = range;
        scanning = false;
        maxTime = Long.MIN_VALUE;
    }

    /** Accounts for a record, and returns whether it is pushed now. */
    boolean admitRecord(long effectiveTime, int valueBytes) {
        if (effectiveTime < startTime) {
            return false;
        }
        int byteCount = RECORD_OVERHEAD_BYTES
                + valueBytes
                + extraCopyCount * (COPY_OVERHEAD_BYTES + Math.min(valueBytes, Key.MAX_CONTENT_BYTES));
        maxTime = Math.max(maxTime, effectiveTime);
        if (scanning) {
            scanned.addRecord(effectiveTime, byteCount);
        }
        if (range != null && effectiveTime >= endTime) {
            range.addRecord(effectiveTime, byteCount);
            return false;
        }
        if (effectiveTime >= outlierStartTime) {
            outliers.addRecord(effectiveTime, byteCount);
        }
        return true;
    }
}
