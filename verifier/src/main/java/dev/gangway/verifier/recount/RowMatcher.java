package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the expected and the received rows of one topic by key and time, in either order of arrival. Only unmatched
 * rows are stored. A unique row's key is the hash of its value, and its time is its event time.
 */
sealed class RowMatcher permits CorrectionMatcher, UntimedRowMatcher {
    /** For an expected row: the input record's location, or {@link Locations#NONE}. */
    static final int LOCATION = 0;

    static final int KEY = 1;
    static final int TIME = 2;
    static final int COUNTS = 3;

    /** Positive for a received row and negative for an expected row; 0 if absent. Slot n starts at n * rowLength. */
    private final Long2IntOpenHashMap signedSlots = new Long2IntOpenHashMap();

    /** For an unmatched row, the number of further equal ones. Null if equal rows are duplicates. */
    private final @Nullable Long2IntOpenHashMap repeatCounts;

    private final TimeQueue receivedRows = new TimeQueue();
    private final LongArrayList rows = new LongArrayList();
    private final IntArrayList freeSlots = new IntArrayList();
    private final String topic;
    private final int rowLength;
    private final Violations violations;
    private long missingCount;
    private long expectedCount;
    private long latestExpectedTimeMs = Long.MIN_VALUE;

    RowMatcher(String topic, int rowLength, Violations violations) {
        this(topic, rowLength, false, violations);
    }

    /** With {@code allowsRepeats}, equal rows are matched one by one. */
    RowMatcher(String topic, int rowLength, boolean allowsRepeats, Violations violations) {
        repeatCounts = allowsRepeats ? new Long2IntOpenHashMap() : null;
        this.topic = topic;
        this.rowLength = rowLength;
        this.violations = violations;
        rows.size(rowLength);
    }

    void addExpectedRow(long[] row) {
        expectedCount++;
        latestExpectedTimeMs = Math.max(latestExpectedTimeMs, row[TIME]);
        addRow(row, 0, -1);
    }

    void addReceivedRow(long[] entries, int start) {
        LongArrayList list = receivedRows.getOrCreateList(Math.min(entries[start + TIME], Recount.END_MS));
        list.addElements(list.size(), entries, start, rowLength);
    }

    /** Received rows wait in time order until their expected rows are due, which keeps the hash table in the cache. */
    void matchReceivedThrough(long timeMs) {
        while (receivedRows.peekTimeMs() <= timeMs) {
            LongArrayList list = receivedRows.removeEarliestList();
            for (int start = 0; start < list.size(); start += rowLength) {
                addRow(list.elements(), start, 1);
            }
        }
    }

    boolean hasUnmatchedReceivedRow(long key, long timeMs) {
        return signedSlots.get(Hashes.hashPair(key, timeMs)) > 0;
    }

    long getMissingCount() {
        return missingCount;
    }

    long getExpectedCount() {
        return expectedCount;
    }

    long getLatestExpectedTimeMs() {
        return latestExpectedTimeMs;
    }

    /** Reports and removes the unmatched rows whose time is at most {@code timeMs}. */
    void reportUnmatchedThrough(long timeMs) {
        signedSlots.values().removeIf((int signedSlot) -> {
            int start = Math.abs(signedSlot) * rowLength;
            if (rows.getLong(start + TIME) > timeMs) {
                return false;
            }
            violations.addViolation(
                    signedSlot < 0 ? Violation.MISSING_ROW : Violation.UNEXPECTED_ROW,
                    topic,
                    () -> describeRow(rows.elements(), start, signedSlot));
            releaseSlot(signedSlot);
            return true;
        });
        signedSlots.trim();
    }

    /** {@code sign} is 1 for a received row and -1 for an expected one. */
    void addRow(long[] entries, int start, int sign) {
        long identity = Hashes.hashPair(entries[start + KEY], entries[start + TIME]);
        if (repeatCounts != null && countRepeat(repeatCounts, identity, entries, start, sign)) {
            return;
        }
        int signedSlot = signedSlots.remove(identity);
        if (signedSlot != 0) {
            int storedStart = Math.abs(signedSlot) * rowLength;
            boolean isDuplicate = Integer.signum(signedSlot) == sign;
            if (isDuplicate || !hasSameCounts(entries, start, storedStart)) {
                violations.addViolation(
                        isDuplicate ? Violation.DUPLICATE_ROW : Violation.CHANGED_ROW,
                        topic,
                        () -> describeRow(rows.elements(), storedStart, signedSlot) + "; "
                                + describeRow(entries, start, sign));
            }
            releaseSlot(signedSlot);
            if (!isDuplicate) {
                return;
            }
        }
        signedSlots.put(identity, sign * storeRow(entries, start));
        missingCount += sign < 0 ? 1 : 0;
    }

    /** Returns whether the row has added a repetition to an unmatched row, or matched one. */
    private boolean countRepeat(Long2IntOpenHashMap counts, long identity, long[] entries, int start, int sign) {
        int signedSlot = signedSlots.get(identity);
        int count = counts.get(identity) + Integer.signum(signedSlot) * sign;
        if (signedSlot == 0 || count < 0 || !hasSameCounts(entries, start, Math.abs(signedSlot) * rowLength)) {
            return false;
        } else if (count == 0) {
            counts.remove(identity);
        } else {
            counts.put(identity, count);
        }
        return true;
    }

    private boolean hasSameCounts(long[] entries, int start, int storedStart) {
        for (int index = COUNTS; index < rowLength; index++) {
            if (entries[start + index] != rows.getLong(storedStart + index)) {
                return false;
            }
        }
        return true;
    }

    private int storeRow(long[] entries, int start) {
        if (freeSlots.isEmpty()) {
            rows.addElements(rows.size(), entries, start, rowLength);
            return rows.size() / rowLength - 1;
        }
        int slot = freeSlots.popInt();
        rows.setElements(slot * rowLength, entries, start, rowLength);
        return slot;
    }

    private void releaseSlot(int signedSlot) {
        freeSlots.push(Math.abs(signedSlot));
        missingCount -= signedSlot < 0 ? 1 : 0;
    }

    String describeRow(long[] entries, int start, int sign) {
        String location = Locations.describeLocation(entries[start + LOCATION]);
        if (rowLength == COUNTS) {
            return (sign < 0 ? "expected the value of input " : "received at ") + location + " event_time="
                    + entries[start + TIME];
        }
        return (sign < 0 ? "expected" : "received at " + location) + " window_end=" + entries[start + TIME] + " counts="
                + Arrays.toString(Arrays.copyOfRange(entries, start + COUNTS, start + rowLength));
    }
}
