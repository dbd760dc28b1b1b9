package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.Arrays;
import java.util.List;

/** The aggregates of one key group. Their words are in each key's record, and their values in each entry's tuple.
 *
 * <p>If an aggregate excludes a row's own slide, its results are saved before the slide's first entry of a key is added. One more
 * word of the record has their position.
 */
final class AggregateTable {
    private static final long NO_ROWS = Long.MIN_VALUE;
    private static final int MAX_RETAINED_BYTES = 16 << 10;

    /** The caller of {@link #applyEntry} sets its fields. */
    final Accumulator.Change change;

    private final TupleLayout tuples;
    private final int sizeCount;
    private final Accumulator[] accumulators;
    /** For each accumulator, the index of its first word among the longs of a record. */
    private final int[] wordIndexes;

    private final KeyRecords records;
    private final boolean isInvertible;

    private final boolean[] excludesCurrent;
    /** The index of the word with the position of the saved results, or -1 if no aggregate needs them. */
    private final int positionIndex;

    private final RowResults earlierResults;
    private final ByteReader savedReader = new ByteReader();
    private ByteWriter savedResults = new ByteWriter(0);
    /** The position of the start of {@link #savedResults}. It only grows, so a lower position is that of an earlier slide. */
    private long savedStart = 1;
    /** The window end between {@link #beginRows} and {@link #endRows}, if results are saved. */
    private long rowWindowEnd = NO_ROWS;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    AggregateTable(JobSpec.Window window, RowLayout layout, WindowSizes sizes, MemoryAccount memory) {
        tuples = new TupleLayout(window.rules());
        sizeCount = sizes.getCount();
        List<WindowRules.Aggregate> aggregates = window.rules().aggregates();
        accumulators = new Accumulator[aggregates.size()];
        wordIndexes = new int[aggregates.size()];
        excludesCurrent = new boolean[aggregates.size()];
        // The key's word and its counts come first.
        int wordCount = 1 + sizeCount;
        int distinctCount = 0;
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = switch (aggregates.get(index).function()) {
                case COUNT, SUM -> new SumAccumulator(sizeCount);
                case MIN -> new MaximumAccumulator(-1, sizes.sizesMs, memory);
                case MAX -> new MaximumAccumulator(1, sizes.sizesMs, memory);
                case COUNT_DISTINCT -> new DistinctAccumulator(sizeCount, sizes.largestIndex, distinctCount++, memory);
                case AVG -> new MomentsAccumulator(sizeCount, false);
                case STDDEV -> new MomentsAccumulator(sizeCount, true);
                case PREVIOUS, TIME_SINCE_PREVIOUS ->
                    new LatestAccumulator(layout.getResult(window, index), sizes.sizesMs, window.slideMs(), memory);
            };
            excludesCurrent[index] = aggregates.get(index).excludesCurrent();
            wordIndexes[index] = wordCount;
            wordCount += accumulators[index].getWordCount();
        }
        change = new Accumulator.Change(distinctCount);
        isInvertible = Arrays.stream(accumulators).allMatch(Accumulator::isInvertible);
        positionIndex = aggregates.stream().anyMatch(WindowRules.Aggregate::excludesCurrent) ? wordCount++ : -1;
        earlierResults = new RowResults(positionIndex < 0 ? 0 : layout.results().size());
        records = new KeyRecords(wordCount, memory);
    }

    KeyRecords getRecords() {
        return records;
    }

    /** If false, an undo must pass the values of the changed keys again. */
    boolean isInvertible() {
        return isInvertible;
    }

    /** See {@link Accumulator#isAdditive}. */
    boolean isAdditive() {
        return Arrays.stream(accumulators).allMatch(Accumulator::isAdditive);
    }

    /** Applies {@link #change} to the values of the tuple at {@code tupleOffset}. */
    void applyEntry(byte[] array, int tupleOffset) {
        int address = KeyWords.getAddress(change.slotWord);
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        if (rowWindowEnd != NO_ROWS && words[record + positionIndex] < savedStart) {
            saveResults(words, record);
        }
        for (int index = 0; index < accumulators.length; index++) {
            int valueOffset = tuples.findValueOffset(array, tupleOffset, index);
            accumulators[index].applyValue(words, record + wordIndexes[index], array, valueOffset, change);
        }
    }

    /** The entries of the slide before {@code windowEnd} follow, and then their rows. */
    void beginRows(long windowEnd) {
        rowWindowEnd = positionIndex < 0 ? NO_ROWS : windowEnd;
    }

    void endRows() {
        rowWindowEnd = NO_ROWS;
        savedStart += savedResults.getLength();
        savedResults.clear();
        // No memory account has the buffer, so one of a large slide is not kept.
        if (savedResults.getArray().length > MAX_RETAINED_BYTES) {
            savedResults = new ByteWriter(0);
            savedReader.wrapArray(savedResults.getArray(), 0, 0);
        }
    }

    private void saveResults(long[] words, int record) {
        words[record + positionIndex] = savedStart + savedResults.getLength();
        for (int index = 0; index < accumulators.length; index++) {
            int firstResult = (1 + index) * sizeCount;
            if (excludesCurrent[index]) {
                accumulators[index].readResults(
                        words, record + wordIndexes[index], rowWindowEnd, earlierResults, firstResult);
                for (int result = firstResult; result < firstResult + sizeCount; result++) {
                    earlierResults.writeResult(result, savedResults);
                }
            }
        }
    }

    /** See {@link Accumulator#clearWords}. */
    void clearWords(int address) {
        for (int index = 0; !isInvertible && index < accumulators.length; index++) {
            accumulators[index].clearWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index]);
        }
    }

    /** See {@link Accumulator#prefetchWords}. */
    void prefetchWords(int[] addresses, int addressCount) {
        long sum = 0;
        for (int index = 0; index < accumulators.length; index++) {
            for (int entry = 0; entry < addressCount && !accumulators[index].isInvertible(); entry++) {
                sum += accumulators[index].prefetchWords(
                        records.getWords(addresses[entry]),
                        RecordPages.getOffset(addresses[entry]) + wordIndexes[index]);
            }
        }
        prefetchSum = sum;
    }

    void prefetchValues(EntryBlock block, byte[] array, boolean leavesLargestSize) {
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].prefetchValues(block, array, tuples, index, leavesLargestSize);
        }
    }

    /** Stores the results that follow the counts. Those of a lookup exclude no event. */
    void readResults(int address, long windowEnd, RowResults results) {
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        if (rowWindowEnd != NO_ROWS) {
            int start = (int) (words[record + positionIndex] - savedStart);
            savedReader.wrapArray(savedResults.getArray(), start, savedResults.getLength() - start);
        }
        for (int index = 0; index < accumulators.length; index++) {
            int firstResult = (1 + index) * sizeCount;
            if (rowWindowEnd == NO_ROWS || !excludesCurrent[index]) {
                accumulators[index].readResults(words, record + wordIndexes[index], windowEnd, results, firstResult);
                continue;
            }
            for (int result = firstResult; result < firstResult + sizeCount; result++) {
                results.readResult(result, savedReader);
            }
        }
    }

    void releaseMemory() {

        for (Accumulator accumulator : accumulators) {
            accumulator.releaseMemory();
        }
    }

    List<DistinctAccumulator> listDistinctCounts() {
        return Arrays.stream(accumulators)
                .filter(DistinctAccumulator.class::isInstance)
                .map(DistinctAccumulator.class::cast)
                .toList();
    }

    /** See {@link Accumulator#writeWords}. */
    boolean writeWords(int address, int partIndex, ByteWriter output) {
        boolean hasMoreParts = false;
        for (int index = 0; index < accumulators.length; index++) {
            hasMoreParts |= accumulators[index].writeWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index], partIndex, output);
        }
        return hasMoreParts;
    }

    void readWords(int address, ByteReader input) {
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].readWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index], input);
        }
    }
}
