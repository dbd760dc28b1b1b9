package dev.gangway.operators.deduplicate;

import dev.gangway.operators.format.value.Key;
import java.util.Arrays;

/** Reusable arguments and results of {@link IdSet#addIds}: ids in one array, in order of effective time. */
final class IdBatch {
    private static final int INITIAL_CAPACITY = 64;

    byte[] array = new byte[0];
    int idCount;
    long[] times = new long[INITIAL_CAPACITY];
    int[] offsets = new int[INITIAL_CAPACITY];
    int[] hashes = new int[INITIAL_CAPACITY];

    /** The id's new log position; for a duplicate, the bitwise complement of the position that it duplicates. */
    long[] results = new long[INITIAL_CAPACITY];

    void resetBatch(byte[] array) {
        this.array = array;
        idCount = 0;
    }

    void addId(long effectiveTime, int offset) {
        if (idCount == times.length) {
            times = Arrays.copyOf(times, 2 * idCount);
            offsets = Arrays.copyOf(offsets, 2 * idCount);
            hashes = Arrays.copyOf(hashes, 2 * idCount);
            results = Arrays.copyOf(results, 2 * idCount);
        }
        times[idCount] = effectiveTime;
        offsets[idCount] = offset;
        hashes[idCount] = IdSet.computeHash(array, offset, Key.getEncodedLength(array, offset));
        idCount++;
    }
}
