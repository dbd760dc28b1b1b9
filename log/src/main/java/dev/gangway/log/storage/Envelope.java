package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** The prefix of every stored structure: total size (4 bytes), CRC-32C of all later bytes (4), format version (1). */
public final class Envelope {
    public static final int HEADER_BYTES = 9;

    /**
     * Version 2 added the evicted producers to a snapshot, and several batches to an input entry. Version 3 added
     * paused and resumed producers to the events. Version 4 replaced their outage by a fault report, and the epochs of
     * a job shard by positions. Version 5 groups the sequence windows of a snapshot by producer. Release 0.6.0 writes
     * version 6.
     */
    public static final int FORMAT_VERSION = 6;

    private static final int OLDEST_FORMAT_VERSION = 1;

    private static final int CRC_OFFSET = 4;
    static final int VERSION_OFFSET = 8;

    private Envelope() {}

    /** Fills in the prefix of the structure that spans from index 0 to the writer index. */
    public static void sealBuffer(ByteBuf buffer) {
        int size = buffer.writerIndex();
        buffer.setInt(0, size).setByte(VERSION_OFFSET, FORMAT_VERSION);
        updateCrc(buffer);
    }

    /** Renews the checksum of the structure at index 0. */
    public static void updateCrc(ByteBuf buffer) {
        buffer.setInt(CRC_OFFSET, computeCrc(buffer, VERSION_OFFSET, buffer.getInt(0) - VERSION_OFFSET));
    }

    /** Whether a complete structure of a supported version, with a correct checksum, starts at {@code index}. */
    public static boolean isIntact(ByteBuf buffer, int index) {
        return isSupported(findVersion(buffer, index));
    }

    public static boolean isSupported(int version) {
        return version >= OLDEST_FORMAT_VERSION && version <= FORMAT_VERSION;
    }

    /** The format version of the intact structure at index 0. */
    public static int getVersion(ByteBuf buffer) {
        return buffer.getUnsignedByte(VERSION_OFFSET);
    }

    /** The format version of the structure at {@code index}, or -1 if it is incomplete or its checksum is wrong. */
    public static int findVersion(ByteBuf buffer, int index) {
        int availableBytes = buffer.writerIndex() - index;
        if (availableBytes < HEADER_BYTES) {
            return -1;
        }
        int size = buffer.getInt(index);
        boolean intact = size >= HEADER_BYTES
                && size <= availableBytes
                && buffer.getInt(index + CRC_OFFSET)
                        == computeCrc(buffer, index + VERSION_OFFSET, size - VERSION_OFFSET);
        return intact ? buffer.getUnsignedByte(index + VERSION_OFFSET) : -1;
    }

    public static int computeCrc(ByteBuf buffer, int index, int length) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.nioBuffer(index, length));
        return (int) crc.getValue();
    }
}
