package dev.gangway.localrun.sort;

import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Passes blocks from one thread to another. A bounded number of buffers circulate, so the writer waits for a slow reader. */
public final class BlockQueue implements RecordBlocks.Sink, RecordBlocks.Source {
    /** A merge waits for its slowest source, and the others stop when their buffers are full. */
    private static final int MAX_BUFFER_COUNT = 16;

    /** Has space for the record that passes the block size. */
    private static final int BUFFER_BYTES = RecordBlocks.BLOCK_BYTES + (8 << 10);

    public static final int MAX_BYTES = MAX_BUFFER_COUNT * BUFFER_BYTES;

    /** An empty block marks the end. */
    private final BlockingQueue<ByteWriter> fullBlocks = new LinkedBlockingQueue<>();

    private final BlockingQueue<ByteWriter> freeBuffers = new LinkedBlockingQueue<>();
    private @Nullable ByteWriter currentBlock;

    /** The writer brings the first. */
    private int bufferCount = 1;

    @Override
    public ByteWriter writeBlock(ByteWriter block) {
        if (block.getLength() == 0) {
            return block;
        }
        fullBlocks.add(block);
        if (freeBuffers.isEmpty() && bufferCount < MAX_BUFFER_COUNT) {
            bufferCount++;
            return new ByteWriter(BUFFER_BYTES);
        }
        return takeBlock(freeBuffers);
    }

    /** Ends the sequence. The writer calls it once, also after a failure. */
    public void markEnd() {
        fullBlocks.add(new ByteWriter(0));
    }

    @Override
    public @Nullable ByteWriter readBlock() {
        if (currentBlock != null) {
            currentBlock.clear();
            freeBuffers.add(currentBlock);
        }
        currentBlock = takeBlock(fullBlocks);
        return currentBlock.getLength() == 0 ? null : currentBlock;
    }

    private static ByteWriter takeBlock(BlockingQueue<ByteWriter> queue) {
        try {
            return queue.take();
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for a block");
        }
    }
}
