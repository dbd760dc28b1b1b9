package dev.gangway.worker.task;

import dev.gangway.operators.source.PartitionCursor;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.PriorityQueue;

/**
 * One fetch response, which is decoded in slices so that a backlog does not block its data loop. The partition with the
 * lowest clock comes first, so that barriers can follow before the end of the response.
 */
final class FetchedInput {
    private final List<LogResponse.InputPartition> descriptions;
    private final ByteBuf payload;
    private final PriorityQueue<Part> parts = new PriorityQueue<>();

    /** The undecoded batches of one partition. {@code clockMs} is the cursor's when the part was queued. */
    private record Part(long clockMs, PartitionCursor cursor, LogResponse.InputPartition description, ByteBuf batches)
            implements Comparable<Part> {
        @Override
        public int compareTo(Part other) {
            return Long.compare(clockMs, other.clockMs);
        }
    }

    /** Retains {@code payload} until {@link #release}. {@code cursors} are in the order of the request's positions. */
    FetchedInput(LogResponse.Input response, ByteBuf payload, List<PartitionCursor> cursors) {
        descriptions = response.partitions();
        this.payload = payload.retainedSlice();
        for (int index = 0; index < descriptions.size(); index++) {
            LogResponse.InputPartition description = descriptions.get(index);
            PartitionCursor cursor = cursors.get(index);
            parts.add(new Part(
                    cursor.getClockMs(), cursor, description, this.payload.readSlice(description.byteCount())));
        }
    }

    /** Decodes whole batches until they reach {@code sliceBytes}, decompressed. Returns true at the end of the response. */
    boolean decodeSlice(int sliceBytes) {
        for (long remainingBytes = sliceBytes; !parts.isEmpty() && remainingBytes > 0; ) {
            // The part stays in the queue if its next batch has an unknown schema.
            Part part = parts.element();
            LogResponse.InputPartition description = part.description;
            remainingBytes -= part.cursor.readSlice(
                    part.batches,
                    description.events(),
                    description.clockMs(),
                    description.readClockMs(),
                    remainingBytes);
            parts.remove();
            if (part.batches.isReadable()) {
                parts.add(new Part(part.cursor.getClockMs(), part.cursor, description, part.batches));
            }
        }
        return parts.isEmpty();
    }

    /** The lowest clock of a partition that is not fully decoded. */
    long getClockMs() {
        return parts.isEmpty() ? Long.MIN_VALUE : parts.element().clockMs;
    }

    List<LogResponse.InputPartition> getDescriptions() {
        return descriptions;
    }

    void release() {
        payload.release();
    }
}
