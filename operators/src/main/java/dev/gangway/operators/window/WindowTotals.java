package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counts and aggregates of each key of a key group. A key's <b>totals</b> are its {@link KeyWords word}, its count for each
 * size, and its aggregates. The sign bit of the first count marks a key that is due for a row.
 *
 * <p>The totals of an inline key are a slot of a {@link KeyTable}. Those of any other key start its record, which a second table
 * only indexes. In a stage with aggregates, every key has a record. A record never moves, so an entry that remembers its address
 * expires without a probe.
 *
 * <p>A key exists exactly while its largest window has an event. So an entry leaves the smaller sizes before the largest.
 */
final class WindowTotals {
    private static final long MARK_FLAG = Long.MIN_VALUE;

    /** See {@link Accumulator.Change#valueAddresses}. */
    final int[] valueAddresses;

    final TotalsPrefetcher prefetcher;

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final int sizeCount;
    private final int largestCountField;
    private final Slide slide;
    private final KeyRecords records;
    private final KeyTable inlineTable;
    private final KeyTable recordIndex;
    private final @Nullable AggregateTable aggregates;
    /** The used length of {@link WindowScratch#markedSlots}. */
    private int markedLength;

    WindowTotals(JobSpec.Window window, RowLayout layout, WindowSizes sizes, MemoryAccount memory) {
        sizeCount = sizes.getCount();
        largestCountField = 1 + sizes.largestIndex;
        slide = new Slide(window.slideMs());
        aggregates = window.rules().aggregates().isEmpty() ? null : new AggregateTable(window, layout, sizes, memory);
        records = aggregates == null ? new KeyRecords(1 + sizeCount, memory) : aggregates.getRecords();
        valueAddresses = aggregates == null ? new int[0] : aggregates.change.valueAddresses;
        inlineTable = new KeyTable(sizeCount, records, memory);
        recordIndex = new KeyTable(0, records, memory);
        prefetcher = new TotalsPrefetcher(inlineTable, recordIndex, records, aggregates, largestCountField);
    }

    boolean inlinesKeys() {
        return aggregates == null;
    }

    /** Each slot of these tables starts with the word of a key. */
    List<KeyTable> listTables() {
        return List.of(inlineTable, recordIndex);
    }

    @Nullable
    AggregateTable getAggregates() {
        return aggregates;
    }

    long getKeyCount() {
        return inlineTable.getKeyCount() + recordIndex.getKeyCount();
    }

    /** See {@link AggregateTable#isInvertible}. */
    boolean isInvertible() {
        return aggregates == null || aggregates.isInvertible();
    }

    /** Declares the start of the largest window. */
    void setMinEventTime(long eventTime) {
        if (aggregates != null) {
            aggregates.change.minEventTime = eventTime;
        }
    }

    /**
     * Adds the key or tuple at {@code offset} to the sizes of {@code sizeMask}, and returns the word of its slot.
     *
     * @param factor how often the values of a tuple are added
     * @param marks whether the key becomes due for a row
     */
    long addEntry(
            long word,
            byte[] array,
            int offset,
            long eventTime,
            int sizeMask,
            long eventCount,
            long factor,
            boolean marks) {
        long[] totals;
        int index;
        if (KeyWords.isInline(word)) {
            totals = inlineTable.reserveSegment(word);
            index = inlineTable.findOrInsertWord(totals, word);
        } else {
            int address = findOrCreateRecord(word, array, TupleLayout.findKeyOffset(array, offset));
            totals = records.getWords(address);
            index = RecordPages.getOffset(address);
            if (aggregates != null) {
                aggregates.change.hasAddresses = false;
                aggregates.change.eventTime = slide.findStart(eventTime);
                applyValues(aggregates, totals[index], array, offset, sizeMask, eventCount, factor);
            }
        }
        addCounts(totals, index, sizeMask, eventCount);
        if (marks) {
            markSlot(totals, index);
        }
        return totals[index];
    }

