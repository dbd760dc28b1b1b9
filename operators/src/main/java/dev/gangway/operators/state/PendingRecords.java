package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Buffers shuffle records until the watermark passes their effective time, which is the first 8 bytes of each. A release
 * visits only the {@link TimeBucket}s that are due, however many records wait for a later watermark.
 *
 * <p>Its memory is proportional to the records: the buckets' fixed costs are at most the size of their records. A record
 * whose bucket would exceed that waits in a priority queue until it is due. So do the remaining records of a time
 * that is released in parts.
 */
public final class PendingRecords implements StageInput {
    private static final int CACHED_BUCKET_COUNT = 8;
    private static final int MAX_EXPECTED_BUCKET_BYTES = 64 << 10;

    /** The array header, padding and queue slot of a sparse record. */
    private static final int SPARSE_OVERHEAD_BYTES = 32;

    private final MemoryAccount memory;
    private final boolean hasSequences;
    private final PriorityQueue<byte[]> sparseRecords;
    private final TreeMap<Long, TimeBucket> bucketsByStartTime = new TreeMap<>();

    /** A direct-mapped cache of the tree, which covers the usual distance between arrival and watermark. */
    private final @Nullable TimeBucket[] cachedBuckets = new TimeBucket[CACHED_BUCKET_COUNT];

    /** Removed from the tree, but still visible through the last {@link ReleasedRecords}. */
    private @Nullable TimeBucket drainedBucket;

    /** The size of the records in the buckets. */
    private long bucketRecordBytes;

    private long earliestTime = Long.MAX_VALUE;
    private long releasedWatermark = Long.MIN_VALUE;

    /** The size of the last drained bucket. Starting a bucket with it saves the copies of doubling. */
    private int expectedBucketBytes;

    /** With {@code hasSequences}, the records continue with their {@link CanonicalPosition#sequence}, and are released in that order. */
    public PendingRecords(MemoryAccount memory, boolean hasSequences) {
        this.hasSequences = hasSequences;
        Comparator<byte[]> timeOrder = Comparator.comparingLong(record -> Bytes.getLong(record, 0));
        sparseRecords = new PriorityQueue<>(
                1,
                hasSequences
                        ? timeOrder
                                .thenComparingLong(record -> Bytes.getLong(record, Long.BYTES))
                                .thenComparing(Arrays::compare)
                        : timeOrder);
        this.memory = memory;
    }

    /** Copies the record. Its effective time must not be below a watermark that was already released. */
    public void addRecord(byte[] record, int offset, int length) {
        long effectiveTime = Bytes.getLong(record, offset);
        if (effectiveTime < releasedWatermark) {
            throw new IllegalStateException(
                    "a record with effectiveTime=" + effectiveTime + " arrived after watermark=" + releasedWatermark);
        }
        long startTime = effectiveTime & -TimeBucket.WIDTH_MS;
        TimeBucket bucket = cachedBuckets[getCacheIndex(startTime)];
        if (bucket != null && bucket.getStartTime() == startTime) {
            bucketRecordBytes += bucket.addRecord(effectiveTime, record, offset, length);
        } else if (bucketsByStartTime.size() < CACHED_BUCKET_COUNT + bucketRecordBytes / TimeBucket.MIN_BYTES
                || bucketsByStartTime.containsKey(startTime)) {
            bucketRecordBytes += loadBucket(startTime).addRecord(effectiveTime, record, offset, length);
        } else {
            addSparseRecord(record, offset, offset + length);
        }
        earliestTime = Math.min(earliestTime, effectiveTime);
    }

    /** The step boundary up to {@code watermark} below which there are about {@code maxBytes} of records. */
    public long limitWatermark(long watermark, long maxBytes) {
        if (earliestTime >= watermark - TimeBucket.WIDTH_MS) {
            return watermark;
        }
        long byteCount = 0;
        for (long time = earliestTime; time < watermark; ) {
            TimeBucket bucket = collectBucket(time);
            byteCount += bucket.getUsedBytes();
            if (byteCount >= maxBytes) {
                return Math.min(watermark, Watermarks.roundUpToStep(bucket.getStartTime() + TimeBucket.WIDTH_MS));
            }
            time = findEarliestTime(bucket.getStartTime() + TimeBucket.WIDTH_MS);
        }
        return watermark;
    }

    /** Returns whether a record is below {@code watermark}. From now on, no such record may be added. */
    public boolean startRelease(long watermark) {
        releasedWatermark = Math.max(releasedWatermark, watermark);
        return earliestTime < releasedWatermark;
    }

