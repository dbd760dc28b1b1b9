package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;

/**
 * An exact distinct count. Each pair of a key and a value in the largest window has a record, which a table indexes. Its key is the
 * value. Its header is one word with the pair's hash and the address of the key's record, and for each size the number of the pair's events.
 * A number of entries would not do: those that expire may be read back from another attempt, which has summed them differently.
 *
 * <p>Invariant: a key's result for a size is the number of its pairs that have an entry in that window.
 */
final class DistinctAccumulator implements Accumulator {
    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final KeyRecords records;
    private final KeyTable pairs;
    private final int sizeCount;
    private final int largestCountField;

    /** Its index in {@link Accumulator.Change#valueAddresses}. */
    private final int addressIndex;

    DistinctAccumulator(int sizeCount, int largestSizeIndex, int addressIndex, MemoryAccount memory) {
        this.sizeCount = sizeCount;
        this.addressIndex = addressIndex;
        largestCountField = 1 + largestSizeIndex;
        records = new KeyRecords(1 + sizeCount, memory);
        pairs = new KeyTable(0, records, memory);
    }

    @Override
    public int getWordCount() {
        return sizeCount;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        if (change.sizeMask == 0 || Key.isMissing(array, valueOffset)) {
            change.valueAddresses[addressIndex] = NO_ADDRESS;
            return;
        }
        int address = change.hasAddresses
                ? change.valueAddresses[addressIndex]
                : findOrCreatePair(change.slotWord, array, valueOffset);
        change.valueAddresses[addressIndex] = address;
        long[] pair = records.getWords(address);
        int header = RecordPages.getOffset(address);
        for (int mask = change.sizeMask, sizeIndex = 0; mask != 0; mask >>>= 1, sizeIndex++) {
            long oldCount = pair[header + 1 + sizeIndex];
            long newCount = oldCount + (change.eventCount & -(mask & 1));
            pair[header + 1 + sizeIndex] = newCount;
            words[offset + sizeIndex] += (-newCount >>> (Long.SIZE - 1)) - (-oldCount >>> (Long.SIZE - 1));
        }
        if (change.factor < 0 && pair[header + largestCountField] == 0) {
            pairs.removeWord(KeyWords.addAddress(KeyWords.removeAddress(pair[header]), address));
        }
    }

    /** Returns the address of the pair's record. {@code slotWord} is that of its key. */
    private int findOrCreatePair(long slotWord, byte[] array, int valueOffset) {
        long word = computePairWord(array, valueOffset, slotWord);
        long headerWord = KeyWords.addAddress(word, KeyWords.getAddress(slotWord));
        long[] segment = pairs.reserveSegment(word);
        int index = pairs.findSlot(segment, pairs.getHomeIndex(segment, word), word, array, valueOffset);
        while (segment[index] != 0 && readHeaderWord(KeyWords.getAddress(segment[index])) != headerWord) {
            index = pairs.findSlot(segment, pairs.getNextIndex(segment, index), word, array, valueOffset);
        }
        if (segment[index] == 0) {
            pairs.insertKey(segment, index, word, array, valueOffset);
            int address = KeyWords.getAddress(segment[index]);
            records.getWords(address)[RecordPages.getOffset(address)] = headerWord;
        }
        return KeyWords.getAddress(segment[index]);
    }

    private long readHeaderWord(int address) {
        return records.getWords(address)[RecordPages.getOffset(address)];
    }

    private static long computePairWord(byte[] array, int valueOffset, long keyWord) {
        return KeyWords.combineWords(KeyWords.computeWord(array, valueOffset, false), keyWord);
    }

    KeyTable getPairs() {
        return pairs;
    }

    /** Appends the key, the value and the counts of the pair that a slot of {@link #getPairs} has. */
    void writePair(long pairWord, KeyTable keys, ByteWriter output) {
        int address = KeyWords.getAddress(pairWord);
        keys.writeKey(readHeaderWord(address), output);
        pairs.writeKey(pairWord, output);
        for (int field = 1; field <= sizeCount; field++) {
            output.writeZigzag(records.getWords(address)[RecordPages.getOffset(address) + field]);
        }
    }

    /** Reads the counts that {@link #writePair} has written. {@code slotWord} is that of the key. */
    void readPair(long slotWord, int valueOffset, ByteReader input) {
        int address = findOrCreatePair(slotWord, input.getArray(), valueOffset);
        for (int field = 1; field <= sizeCount; field++) {
            records.getWords(address)[RecordPages.getOffset(address) + field] = input.readZigzag();
        }
    }

    @Override
    public void prefetchValues(
            EntryBlock block, byte[] array, TupleLayout tuples, int aggregateIndex, boolean leavesLargestSize) {
        long[] words = scratch.prefetchWords;
        int[] addresses = scratch.prefetchTargets;
        if (!block.hasAddresses) {
            for (int index = 0; index < block.entryCount; index++) {
                int valueOffset = tuples.findValueOffset(array, block.offsets[index], aggregateIndex);
                words[index] = computePairWord(array, valueOffset, block.keyWords[index]);
            }
            pairs.prefetchSlots(words, block.entryCount);
            records.prefetchRecords(addresses, pairs.findCandidates(words, block.entryCount), 1);
            return;
        }
        int count = 0;
        for (int index = 0; index < block.entryCount; index++) {
            addresses[count] = block.valueAddresses[index * block.valueAddressCount + addressIndex];
            count += addresses[count] == NO_ADDRESS ? 0 : 1;
        }
        records.prefetchRecords(addresses, count, 0);
        if (leavesLargestSize) {
            for (int index = 0; index < count; index++) {
                words[index] = readHeaderWord(addresses[index]);
            }
            pairs.prefetchSlots(words, count);
        }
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
