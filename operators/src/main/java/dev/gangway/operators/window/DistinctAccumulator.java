package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.MemoryAccount;

/**
 * An exact distinct count. An entry's value is a position in the {@link OccurrenceLog}. Adding an occurrence supersedes
 * the previous one of its pair.
 *
 * <p>Invariant: a key's count for a size is the number of its occurrences in that window that are not superseded. So an
 * expiry reads only its own occurrence, and the log is read sequentially.
 *
 * <p>An expired occurrence may outlive its key's record. It is in no window, so it changes no count of the key that
 * takes the address.
 */
final class DistinctAccumulator implements Accumulator {
    final OccurrenceIndex index;
    private final OccurrenceLog log;
    private final int sizeCount;

    DistinctAccumulator(int sizeCount, MemoryAccount memory) {
        this.sizeCount = sizeCount;
        log = new OccurrenceLog(memory);
        index = new OccurrenceIndex(log, memory);
    }

    @Override
    public int getWordCount() {
        return sizeCount;
    }

    /** No two entries have the same occurrence, so {@code factor} is 1 or -1, or 0 for a late entry that was undone. */
    @Override
    public void addValue(long[] words, int offset, int sizeIndex, long value, long factor) {
        if (value != OccurrenceIndex.NO_OCCURRENCE && factor != 0) {
            words[offset + sizeIndex] += factor * log.addMembership(value, sizeIndex, (int) factor);
        }
    }

    @Override
    public void addToAllSizes(long[] words, int offset, long value) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            addValue(words, offset, sizeIndex, value, 1);
        }
    }

    /** Loads the occurrences, and with {@code includesPrevious} those that they supersede. Overwrites {@code positions}. */
    void prefetchOccurrences(long[] positions, int count, boolean includesPrevious) {
        log.prefetchOccurrences(positions, count);
        int previousCount = 0;
        for (int index = 0; includesPrevious && index < count; index++) {
            positions[previousCount] = log.getPreviousPosition(positions[index]);
            previousCount += positions[previousCount] >= log.getHeadPosition() ? 1 : 0;
        }
        log.prefetchOccurrences(positions, previousCount);
    }

    /** Called once when the window end passes an entry: forwards if {@code sign} is 1, and backwards if it is -1. */
    void supersedePrevious(long[] words, int offset, long value, int sign) {
        long previous = value == OccurrenceIndex.NO_OCCURRENCE ? 0 : log.getPreviousPosition(value);
        if (previous >= log.getHeadPosition()) {
            int memberships = log.toggleSuperseded(previous);
            for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
                words[offset + sizeIndex] -= (long) sign * OccurrenceLog.decodeMembership(memberships, sizeIndex);
            }
        }
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            results.lowWords[firstResult + sizeIndex] = words[offset + sizeIndex];
        }
    }
}
