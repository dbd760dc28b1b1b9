package dev.gangway.operators.source;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A sampled histogram, in canonical order, of the decompressed input that a member has scanned and that the job's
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
    private long maxStepBytes;
    private TreeMap<CanonicalPosition, Long> bytesByPosition = new TreeMap<>();
    private CanonicalPosition jobPosition = CanonicalPosition.MIN;
    private long totalBytes;
    private long releasedBytes;
    private long unsampledBytes;
    private long nextSampleBytes;

    /** {@link #findLimit} divides a step of at least {@code maxStepBytes}. */
    public InputHistogram(long minSampleBytes, long maxStepBytes) {
        this.maxStepBytes = maxStepBytes;
        this.minSampleBytes = minSampleBytes;
        nextSampleBytes = minSampleBytes;
    }

    void setMaxStepBytes(long byteCount) {
        maxStepBytes = byteCount;
    }

    public void addRecord(long effectiveTime, long sequence, int byteCount) {
        unsampledBytes += byteCount;
        if (unsampledBytes >= nextSampleBytes) {
            addSample(effectiveTime, sequence);
        }
    }

    /** The first samples of a millisecond share an entry. */
    private void addSample(long effectiveTime, long sequence) {
        CanonicalPosition start = CanonicalPosition.atTime(effectiveTime);
        boolean isLarge = bytesByPosition.getOrDefault(start, 0L) > maxStepBytes / 8;
        bytesByPosition.merge(
                isLarge ? new CanonicalPosition(effectiveTime, sequence) : start, unsampledBytes, Long::sum);
        totalBytes += unsampledBytes;
        unsampledBytes = 0;
        long meanSampleBytes = Math.max(minSampleBytes, totalBytes / (2 * MAX_ENTRY_COUNT));
        nextSampleBytes = meanSampleBytes / 2 + random.nextLong(meanSampleBytes);
        if (bytesByPosition.size() > MAX_ENTRY_COUNT) {
            mergeEntries();
        }
    }

    /** Leaves at most half of the entries, since any two neighbours then exceed {@code maxEntryBytes}. */
    private void mergeEntries() {
        long maxEntryBytes = 4 * totalBytes / MAX_ENTRY_COUNT;
        TreeMap<CanonicalPosition, Long> merged = new TreeMap<>();
        bytesByPosition.forEach((position, byteCount) -> {
            Map.Entry<CanonicalPosition, Long> last = merged.lastEntry();
            merged.merge(
                    last != null && last.getValue() + byteCount <= maxEntryBytes ? last.getKey() : position,
                    byteCount,
                    Long::sum);
        });
        bytesByPosition = merged;
    }

    /** Forgets the input before {@code position}. */
    public void advanceJobPosition(CanonicalPosition position) {
        jobPosition = jobPosition.max(position);
        while (!bytesByPosition.isEmpty() && position.isAfter(bytesByPosition.firstKey())) {
            long byteCount = bytesByPosition.pollFirstEntry().getValue();
            totalBytes -= byteCount;
            releasedBytes += byteCount;
        }
    }

    public CanonicalPosition getJobPosition() {
        return jobPosition;
    }

    /** The input that the job's watermark has passed. */
    public long getReleasedBytes() {
        return releasedBytes;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /** The bytes before {@code position}, or {@code maxBytes} if there are more. */
    public long sumBytesBefore(CanonicalPosition position, long maxBytes) {
        return sumBytes(bytesByPosition.headMap(position), maxBytes);
    }

    /** The bytes from {@code start} up to {@code end}, or {@code maxBytes} if there are more. */
    public long sumBytesBetween(CanonicalPosition start, CanonicalPosition end, long maxBytes) {
        return sumBytes(bytesByPosition.subMap(start, end), maxBytes);
    }

    private static long sumBytes(Map<CanonicalPosition, Long> entries, long maxBytes) {
        long byteCount = 0;
        for (long entryBytes : entries.values()) {
            byteCount += entryBytes;
            if (byteCount >= maxBytes) {
                return maxBytes;
            }
        }
        return byteCount;
    }

    /**
     * A barrier after the job's that is preceded by about {@code maxBytes}, or by one step that has more but fits the
     * budget. {@link CanonicalPosition#MAX} if the whole input is smaller.
     */
    public CanonicalPosition findLimit(long maxBytes) {
        if (totalBytes <= maxBytes) {
            return CanonicalPosition.MAX;
        }
        CanonicalPosition stepEnd = CanonicalPosition.atTime(
                Watermarks.roundUpToStep(bytesByPosition.firstKey().time() + 1));
        long byteCount = 0;
        for (Map.Entry<CanonicalPosition, Long> entry : bytesByPosition.entrySet()) {
            byteCount += entry.getValue();
            if (byteCount > maxBytes) {
                CanonicalPosition sample = entry.getKey();
                return stepEnd.isAfter(sample) && sumBytesBefore(stepEnd, maxStepBytes) == maxStepBytes
                        ? new CanonicalPosition(sample.time(), sample.sequence() + 1)
                        : stepEnd.max(CanonicalPosition.atTime(Watermarks.roundDownToStep(sample.time())));
            }
        }
        throw new IllegalStateException("the entries have byteCount=" + byteCount + ", but totalBytes=" + totalBytes);
    }
}
