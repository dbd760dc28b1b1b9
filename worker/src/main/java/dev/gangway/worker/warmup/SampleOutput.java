package dev.gangway.worker.warmup;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a restart in a {@link WarmUpRun} needs of the log: each partition's position, and the recent changelog batches. */
final class SampleOutput {
    private final Map<List<Integer>, Partition> partitionsByKey = new HashMap<>();

    private static final class Partition {
        final ArrayDeque<byte[]> changelogBatches = new ArrayDeque<>();
        OutputPosition position = OutputPosition.MIN;

        void storeBatches(ByteBuf batches) {
            while (batches.isReadable()) {
                byte[] batch = new byte[RecordBatches.getSize(batches, batches.readerIndex())];
                batches.readBytes(batch);
                changelogBatches.add(batch);
                long minTimestamp = ChangelogBatches.getTimestamp(batch) - SampleJobs.RETENTION_MS;
                while (ChangelogBatches.getTimestamp(changelogBatches.element()) < minTimestamp) {
                    changelogBatches.remove();
                }
            }
        }
    }

    LogResponse appendRanges(LogRequest.Append request, ByteBuf payload) {
        List<LogResponse.Refusal> refusals = new ArrayList<>();
        for (int index = 0; index < request.ranges().size(); index++) {
            LogRequest.Range range = request.ranges().get(index);
            Partition partition = getOrCreatePartition(range.topicId(), range.partition(), range.stream());
            ByteBuf batches = payload.readSlice(range.byteCount());
            if (!range.continuesAt(partition.position)) {
                refusals.add(new LogResponse.Refusal(index, partition.position));
                continue;
            }
            partition.position = range.end();
            if (request.shardId() == SampleJobs.CHANGELOG_SHARD_ID) {
                partition.storeBatches(batches);
            }
        }
        return new LogResponse.Appended(request.requestId(), refusals);
    }

    /** Appends the batches to {@code payload}. */
    LogResponse readChangelog(LogRequest.FetchChangelog request, ByteBuf payload) {
        for (byte[] batch : getOrCreatePartition(request.topicId(), request.partition(), LogRequest.Range.MAIN_STREAM)
                .changelogBatches) {
            if (ChangelogBatches.getTimestamp(batch) > request.afterTimestampMs()) {
                payload.writeBytes(batch);
            }
        }
        return new LogResponse.Changelog(request.requestId(), true);
    }

    private Partition getOrCreatePartition(int topicId, int partition, int stream) {
        return partitionsByKey.computeIfAbsent(List.of(topicId, partition, stream), key -> new Partition());
    }
}
