package dev.gangway.log.storage;

import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Predicate;

/**
 * The stored and replicated form of a log entry. An entry's buffer starts at index 0.
 *
 * <p>Layout: size of the whole entry (4 bytes), CRC-32C of all later bytes (4), format version (1), type (1), position
 * (8), term (8), clock (8), body. A position is a byte offset in the shard's log, and is the same on all replicas.
 * Position and term together identify an entry.
 */
public final class Entries {
    public static final int HEADER_BYTES = 34;
    public static final int MAX_BYTES = Network.MAX_FRAME_BYTES - (2 << 20);

    private static final int POSITION_OFFSET = 10;
    private static final int TYPE_OFFSET = 9;
    private static final int TERM_OFFSET = 18;
    private static final int CLOCK_OFFSET = 26;
    private static final EntryType[] TYPES = EntryType.values();

    private Entries() {}

    /** Returns a buffer to which the caller appends the body. */
    public static ByteBuf allocateEntry(ByteBufAllocator allocator, EntryType type, int bodyBytes) {
        return allocator
                .buffer(HEADER_BYTES + bodyBytes)
                .writerIndex(HEADER_BYTES)
                .setByte(TYPE_OFFSET, type.code);
    }

    /** Completes the header. The entry is immutable afterwards. */
    public static void sealEntry(ByteBuf entry, long position, long term, long clockMs) {
        entry.setLong(POSITION_OFFSET, position).setLong(TERM_OFFSET, term).setLong(CLOCK_OFFSET, clockMs);
        Envelope.sealBuffer(entry);
    }

    public static EntryType getType(ByteBuf entry) {
        return TYPES[entry.getUnsignedByte(TYPE_OFFSET)];
    }

    public static long getPosition(ByteBuf entry) {
        return entry.getLong(POSITION_OFFSET);
    }

    public static long getTerm(ByteBuf entry) {
        return entry.getLong(TERM_OFFSET);
    }

    public static long getClockMs(ByteBuf entry) {
        return entry.getLong(CLOCK_OFFSET);
    }

    /** Returns the next entry of {@code entries}, which were validated, as a slice that is not retained. */
    public static ByteBuf readEntry(ByteBuf entries) {
        return entries.readSlice(entries.getInt(entries.readerIndex()));
    }

    /** The position that the first entry of {@code data} declares, or -1 if the header is incomplete. */
    public static long peekPosition(ByteBuf data) {
        return data.readableBytes() < HEADER_BYTES ? -1 : data.getLong(data.readerIndex() + POSITION_OFFSET);
    }

    /**
     * The position that the bytes at {@code index} declare if they look like an entry's header, or else -1. It computes
     * no checksum. The header must be complete.
     */
    static long peekPlausiblePosition(ByteBuf data, int index) {
        if (!Envelope.isSupported(data.getByte(index + Envelope.VERSION_OFFSET))) {
            return -1;
        }
        int size = data.getInt(index);
        return size >= HEADER_BYTES && size <= MAX_BYTES && data.getUnsignedByte(index + TYPE_OFFSET) < TYPES.length
                ? data.getLong(index + POSITION_OFFSET)
                : -1;
    }

    /**
     * The leading entries of {@code entries}, which were validated, that {@code filter} accepts and that are in one
     * segment, as a slice that is not retained.
     */
    public static ByteBuf slicePrefix(ByteBuf entries, Predicate<ByteBuf> filter) {
        ByteBuf remaining = entries.slice();
        int acceptedBytes = 0;
        while (remaining.isReadable()) {
            ByteBuf entry = readEntry(remaining);
            if ((acceptedBytes > 0 && getType(entry) == EntryType.SEGMENT_START) || !filter.test(entry)) {
                break;
            }
            acceptedBytes += entry.readableBytes();
        }
        return entries.slice(entries.readerIndex(), acceptedBytes);
    }

    /** Counts the leading bytes of {@code data} that are intact, consecutive entries from {@code position} on. */
    public static int measureValidPrefix(ByteBuf data, long position) {
        int validBytes = 0;
        while (true) {
            int index = data.readerIndex() + validBytes;
            if (!Envelope.isIntact(data, index)
                    || data.getInt(index) < HEADER_BYTES
                    || data.getUnsignedByte(index + TYPE_OFFSET) >= TYPES.length
                    || data.getLong(index + POSITION_OFFSET) != position + validBytes) {
                return validBytes;
            }
            validBytes += data.getInt(index);
        }
    }
}
