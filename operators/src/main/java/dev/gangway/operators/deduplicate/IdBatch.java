package dev.gangway.operators.deduplicate;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.PagePrefetcher;
import dev.gangway.operators.state.ReleasedRecords;

/** Reusable arguments and results of {@link IdSet#addIds}: ids in one array, in order of effective time. */
final class IdBatch {
    static final int CAPACITY = ReleasedRecords.MAX_RECORD_COUNT;
    /** The canonical time of an id that repeats none. */
    static final long NEW = Long.MIN_VALUE;

    private static final long HASH_MULTIPLIER = 0xD6E8FEB86659FD93L;

    final long[] times = new long[CAPACITY];
    final int[] offsets = new int[CAPACITY];
    final int[] lengths = new int[CAPACITY];
    final int[] hashes = new int[CAPACITY];
    final PagePrefetcher prefetcher = new PagePrefetcher(CAPACITY);
    /** The effective time of the copy that each id repeats, or {@link #NEW}. */
    final long[] canonicalTimes = new long[CAPACITY];

    byte[] array = new byte[0];
    int idCount;

    /** Unlike {@link Key#computeHash}, which cannot change, it mixes three words at a time, which may overlap. */
    static int computeHash(byte[] array, int offset, int length) {
        long hash = 0;
        int lastWord = offset + length - Long.BYTES;
        if (length <= Long.BYTES) {
            hash = Bytes.getPartialWord(array, offset, length);
        } else {
            // Entering a loop costs more than the rest of a UUID's hash.
            if (length > 3 * Long.BYTES) {
                for (; lastWord - offset > 2 * Long.BYTES; offset += Long.BYTES) {
                    hash = mixBits(hash ^ Bytes.getLong(array, offset));
                }
            }
            hash = mixBits(hash ^ Bytes.getLong(array, offset))
                    + 3 * mixBits(~Bytes.getLong(array, (offset + lastWord) >>> 1))
                    + Bytes.getLong(array, lastWord);
        }
        return IdTable.truncateHash((mixBits(hash) * HASH_MULTIPLIER) >>> Integer.SIZE);
    }

    private static long mixBits(long value) {
        long product = value * HASH_MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }

    void resetBatch(byte[] array) {
        this.array = array;
        idCount = 0;
    }

    void addId(long effectiveTime, int offset) {
        int index = idCount++;
        int length = Key.getEncodedLength(array, offset);
        times[index] = effectiveTime;
        offsets[index] = offset;
        lengths[index] = length;
        hashes[index] = computeHash(array, offset, length);
        canonicalTimes[index] = NEW;
    }
}
