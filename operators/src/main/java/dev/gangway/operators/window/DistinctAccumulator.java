package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;

/**
 * An exact distinct count. A table has a slot for each pair of a key and a value in the largest window. Its key is the
 * value, and its fields are the address of the key's record, and for each size the number of the pair's events.
 * A number of entries would not do: those that expire may be read back from another attempt, which has summed them differently.
 *
 * <p>Invariant: a key's result for a size is the number of its pairs that have an entry in that window.
 */
final class DistinctAccumulator implements Accumulator {
    static final int ADDRESS_FIELD = 1;
    static final int FIRST_COUNT_FIELD = 2;

    private final long[] prefetchWords = WindowScratch.getCurrent().prefetchWords;
    private final KeyTable pairs;
    private final int sizeCount;
    private final int largestSizeIndex;

    DistinctAccumulator(int sizeCount, int largestSizeIndex, MemoryAccount memory) {
        this.sizeCount = sizeCount;
        this.largestSizeIndex = largestSizeIndex;
        pairs = new KeyTable(1 + sizeCount, new KeyRecords(0, memory), memory);
    }

    @Override
    public int getWordCount() {
        return sizeCount;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        if (change.sizeMask == 0 || Key.isMissing(array, valueOffset)) {
            return;
        }
        long word = computePairWord(array, valueOffset, change.slotWord);
        long[] segment = pairs.reserveSegment(word);
        int index = findOrInsertPair(segment, word, change.slotWord, array, valueOffset);
        int counts = index + FIRST_COUNT_FIELD;
        for (int mask = change.sizeMask, sizeIndex = 0; mask != 0; mask >>>= 1, sizeIndex++) {
            long oldCount = segment[counts + sizeIndex];
            long newCount = oldCount + (change.eventCount & -(mask & 1));
            segment[counts + sizeIndex] = newCount;
            words[offset + sizeIndex] += (-newCount >>> (Long.SIZE - 1)) - (-oldCount >>> (Long.SIZE - 1));
        }
        if (change.factor < 0 && segment[counts + largestSizeIndex] == 0) {
            pairs.removeSlot(segment, index);
        }
    }

    private int findOrInsertPair(long[] segment, long word, long slotWord, byte[] array, int valueOffset) {
        int address = KeyWords.getAddress(slotWord);
        int index = pairs.findSlot(segment, pairs.getHomeIndex(segment, word), word, array, valueOffset);
        while (segment[index] != 0 && segment[index + ADDRESS_FIELD] != address) {
            index = pairs.findSlot(segment, pairs.getNextIndex(segment, index), word, array, valueOffset);
        }
        if (segment[index] == 0) {
            pairs.insertKey(segment, index, word, array, valueOffset);
            segment[index + ADDRESS_FIELD] = address;
        }
        return index;
    }

    KeyTable getPairs() {
        return pairs;
    }

    /** Inserts the pair of a snapshot. {@code countLoader} gets the index of its first count. */
    void loadPair(long slotWord, byte[] array, int valueOffset, KeyTable.SlotVisitor countLoader) {
        long word = computePairWord(array, valueOffset, slotWord);
        long[] segment = pairs.reserveSegment(word);
        countLoader.visitSlot(
                segment, findOrInsertPair(segment, word, slotWord, array, valueOffset) + FIRST_COUNT_FIELD);
    }

    private static long computePairWord(byte[] array, int valueOffset, long keyWord) {
        return KeyWords.combineWords(KeyWords.computeWord(array, valueOffset, true), keyWord);
    }

    @Override
    public void prefetchValues(EntryBlock block, byte[] array, TupleLayout tuples, int aggregateIndex) {
        for (int index = 0; index < block.entryCount; index++) {
            int valueOffset = tuples.findValueOffset(array, block.offsets[index], aggregateIndex);
            prefetchWords[index] = computePairWord(array, valueOffset, block.keyWords[index]);
        }
        pairs.prefetchSlots(prefetchWords, block.entryCount);
        pairs.prefetchRecords(prefetchWords, block.entryCount);
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            results.lowWords[firstResult + sizeIndex] = words[offset + sizeIndex];
        }
    }

    @Override
    public void releaseMemory() {
        pairs.releaseIfEmpty();
    }
}
