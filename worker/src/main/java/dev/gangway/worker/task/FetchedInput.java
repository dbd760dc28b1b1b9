package dev.gangway.worker.task;

import dev.gangway.operators.source.PartitionCursor;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** One fetch response, which is decoded in slices so that a backlog does not block its data loop. */
final class FetchedInput {
    private final List<LogResponse.InputPartition> descriptions;
    private final List<PartitionCursor> cursors;
    private final ByteBuf payload;
    private int descriptionIndex;

    /** The undecoded part of the description at {@code descriptionIndex}, once that is begun. */
    private ByteBuf batches = Unpooled.EMPTY_BUFFER;

    /** Retains {@code payload} until {@link #release}. {@code cursors} are in the order of the request's positions. */
    FetchedInput(LogResponse.Input response, ByteBuf payload, List<PartitionCursor> cursors) {
        descriptions = response.partitions();
        this.payload = payload.retainedSlice();
        this.cursors = cursors;
    }

    /** Decodes whole batches until they reach {@code sliceBytes}, decompressed. Returns true at the end of the response. */
    boolean decodeSlice(int sliceBytes) {
        long remainingBytes = sliceBytes;
        while (descriptionIndex < descriptions.size() && remainingBytes > 0) {
            LogResponse.InputPartition description = descriptions.get(descriptionIndex);
            if (!batches.isReadable()) {
                batches = payload.readSlice(description.byteCount());
            }
            remainingBytes -= cursors.get(descriptionIndex)
                    .readSlice(
                            batches,
                            description.events(),
                            description.clockMs(),
                            description.readClockMs(),
                            remainingBytes);
            if (!batches.isReadable()) {
                descriptionIndex++;
            }
        }
        return descriptionIndex == descriptions.size();
    }

    List<LogResponse.InputPartition> getDescriptions() {
        return descriptions;
    }

    void release() {
        payload.release();
    }
}
