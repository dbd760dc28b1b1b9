package dev.gangway.operators.window;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogReader;

/** Reusable arrays for entries that are processed together, one step at a time, so that their cache misses overlap. */
final class EntryBatch {
    static final int CAPACITY = 256;

    int entryCount;
    final long[] times = new long[CAPACITY];
    final long[] increments = new long[CAPACITY];
    final int[] hashes = new int[CAPACITY];
    final int[] addresses = new int[CAPACITY];
    final int[] prefetchAddresses = new int[CAPACITY];
    final long[] prefetchPositions = new long[CAPACITY];

    /** The key of entry i is {@code keyWords[keyStarts[i]]} up to {@code keyWords[keyStarts[i + 1]]}. */
    final int[] keyStarts = new int[CAPACITY + 1];

    final long[] keyWords = new long[CAPACITY * Key.MAX_WORDS];

    /** For tuples: the part of the changelog batch that follows the key. */
    final int[] payloadStarts = new int[CAPACITY];

    final int[] payloadEnds = new int[CAPACITY];

    /** The values of the {@link AggregateTable}, entry by entry. */
    long[] values = new long[0];

    /** Returns {@link #values}, with space for {@code valueCount} for each entry. */
    long[] reserveValues(int valueCount) {
        if (values.length < CAPACITY * valueCount) {
            values = new long[CAPACITY * valueCount];
        }
        return values;
    }

    /**
     * Replaces the content with the next entries of {@code changelogBatch}. Returns false if there are none.
     * It skips the events that are too late for every window, which only corrections need, and rounds the event time of
     * the other late ones down to their slide.
     */
    boolean readEntries(
            ChangelogReader entry, byte[] changelogBatch, boolean hasTuples, Slide slide, long largestSizeMs) {
        int count = 0;
        int keyStart = 0;
        while (count < CAPACITY && entry.readNextEntry()) {
            long time = entry.getTime();
            long increment = entry.getValue();
            if (Increments.isLate(increment)) {
                long eventTime = time - Increments.getLatenessMs(increment);
                if (slide.isTooLate(eventTime, time, largestSizeMs)) {
                    continue;
                }
                increment = Increments.encodeLate(time - slide.findStart(eventTime));
            }
            times[count] = time;
            increments[count] = increment;
            int keyOffset = entry.getKeyOffset();
            int keyLength = entry.getKeyLength();
            if (hasTuples) {
                payloadEnds[count] = keyOffset + keyLength;
                keyOffset += Key.TUPLE_HEADER_BYTES;
                keyLength = Key.getEncodedLength(changelogBatch, keyOffset);
                payloadStarts[count] = keyOffset + keyLength;
            }
            int keyEnd = Key.copyToWords(changelogBatch, keyOffset, keyLength, keyWords, keyStart);
            hashes[count] = KeyIndex.computeHash(keyWords, keyStart, keyEnd);
            keyStarts[++count] = keyEnd;
            keyStart = keyEnd;
        }
        entryCount = count;
        return count > 0;
    }
}
