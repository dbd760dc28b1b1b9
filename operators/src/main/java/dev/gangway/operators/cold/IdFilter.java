package dev.gangway.operators.cold;

import java.nio.ByteBuffer;

/**
 * A split block Bloom filter of 3 bytes per id. An id sets one bit in each of 8 consecutive words, so a probe costs one cache
 * miss. About 1 in 11,000 probes for an absent id is positive. Stored filters depend on how the bits are chosen.
 */
final class IdFilter {
    private static final int BITS_PER_ID = 24;
    private static final int LINE_WORDS = 8;
    private static final int CHUNK_WORDS = ColdStore.CHUNK_BYTES / Long.BYTES;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] words;
    private final long lineCount;

    IdFilter(int idCount) {
        lineCount = 1 + (long) idCount * BITS_PER_ID / (LINE_WORDS * Long.SIZE);
        words = new long[(int) lineCount * LINE_WORDS];
    }

    void addHash(long hash) {
        int line = findLine(hash);
        long bits = hash * MULTIPLIER;
        for (int index = 0; index < LINE_WORDS; index++) {
            words[line + index] |= 1L << selectBit(bits, index);
        }
    }

    boolean mayContainHash(long hash) {
        int line = findLine(hash);
        long bits = hash * MULTIPLIER;
        // The first test is rarely true, so the processor overlaps the cache misses of several filters.
        return hasFourBits(line, bits, 0) && hasFourBits(line, bits, LINE_WORDS / 2);
    }

    private boolean hasFourBits(int line, long bits, int index) {
        return (words[line + index] >>> selectBit(bits, index)
                        & words[line + index + 1] >>> selectBit(bits, index + 1)
                        & words[line + index + 2] >>> selectBit(bits, index + 2)
                        & words[line + index + 3] >>> selectBit(bits, index + 3)
                        & 1)
                != 0;
    }

    /** The upper half of a hash selects the key group, so it varies little here. */
    private int findLine(long hash) {
        return (int) (((hash & 0xFFFF_FFFFL) * lineCount) >>> Integer.SIZE) * LINE_WORDS;
    }

    private static int selectBit(long bits, int index) {
        return (int) (bits >>> (16 + 6 * index)) & (Long.SIZE - 1);
    }

    long getByteCount() {
        return (long) words.length * Long.BYTES;
    }

    int countChunks() {
        return (words.length + CHUNK_WORDS - 1) / CHUNK_WORDS;
    }

    byte[] encodeChunk(int chunkIndex) {
        int start = chunkIndex * CHUNK_WORDS;
        int wordCount = Math.min(CHUNK_WORDS, words.length - start);
        ByteBuffer chunk = ByteBuffer.allocate(wordCount * Long.BYTES);
        chunk.asLongBuffer().put(words, start, wordCount);
        return chunk.array();
    }

    void loadChunk(int chunkIndex, byte[] chunk) {
        ByteBuffer.wrap(chunk).asLongBuffer().get(words, chunkIndex * CHUNK_WORDS, chunk.length / Long.BYTES);
    }
}
