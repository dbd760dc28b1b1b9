package dev.gangway.log.service;

import dev.gangway.log.input.ReadClock;
import dev.gangway.log.partition.BatchQuery;
import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.partition.StoredBatch;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.ResultCollector;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the workers' reads of an input shard from its serving leader. */
final class InputRequests {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int MAX_EVENTS_PER_PARTITION = 256;

    private record PartitionData(LogResponse.InputPartition description, long nextOffset, ByteBuf batches) {}

    private InputRequests() {}

    /**
     * Reads an output shard, whose rows up to the request's {@code minClockMs} were visible before the request was sent. A
     * confirmed leader has them all, so that is the clock of a partition that is read to its end.
     */
    static void fetchRows(Leader leader, LogRequest.FetchInput request, Responder responder) {
        leader.confirmLeadership(confirmed -> {
            if (confirmed) {
                fetchPartitions(leader, request, true, 0, responder);
            } else {
                responder.sendNotLeader(request.shardId());
            }
        });
    }

    /** {@code readClockMs} is {@link ReadClock#getCommittedMs}. */
    static void fetchInput(Leader leader, LogRequest.FetchInput request, long readClockMs, Responder responder) {
        fetchPartitions(leader, responder.streams().continueStream(request), false, readClockMs, responder);
    }

