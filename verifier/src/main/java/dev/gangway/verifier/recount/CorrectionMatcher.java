package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.job.Job;
import java.util.Arrays;

/** Pairs the corrections of one stage by key, window end and round. The time is the round, and the results follow {@link #INCLUDED_HASH}. */
final class CorrectionMatcher extends RowMatcher {
    static final int WINDOW_END = COUNTS;
    static final int DELETED = COUNTS + 1;
    static final int INCLUDED_HASH = COUNTS + 2;
    static final int RESULTS = COUNTS + 3;

    private final String rowTopic;
    private final long[] expectedRow;

    CorrectionMatcher(String topic, Job.Window window, Violations violations) {
        super(topic, countLongs(window), violations);
        rowTopic = window.outputTopic();
        expectedRow = new long[countLongs(window)];
        expectedRow[LOCATION] = Locations.NONE;
    }

    static int countLongs(Job.Window window) {
        return RESULTS
                + window.sizesMs().size() * (1 + window.rules().aggregates().size());
    }

    /** A key has several corrections in a round, so their window end and any included fields become part of the key. */
    static void identifyCorrection(long[] entries, int start) {
        entries[start + KEY] = Hashes.hashPair(
                Hashes.hashPair(entries[start + KEY], entries[start + WINDOW_END]), entries[start + INCLUDED_HASH]);
    }

    /** {@code row} is the new count row or, if {@code deleted}, the one that is deleted. */
    void addExpectedCorrection(long key, long roundMs, KeyRecount.RowId id, boolean deleted, long[] row) {
        expectedRow[KEY] = key;
        expectedRow[TIME] = roundMs;
        expectedRow[WINDOW_END] = id.windowEnd();
        expectedRow[INCLUDED_HASH] = id.includedHash();
        expectedRow[DELETED] = deleted ? 1 : 0;
        System.arraycopy(row, COUNTS, expectedRow, RESULTS, expectedRow.length - RESULTS);
        identifyCorrection(expectedRow, 0);
        addExpectedRow(expectedRow);
    }

    @Override
    String describeRow(long[] entries, int start, int sign) {
        return (sign < 0 ? "expected" : "received at " + Locations.describeLocation(entries[start + LOCATION]))
                + " topic=" + rowTopic + " round=" + entries[start + TIME] + " window_end="
                + entries[start + WINDOW_END]
                + " deleted=" + (entries[start + DELETED] != 0) + " counts="
                + Arrays.toString(Arrays.copyOfRange(entries, start + RESULTS, start + expectedRow.length));
    }
}
