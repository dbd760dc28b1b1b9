package dev.gangway.verifier.recount;

import java.util.function.LongConsumer;

/**
 * The counts of each key in one array with linear probing, so that a key costs one cache miss for all window sizes.
 *
 * <p>Layout per entry: the key, which is a hash, and then the counts. Count 0 belongs to the largest size, so it is at
 * least every other count, and an entry is empty exactly when it is 0.
 */
final class CountTable {
    private static final int MIN_CAPACITY = 16;
    private static final double MAX_LOAD = 0.7;
    private static final double MIN_LOAD = 0.1;

    private final int entryLength;
    private long[] words;
    private int capacity = MIN_CAPACITY;
    private int keyCount;

    CountTable(int sizeCount) {
        entryLength = 1 + sizeCount;
        words = new long[capacity * entryLength];
    }

    boolean isEmpty() {
        return keyCount == 0;
    }

    /** Returns a word of the key's entry. Loads in a loop of their own overlap, unlike those of dependent updates. */
    long prefetchEntry(long key) {
        return words[findHomeIndex(key) + 1];
    }

    long getCount(long key, int sizeIndex) {
        return words[findIndex(key) + 1 + sizeIndex];
    }

    /** An event increments count 0 before its other counts, and decrements it after them. */
    void addToCount(long key, int sizeIndex, int delta) {
        int index = findIndex(key);
        boolean isNewKey = words[index + 1] == 0;
        words[index] = key;
        words[index + 1 + sizeIndex] += delta;
        if (isNewKey && ++keyCount > MAX_LOAD * capacity) {
            resizeTable(2 * capacity);
        } else if (words[index + 1] == 0) {
            closeGap(index);
            if (--keyCount < MIN_LOAD * capacity && capacity > MIN_CAPACITY) {
                resizeTable(capacity / 2);
            }
        }
    }

    void forEachKey(LongConsumer action) {
        for (int index = 0; index < words.length; index += entryLength) {
            if (words[index + 1] != 0) {
                action.accept(words[index]);
            }
        }
    }

    /** Moves each later entry of the probe sequence to its first free position. */
    private void closeGap(int emptyIndex) {
        for (int index = advanceIndex(emptyIndex); words[index + 1] != 0; index = advanceIndex(index)) {
            int target = findIndex(words[index]);
            for (int word = 0; target != index && word < entryLength; word++) {
                words[target + word] = words[index + word];
                words[index + word] = 0;
            }
        }
    }

    private void resizeTable(int newCapacity) {
        long[] oldWords = words;
        capacity = newCapacity;
        words = new long[Math.multiplyExact(capacity, entryLength)];
        for (int index = 0; index < oldWords.length; index += entryLength) {
            if (oldWords[index + 1] != 0) {
                System.arraycopy(oldWords, index, words, findIndex(oldWords[index]), entryLength);
            }
        }
    }

    private int findIndex(long key) {
        int index = findHomeIndex(key);
        while (words[index + 1] != 0 && words[index] != key) {
            index = advanceIndex(index);
        }
        return index;
    }

    private int findHomeIndex(long key) {
        return ((int) (key >>> 32) & (capacity - 1)) * entryLength;
    }

    private int advanceIndex(int index) {
        return index + entryLength == words.length ? 0 : index + entryLength;
    }
}