    private int findOrCreateRecord(long word, byte[] array, int keyOffset) {
        long[] segment = recordIndex.reserveSegment(word);
        int index = recordIndex.findSlot(segment, recordIndex.getHomeIndex(segment, word), word, array, keyOffset);
        if (segment[index] != 0) {
            return KeyWords.getAddress(segment[index]);
        }
        recordIndex.insertKey(segment, index, word, array, keyOffset);
        int address = KeyWords.getAddress(segment[index]);
        records.getWords(address)[RecordPages.getOffset(address)] = segment[index];
        return address;
    }

    /** The inverse of {@link #addEntry}. An undo also clears the key's aggregates that have no inverse. */
    void removeEntry(long word, byte[] array, int offset, int sizeMask, long eventCount, long factor, boolean isUndo) {
        if (KeyWords.isInline(word)) {
            removeInline(word, sizeMask, eventCount);
        } else {
            long slotWord = findRecordWord(word, array, TupleLayout.findKeyOffset(array, offset));
            removeFromRecord(slotWord, array, offset, sizeMask, eventCount, factor, isUndo, false);
        }
    }

    /**
     * Removes the on-time entries of {@code block} from {@code index} up to {@code toTime} from one size, and returns the index after
     * them. The block has had {@link TotalsPrefetcher#prefetchExpiry}.
     */
    int expireEntries(EntryBlock block, int index, byte[] array, long toTime, int sizeIndex) {
        if (block.recordCount == 0) {
            return inlineTable.subtractEntries(block, index, toTime, 1 + sizeIndex, 1 + sizeIndex == largestCountField);
        }
        do {
            expireEntry(block, index, array, 1 << sizeIndex);
        } while (block.times[++index] < toTime);
        return index;
    }

    private void expireEntry(EntryBlock block, int index, byte[] array, int sizeMask) {
        long word = block.keyWords[index];
        long eventCount = Increments.getOnTimeCount(block.increments[index]);
        if (KeyWords.isInline(word)) {
            removeInline(word, sizeMask, eventCount);
        } else if (block.hasAddresses) {
            for (int column = 0; column < valueAddresses.length; column++) {
                valueAddresses[column] = block.valueAddresses[index * valueAddresses.length + column];
            }
            removeFromRecord(word, array, block.offsets[index], sizeMask, eventCount, 1, false, true);
        } else {
            removeEntry(word, array, block.offsets[index], sizeMask, eventCount, 1, false);
        }
    }

    private void removeInline(long word, int sizeMask, long eventCount) {
        long[] segment = inlineTable.getSegment(word);
        int index = inlineTable.findExistingWord(segment, word);
        addCounts(segment, index, sizeMask, -eventCount);
        if (segment[index + largestCountField] == 0) {
            inlineTable.removeSlot(segment, index);
        }
    }

    private void removeFromRecord(
            long slotWord,
            byte[] array,
            int offset,
            int sizeMask,
            long eventCount,
            long factor,
            boolean isUndo,
            boolean hasAddresses) {
        int address = KeyWords.getAddress(slotWord);
        long[] words = records.getWords(address);
        int index = RecordPages.getOffset(address);
        addCounts(words, index, sizeMask, -eventCount);
        boolean isEmpty = words[index + largestCountField] == 0;
        if (aggregates != null) {
            aggregates.change.hasAddresses = hasAddresses;
            applyValues(aggregates, slotWord, array, offset, sizeMask, -eventCount, -factor);
            if (isEmpty || isUndo) {
                aggregates.clearWords(address);
            }
        }
        if (isEmpty) {
            recordIndex.removeWord(slotWord);
        }
    }

    /** The word of the slot of a key that exists, and has a record. */
    private long findRecordWord(long word, byte[] array, int keyOffset) {
        long[] segment = recordIndex.getSegment(word);
        int index = recordIndex.findSlot(segment, recordIndex.getHomeIndex(segment, word), word, array, keyOffset);
        return segment[KeyTable.requireKey(segment, index)];
    }

