package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter, with one hash function, of the producers that {@link ProducerTable} has evicted. It has no false
 * negatives. A false positive gets the treatment that Kafka gives to every unknown producer.
 */
final class EvictedProducers {
    /** The filter has at most 32 KiB, and 4% false positives after 10,000 producers. */
    private static final int HASH_BITS = 18;

    private static final int MAX_SPARSE_COUNT = 4_096;

    /** The set bits, ascending, while they are few. So an eviction frees more memory than it takes. */
    private int[] sparseBits = new int[0];

    private @Nullable BitSet denseBits;

    void addProducer(long producerId) {
        int bitIndex = computeBitIndex(producerId);
        if (sparseBits.length == MAX_SPARSE_COUNT) {
            denseBits = toBitSet();
            sparseBits = new int[0];
        }
        int insertionIndex = -Arrays.binarySearch(sparseBits, bitIndex) - 1;
        if (denseBits != null) {
            denseBits.set(bitIndex);
        } else if (insertionIndex >= 0) {
            int[] newBits = Arrays.copyOf(sparseBits, sparseBits.length + 1);
            System.arraycopy(
                    sparseBits, insertionIndex, newBits, insertionIndex + 1, sparseBits.length - insertionIndex);
            newBits[insertionIndex] = bitIndex;
            sparseBits = newBits;
        }
    }

    boolean mayContain(long producerId) {
        int bitIndex = computeBitIndex(producerId);
        return denseBits == null ? Arrays.binarySearch(sparseBits, bitIndex) >= 0 : denseBits.get(bitIndex);
    }

    private static int computeBitIndex(long producerId) {
        return (int) ((producerId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
    }

    long getSizeBytes() {
        return denseBits == null ? (long) Integer.BYTES * sparseBits.length : denseBits.size() / Byte.SIZE;
    }

    private BitSet toBitSet() {
        if (denseBits != null) {
            return denseBits;
        }
        BitSet bits = new BitSet(sparseBits.length == 0 ? 0 : 1 << HASH_BITS);
        Arrays.stream(sparseBits).forEach(bits::set);
        return bits;
    }

    static EvictedProducers readFrom(ByteBuf input) {
        BitSet bits = BitSet.valueOf(Buffers.readLongs(input));
        EvictedProducers filter = new EvictedProducers();
        if (bits.cardinality() <= MAX_SPARSE_COUNT) {
            filter.sparseBits = bits.stream().toArray();
        } else {
            filter.denseBits = bits;
        }
        return filter;
    }

    void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, toBitSet().toLongArray());
    }
}
