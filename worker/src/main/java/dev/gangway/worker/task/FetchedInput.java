package dev.gangway.worker.task;

import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One fetch response, which is decoded in slices so that a backlog does not block its data loop. */
final class FetchedInput {

    private final List<LogResponse.InputPartition> descriptions;
    private final Map<Integer, InputPartition> partitionsByIndex;
    private final ByteBuf payload;
    private int descriptionIndex;

    /** Of the partition at {@code descriptionIndex}. */
    private int decodedBytes;

    /** Retains {@code payload} until {@link #release}. */
    FetchedInput(LogResponse.Input response, ByteBuf payload, Map<Integer, InputPartition> partitionsByIndex) {
        descriptions = response.partitions();
        this.payload = payload.retainedSlice();
        this.partitionsByIndex = partitionsByIndex;
    }

    /** Decodes whole batches until they reach {@code sliceBytes}. Returns true at the end of the response. */
    boolean decodeSlice(int sliceBytes) {
        int sliceEnd = payload.readerIndex() + sliceBytes;
        while (descriptionIndex < descriptions.size() && payload.readerIndex() < sliceEnd) {
            decodeBatches(descriptions.get(descriptionIndex), sliceEnd);
        }
        return descriptionIndex == descriptions.size();
    }

    /** Whether the log has more records in one of the response's partitions. */
    boolean hasBacklog() {
        for (LogResponse.InputPartition description : descriptions) {
            if (getPartition(description).getLag() > 0) {
                return true;
            }
        }
        return false;
    }

    void release() {
        payload.release();
    }

    private void decodeBatches(LogResponse.InputPartition description, int sliceEnd) {
        int start = payload.readerIndex();
        int partitionEnd = start + description.byteCount() - decodedBytes;
        int end = partitionEnd <= sliceEnd ? partitionEnd : start;
        long clockMs = description.clockMs();
        while (end < Math.min(partitionEnd, sliceEnd)) {
            // Like a response that the log has cut, a part ends at the append time of its last batch.
            clockMs = payload.getLong(end + RecordBatches.MAX_TIMESTAMP_OFFSET);
            end += RecordBatches.getSize(payload, end);
        }
        if (end == partitionEnd) {
            clockMs = description.clockMs();
            descriptionIndex++;
            decodedBytes = 0;
        } else {
            decodedBytes += end - start;
        }
        getPartition(description).readBatches(description, payload.readSlice(end - start), clockMs);
    }

    private InputPartition getPartition(LogResponse.InputPartition description) {
        return Objects.requireNonNull(partitionsByIndex.get(description.partition()));
    }
}