    /**
     * Points {@code released} at the next records below the watermark of {@link #startRelease}, or returns false if
     * none is left. The records are valid until the next call.
     */
    @Override
    public boolean releaseNext(ReleasedRecords released) {
        if (drainedBucket != null) {
            drainedBucket.recycleArray();
            drainedBucket = null;
        }
        if (earliestTime >= releasedWatermark) {
            return false;
        }
        TimeBucket bucket = collectBucket(earliestTime);
        bucket.releaseRecords(releasedWatermark, released);
        if (hasSequences) {
            released.sortBySequence();
        }
        if (bucket.isEmpty()) {
            removeBucket(bucket);
            drainedBucket = bucket;
            expectedBucketBytes = Math.min(bucket.getUsedBytes(), MAX_EXPECTED_BUCKET_BYTES);
        }
        earliestTime = findEarliestTime(Long.MIN_VALUE);
        return true;
    }

    /** Removes the records before {@code barrier}. Those of earlier times must have been released. */
    public StageInput releasePart(CanonicalPosition barrier) {
        TimeBucket bucket = bucketsByStartTime.get(barrier.time() & -TimeBucket.WIDTH_MS);
        if (bucket != null) {
            ReleasedRecords held = new ReleasedRecords();
            bucket.releaseRecords(bucket.getStartTime() + TimeBucket.WIDTH_MS, held);
            for (int index = 0; index < held.getRecordCount(); index++) {
                addSparseRecord(held.getArray(), held.getOffset(index), held.getEndOffset(index));
            }
            removeBucket(bucket);
            bucket.recycleArray();
        }
        SortedRecords part = new SortedRecords();
        while (!sparseRecords.isEmpty()
                && barrier.isAfter(getSparseTime(), Bytes.getLong(sparseRecords.element(), Long.BYTES))) {
            byte[] record = removeSparseRecord();
            part.addRecord(record, 0, record.length);
        }
        earliestTime = findEarliestTime(Long.MIN_VALUE);
        return part;
    }

    private void addSparseRecord(byte[] array, int start, int end) {
        sparseRecords.add(Arrays.copyOfRange(array, start, end));
        memory.addBytes(SPARSE_OVERHEAD_BYTES + end - start);
    }

    private byte[] removeSparseRecord() {
        memory.addBytes(-SPARSE_OVERHEAD_BYTES - sparseRecords.element().length);
        return sparseRecords.remove();
    }

    private void removeBucket(TimeBucket bucket) {
        bucketsByStartTime.remove(bucket.getStartTime());
        cachedBuckets[getCacheIndex(bucket.getStartTime())] = null;
        bucketRecordBytes -= bucket.getRecordBytes();
    }

    /** Of the sparse records, and the buckets from {@code startTime} on; {@link Long#MAX_VALUE} if there is none. */
    private long findEarliestTime(long startTime) {
        Map.Entry<Long, TimeBucket> first = bucketsByStartTime.ceilingEntry(startTime);
        return Math.min(
                getSparseTime(),
                first == null ? Long.MAX_VALUE : first.getValue().getEarliestTime());
    }

    private long getSparseTime() {
        return sparseRecords.isEmpty() ? Long.MAX_VALUE : Bytes.getLong(sparseRecords.element(), 0);
    }

    /** Returns the bucket of {@code time} with its sparse records. No sparse record is in an earlier bucket. */
    private TimeBucket collectBucket(long time) {
        TimeBucket bucket = loadBucket(time & -TimeBucket.WIDTH_MS);
        while (getSparseTime() < bucket.getStartTime() + TimeBucket.WIDTH_MS) {
            byte[] record = removeSparseRecord();
            bucketRecordBytes += bucket.addRecord(Bytes.getLong(record, 0), record, 0, record.length);
        }
        return bucket;
    }

    private TimeBucket loadBucket(long startTime) {
        TimeBucket bucket = bucketsByStartTime.get(startTime);
        if (bucket == null) {
            bucket = new TimeBucket(memory, startTime, isNearWatermark(startTime) ? expectedBucketBytes : 0);
            bucketsByStartTime.put(startTime, bucket);
        }
        cachedBuckets[getCacheIndex(startTime)] = bucket;
        return bucket;
    }

    /** A bucket far ahead probably gets only a few records, from a producer with a fast clock. */
    private boolean isNearWatermark(long startTime) {
        return startTime < releasedWatermark + CACHED_BUCKET_COUNT * TimeBucket.WIDTH_MS;
    }

    private static int getCacheIndex(long startTime) {
        return (int) (startTime >> TimeBucket.WIDTH_BITS) & (CACHED_BUCKET_COUNT - 1);
    }
}
