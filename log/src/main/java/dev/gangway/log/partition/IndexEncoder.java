package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Encodes the index file of a sealed segment, which may have several MiB, in steps between which the event loop serves
 * requests. The bytes depend only on the segment's entries, so a repair reproduces them.
 */
final class IndexEncoder {
    static final int STEP_BYTES = 128 << 10;

    /** A task without a delay would run before the loop polls its sockets. */
    private static final long STEP_DELAY_NS = 100_000;

    private final Environment environment;
    private final SegmentIndex segment;
    private final Consumer<ByteBuf> callback;
    private final List<ByteBuf> parts = new ArrayList<>();
    private final CRC32C runCrc = new CRC32C();
    private int ordinal;
    private int batchIndex;

    private IndexEncoder(Environment environment, SegmentIndex segment, Consumer<ByteBuf> callback) {
        this.environment = environment;
        this.segment = segment;
        this.callback = callback;
    }

    /** {@code callback} may run inside the call, and owns the data. */
    static void encodeFile(Environment environment, SegmentIndex segment, Consumer<ByteBuf> callback) {
        IndexEncoder encoder = new IndexEncoder(environment, segment, callback);
        encoder.parts.add(segment.encodeSummary(environment.network().getAllocator()));
        encoder.encodeRuns();
    }

    private void encodeRuns() {
        ByteBufAllocator allocator = environment.network().getAllocator();
        ByteBuf output = allocator.buffer(STEP_BYTES);
        parts.add(output);
        for (; ordinal < segment.getEndBounds().getOrdinalCount(); ordinal++) {
            if (!encodeRun(segment.getRun(ordinal), output)) {
                environment.loop().scheduleTask(STEP_DELAY_NS, this::encodeRuns);
                return;
            }
        }
        callback.accept(Buffers.concatenateBuffers(allocator, parts));
    }

    /** Returns false if {@code output} is full before the run ends. */
    private boolean encodeRun(BatchRun run, ByteBuf output) {
        if (run.batchCount() == 0) {
            return true;
        }
        int batchCount = Math.min(
                run.batchCount() - batchIndex, (output.writableBytes() - Integer.BYTES) / BatchRun.STORED_BATCH_BYTES);
        if (batchCount <= 0) {
            return false;
        }
        int byteCount = batchCount * BatchRun.STORED_BATCH_BYTES;
        ByteBuffer bytes = output.nioBuffer(output.writerIndex(), byteCount).slice();
        for (int count = 0; count < batchCount; count++) {
            run.writeBatch(batchIndex++, bytes);
        }
        runCrc.update(bytes.flip());
        output.writerIndex(output.writerIndex() + byteCount);
        if (batchIndex < run.batchCount()) {
            return false;
        }
        output.writeInt((int) runCrc.getValue());
        runCrc.reset();
        batchIndex = 0;
        return true;
    }
}
