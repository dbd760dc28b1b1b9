package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Writes content to a new file, plain or as a {@link PackedFile}, one chunk at a time, and syncs it. */
final class ChunkedFileWriter {
    /** A larger writeback would delay the syncs of live entries. */
    private static final int MAX_UNSYNCED_BYTES = 2 << 20;

    private final Disk disk;
    private final String path;
    private final long contentBytes;
    private final @Nullable Long label;
    private final PackedFileDisk.ContentSource source;
    private Disk.Callback callback = error -> {};
    private final ByteBuf pendingContent = Unpooled.buffer();
    private final ByteBuf table = Unpooled.buffer();
    private long readBytes;
    private long storedBytes;
    private long syncedBytes;

    /** Without a {@code label} the file is plain. */
    ChunkedFileWriter(
            Disk disk, String path, long contentBytes, @Nullable Long label, PackedFileDisk.ContentSource source) {
        this.disk = disk;
        this.path = path;
        this.contentBytes = contentBytes;
        this.label = label;
        this.source = source;
        storedBytes = label == null ? 0 : PackedFile.getFirstBlockOffset(contentBytes);
    }

    /** Replaces what an interrupted copy has left. */
    void start(Disk.Callback completion) {
        callback = completion;
        disk.deletePath(
                path,
                continueWith(() -> disk.writeFile(
                        path, 0, Unpooled.wrappedBuffer(new byte[(int) storedBytes]), continueWith(this::copyChunk))));
    }

    /** Null for a plain file. Valid once the copy is complete. */
    @Nullable
    PackedFile getPackedFile() {
        return label == null ? null : new PackedFile(contentBytes, storedBytes, label);
    }

    private void copyChunk() {
        PackedFile file = getPackedFile();
        if (readBytes < contentBytes) {
            source.readChunk(readBytes, Disk.ReadCallback.createCallback(this::writeChunk, callback::onComplete));
        } else if (file == null) {
            disk.syncFile(path, callback);
        } else {
            disk.writeDurably(path, 0, file.encodeHeader().writeBytes(table).writeInt((int) storedBytes), callback);
        }
    }

    private void writeChunk(ByteBuf content) {
        readBytes += content.readableBytes();
        ByteBuf stored = label == null ? content : compressChunk(content);
        long offset = storedBytes;
        storedBytes += stored.readableBytes();
        if (storedBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
            syncedBytes = storedBytes;
            disk.writeDurably(path, offset, stored, continueWith(this::copyChunk));
        } else {
            disk.writeFile(path, offset, stored, continueWith(this::copyChunk));
        }
    }

    private ByteBuf compressChunk(ByteBuf content) {
        pendingContent.discardReadBytes().writeBytes(content);
        content.release();
        ByteBuf blocks = Unpooled.buffer();
        while (pendingContent.isReadable(readBytes < contentBytes ? PackedFile.BLOCK_BYTES : 1)) {
            table.writeInt((int) storedBytes + blocks.writerIndex());
            blocks.writeBytes(PackedFile.compressBlock(pendingContent));
        }
        return blocks;
    }

    private Disk.Callback continueWith(Runnable nextStep) {
        return error -> {
            if (error == null) {
                nextStep.run();
            } else {
                callback.onComplete(error);
            }
        };
    }
}
