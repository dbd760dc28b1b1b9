package dev.gangway.log.partition;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An append-only table of longs with random access. A block of rows stores each value as its distance from the block's
 * minimum of that column, in as few bits as the largest distance needs. Rows that do not yet fill a block are plain.
 *
 * <p>Block layout: one long with the end bit of each column within a row, 9 bits each after 9 zero bits; the minimum of each
 * column; the rows. Blocks are immutable, so tables can share them.
 */
final class PackedRows {
    private static final int OFFSET_BITS = 9;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    /** Tables by ordinal have larger blocks than runs, which must keep one plain block for each partition. */
    private static final int ORDINAL_BLOCK_SHIFT = 6;

    /** This object and the headers of its two arrays. */
    private static final int FIXED_BYTES = 80;

    /** An array's header. */
    private static final int BLOCK_HEADER_BYTES = 16;

    private static final long[] NO_VALUES = new long[0];
    private static final long[][] NO_BLOCKS = new long[0][];

    private final int columnCount;
    private final int blockShift;
    private long[][] blocks = NO_BLOCKS;
    private long[] plainValues = NO_VALUES;
    private int packedRowCount;
    private int rowCount;
    private long ownBlockBytes;

    /** {@code columnCount} is at most 6. A block has {@code 1 << blockShift} rows. */
    PackedRows(int columnCount, int blockShift) {
        this.columnCount = columnCount;
        this.blockShift = blockShift;
    }

    /** A table that is only read, and too briefly to be worth packing. */
    static PackedRows wrapValues(int columnCount, long[] values) {
        PackedRows rows = new PackedRows(columnCount, 0);
        rows.plainValues = values;
        rows.rowCount = values.length / columnCount;
        return rows;
    }

    /** Packs a table with a row for each ordinal. It shares the blocks that equal those of {@code neighbor}. */
    static PackedRows packColumns(int rowCount, @Nullable PackedRows neighbor, IntToLongFunction... columns) {
        PackedRows rows = new PackedRows(columns.length, ORDINAL_BLOCK_SHIFT);
        rows.blocks = new long[(rowCount + (1 << ORDINAL_BLOCK_SHIFT) - 1) >> ORDINAL_BLOCK_SHIFT][];
        rows.plainValues = new long[columns.length << ORDINAL_BLOCK_SHIFT];
        while (rows.rowCount < rowCount) {
            int blockRowCount = Math.min(1 << ORDINAL_BLOCK_SHIFT, rowCount - rows.rowCount);
            for (int column = 0; column < columns.length; column++) {
                for (int row = 0; row < blockRowCount; row++) {
                    rows.plainValues[row * columns.length + column] = columns[column].applyAsLong(rows.rowCount + row);
                }
            }
            rows.rowCount += blockRowCount;
            rows.packBlock(neighbor);
        }
        rows.plainValues = NO_VALUES;
        return rows;
    }

    /** The caller then sets each column with {@link #setLastValue}. */
    void addRow() {
        if (rowCount - packedRowCount == 1 << blockShift) {
            packBlock(null);
        } else if ((packedRowCount & ((1 << blockShift) - 1)) != 0) {
            unpackLastBlock();
        }
        int valueCount = (rowCount - packedRowCount + 1) * columnCount;
        if (valueCount > plainValues.length) {
            int capacity = Math.min(columnCount << blockShift, Math.max(valueCount, 2 * plainValues.length));
            plainValues = Arrays.copyOf(plainValues, capacity);
        }
        rowCount++;
    }

    void setLastValue(int column, long value) {
        plainValues[(rowCount - 1 - packedRowCount) * columnCount + column] = value;
    }

    long getValue(int row, int column) {
        return row >= packedRowCount
                ? plainValues[(row - packedRowCount) * columnCount + column]
                : decodeValue(row, column);
    }

