package dev.gangway.localrun.sort;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of blocks in a {@link SpillFile}. One thread writes it, and then one reads it once. */
public final class SpilledRun implements RecordBlocks.Sink, RecordBlocks.Source {
    /** Small, since a merge reads many runs at once. */
    static final int READ_BYTES = 8 << 10;

    private final SpillFile file;
    private final List<SpillFile.Extent> extents = new ArrayList<>(1);
    private @Nullable ByteWriter buffer;
    private int extentIndex;
    private int offset;

    public SpilledRun(SpillFile file) {
        this.file = file;
    }

    void addExtent(SpillFile.Extent extent) {
        extents.add(extent);
    }

    @Override
    public ByteWriter writeBlock(ByteWriter block) {
        if (block.getLength() > 0) {
            extents.add(file.appendBlock(block));
        }
        block.clear();
        return block;
    }

    @Override
    public @Nullable ByteWriter readBlock() {
        if (extentIndex == extents.size()) {
            buffer = null;
            return null;
        }
        SpillFile.Extent extent = extents.get(extentIndex);
        int length = Math.min(READ_BYTES, extent.length() - offset);
        if (buffer == null) {
            buffer = new ByteWriter(length);
        }
        file.readBytes(extent, offset, length, buffer);
        int wholeBytes = countWholeRecordBytes(buffer.getArray(), length);
        if (wholeBytes == 0) {
            wholeBytes = Integer.BYTES + Bytes.getInt(buffer.getArray(), 0);
            file.readBytes(extent, offset, wholeBytes, buffer);
        }
        buffer.truncate(wholeBytes);
        offset += wholeBytes;
        if (offset == extent.length()) {
            extentIndex++;
            offset = 0;
        }
        return buffer;
    }

    private static int countWholeRecordBytes(byte[] array, int length) {
        int end = 0;
        while (end + Integer.BYTES <= length && Bytes.getInt(array, end) <= length - end - Integer.BYTES) {
            end += Integer.BYTES + Bytes.getInt(array, end);
        }
        return end;
    }
}
