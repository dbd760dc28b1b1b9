package dev.gangway.localrun.sort;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import java.util.Arrays;

/** Collects one thread's records, and adds them to an {@link ExternalSort} as one run for each key group. Reusable. */
public final class RunBuffer {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final ExternalSort sort;
    private final ByteWriter records = new ByteWriter(0);
    private final ByteWriter sortedRecords = new ByteWriter(0);

    /** For each record: its offset in {@link #records} (upper half) and its key group (lower half). */
    private long[] entries = new long[64];

    private long[] scratchEntries = new long[0];
    private int entryCount;
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;
    private boolean isInTimeOrder = true;

    public RunBuffer(ExternalSort sort) {
        this.sort = sort;
    }

    /** Copies a record that starts with its time. */
    public void addRecord(int keyGroup, byte[] record, int offset, int length) {
        if (entryCount == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entryCount);
        }
        entries[entryCount++] = (long) records.getLength() << Integer.SIZE | keyGroup;
        RecordBlocks.appendRecord(records, record, offset, length);
        long time = Bytes.getLong(record, offset);
        isInTimeOrder &= time >= maxTime;
        minTime = Math.min(minTime, time);
        maxTime = Math.max(maxTime, time);
    }

    public int getByteCount() {
        return records.getLength();
    }

    /** See {@link ExternalSort.Run} for {@code producerRank}. */
    public void flushRecords(long producerRank) {
        if (entryCount == 0) {
            return;
        }
        for (int shift = 0;
                !isInTimeOrder && shift < Long.SIZE && (maxTime - minTime) >>> shift != 0;
                shift += DIGIT_BITS) {
            sortByDigit(shift);
        }
        int[] endOffsets = gatherByKeyGroup();
        SpillFile.Extent extent = sort.file.appendBlock(sortedRecords);
        for (int keyGroup = 0, start = 0; keyGroup < endOffsets.length; start = endOffsets[keyGroup++]) {
            if (endOffsets[keyGroup] > start) {
                sort.addRun(
                        keyGroup,
                        new ExternalSort.Run(
                                producerRank, minTime, maxTime, extent.slice(start, endOffsets[keyGroup] - start)));
            }
        }
        records.clear();
        entryCount = 0;
        minTime = Long.MAX_VALUE;
        maxTime = Long.MIN_VALUE;
        isInTimeOrder = true;
    }

    /** One pass of a stable radix sort. */
    private void sortByDigit(int shift) {
        int[] indexes = new int[DIGIT_MASK + 1];
        for (int index = 0; index < entryCount; index++) {
            indexes[getDigit(entries[index], shift)]++;
        }
        convertToStarts(indexes);
        long[] sorted = scratchEntries.length < entries.length ? new long[entries.length] : scratchEntries;
        for (int index = 0; index < entryCount; index++) {
            sorted[indexes[getDigit(entries[index], shift)]++] = entries[index];
        }
        scratchEntries = entries;
        entries = sorted;
    }

    /** Fills {@link #sortedRecords}, and returns the end offset of each key group. */
    private int[] gatherByKeyGroup() {
        byte[] array = records.getArray();
        int[] offsets = new int[sort.getKeyGroupCount()];
        for (int index = 0; index < entryCount; index++) {
            offsets[(int) entries[index]] += Integer.BYTES + Bytes.getInt(array, getOffset(entries[index]));
        }
        convertToStarts(offsets);
        sortedRecords.clear();
        sortedRecords.reserveBytes(records.getLength());
        for (int index = 0; index < entryCount; index++) {
            int keyGroup = (int) entries[index];
            int offset = getOffset(entries[index]);
            int length = Integer.BYTES + Bytes.getInt(array, offset);
            System.arraycopy(array, offset, sortedRecords.getArray(), offsets[keyGroup], length);
            offsets[keyGroup] += length;
        }
        return offsets;
    }

    /** Replaces each size with the sum of the earlier ones. */
    private static void convertToStarts(int[] sizes) {
        for (int index = 0, start = 0; index < sizes.length; index++) {
            int size = sizes[index];
            sizes[index] = start;
            start += size;
        }
    }

    private int getDigit(long entry, int shift) {
        long time = Bytes.getLong(records.getArray(), getOffset(entry) + Integer.BYTES);
        return (int) ((time - minTime) >>> shift) & DIGIT_MASK;
    }

    private static int getOffset(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