    private long decodeValue(int row, int column) {
        long[] block = blocks[row >> blockShift];
        int startBit = getStartBit(block[0], column);
        int width = getStartBit(block[0], column + 1) - startBit;
        if (width == 0) {
            return block[1 + column];
        }
        int bit = (row & ((1 << blockShift) - 1)) * getStartBit(block[0], columnCount) + startBit;
        int wordIndex = 1 + columnCount + bit / Long.SIZE;
        int shift = bit % Long.SIZE;
        long distance = block[wordIndex] >>> shift;
        if (shift + width > Long.SIZE) {
            distance |= block[wordIndex + 1] << (Long.SIZE - shift);
        }
        return block[1 + column] + (distance & (-1L >>> (Long.SIZE - width)));
    }

    private static int getStartBit(long layout, int column) {
        return (int) (layout >>> (OFFSET_BITS * column)) & OFFSET_MASK;
    }

    /** Also packs the rows that do not fill a block, until the next {@link #addRow}. */
    void packAllRows() {
        if (rowCount > packedRowCount) {
            packBlock(null);
        }
        plainValues = NO_VALUES;
    }

    private void packBlock(@Nullable PackedRows neighbor) {
        long[] block = encodeBlock((rowCount - packedRowCount) * columnCount);
        int blockIndex = packedRowCount >> blockShift;
        if (blockIndex == blocks.length) {
            blocks = Arrays.copyOf(blocks, Math.max(1, 2 * blockIndex));
        }
        if (neighbor != null
                && blockIndex < neighbor.blocks.length
                && Arrays.equals(block, neighbor.blocks[blockIndex])) {
            blocks[blockIndex] = neighbor.blocks[blockIndex];
        } else {
            blocks[blockIndex] = block;
            ownBlockBytes += measureBlockBytes(block);
        }
        packedRowCount = rowCount;
    }

    private long[] encodeBlock(int valueCount) {
        long[] header = new long[1 + columnCount];
        int rowBits = 0;
        for (int column = 0; column < columnCount; column++) {
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (int index = column; index < valueCount; index += columnCount) {
                min = Math.min(min, plainValues[index]);
                max = Math.max(max, plainValues[index]);
            }
            rowBits += Long.SIZE - Long.numberOfLeadingZeros(max - min);
            header[0] |= (long) rowBits << (OFFSET_BITS * (column + 1));
            header[1 + column] = min;
        }
        int wordCount = (valueCount / columnCount * rowBits + Long.SIZE - 1) / Long.SIZE;
        long[] block = Arrays.copyOf(header, header.length + wordCount);
        for (int column = 0; column < columnCount; column++) {
            int bit = getStartBit(header[0], column);
            int width = getStartBit(header[0], column + 1) - bit;
            for (int index = column; width > 0 && index < valueCount; index += columnCount, bit += rowBits) {
                long distance = plainValues[index] - header[1 + column];
                int wordIndex = header.length + bit / Long.SIZE;
                int shift = bit % Long.SIZE;
                block[wordIndex] |= distance << shift;
                if (shift + width > Long.SIZE) {
                    block[wordIndex + 1] = block[wordIndex + 1] | distance >>> (Long.SIZE - shift);
                }
            }
        }
        return block;
    }

    private void unpackLastBlock() {
        int firstRow = packedRowCount >> blockShift << blockShift;
        long[] values = new long[(rowCount - firstRow) * columnCount];
        Arrays.setAll(values, index -> getValue(firstRow + index / columnCount, index % columnCount));
        ownBlockBytes -= measureBlockBytes(blocks[firstRow >> blockShift]);
        blocks[firstRow >> blockShift] = NO_VALUES;
        plainValues = values;
        packedRowCount = firstRow;
    }

    private static long measureBlockBytes(long[] block) {
        return BLOCK_HEADER_BYTES + (long) Long.BYTES * block.length;
    }

    /** The heap that this table takes, without the blocks that it got from a neighbor. */
    long getSizeBytes() {
        return FIXED_BYTES
                + ownBlockBytes
                + (long) Integer.BYTES * blocks.length
                + (long) Long.BYTES * plainValues.length;
    }

    int getRowCount() {
        return rowCount;
    }
}
