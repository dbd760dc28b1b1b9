package dev.gangway.operators.cold;

import java.nio.ByteBuffer;

/**
 * A split block Bloom filter of 3 bytes per id. An id sets one bit in each of 8 consecutive words, so a probe costs one cache
 * miss. About 1 in 11,000 probes for an absent id is positive. Stored filters depend on how the bits are chosen.
 */
final class IdFilter {
    /** The hits of a batch are the bits of one word. */
    static final int BATCH_CAPACITY = Long.SIZE;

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

    /** Adds the first {@code count} hashes, up to {@link #BATCH_CAPACITY}. The probe loads their lines. */
    void addHashes(long[] hashes, int count) {
        long hits = probeHashes(hashes, count);
        for (int index = 0; index < count; index++) {
            if ((hits >>> index & 1) == 0) {
                addHash(hashes[index]);
            }
        }
    }

    private void addHash(long hash) {
        int line = findLine(hash);
        long bits = hash * MULTIPLIER;
        for (int index = 0; index < LINE_WORDS; index++) {
            words[line + index] |= 1L << selectBit(bits, index);
        }
    }

    /** Returns a bit for each of the first {@code count} hashes, up to {@link #BATCH_CAPACITY}, that the filter may contain. */
    long probeHashes(long[] hashes, int count) {
        // This loop is short and has no branch, so the processor overlaps its cache misses. One id in 12 passes it.
        long candidates = 0;
        for (int index = 0; index < count; index++) {
            int line = findLine(hashes[index]);
            long bits = hashes[index] * MULTIPLIER;
            candidates |= (readBit(line, bits, 0) & readBit(line, bits, 1)) << index;
        }
        long hits = 0;
        for (; candidates != 0; candidates &= candidates - 1) {
            int index = Long.numberOfTrailingZeros(candidates);
            int line = findLine(hashes[index]);
            long bits = hashes[index] * MULTIPLIER;
            long hit = 1;
            for (int wordIndex = 2; wordIndex < LINE_WORDS; wordIndex++) {
                hit &= readBit(line, bits, wordIndex);
            }
            hits |= hit << index;
        }
        return hits;
    }

    private long readBit(int line, long bits, int wordIndex) {
        return words[line + wordIndex] >>> selectBit(bits, wordIndex) & 1;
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
