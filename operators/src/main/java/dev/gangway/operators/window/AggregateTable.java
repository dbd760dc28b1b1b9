package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.Arrays;
import java.util.List;

/** The aggregates of one key group. Their words are in each key's record, and their values in each entry's tuple. */
final class AggregateTable {
    /** The caller of {@link #applyEntry} sets its fields. */
    final Accumulator.Change change = new Accumulator.Change();

    private final TupleLayout tuples;
    private final int sizeCount;
    private final Accumulator[] accumulators;
    /** For each accumulator, the index of its first word among the longs of a record. */
    private final int[] wordIndexes;

    private final KeyRecords records;
    private final boolean isInvertible;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    AggregateTable(JobSpec.Window window, WindowSizes sizes, MemoryAccount memory) {
        tuples = new TupleLayout(window.rules());
        sizeCount = sizes.getCount();
        List<WindowRules.Aggregate> aggregates = window.rules().aggregates();
        accumulators = new Accumulator[aggregates.size()];
        wordIndexes = new int[aggregates.size()];
        int wordCount = 0;
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = switch (aggregates.get(index).function()) {
                case COUNT, SUM -> new SumAccumulator(sizeCount);
                case MIN -> new MaximumAccumulator(-1, sizes.sizesMs, memory);
                case MAX -> new MaximumAccumulator(1, sizes.sizesMs, memory);
                case COUNT_DISTINCT -> new DistinctAccumulator(sizeCount, sizes.largestIndex, memory);
            };
            wordIndexes[index] = wordCount;
            wordCount += accumulators[index].getWordCount();
        }
        isInvertible = Arrays.stream(accumulators).allMatch(Accumulator::isInvertible);
        records = new KeyRecords(wordCount, memory);
    }

    KeyRecords getRecords() {
        return records;
    }

    /** If false, an undo must pass the values of the changed keys again. */
    boolean isInvertible() {
        return isInvertible;
    }

    /** Applies {@link #change} to the values of the tuple at {@code tupleOffset}. */
    void applyEntry(byte[] array, int tupleOffset) {
        int address = KeyWords.getAddress(change.slotWord);
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        for (int index = 0; index < accumulators.length; index++) {
            int valueOffset = tuples.findValueOffset(array, tupleOffset, index);
            accumulators[index].applyValue(words, record + wordIndexes[index], array, valueOffset, change);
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

    /** Loads what an expiry changes in the records. Only one from the largest size may clear an aggregate without an inverse. */
    void prefetchExpiry(int[] addresses, int addressCount, int sizeIndex, boolean isLargest) {
        for (int index = 0; index < accumulators.length; index++) {
            if (accumulators[index].isInvertible()) {
                int sizeWordCount = accumulators[index].getWordCount() / sizeCount;
                int field = wordIndexes[index] + sizeIndex * sizeWordCount;
                records.prefetchFields(addresses, addressCount, field, field + sizeWordCount - 1);
            } else if (isLargest) {
                records.prefetchFields(addresses, addressCount, wordIndexes[index], wordIndexes[index] + 1);
            }
        }
    }

    void prefetchValues(EntryBlock block, byte[] array) {
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].prefetchValues(block, array, tuples, index);
        }
    }

    /** Stores the results that follow the counts. */
    void readResults(int address, long windowEnd, RowResults results) {
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].readResults(
                    words, record + wordIndexes[index], windowEnd, results, (1 + index) * sizeCount);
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
    void writeWords(int address, ByteWriter output) {
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].writeWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index], output);
        }
    }

    void readWords(int address, ByteReader input) {
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].readWords(
                    records.getWords(address), RecordPages.getOffset(address) + wordIndexes[index], input);
        }
    }
}
