package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The newest terms that have entries in a log, ascending, with the position of each term's first entry. */
public record TermHistory(long[] terms, long[] startPositions) {
    public static final TermHistory EMPTY = new TermHistory(new long[0], new long[0]);

    private static final int MAX_TERM_COUNT = 1024;

    public TermHistory {
        if (terms.length != startPositions.length) {
            throw new IllegalArgumentException(
                    "terms.length=" + terms.length + " must equal startPositions.length=" + startPositions.length);
        }
    }

    public static TermHistory readFrom(ByteBuf input) {
        return new TermHistory(Buffers.readLongs(input), Buffers.readLongs(input));
    }

    public void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, terms);
        Buffers.writeLongs(output, startPositions);
    }

    /** The term of the last entry, or 0. */
    public long findLastTerm() {
        return terms.length == 0 ? 0 : terms[terms.length - 1];
    }

    /** The history after one more entry. */
    public TermHistory addEntry(long term, long position) {
        if (term == findLastTerm()) {
            return this;
        }
        int from = terms.length == MAX_TERM_COUNT ? 1 : 0;
        TermHistory result = new TermHistory(
                Arrays.copyOfRange(terms, from, terms.length + 1),
                Arrays.copyOfRange(startPositions, from, terms.length + 1));
        result.terms[terms.length - from] = term;
        result.startPositions[terms.length - from] = position;
        return result;
    }

    /**
     * Whether the log's entry at {@code position} has {@code term}. Before the oldest known term, any older one fits.
     */
    public boolean hasTermAt(long position, long term) {
        long knownTerm = findTermAt(position);
        return knownTerm != 0 ? knownTerm == term : terms.length > 0 && term < terms[0];
    }

    /** Whether {@code entry} is the log's entry at its position. */
    public boolean containsEntry(ByteBuf entry) {
        return hasTermAt(Entries.getPosition(entry), Entries.getTerm(entry));
    }

    /** The term of the entry that contains {@code position}; 0 before the oldest known term. */
    public long findTermAt(long position) {
        int index = Arrays.binarySearch(startPositions, position);
        int floorIndex = index >= 0 ? index : -index - 2;
        return floorIndex >= 0 ? terms[floorIndex] : 0;
    }

    /** The position up to which this log, which ends at {@code end}, equals the other log; 0 if they share no term. */
    public long findCommonEnd(long end, TermHistory other, long otherEnd) {
        for (int index = terms.length - 1; index >= 0; index--) {
            int otherIndex = Arrays.binarySearch(other.terms, terms[index]);
            if (otherIndex >= 0) {
                return Math.min(findTermEnd(index, end), other.findTermEnd(otherIndex, otherEnd));
            }
        }
        return 0;
    }

    private long findTermEnd(int index, long logEnd) {
        return index + 1 < terms.length ? startPositions[index + 1] : logEnd;
    }
}
