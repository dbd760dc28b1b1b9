package dev.gangway.operators.source;

/**
 * Splits the records of one batch by effective time, and summarizes the parts. A record below {@code startTime} was
 * committed or pushed earlier, one below {@code endTime} is pushed now, and any other is deferred. Reusable.
 */
final class RecordFilter {
    /** What a held record needs besides its value: times, keys and its position. */
    private static final int RECORD_OVERHEAD_BYTES = 16;

    private final InputHistogram histogram;
    private long startTime;
    private long endTime;
    private boolean scanning;

    /** Of the pushed and the deferred records. */
    long maxTime;

    long minDeferredTime;
    long deferredBytes;
    long deferredCount;

    RecordFilter(InputHistogram histogram) {
        this.histogram = histogram;
    }

    /** {@code scanning} is true for the first read of the batch, which adds its records to the histogram. */
    void startBatch(long startTime, long endTime, boolean scanning) {
        this.startTime = startTime;
        this.endTime = endTime;
        this.scanning = scanning;
        maxTime = Long.MIN_VALUE;
        minDeferredTime = Long.MAX_VALUE;
        deferredBytes = 0;
        deferredCount = 0;
    }

    /** Accounts for a record, and returns whether it is pushed now. */
    boolean admitRecord(long effectiveTime, int byteCount) {
        if (effectiveTime < startTime) {
            return false;
        }
        maxTime = Math.max(maxTime, effectiveTime);
        if (scanning) {
            histogram.addRecord(effectiveTime, RECORD_OVERHEAD_BYTES + byteCount);
        }
        if (effectiveTime < endTime) {
            return true;
        }
        minDeferredTime = Math.min(minDeferredTime, effectiveTime);
        deferredBytes += RECORD_OVERHEAD_BYTES + byteCount;
        deferredCount++;
        return false;
    }
}