    private static void addCounts(long[] segment, int index, int sizeMask, long eventCount) {
        for (int mask = sizeMask; mask != 0; mask >>>= 1) {
            segment[++index] += eventCount & -(mask & 1);
        }
    }

    private static void applyValues(
            AggregateTable aggregates,
            long slotWord,
            byte[] array,
            int offset,
            int sizeMask,
            long eventCount,
            long factor) {
        aggregates.change.slotWord = slotWord;
        aggregates.change.sizeMask = sizeMask;
        aggregates.change.eventCount = eventCount;
        aggregates.change.factor = factor;
        aggregates.applyEntry(array, offset);
    }

    private void markSlot(long[] segment, int index) {
        if (markedLength == scratch.markedSlots.length) {
            scratch.markedSlots = Arrays.copyOf(scratch.markedSlots, 2 * markedLength);
        }
        long firstCount = segment[index + 1];
        segment[index + 1] = firstCount | MARK_FLAG;
        scratch.markedSlots[markedLength] = segment[index];
        scratch.markedSlots[markedLength + 1] = index;
        markedLength += 2 * (int) (~firstCount >>> (Long.SIZE - 1));
    }

    /** Writes the rows of the marked keys, and removes the marks. No entry has been removed since the first mark. */
    void writeMarkedRows(long windowEnd, RowWriter rows) {
        long[] markedSlots = scratch.markedSlots;
        for (int marked = 0; marked < markedLength; marked += 2) {
            long slotWord = markedSlots[marked];
            boolean isInline = KeyWords.isInline(slotWord);
            long[] totals =
                    isInline ? inlineTable.getSegment(slotWord) : records.getWords(KeyWords.getAddress(slotWord));
            int index = (int) markedSlots[marked + 1];
            index = isInline ? inlineTable.relocateSlot(totals, index, slotWord) : index;
            totals[index + 1] &= ~MARK_FLAG;
            writeRow(totals, index, windowEnd, rows);
        }
        markedLength = 0;
    }

    void writeAllRows(long windowEnd, RowWriter rows) {
        KeyTable.SlotVisitor writer = (totals, index) -> writeRow(totals, index, windowEnd, rows);
        inlineTable.visitSlots(writer);
        records.visitRecords(address -> writer.visitSlot(records.getWords(address), RecordPages.getOffset(address)));
    }

    /** Writes the row of the key at {@code keyOffset}, which exists. */
    void writeKeyRow(long word, byte[] array, int keyOffset, long windowEnd, RowWriter rows) {
        if (KeyWords.isInline(word)) {
            long[] segment = inlineTable.getSegment(word);
            writeRow(segment, inlineTable.findExistingWord(segment, word), windowEnd, rows);
        } else {
            int address = KeyWords.getAddress(findRecordWord(word, array, keyOffset));
            writeRow(records.getWords(address), RecordPages.getOffset(address), windowEnd, rows);
        }
    }

    private void writeRow(long[] segment, int index, long windowEnd, RowWriter rows) {
        long slotWord = segment[index];
        readSlot(segment, index, windowEnd, rows.results);
        if (KeyWords.isInline(slotWord)) {
            scratch.prefetchWords[0] = KeyWords.decodeInline(slotWord);
            rows.writeRow(scratch.prefetchWords, 0, windowEnd);
        } else {
            int address = KeyWords.getAddress(slotWord);
            rows.writeRow(records.getWords(address), records.getKeyOffset(address), windowEnd);
        }
    }

    boolean isAdditive() {
        return aggregates == null || aggregates.isAdditive();
    }

    /** Gives {@code key}, which has no totals here, those that it has in {@code source}. Requires {@link #isAdditive}. */
    void copyKey(WindowTotals source, byte[] key) {
        ByteWriter copy = new ByteWriter(64);
        if (source.visitKey(key, (totals, index) -> source.writeTotals(totals, index, 0, copy))) {
            readTotals(key, 0, new ByteReader().wrapArray(copy.getArray(), 0, copy.getLength()));
        }
    }

