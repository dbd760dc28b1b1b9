package dev.gangway.worker.state;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.worker.state.ChangelogFetcher.Batches;
import dev.gangway.worker.state.ChangelogFetcher.Result;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the whole steps of a changelog read, below {@code maxTimestamp}. It skips the parts that a writer has abandoned. */
final class StepCollector {
    private final long maxTimestamp;
    private final List<byte[]> batches = new ArrayList<>();
    private final List<byte[]> parts = new ArrayList<>();
    private long nextOffset;

    StepCollector(long maxTimestamp) {
        this.maxTimestamp = maxTimestamp;
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** Returns null if the first step continues at {@link #getNextOffset}. */
    @Nullable
    Batches addResponse(ByteBuf payload, boolean isEndOfLog) {
        while (payload.isReadable()) {
            nextOffset = payload.getLong(payload.readerIndex() + RecordBatches.BASE_OFFSET_OFFSET) + 1;
            byte[] batch = new byte[RecordBatches.getSize(payload, payload.readerIndex())];
            payload.readBytes(batch);
            if (!ChangelogBatches.isContinuation(batch)) {
                parts.clear();
            }
            long timestamp = ChangelogBatches.getTimestamp(batch);
            parts.addAll(ChangelogBatches.sliceBatch(batch, Long.MIN_VALUE, maxTimestamp));
            boolean isContinued = ChangelogBatches.isContinued(batch);
            if (!isContinued) {
                batches.addAll(parts);
            }
            if (timestamp - (isContinued ? Watermarks.STEP_MS - 1 : 0) > maxTimestamp) {
                return new Batches(batches, Result.COMPLETE);
            }
        }
        return isEndOfLog
                ? new Batches(batches, Result.COMPLETE)
                : batches.isEmpty() ? null : new Batches(batches, Result.PARTIAL);
    }
}
