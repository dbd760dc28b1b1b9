package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads ranges of the content of a {@link PackedFile}, a few blocks at a time, so that the event loop never stalls. */
final class PackedFileRead {
    private static final int BLOCKS_PER_STEP = 32;

    private final Disk disk;
    private final String path;
    private final PackedFile file;
    private final Disk.ReadCallback callback;
    private final NavigableMap<Long, List<Part>> partsByBlockIndex = new TreeMap<>();
    private byte[] output = new byte[0];

    /** The part of a range that lies in one block. */
    private record Part(int blockOffset, int outputOffset, int length) {}

    PackedFileRead(Disk disk, String path, PackedFile file, Disk.ReadCallback callback) {
        this.disk = disk;
        this.path = path;
        this.file = file;
        this.callback = callback;
    }

    void readRanges(long[] positions, int[] lengths) {
        int outputOffset = 0;
        for (int index = 0; index < positions.length; index++) {
            long end = positions[index] + lengths[index];
            if (end > file.contentBytes()) {
                failRead(new EOFException(path + " ends before position=" + end));
                return;
            }
            for (long position = positions[index]; position < end; ) {
                int blockOffset = (int) (position % PackedFile.BLOCK_BYTES);
                int length = (int) Math.min(PackedFile.BLOCK_BYTES - blockOffset, end - position);
                partsByBlockIndex
                        .computeIfAbsent(position / PackedFile.BLOCK_BYTES, blockIndex -> new ArrayList<>())
                        .add(new Part(blockOffset, outputOffset, length));
                position += length;
                outputOffset += length;
            }
        }
        output = new byte[outputOffset];
        readTable();
    }

    /** The empty read keeps the callback out of the call. */
    private void failRead(IOException error) {
        disk.readFile(
                path,
                0,
                0,
                Disk.ReadCallback.createCallback(
                        data -> {
                            data.release();
                            callback.onError(error);
                        },
                        callback::onError));
    }

    private void readTable() {
        long[] offsets = partsByBlockIndex.keySet().stream()
                .limit(BLOCKS_PER_STEP)
                .mapToLong(PackedFile::getTableOffset)
                .toArray();
        int[] lengths = new int[offsets.length];
        Arrays.fill(lengths, 2 * Integer.BYTES);
        disk.readRanges(path, offsets, lengths, Disk.ReadCallback.createCallback(this::readBlocks, this::handleError));
    }

    private void readBlocks(ByteBuf table) {
        long[] offsets = new long[table.readableBytes() / (2 * Integer.BYTES)];
        int[] lengths = new int[offsets.length];
        for (int index = 0; index < offsets.length; index++) {
            int startOffset = table.readInt();
            lengths[index] = file.getBlockLength(startOffset, table.readInt());
            offsets[index] = lengths[index] == 0 ? 0 : startOffset;
        }
        table.release();
        disk.readRanges(
                path,
                offsets,
                lengths,
                Disk.ReadCallback.createCallback(blocks -> copyBlocks(blocks, lengths), this::handleError));
    }

    /** A truncated or missing file is damage like any other, which a repair must be able to overwrite. */
    private void handleError(IOException error) {
        if (error instanceof EOFException || error instanceof NoSuchFileException) {
            callback.onData(Unpooled.wrappedBuffer(output));
        } else {
            callback.onError(error);
        }
    }

    private void copyBlocks(ByteBuf blocks, int[] lengths) {
        for (int length : lengths) {
            byte[] block = PackedFile.decompressBlock(blocks.readSlice(length));
            for (Part part : partsByBlockIndex.pollFirstEntry().getValue()) {
                System.arraycopy(block, part.blockOffset, output, part.outputOffset, part.length);
            }
        }
        blocks.release();
        if (partsByBlockIndex.isEmpty()) {
            callback.onData(Unpooled.wrappedBuffer(output));
        } else {
            readTable();
        }
    }
}
