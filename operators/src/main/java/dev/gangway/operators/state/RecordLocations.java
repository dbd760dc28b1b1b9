package dev.gangway.operators.state;

/**
 * The word that locates a pending record. From the highest bits: the index of its key group in {@link PendingRecords}
 * (12), the index of its chunk (20), and the offset (16) and length (16) of its body in that chunk.
 */
final class RecordLocations {
    /** Stands for any longer body too. */
    static final int MAX_LENGTH = 0xFFFF;

    private static final int GROUP_SHIFT = 52;
    private static final int CHUNK_MASK = (1 << 20) - 1;

    private RecordLocations() {}

    /** The chunk index is added when the record is due, since it changes until then. */
    static long encodeLocation(int groupIndex, int offset, int length) {
        return (long) groupIndex << GROUP_SHIFT | (long) offset << Short.SIZE | Math.min(length, MAX_LENGTH);
    }

    static long encodeChunkIndex(int chunkIndex) {
        if (chunkIndex > CHUNK_MASK) {
            throw new IllegalStateException("chunkIndex=" + chunkIndex + " exceeds " + CHUNK_MASK);
        }
        return (long) chunkIndex << Integer.SIZE;
    }

    static int getGroupIndex(long location) {
        return (int) (location >>> GROUP_SHIFT);
    }

    static int getChunkIndex(long location) {
        return (int) (location >>> Integer.SIZE) & CHUNK_MASK;
    }

    static int getOffset(long location) {
        return (int) location >>> Short.SIZE;
    }

    static int getLength(long location) {
        return (int) location & MAX_LENGTH;
    }
}
