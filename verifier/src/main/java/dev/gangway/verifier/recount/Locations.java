package dev.gangway.verifier.recount;

/** A partition and an offset in the low {@link #BITS} bits of a long, ordered by partition and then by offset. */
final class Locations {
    static final int PARTITION_BITS = 15;
    private static final int OFFSET_BITS = 46;
    static final int BITS = PARTITION_BITS + OFFSET_BITS;
    static final long MASK = (1L << BITS) - 1;
    static final long NONE = -1;

    private Locations() {}

    static long packLocation(int partition, long offset) {
        if (partition >>> PARTITION_BITS != 0 || offset >>> OFFSET_BITS != 0) {
            throw new IllegalStateException(
                    "partition=" + partition + " offset=" + offset + " exceeds the limits of 2^15 and 2^46");
        }
        return (long) partition << OFFSET_BITS | offset;
    }

    static int getPartition(long location) {
        return (int) (location >>> OFFSET_BITS);
    }

    static long getOffset(long location) {
        return location & ((1L << OFFSET_BITS) - 1);
    }

    static String describeLocation(long location) {
        return "partition=" + getPartition(location) + " offset=" + getOffset(location);
    }
}
