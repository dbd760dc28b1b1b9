package dev.gangway.operators.source;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * Splits the records of one batch in canonical order. A record before {@code start} was committed or pushed earlier,
 * one before {@code end} is pushed now, and any other is deferred. Reusable.
 */
final class RecordFilter {
    private final HeldRecordSize recordSize;
    private final InputHistogram scanned;
    private final InputHistogram outliers;
    private CanonicalPosition start = CanonicalPosition.MIN;
    private CanonicalPosition end = CanonicalPosition.MAX;
    private CanonicalPosition outlierStart = CanonicalPosition.MAX;
    private long startTime = start.time();
    private boolean scanning;

    /** Null if nothing is deferred. */
    private @Nullable DeferredRange range;

    /** Of the pushed and the deferred records. */
    long maxTime;

    /** Of the same records, during a scan. */
    long minTime;

    RecordFilter(JobSpec job, InputHistogram scanned, InputHistogram outliers) {
        recordSize = new HeldRecordSize(job);
        this.scanned = scanned;
        this.outliers = outliers;
    }

    /** Begins the first read of a batch, which defers all of its records to {@code range}, or none if that is null. */
    void startScan(long committedWatermark, @Nullable DeferredRange range) {
        // Storing a reference needs a write barrier, so the usual scan stores none.
        if (!scanning || committedWatermark != startTime || range != null || this.range != null) {
            startReread(
                    CanonicalPosition.atTime(committedWatermark), CanonicalPosition.MAX, CanonicalPosition.MIN, range);
        }
        maxTime = Long.MIN_VALUE;
        minTime = Long.MAX_VALUE;
        scanning = true;
    }

    /** Begins a further read. The pushed records from {@code outlierStart} on count as outliers. */
    void startReread(
            CanonicalPosition start,
            CanonicalPosition outlierStart,
            CanonicalPosition end,
            @Nullable DeferredRange range) {
        this.start = start;
        startTime = start.time();
        this.outlierStart = outlierStart;
        this.end = end;
        this.range = range;
        scanning = false;
        maxTime = Long.MIN_VALUE;
    }

    /** Accounts for a record, and returns whether it is pushed now. */
    boolean admitRecord(long effectiveTime, long sequence, int valueBytes) {
        if (effectiveTime <= startTime && start.isAfter(effectiveTime, sequence)) {
            return false;
        }
        int byteCount = recordSize.estimateBytes(valueBytes);
        maxTime = Math.max(maxTime, effectiveTime);
        if (scanning) {
            minTime = Math.min(minTime, effectiveTime);
            scanned.addRecord(effectiveTime, sequence, byteCount);
        }
        if (range != null && !end.isAfter(effectiveTime, sequence)) {
            range.addRecord(effectiveTime, sequence, byteCount);
            return false;
        }
        if (!scanning && !outlierStart.isAfter(effectiveTime, sequence)) {
            outliers.addRecord(effectiveTime, sequence, byteCount);
        }
        return true;
    }
}
