package dev.gangway.operators.cold;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.Arrays;

/**
 * The ids of one key group's canonical copies from {@code fromTime} up to {@code toTime}. The chunks of its {@link IdFilter}
 * precede its <b>blocks</b>. An id's hash selects its block, which has {@link IdEntries entries} in time order.
 *
 * <p>Manifest: {@code fromTime} (zigzag varint), the id count (varint), and a {@link ChunkList}.
 */
final class IdRun {
    /** A block of UUIDs has about 5 KB, so a confirmation costs one small read. */
    static final int IDS_PER_BLOCK = 256;

    private static final int OVERHEAD_BYTES = 128;

    /** With one line of the filter, and the addresses of two chunks. */
    static final int MIN_MEMORY_BYTES = OVERHEAD_BYTES + 10 * Long.BYTES;

    final long fromTime;
    final long toTime;
    final int idCount;
    final IdFilter filter;
    private final long[] addresses;

    /** The filter is empty until its chunks are loaded. */
    IdRun(ColdStore.Manifest manifest) {
        ByteReader reader = wrapManifest(manifest);
        fromTime = reader.readZigzag();
        toTime = manifest.time();
        idCount = (int) reader.readVarint();
        addresses = ChunkList.readAddresses(reader);
        filter = new IdFilter(idCount);
    }

    static long readFromTime(ColdStore.Manifest manifest) {
        return wrapManifest(manifest).readZigzag();
    }

    private static ByteReader wrapManifest(ColdStore.Manifest manifest) {
        return new ByteReader().wrapArray(manifest.value(), 0, manifest.value().length);
    }

    static byte[] encodeManifest(long fromTime, int idCount, ChunkList chunks) {
        ByteWriter manifest = new ByteWriter(64);
        manifest.writeZigzag(fromTime);
        manifest.writeVarint(idCount);
        chunks.writeTo(manifest);
        return manifest.toByteArray();
    }

    static int findBlockIndex(long hash, int blockCount) {
        return (int) (((hash & 0xFFFF_FFFFL) * blockCount) >>> Integer.SIZE);
    }

    long[] listFilterAddresses() {
        return Arrays.copyOf(addresses, filter.countChunks());
    }

    long findBlockAddress(long hash) {
        int filterChunkCount = filter.countChunks();
        return addresses[filterChunkCount + findBlockIndex(hash, addresses.length - filterChunkCount)];
    }

    long getMemoryBytes() {
        return OVERHEAD_BYTES + filter.getByteCount() + (long) addresses.length * Long.BYTES;
    }
}
