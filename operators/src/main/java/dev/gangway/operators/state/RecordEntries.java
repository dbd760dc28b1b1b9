package dev.gangway.operators.state;

import dev.gangway.protocol.job.CanonicalPosition;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * A sortable list of records, each as three words: its effective time, its {@link CanonicalPosition#sequence} and its
 * {@link RecordLocations location}.
 */
final class RecordEntries {
    static final int WORD_COUNT = 3;

    private static final int MAX_INSERTION_SORT_COUNT = 32;
    private static final int MIN_RETAINED_WORD_COUNT = 8192;
    private static final long ON_TIME_SEQUENCE_MASK = CanonicalPosition.encodeSequence(true, 0, 0) - 1;

    private final LongBinaryOperator tieBreaker;
    private long[] words = new long[0];
    private long[] scratch = new long[0];
    private int[] bucketEnds = new int[0];
    private int count;

    /** {@code tieBreaker} compares the locations of two entries with one time and sequence. */
    RecordEntries(LongBinaryOperator tieBreaker) {
        this.tieBreaker = tieBreaker;
    }

    int getCount() {
        return count;
    }

    /** Keeps the first {@code count} entries, which may have been written into the array of {@link #reserveEntries}. */
    void setCount(int count) {
        this.count = count;
    }

    long getTime(int index) {
        return words[WORD_COUNT * index];
    }

    long getSequence(int index) {
        return words[WORD_COUNT * index + 1];
    }

    long getLocation(int index) {
        return words[WORD_COUNT * index + 2];
    }

    long countMemoryBytes() {
        return (long) Long.BYTES * (words.length + scratch.length) + (long) Integer.BYTES * bucketEnds.length;
    }

    /** Returns the words, with space for {@code addedCount} more entries. */
    long[] reserveEntries(int addedCount) {
        int wordCount = WORD_COUNT * (count + addedCount);
        if (wordCount > words.length) {
            words = Arrays.copyOf(words, wordCount + wordCount / 2);
        }
        return words;
    }

    void addEntry(long time, long sequence, long location) {
        reserveEntries(1);
        putEntry(words, WORD_COUNT * count++, time, sequence, location);
    }

    /** Frees the arrays, unless {@code expectsMore} and they were not far larger than the entries needed. */
    void clearEntries(boolean expectsMore) {
        if (!expectsMore || words.length > MIN_RETAINED_WORD_COUNT + 16L * WORD_COUNT * count) {
            words = new long[0];
            scratch = new long[0];
            bucketEnds = new int[0];
        }
        count = 0;
    }

    /** Moves {@code movedCount} entries to a lower index. */
    void moveEntries(int fromIndex, int toIndex, int movedCount) {
        System.arraycopy(words, WORD_COUNT * fromIndex, words, WORD_COUNT * toIndex, WORD_COUNT * movedCount);
    }

    /**
     * Orders the entries by key group, and stores the index after each group in {@code groupEnds}. This counting sort has
     * about one bucket for each entry, and spends the rest of its key on the leading bits of time and sequence. So
     * {@link #sortRange} finds each group almost sorted.
     */
    void groupEntries(int[] groupEnds) {
        long minTime = Long.MAX_VALUE;
        long maxTime = Long.MIN_VALUE;
        long sequenceBits = 0;
        long[] source = words;
        int wordCount = WORD_COUNT * count;
        for (int index = 0; index < wordCount; index += WORD_COUNT) {
            minTime = Math.min(minTime, source[index]);
            maxTime = Math.max(maxTime, source[index]);
            sequenceBits |= source[index + 1];
        }
        int groupShift = countBits(count / groupEnds.length);
        int bucketCount = groupEnds.length << groupShift;
        if (scratch.length < source.length) {
            scratch = new long[source.length];
        }
        if (bucketEnds.length <= bucketCount + count) {
            bucketEnds = new int[2 * (bucketCount + count) + 1];
        }
        countBuckets(
                minTime,
                countBits(maxTime - minTime),
                countBits(sequenceBits & ON_TIME_SEQUENCE_MASK),
                groupShift,
                bucketCount);
        scatterEntries(bucketCount);
        for (int groupIndex = 0; groupIndex < groupEnds.length; groupIndex++) {
            groupEnds[groupIndex] = bucketEnds[((groupIndex + 1) << groupShift) - 1];
        }
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** Stores the size of each bucket in {@link #bucketEnds}, followed by the bucket of each entry. */
    private void countBuckets(long minTime, int timeBitCount, int sequenceBitCount, int groupShift, int bucketCount) {
        long[] source = words;
        int[] buckets = bucketEnds;
        Arrays.fill(buckets, 0, bucketCount, 0);
        int timeShift = Math.max(0, timeBitCount - groupShift);
        int spareBitCount = Math.max(0, groupShift - timeBitCount);
        int sequenceShift = Math.max(0, sequenceBitCount - spareBitCount);
        long maxSequenceKey = (1L << spareBitCount) - 1;
        for (int index = 0, word = 0; index < count; index++, word += WORD_COUNT) {
            int bucket = RecordLocations.getGroupIndex(source[word + 2]) << groupShift
                    | (int) ((source[word] - minTime) >>> timeShift) << spareBitCount
                    | (int) Math.min(source[word + 1] >>> sequenceShift, maxSequenceKey);
            buckets[bucketCount + index] = bucket;
            buckets[bucket]++;
        }
    }

    private void scatterEntries(int bucketCount) {
        int[] buckets = bucketEnds;
        for (int bucket = 0, start = 0; bucket < bucketCount; bucket++) {
            int size = buckets[bucket];
            buckets[bucket] = start;
            start += size;
        }
        long[] source = words;
        long[] target = scratch;
        for (int index = 0, word = 0; index < count; index++, word += WORD_COUNT) {
            int targetWord = WORD_COUNT * buckets[buckets[bucketCount + index]]++;
            putEntry(target, targetWord, source[word], source[word + 1], source[word + 2]);
        }
        words = target;
        scratch = source;
    }

    /** A stable merge sort into canonical order. It takes linear time for entries that are almost sorted. */
    void sortRange(int start, int end) {
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            insertEntries(WORD_COUNT * start, WORD_COUNT * end);
            return;
        }
        int middle = (start + end) >>> 1;
        sortRange(start, middle);
        sortRange(middle, end);
        mergeRuns(WORD_COUNT * start, WORD_COUNT * middle, WORD_COUNT * end);
    }

    /** The arguments of this method and the following ones are indexes of words. */
    private void insertEntries(int start, int end) {
        long[] array = words;
        for (int next = start + WORD_COUNT; next < end; next += WORD_COUNT) {
            long time = array[next];
            long sequence = array[next + 1];
            // Without a branch on the times, which are equal for about half of the neighbors.
            if (array[next - WORD_COUNT] - time + ((array[next - WORD_COUNT + 1] - sequence) >> 63) < 0) {
                continue;
            }
            long location = array[next + 2];
            int word = next;
            for (; word > start && isAfter(array, word - WORD_COUNT, time, sequence, location); word -= WORD_COUNT) {
                putEntry(array, word, array[word - 3], array[word - 2], array[word - 1]);
            }
            putEntry(array, word, time, sequence, location);
        }
    }

    private void mergeRuns(int start, int middle, int end) {
        long[] array = words;
        int word = middle;
        while (word > start && isAfter(array, word - WORD_COUNT, array[middle], array[middle + 1], array[middle + 2])) {
            word -= WORD_COUNT;
        }
        int leftEnd = middle - word;
        if (scratch.length < leftEnd) {
            scratch = new long[array.length];
        }
        System.arraycopy(array, word, scratch, 0, leftEnd);
        for (int left = 0, right = middle; left < leftEnd; word += WORD_COUNT) {
            if (right < end && isAfter(scratch, left, array[right], array[right + 1], array[right + 2])) {
                putEntry(array, word, array[right], array[right + 1], array[right + 2]);
                right += WORD_COUNT;
            } else {
                putEntry(array, word, scratch[left], scratch[left + 1], scratch[left + 2]);
                left += WORD_COUNT;
            }
        }
    }

    private boolean isAfter(long[] array, int word, long time, long sequence, long location) {
        if (array[word] != time) {
            return array[word] > time;
        }
        return array[word + 1] != sequence
                ? array[word + 1] > sequence
                : tieBreaker.applyAsLong(array[word + 2], location) > 0;
    }

    private static void putEntry(long[] array, int word, long time, long sequence, long location) {
        array[word] = time;
        array[word + 1] = sequence;
        array[word + 2] = location;
    }
}
