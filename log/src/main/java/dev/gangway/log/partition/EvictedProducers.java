package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/**
 * A Bloom filter, with one hash function, of the producers that {@link ProducerTable} has evicted. It has no false
 * negatives. A false positive gets the treatment that Kafka gives to every unknown producer.
 */
final class EvictedProducers {
    /** The filter has at most 32 KiB, and 4% false positives after 10,000 producers. */
    private static final int HASH_BITS = 18;

    private final BitSet bits;

    EvictedProducers() {
        this(new BitSet());
    }

    private EvictedProducers(BitSet bits) {
        this.bits = bits;
    }

    void addProducer(long producerId) {
        bits.set(computeBitIndex(producerId));
    }

    boolean mayContain(long producerId) {
        return bits.get(computeBitIndex(producerId));
    }

    private static int computeBitIndex(long producerId) {
        return (int) ((producerId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
    }

    static EvictedProducers readFrom(ByteBuf input) {
        return new EvictedProducers(BitSet.valueOf(Buffers.readLongs(input)));
    }

    void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, bits.toLongArray());
    }
}