    private static void fetchPartitions(
            Leader leader, LogRequest.FetchInput request, boolean output, long readClockMs, Responder responder) {
        ShardStore store = leader.getStore();
        ShardIndex index = store.getIndex();
        for (LogRequest.InputPosition position : request.positions()) {
            int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), position.partition());
            if (position.offset() < index.getStartOffset(ordinal) || position.offset() > index.getEndOffset(ordinal)) {
                reportOutOfRange(leader, request.shardId(), position, ordinal, responder);
                return;
            } else if (!output && position.clockMs() > index.getClockMs()) {
                responder.sendRetry("clockMs=" + position.clockMs() + " is ahead of the shard's clock");
                return;
            }
        }
        int partitionCount = request.positions().size();
        if (partitionCount == 0) {
            sendInput(leader, request, List.of(), responder);
            return;
        }
        ResultCollector<PartitionData> collector =
                new ResultCollector<>(partitionCount, data -> data.batches.release(), partitions -> {
                    if (partitions == null) {
                        responder.sendReadFailure(request.shardId());
                    } else {
                        sendInput(leader, request, partitions, responder);
                    }
                });
        for (int positionIndex = 0; positionIndex < partitionCount; positionIndex++) {
            int resultIndex = positionIndex;
            LogRequest.InputPosition position = request.positions().get(positionIndex);
            int maxBytes = MAX_RESPONSE_BYTES / partitionCount;
            Consumer<@Nullable PartitionData> callback = data -> collector.setResult(resultIndex, data);
            if (output) {
                readRows(store, request, position, maxBytes, callback);
            } else {
                readPartition(store, request.topicId(), position, maxBytes, readClockMs, callback);
            }
        }
    }

    private static void sendInput(
            Leader leader, LogRequest.FetchInput request, List<PartitionData> partitions, Responder responder) {
        List<LogResponse.InputPartition> descriptions = new ArrayList<>(partitions.size());
        List<ByteBuf> payloads = new ArrayList<>(partitions.size());
        List<LogRequest.InputPosition> ends = new ArrayList<>(partitions.size());
        for (PartitionData partition : partitions) {
            ends.add(new LogRequest.InputPosition(
                    partition.description.partition(), partition.nextOffset, partition.description.clockMs(), 0));
            descriptions.add(partition.description);
            payloads.add(partition.batches);
        }
        responder.streams().recordEnds(request.streamId(), ends);
        responder.sendResponse(
                new LogResponse.Input(
                        responder.requestId(), request.positions(), descriptions, leader.findCommittedPosition()),
                payloads);
    }

    /** A deposed leader may lack what the reader has seen, so only a confirmed one calls an offset invalid. */
    private static void reportOutOfRange(
            Leader leader, int shardId, LogRequest.InputPosition position, int ordinal, Responder responder) {
        leader.confirmLeadership(confirmed -> {
            long startOffset = leader.getStore().getIndex().getStartOffset(ordinal);
            long endOffset = leader.getStore().getIndex().getEndOffset(ordinal);
            if (confirmed && (position.offset() < startOffset || position.offset() > endOffset)) {
                responder.sendFailure(
                        LogResponse.Code.OUT_OF_RANGE,
                        "offset=" + position.offset() + " of partition=" + position.partition()
                                + " is outside the retained offsets " + startOffset + " to " + endOffset);
            } else {
                responder.sendNotLeader(shardId);
            }
        });
    }

    private static void readRows(
            ShardStore store,
            LogRequest.FetchInput request,
            LogRequest.InputPosition position,
            int maxBytes,
            Consumer<@Nullable PartitionData> callback) {
        int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), position.partition());
        long endOffset = store.getIndex().getEndOffset(ordinal);
        BatchQuery query = new BatchQuery(
                ordinal, position.offset(), Long.MIN_VALUE, Long.MAX_VALUE, Math.min(position.maxBytes(), maxBytes));
        store.getReader().readBatches(query, result -> {
            if (result == null) {
                callback.accept(null);
                return;
            }
            StoredBatch lastBatch = result.lastBatch();
            long nextOffset = lastBatch == null ? position.offset() : lastBatch.endOffset();
            long clockMs = nextOffset >= endOffset ? request.minClockMs() : position.clockMs();
            callback.accept(new PartitionData(
                    new LogResponse.InputPartition(
                            position.partition(), result.data().readableBytes(), clockMs, endOffset, List.of()),
                    nextOffset,
                    result.data()));
        });
    }

    private static void readPartition(
            ShardStore store,
            int topicId,
            LogRequest.InputPosition position,
            int maxBytes,
            long readClockMs,
            Consumer<@Nullable PartitionData> callback) {
        int ordinal = store.getState().getPartitions().findOrdinal(topicId, position.partition());
        long gapClockMs = store.getIndex().findGapClockMs(position.clockMs());
        if (gapClockMs <= position.clockMs()) {
            store.getReader().reportGapRead();
            callback.accept(null);
            return;
        }
        store.getReader().readEvents(position.clockMs(), MAX_EVENTS_PER_PARTITION, range -> {
            // A trim may have passed the offset during the read.
            if (range == null || position.offset() < store.getIndex().getStartOffset(ordinal)) {
                callback.accept(null);
            } else {
                long maxClockMs = Math.min(gapClockMs, range.throughMs());
                readBatches(store, ordinal, position, maxBytes, readClockMs, maxClockMs, range.events(), callback);
            }
        });
    }

    private static void readBatches(
            ShardStore store,
            int ordinal,
            LogRequest.InputPosition position,
            int maxBytes,
            long readClockMs,
            long maxClockMs,
            List<LogEvent> events,
            Consumer<@Nullable PartitionData> callback) {
        long endOffset = store.getIndex().getEndOffset(ordinal);
        boolean reachesCommit = maxClockMs == store.getIndex().getClockMs();
        BatchQuery query = new BatchQuery(
                ordinal, position.offset(), Long.MIN_VALUE, maxClockMs, Math.min(position.maxBytes(), maxBytes));
        store.getReader().readBatches(query, result -> {
            if (result == null) {
                callback.accept(null);
                return;
            }
            StoredBatch lastBatch = result.lastBatch();
            // Without a batch, the next one is absent or after maxClockMs.
            long nextOffset = lastBatch == null ? position.offset() : lastBatch.endOffset();
            long clockMs = lastBatch == null || nextOffset == endOffset ? maxClockMs : lastBatch.timestampMs();
            long minReadClockMs = Math.max(
                    clockMs - ReadClock.MAX_LAG_MS, reachesCommit && nextOffset == endOffset ? readClockMs : 0);
            List<LogEvent> passedEvents = events.isEmpty()
                    ? events
                    : events.stream().filter(event -> event.timeMs() <= clockMs).toList();
            callback.accept(new PartitionData(
                    new LogResponse.InputPartition(
                            position.partition(),
                            result.data().readableBytes(),
                            clockMs,
                            minReadClockMs,
                            endOffset,
                            passedEvents),
                    nextOffset,
                    result.data()));
        });
    }

    /** The offsets fix what a job reads, so they come from a confirmed leader, after every earlier trim. */
    static void resolveOffsets(Leader leader, LogRequest.ResolveOffsets request, Responder responder) {
        if (request.partitions().length == 0) {
            responder.sendResponse(
                    new LogResponse.Offsets(request.requestId(), new long[0], new long[0], Long.MIN_VALUE));
            return;
        }
        leader.confirmLeadership(confirmed -> {
            if (confirmed) {
                findOffsets(leader.getStore(), request, responder);
            } else {
                responder.sendNotLeader(request.shardId());
            }
        });
    }

    private static void findOffsets(ShardStore store, LogRequest.ResolveOffsets request, Responder responder) {
        long[] endOffsets = new long[request.partitions().length];
        ResultCollector<Long> collector = new ResultCollector<>(endOffsets.length, offset -> {}, results -> {
            if (results == null) {
                responder.sendReadFailure(request.shardId());
                return;
            }
            long[] offsets = new long[endOffsets.length];
            Arrays.setAll(offsets, index -> {
                int ordinal =
                        store.getState().getPartitions().findOrdinal(request.topicId(), request.partitions()[index]);
                return Math.max(store.getIndex().getStartOffset(ordinal), results.get(index) - 1);
            });
            responder.sendResponse(new LogResponse.Offsets(
                    request.requestId(), offsets, endOffsets, findDeletedThroughMs(store, request)));
        });
        for (int index = 0; index < endOffsets.length; index++) {
            int resultIndex = index;
            int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), request.partitions()[index]);
            endOffsets[index] = store.getIndex().getEndOffset(ordinal);
            store.getReader().findFirstBatch(ordinal, request.timestampMs(), batches -> {
                if (batches == null || batches.isEmpty()) {
                    collector.setResult(resultIndex, batches == null ? null : endOffsets[resultIndex]);
                } else {
                    store.getReader()
                            .findPreviousEndOffset(batches.get(0), offset -> collector.setResult(resultIndex, offset));
                }
            });
        }
    }

    private static long findDeletedThroughMs(ShardStore store, LogRequest.ResolveOffsets request) {
        return Arrays.stream(request.partitions())
                .map(partition -> store.getState().getPartitions().findOrdinal(request.topicId(), partition))
                .mapToLong(ordinal -> store.getIndex().getLogStart().bounds().getMaxTimestampMs(ordinal))
                .max()
                .orElseThrow();
    }
}
