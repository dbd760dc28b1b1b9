package dev.gangway.operators.source;

import dev.gangway.protocol.job.Watermarks;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A sampled histogram, by effective time, of the decompressed input that a member has scanned and that the job's
 * watermark has not passed. It does not distinguish pushed from deferred records. It decides how much is read at a
 * time, and never a row.
 *
 * <p>The bytes since the previous sample are attributed to the record that completes them. The distance between samples
 * varies, so that periodic input hides no part of itself. The entry count is bounded for a backlog of any size.
 */
public final class InputHistogram {
    private static final int MAX_ENTRY_COUNT = 8192;

    private final SplittableRandom random = new SplittableRandom(0);
    private final long minSampleBytes;
    private TreeMap<Long, Long> bytesByTime = new TreeMap<>();
    private long jobWatermark = Watermarks.MIN;
    private long totalBytes;
    private long releasedBytes;
    private long unsampledBytes;
    private long nextSampleBytes;

    InputHistogram(long minSampleBytes) {
        this.minSampleBytes = minSampleBytes;
        nextSampleBytes = minSampleBytes;
    }

    void addRecord(long effectiveTime, int byteCount) {
        unsampledBytes += byteCount;
        if (unsampledBytes >= nextSampleBytes) {
            addSample(effectiveTime);
        }
    }

    private void addSample(long effectiveTime) {
        bytesByTime.merge(effectiveTime, unsampledBytes, Long::sum);
        totalBytes += unsampledBytes;
        unsampledBytes = 0;
        long meanSampleBytes = Math.max(minSampleBytes, totalBytes / (2 * MAX_ENTRY_COUNT));
        nextSampleBytes = meanSampleBytes / 2 + random.nextLong(meanSampleBytes);
        if (bytesByTime.size() > MAX_ENTRY_COUNT) {
            mergeEntries();
        }
    }

    /** Leaves at most half of the entries, since any two neighbours then exceed {@code maxEntryBytes}. */
    private void mergeEntries() {
        long maxEntryBytes = 4 * totalBytes / MAX_ENTRY_COUNT;
        TreeMap<Long, Long> merged = new TreeMap<>();
        bytesByTime.forEach((time, byteCount) -> {
            Map.Entry<Long, Long> last = merged.lastEntry();
            merged.merge(
                    last != null && last.getValue() + byteCount <= maxEntryBytes ? last.getKey() : time,
                    byteCount,
                    Long::sum);
        });
        bytesByTime = merged;
    }

    /** Forgets the input below {@code watermark}, which must not decrease. */
    public void advanceJobWatermark(long watermark) {
        jobWatermark = watermark;
        while (!bytesByTime.isEmpty() && bytesByTime.firstKey() < watermark) {
            long byteCount = bytesByTime.pollFirstEntry().getValue();
            totalBytes -= byteCount;
            releasedBytes += byteCount;
        }
    }

    public long getJobWatermark() {
        return jobWatermark;
    }

    /** The input that the job's watermark has passed. */
    public long getReleasedBytes() {
        return releasedBytes;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /** The bytes with an effective time below {@code watermark}, or {@code maxBytes} if there are more. */
    public long sumBytesBefore(long watermark, long maxBytes) {
        long byteCount = 0;
        for (long entryBytes : bytesByTime.headMap(watermark).values()) {
            byteCount += entryBytes;
            if (byteCount >= maxBytes) {
                return maxBytes;
            }
        }
        return byteCount;
    }

    /**
     * A time above the job's watermark that is preceded by about {@code maxBytes}, or by one step that
     * has more. {@link Watermarks#MAX} if the whole input is smaller.
     */
    public long findLimit(long maxBytes) {
        if (totalBytes <= maxBytes) {
            return Watermarks.MAX;
        }
        long byteCount = 0;
        for (Map.Entry<Long, Long> entry : bytesByTime.entrySet()) {
            byteCount += entry.getValue();
            if (byteCount > maxBytes) {
                return Math.max(
                        Watermarks.roundDownToStep(entry.getKey()),
                        Watermarks.roundDownToStep(bytesByTime.firstKey()) + Watermarks.STEP_MS);
            }
        }
        throw new IllegalStateException("the entries have byteCount=" + byteCount + ", but totalBytes=" + totalBytes);
    }
}
