package dev.gangway.cli.run.sort;

import dev.gangway.operators.format.ByteWriter;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Passes blocks from one thread to another. Four buffers circulate, so the writer waits for a slow reader. */
public final class BlockQueue implements RecordBlocks.Sink, RecordBlocks.Source {
    private static final int BUFFER_COUNT = 4;

    /** A buffer doubles when a record passes the block size. */
    public static final int MAX_BYTES = 2 * BUFFER_COUNT * RecordBlocks.BLOCK_BYTES;

    /** An empty block marks the end. */
    private final BlockingQueue<ByteWriter> fullBlocks = new LinkedBlockingQueue<>();

    private final BlockingQueue<ByteWriter> freeBuffers = new LinkedBlockingQueue<>();
    private ByteWriter currentBlock = new ByteWriter(0);

    public BlockQueue() {
        // The writer and the reader have one each.
        for (int count = 2; count < BUFFER_COUNT; count++) {
            freeBuffers.add(new ByteWriter(0));
        }
    }

    @Override
    public ByteWriter writeBlock(ByteWriter block) {
        if (block.getLength() == 0) {
            return block;
        }
        fullBlocks.add(block);
        return takeBlock(freeBuffers);
    }

    /** Ends the sequence. The writer calls it once, also after a failure. */
    public void markEnd() {
        fullBlocks.add(new ByteWriter(0));
    }

    @Override
    public @Nullable ByteWriter readBlock() {
        currentBlock.clear();
        freeBuffers.add(currentBlock);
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
