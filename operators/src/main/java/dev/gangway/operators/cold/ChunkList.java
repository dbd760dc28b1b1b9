package dev.gangway.operators.cold;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The addresses of an object's chunks in its manifest: the count, and each difference to the previous one, as varints. */
public final class ChunkList {
    /** About the size of one append. */
    public static final int APPEND_BYTES = 4 * ColdStore.CHUNK_BYTES;

    private final ByteWriter differences = new ByteWriter(64);
    private long lastAddress;
    private int addressCount;

    /** Appends the chunks that {@code source} returns for the indexes below {@code chunkCount}, a few at a time. */
    public static void appendChunks(
            ColdStore store, int chunkCount, IntFunction<byte[]> source, Consumer<ChunkList> callback) {
        new ChunkList().appendGroup(store, chunkCount, source, callback);
    }

    private void appendGroup(
            ColdStore store, int chunkCount, IntFunction<byte[]> source, Consumer<ChunkList> callback) {
        List<byte[]> group = new ArrayList<>();
        for (int byteCount = 0; addressCount + group.size() < chunkCount && byteCount < APPEND_BYTES; ) {
            byte[] chunk = source.apply(addressCount + group.size());
            group.add(chunk);
            byteCount += chunk.length;
        }
        if (group.isEmpty()) {
            callback.accept(this);
            return;
        }
        store.appendChunks(group, addresses -> {
            addAddresses(addresses);
            appendGroup(store, chunkCount, source, callback);
        });
    }

    public void addAddresses(long[] addresses) {
        for (long address : addresses) {
            differences.writeZigzag(address - lastAddress);
            lastAddress = address;
        }
        addressCount += addresses.length;
    }

    public void writeTo(ByteWriter manifest) {
        manifest.writeVarint(addressCount);
        manifest.writeBytes(differences.getArray(), 0, differences.getLength());
    }

    public static long[] readAddresses(ByteReader manifest) {
        long[] addresses = new long[(int) manifest.readVarint()];
        long address = 0;
        for (int index = 0; index < addresses.length; index++) {
            address += manifest.readZigzag();
            addresses[index] = address;
        }
        return addresses;
    }
}
