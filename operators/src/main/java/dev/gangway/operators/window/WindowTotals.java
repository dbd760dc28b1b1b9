package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The counts and aggregates of each key of a key group. The counts are the fields of a {@link KeyTable}, and the sign bit
 * of the first marks a key that is due for a row. In a stage with aggregates, every key has a record.
 *
 * <p>A key exists exactly while its largest window has an event. So an entry leaves the smaller sizes before the largest.
 */
final class WindowTotals {
    private static final long MARK_FLAG = Long.MIN_VALUE;

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final int sizeCount;
    private final int largestCountField;
    private final Slide slide;
    private final KeyRecords records;
    private final KeyTable table;
    private final @Nullable AggregateTable aggregates;
    /** The used length of {@link WindowScratch#markedSlots}. */
    private int markedLength;

    WindowTotals(JobSpec.Window window, RowLayout layout, WindowSizes sizes, MemoryAccount memory) {
        sizeCount = sizes.getCount();
        largestCountField = 1 + sizes.largestIndex;
        slide = new Slide(window.slideMs());
        aggregates = window.rules().aggregates().isEmpty() ? null : new AggregateTable(window, layout, sizes, memory);
        records = aggregates == null ? new KeyRecords(0, memory) : aggregates.getRecords();
        table = new KeyTable(sizeCount, records, memory);
    }

    boolean inlinesKeys() {
        return aggregates == null;
    }

    KeyTable getTable() {
        return table;
    }

    @Nullable
    AggregateTable getAggregates() {
        return aggregates;
    }

    long getKeyCount() {
        return table.getKeyCount();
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

    /** Loads what adding or undoing the entries of {@code block} will update. */
    void prefetchAddition(EntryBlock block, byte[] array) {
        table.prefetchSlots(block.keyWords, block.entryCount);
        int addressCount = block.hasRecords ? table.prefetchRecords(block.keyWords, block.entryCount) : 0;
        if (aggregates != null) {
            aggregates.prefetchWords(scratch.prefetchTargets, addressCount);
            aggregates.prefetchValues(block, array);
        }
    }

    /** Loads what removing the entries of {@code block} from one size will update. */
    void prefetchExpiry(EntryBlock block, byte[] array, int sizeIndex) {
        table.prefetchSlots(block.keyWords, block.entryCount);
        if (aggregates != null) {
            int addressCount = table.findCandidates(block.keyWords, block.entryCount);
            boolean isLargest = 1 + sizeIndex == largestCountField;
            aggregates.prefetchExpiry(scratch.prefetchTargets, addressCount, sizeIndex, isLargest);
            aggregates.prefetchValues(block, array);
        }
    }

    /**
     * Adds the key or tuple at {@code offset} to the sizes of {@code sizeMask}.
     *
     * @param factor how often the values of a tuple are added
     * @param marks whether the key becomes due for a row
     */
    void addEntry(
            long word,
            byte[] array,
            int offset,
            long eventTime,
            int sizeMask,
            long eventCount,
            long factor,
            boolean marks) {
        int keyOffset = aggregates == null ? offset : offset + Key.TUPLE_HEADER_BYTES;
        long[] segment = table.reserveSegment(word);
        int index = table.findSlot(segment, table.getHomeIndex(segment, word), word, array, keyOffset);
        if (segment[index] == 0) {
            table.insertKey(segment, index, word, array, keyOffset);
        }
        addCounts(segment, index, sizeMask, eventCount);
        if (aggregates != null) {
            aggregates.change.eventTime = slide.findStart(eventTime);
            applyValues(aggregates, segment[index], array, offset, sizeMask, eventCount, factor);
        }
        if (marks) {
            markSlot(segment, index);
        }
    }

    /** The inverse of {@link #addEntry}. An undo also clears the key's aggregates that have no inverse. */
    void removeEntry(long word, byte[] array, int offset, int sizeMask, long eventCount, long factor, boolean isUndo) {
        int keyOffset = aggregates == null ? offset : offset + Key.TUPLE_HEADER_BYTES;
        long[] segment = table.getSegment(word);
        int index = table.findExistingSlot(segment, word, array, keyOffset);
        if (segment[index] == 0) {
            throw new IllegalStateException("an entry leaves sizeMask=" + sizeMask + ", but its key has no counts");
        }
        addCounts(segment, index, sizeMask, -eventCount);
        boolean isEmpty = segment[index + largestCountField] == 0;
        if (aggregates != null) {
            applyValues(aggregates, segment[index], array, offset, sizeMask, -eventCount, -factor);
            if (isEmpty || isUndo) {
                aggregates.clearWords(KeyWords.getAddress(segment[index]));
            }
        }
        if (isEmpty) {
            table.removeSlot(segment, index);
        }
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
            long[] segment = table.getSegment(slotWord);
            int index = table.relocateSlot(segment, (int) markedSlots[marked + 1], slotWord);
            segment[index + 1] &= ~MARK_FLAG;
            writeRow(segment, index, windowEnd, rows);
        }
        markedLength = 0;
    }

    void writeAllRows(long windowEnd, RowWriter rows) {
        table.visitSlots((segment, index) -> writeRow(segment, index, windowEnd, rows));
    }

    /** Writes the row of the key at {@code keyOffset}, which exists. */
    void writeKeyRow(long word, byte[] array, int keyOffset, long windowEnd, RowWriter rows) {
        long[] segment = table.getSegment(word);
        writeRow(segment, table.findExistingSlot(segment, word, array, keyOffset), windowEnd, rows);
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
        long word = KeyWords.computeWord(key, 0, inlinesKeys());
        long[] sourceSegment = source.table.getSegment(word);
        int sourceIndex =
                source.table.findSlot(sourceSegment, source.table.getHomeIndex(sourceSegment, word), word, key, 0);
        if (sourceSegment[sourceIndex] == 0) {
            return;
        }
        long[] segment = table.reserveSegment(word);
        int index = table.findSlot(segment, table.getHomeIndex(segment, word), word, key, 0);
        table.insertKey(segment, index, word, key, 0);
        System.arraycopy(sourceSegment, sourceIndex + 1, segment, index + 1, sizeCount);
        if (aggregates != null && source.aggregates != null) {
            ByteWriter words = new ByteWriter(64);
            source.aggregates.writeWords(KeyWords.getAddress(sourceSegment[sourceIndex]), words);
            aggregates.readWords(
                    KeyWords.getAddress(segment[index]),
                    new ByteReader().wrapArray(words.getArray(), 0, words.getLength()));
        }
    }

    /** Returns false if the largest window has no event of {@code key}. */
    boolean readResults(Key key, long windowEnd, RowResults results) {
        long word = KeyWords.computeWord(key.getBytes(), 0, inlinesKeys());
        long[] segment = table.getSegment(word);
        int index = table.findSlot(segment, table.getHomeIndex(segment, word), word, key.getBytes(), 0);
        if (segment[index] != 0) {
            readSlot(segment, index, windowEnd, results);
        }
        return segment[index] != 0;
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
        table.releaseIfEmpty();
        if (aggregates != null) {
            aggregates.releaseMemory();
        }
    }
}
