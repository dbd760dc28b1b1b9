package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Checks that each key's count rows are in one partition, in increasing window order. Beyond {@code maxKeyCount} keys
 * it evicts those whose last row is in the older half of the remembered period.
 */
final class KeyOrderChecker {
    private static final long ABSENT = Long.MIN_VALUE;

    /** The last window end above the partition. */
    private final Long2LongOpenHashMap lastRows = new Long2LongOpenHashMap();

    private final String topic;
    private final int maxKeyCount;
    private final boolean allowsRepeats;
    private final Violations violations;

    /** With {@code allowsRepeats}, a key may have several rows at one window end. */
    KeyOrderChecker(String topic, int maxKeyCount, boolean allowsRepeats, Violations violations) {
        this.allowsRepeats = allowsRepeats;
        this.topic = topic;
        this.maxKeyCount = maxKeyCount;
        this.violations = violations;
        lastRows.defaultReturnValue(ABSENT);
    }

    /** Checks a row in the layout of {@link RowMatcher}. Returns false if it repeats the key's previous window. */
    boolean checkRow(long[] entries, int start) {
        long location = entries[start + RowMatcher.LOCATION];
        long windowEnd = entries[start + RowMatcher.TIME];
        long row = windowEnd << Locations.PARTITION_BITS | Locations.getPartition(location);
        long lastRow = lastRows.put(entries[start + RowMatcher.KEY], row);
        if (lastRow == ABSENT) {
            if (lastRows.size() > maxKeyCount) {
                evictOlderKeys(row);
            }
            return true;
        }
        if (allowsRepeats && row == lastRow) {
            return true;
        }
        long lastPartition = lastRow & ((1 << Locations.PARTITION_BITS) - 1);
        boolean isSamePartition = lastPartition == Locations.getPartition(location);
        if (!isSamePartition || row <= lastRow) {
            Violation orderViolation = row == lastRow ? Violation.DUPLICATE_ROW : Violation.WINDOW_OUT_OF_ORDER;
            violations.addViolation(
                    isSamePartition ? orderViolation : Violation.KEY_IN_SEVERAL_PARTITIONS,
                    topic,
                    () -> "window_end=" + windowEnd + " at " + Locations.describeLocation(location)
                            + " follows the key's window_end=" + (lastRow >> Locations.PARTITION_BITS)
                            + " in partition=" + lastPartition);
        }
        return row != lastRow;
    }

    private void evictOlderKeys(long newestRow) {
        long middleRow = lastRows.values().longStream().min().orElseThrow() / 2 + newestRow / 2;
        lastRows.values().removeIf((long row) -> row <= middleRow);
    }
}
