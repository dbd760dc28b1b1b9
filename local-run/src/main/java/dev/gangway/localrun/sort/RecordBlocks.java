package dev.gangway.localrun.sort;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a block of records. Each record follows its length (int), and starts with its time (long), which is the
 * sort key.
 */
public final class RecordBlocks {
    /** The size at which a writer passes a block on. */
    public static final int BLOCK_BYTES = 248 << 10;

    private RecordBlocks() {}

    /** A sequence of blocks whose records are in time order. */
    public interface Source {
        /** Returns a block with at least one record, which is valid until the next call, or null at the end. */
        @Nullable
        ByteWriter readBlock();
    }

    /** Receives the blocks of a sequence. */
    public interface Sink {
        /** Takes the records of {@code block}, and returns an empty buffer for the next ones. */
        ByteWriter writeBlock(ByteWriter block);
    }

    /** Starts a record whose content the caller appends. Returns the argument for {@link #finishRecord}. */
    public static int startRecord(ByteWriter block, long time) {
        int start = block.reserveBytes(Integer.BYTES);
        block.writeLong(time);
        return start;
    }

    public static void finishRecord(ByteWriter block, int start) {
        Bytes.putInt(block.getArray(), start, block.getLength() - start - Integer.BYTES);
    }

    static void appendRecord(ByteWriter block, byte[] record, int offset, int length) {
        int start = block.reserveBytes(Integer.BYTES + length);
        Bytes.putInt(block.getArray(), start, length);
        Bytes.copyPadded(record, offset, block.getArray(), start + Integer.BYTES, length);
    }
}
