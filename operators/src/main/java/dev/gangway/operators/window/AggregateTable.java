package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The aggregates of one key group. Their words follow the counts in each key's record, and an entry has one long for
 * each of them, its values. {@link SlidingWindow} adds and removes those wherever it adds and removes a count.
 */
final class AggregateTable {

    private final long[] prefetchPositions = WindowScratch.getCurrent().batch.prefetchPositions;
    private final long[] sizesMs;
    private final Slide slide;
    private final Accumulator[] accumulators;

    /** For each accumulator, the index of its first word among the longs of a record. */
    private final int[] wordIndexes;

    /** The indexes of the accumulators of each kind. */
    private final int[] invertibleIndexes;

    private final int[] observingIndexes;
    private final int[] distinctIndexes;
    private final int[] numberIndexes;

    private final CountRecords records;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private long minEventTime = Long.MIN_VALUE;

    AggregateTable(JobSpec.Window window, long[] sizesMs, MemoryAccount memory) {
        this.sizesMs = sizesMs;
        slide = new Slide(window.slideMs());
        List<WindowRules.Aggregate> aggregates = window.rules().aggregates();
        accumulators = new Accumulator[aggregates.size()];
        wordIndexes = new int[aggregates.size()];
        int wordCount = 0;
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = switch (aggregates.get(index).function()) {
                case COUNT, SUM -> new SumAccumulator(sizesMs.length);
                case MIN -> new MaximumAccumulator(-1, sizesMs, memory);
                case MAX -> new MaximumAccumulator(1, sizesMs, memory);
                case COUNT_DISTINCT -> new DistinctAccumulator(sizesMs.length, memory);
            };
            wordIndexes[index] = CountRecords.getCountField(sizesMs.length) + wordCount;
            wordCount += accumulators[index].getWordCount();
        }
        observingIndexes = findIndexes(MaximumAccumulator.class, true);
        invertibleIndexes = findIndexes(MaximumAccumulator.class, false);
        distinctIndexes = findIndexes(DistinctAccumulator.class, true);
        numberIndexes = findIndexes(DistinctAccumulator.class, false);
        records = new CountRecords(sizesMs.length, wordCount, this::clearObservedValues, memory);
    }

    private int[] findIndexes(Class<? extends Accumulator> type, boolean hasType) {
        return IntStream.range(0, accumulators.length)
                .filter(index -> type.isInstance(accumulators[index]) == hasType)
                .toArray();
    }

    /** The records of the keys. */
    CountRecords getRecords() {
        return records;
    }

    /** The number of longs that an entry has. */
    int getValueCount() {
        return accumulators.length;
    }

    /**
     * Reads the values of {@code entries}, which have their addresses, from their tuples in {@code array}. It appends
     * the occurrences of distinct values, and leaves only the included fields between an entry's payload offsets.
     */
    void acquireValues(EntryBatch entries, byte[] array) {
        long[] values = entries.reserveValues(accumulators.length);
        for (int entry = 0; entry < entries.entryCount; entry++) {
            int offset = entries.payloadEnds[entry] -= numberIndexes.length * Long.BYTES;
            for (int index : numberIndexes) {
                values[entry * accumulators.length + index] = Bytes.getLong(array, offset);
                offset += Long.BYTES;
            }
        }
        for (int index : distinctIndexes) {
            getDistinct(index).index.appendOccurrences(entries, array, values, index, accumulators.length);
        }
    }

    /** Like {@link #prefetchExpiry}, for adding the entries, and for their rows. */
    void prefetchAddition(WindowLog.Cursor cursor, int[] addresses, int addressCount) {
        records.prefetchAllFields(addresses, addressCount);
        long sum = 0;
        for (int index : observingIndexes) {
            for (int entry = 0; entry < addressCount; entry++) {
                sum += accumulators[index].prefetchWords(
                        records.getWords(addresses[entry]),
                        RecordPages.getOffset(addresses[entry]) + wordIndexes[index]);
            }
        }
        prefetchSum = sum;
        prefetchOccurrences(cursor, addressCount, true);
    }

    /** Loads what the expiry of the next {@code entryCount} entries of {@code cursor} updates besides their counts. */
    void prefetchExpiry(WindowLog.Cursor cursor, int[] addresses, int entryCount, int sizeIndex) {
        prefetchOccurrences(cursor, entryCount, false);
        if (addsValues()) {
            int last = invertibleIndexes[invertibleIndexes.length - 1];
            int lastField = wordIndexes[last] + accumulators[last].getWordCount() - 1;
            for (int field = lastField;
                    field > CountRecords.getCountField(sizeIndex);
                    field -= CountRecords.CACHE_LINE_WORDS) {
                records.prefetchField(addresses, entryCount, field);
            }
        }
    }

    private void prefetchOccurrences(WindowLog.Cursor cursor, int entryCount, boolean includesPrevious) {
        for (int index : distinctIndexes) {
            int count = cursor.peekOccurrences(index, entryCount, prefetchPositions);
            getDistinct(index).prefetchOccurrences(prefetchPositions, count, includesPrevious);
        }
    }

    /** Whether {@link #addValues} does anything. */
    boolean addsValues() {
        return invertibleIndexes.length > 0;
    }

    private DistinctAccumulator getDistinct(int index) {
        return (DistinctAccumulator) accumulators[index];
    }

    /** See {@link DistinctAccumulator#supersedePrevious}. */
    void supersedeOccurrences(int address, long[] values, int sign) {
        for (int index : distinctIndexes) {
            getDistinct(index)
                    .supersedePrevious(
                            records.getWords(address),
                            RecordPages.getOffset(address) + wordIndexes[index],
                            values[index],
                            sign);
        }
    }

    /** Call it when the entries from {@code time} on are removed. */
    void truncateFrom(long time) {
        for (int index : distinctIndexes) {
            getDistinct(index).index.truncateFrom(time);
        }
    }

    /** See {@link Accumulator#addValue}. */
    void addValues(int address, int sizeIndex, long[] values, int offset, long factor) {
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        for (int index : invertibleIndexes) {
            accumulators[index].addValue(words, record + wordIndexes[index], sizeIndex, values[offset + index], factor);
        }
    }

    /** Adds an on-time entry to every size. */
    void addNewEntry(int address, long time, long[] values) {
        long[] words = records.getWords(address);
        for (int index : invertibleIndexes) {
            accumulators[index].addToAllSizes(
                    words, RecordPages.getOffset(address) + wordIndexes[index], values[index]);
        }
        supersedeOccurrences(address, values, 1);
        if (observesValues()) {
            observeValues(address, time, values, 0);
        }
    }

    /** Whether an undo must rebuild some aggregates. */
    boolean observesValues() {
        return observingIndexes.length > 0;
    }

    /** See {@link Accumulator#observeValue}. */
    void observeValues(int address, long eventTime, long[] values, int offset) {
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        for (int index : observingIndexes) {
            accumulators[index].observeValue(
                    words,
                    record + wordIndexes[index],
                    slide.findStart(eventTime),
                    values[offset + index],
                    minEventTime);
        }
    }

    void clearObservedValues(int address) {
        for (int index : observingIndexes) {
            accumulators[index].clearWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index]);
        }
    }

    /** Declares that no window will start before {@code eventTime}. */
    void releaseBefore(long eventTime) {
        minEventTime = eventTime;
        for (int index : distinctIndexes) {
            getDistinct(index).index.releaseBefore(eventTime);
        }
    }

    /** Reads a record in the order of {@link RowLayout#results}. */
    void readResults(long[] words, int record, long windowEnd, RowResults results) {
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            results.lowWords[sizeIndex] = words[record + CountRecords.getCountField(sizeIndex)];
        }
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].readResults(
                    words, record + wordIndexes[index], windowEnd, results, (1 + index) * sizesMs.length);
        }
    }
}
