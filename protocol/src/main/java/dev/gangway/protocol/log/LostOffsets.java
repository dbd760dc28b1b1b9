package dev.gangway.protocol.log;

/**
 * After an accepted loss, each partition of the shard continues at an <i>offset floor</i> above every lost offset, so that
 * no reader takes a new record for one that it has read. Offsets have no other gaps.
 */
public final class LostOffsets {
    /** Divides every floor. It is also the margin for lost records that no coordinator has heard of. */
    private static final long FLOOR_UNIT = 100_000_000_000L;

    private LostOffsets() {}

    /** {@code knownEndOffset} bounds the offsets that are known to have been assigned. */
    public static long computeFloor(long knownEndOffset) {
        return (knownEndOffset / FLOOR_UNIT + 2) * FLOOR_UNIT;
    }

    public static boolean isPossibleFloor(long offset) {
        return offset > 0 && offset % FLOOR_UNIT == 0;
    }

    /** Whether the batch after one that ends at {@code endOffset} may begin at {@code baseOffset}. */
    public static boolean canFollow(long endOffset, long baseOffset) {
        return baseOffset == endOffset || (baseOffset > endOffset && isPossibleFloor(baseOffset));
    }

    /** Across a gap, it counts only the records after the gap. */
    public static long countRecords(long startOffset, long endOffset) {
        return endOffset - startOffset > FLOOR_UNIT ? endOffset % FLOOR_UNIT : Math.max(0, endOffset - startOffset);
    }
}