    /** Appends the key of a slot of {@link #listTables}, and then what {@link #readTotals} reads. See {@link Accumulator#writeWords}. */
    boolean writeKeyAndTotals(long[] segment, int index, int partIndex, ByteWriter output) {
        long slotWord = segment[index];
        recordIndex.writeKey(slotWord, output);
        if (KeyWords.isInline(slotWord)) {
            return writeTotals(segment, index, partIndex, output);
        }
        int address = KeyWords.getAddress(slotWord);
        return writeTotals(records.getWords(address), RecordPages.getOffset(address), partIndex, output);
    }

    private boolean writeTotals(long[] totals, int index, int partIndex, ByteWriter output) {
        for (int field = 1; field <= sizeCount; field++) {
            output.writeZigzag(totals[index + field]);
        }
        return aggregates != null && aggregates.writeWords(KeyWords.getAddress(totals[index]), partIndex, output);
    }

    /** Sets the totals of the key at {@code keyOffset}, which has none, or only those of {@link #createKey} or of other parts. */
    void readTotals(byte[] array, int keyOffset, ByteReader input) {
        long slotWord = createKey(array, keyOffset);
        KeyTable table = KeyWords.isInline(slotWord) ? inlineTable : recordIndex;
        long[] segment = table.getSegment(slotWord);
        visitTotals(segment, table.findExistingWord(segment, slotWord), (totals, index) -> {
            for (int field = 1; field <= sizeCount; field++) {
                totals[index + field] = input.readZigzag();
            }
        });
        if (aggregates != null) {
            aggregates.readWords(KeyWords.getAddress(slotWord), input);
        }
    }

    /** Returns the word of the slot of the key at {@code keyOffset}. A new key has only zeros. */
    long createKey(byte[] array, int keyOffset) {
        long word = KeyWords.computeWord(array, keyOffset, inlinesKeys());
        if (KeyWords.isInline(word)) {
            inlineTable.findOrInsertWord(inlineTable.reserveSegment(word), word);
            return word;
        }
        return KeyWords.addAddress(word, findOrCreateRecord(word, array, keyOffset));
    }

    /** Passes the totals of the encoding {@code key}, or returns false if it has none. */
    private boolean visitKey(byte[] key, KeyTable.SlotVisitor visitor) {
        long word = KeyWords.computeWord(key, 0, inlinesKeys());
        KeyTable table = KeyWords.isInline(word) ? inlineTable : recordIndex;
        long[] segment = table.getSegment(word);
        int index = table.findSlot(segment, table.getHomeIndex(segment, word), word, key, 0);
        if (segment[index] != 0) {
            visitTotals(segment, index, visitor);
        }
        return segment[index] != 0;
    }

    private void visitTotals(long[] segment, int index, KeyTable.SlotVisitor visitor) {
        if (KeyWords.isInline(segment[index])) {
            visitor.visitSlot(segment, index);
        } else {
            int address = KeyWords.getAddress(segment[index]);
            visitor.visitSlot(records.getWords(address), RecordPages.getOffset(address));
        }
    }

    /** Returns false if the largest window has no event of {@code key}. */
    boolean readResults(Key key, long windowEnd, RowResults results) {
        return visitKey(key.getBytes(), (totals, index) -> readSlot(totals, index, windowEnd, results));
    }

    private void readSlot(long[] segment, int index, long windowEnd, RowResults results) {
        int sizeIndex = 0;
        do {
            results.lowWords[sizeIndex] = segment[index + 1 + sizeIndex];
        } while (++sizeIndex != sizeCount);
        if (aggregates != null) {
            aggregates.readResults(KeyWords.getAddress(segment[index]), windowEnd, results);
        }
    }

    /** Frees the memory that no key uses. */
    void releaseMemory() {
        inlineTable.releaseIfEmpty();
        recordIndex.releaseIfEmpty();
        if (aggregates != null) {
            aggregates.releaseMemory();
        }
    }
}
