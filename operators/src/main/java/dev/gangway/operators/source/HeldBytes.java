package dev.gangway.operators.source;

import java.util.Map;
import java.util.TreeMap;

/**
 * A sampled histogram of one partition's emitted bytes by effective time. Every {@link #SAMPLE_BYTES} are attributed
 * to the record that completes them, so one record far in the future does not distort the estimate.
 */
final class HeldBytes {
    private static final int SAMPLE_BYTES = 4096;

    /** What a held record needs besides its value: times, keys and its position. */
    private static final int RECORD_OVERHEAD_BYTES = 16;

    private final TreeMap<Long, Long> bytesByTime = new TreeMap<>();
    private long totalBytes;
    private long unsampledBytes;

    void addRecord(long effectiveTime, int byteCount) {
        unsampledBytes += RECORD_OVERHEAD_BYTES + byteCount;
        if (unsampledBytes >= SAMPLE_BYTES) {
            bytesByTime.merge(effectiveTime, unsampledBytes, Long::sum);
            totalBytes += unsampledBytes;
            unsampledBytes = 0;
        }
    }

    /** The bytes with an effective time of at least {@code watermark}. */
    long sumBytesAfter(long watermark) {
        long byteCount = totalBytes;
        for (long releasedBytes : bytesByTime.headMap(watermark).values()) {
            byteCount -= releasedBytes;
        }
        return byteCount;
    }

    /**
     * The largest watermark up to {@code to} that releases at most {@code maxBytes}, or the first sample, after
     * {@code from}.
     */
    long findLimit(long from, long to, long maxBytes) {
        long byteCount = 0;
        for (Map.Entry<Long, Long> sample : bytesByTime.subMap(from, to).entrySet()) {
            if (byteCount > 0 && byteCount + sample.getValue() > maxBytes) {
                return sample.getKey();
            }
            byteCount += sample.getValue();
        }
        return to;
    }

    void removeBefore(long watermark) {
        totalBytes = sumBytesAfter(watermark);
        bytesByTime.headMap(watermark).clear();
    }
}
