package dev.gangway.log.service;

import dev.gangway.log.input.ReadClock;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.ResultCollector;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Answers the workers' reads of an input shard from its serving leader. */
final class InputRequests {
    /** Positions request less than one batch if there are many. A response then still has several batches. */
    private static final int MIN_RESPONSE_BYTES = 4 << 20;

    private InputRequests() {}

    /**
     * Reads an output shard, whose rows up to the request's {@code minClockMs} were visible before the request was sent. A
     * confirmed leader has them all, so that is the clock of a partition that is read to its end.
     */
    static void fetchRows(Leader leader, LogRequest.FetchInput request, Responder responder) {
        leader.confirmLeadership(confirmed -> {
            if (confirmed) {
                submitRead(leader, request, true, 0, responder);
            } else {
                responder.sendNotLeader(request.shardId());
            }
        });
    }

    /** {@code readClockMs} is {@link ReadClock#getCommittedMs}. */
    static void fetchInput(Leader leader, LogRequest.FetchInput request, long readClockMs, Responder responder) {
        submitRead(leader, request, false, readClockMs, responder);
    }

    private static void submitRead(
            Leader leader, LogRequest.FetchInput request, boolean output, long readClockMs, Responder responder) {
        int maxBytes = Math.max(MIN_RESPONSE_BYTES, InputRead.sumRequestedBytes(request));
        responder.reads().submitRead(leader, false, estimateRequestBytes(request), maxBytes, responder, read -> {
            LogRequest.FetchInput fetch = output ? request : responder.streams().continueStream(request);
            if (checkPositions(leader, fetch, output, read)) {
                new InputRead(leader, fetch, output, readClockMs, read, responder.streams()).selectNextGroup();
            }
        });
    }

    static int estimateRequestBytes(LogRequest.FetchInput request) {
        return WaitingRequests.REQUEST_BYTES
                + FetchStreams.POSITION_BYTES * request.positions().size();
    }

    /** Finishes {@code read} unless it returns true. */
    private static boolean checkPositions(
            Leader leader, LogRequest.FetchInput request, boolean output, WorkerReads.Read read) {
        ShardStore store = leader.getStore();
        ShardIndex index = store.getIndex();
        for (LogRequest.InputPosition position : request.positions()) {
            int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), position.partition());
            if (position.offset() < index.getStartOffset(ordinal) || position.offset() > index.getEndOffset(ordinal)) {
                reportOutOfRange(leader, position, ordinal, read);
                return false;
            } else if (!output && position.clockMs() > index.getClockMs()) {
                read.fail();
                return false;
            }
        }
        return true;
    }

    /** A deposed leader may lack what the reader has seen, so only a confirmed one calls an offset invalid. */
    private static void reportOutOfRange(
            Leader leader, LogRequest.InputPosition position, int ordinal, WorkerReads.Read read) {
        read.resize(0);
        leader.confirmLeadership(confirmed -> {
            long startOffset = leader.getStore().getIndex().getStartOffset(ordinal);
            long endOffset = leader.getStore().getIndex().getEndOffset(ordinal);
            if (confirmed && (position.offset() < startOffset || position.offset() > endOffset)) {
                read.finishOutOfRange("offset=" + position.offset() + " of partition=" + position.partition()
                        + " is outside the retained offsets " + startOffset + " to " + endOffset);
            } else {
                read.fail();
            }
        });
    }

    /** The offsets fix what a job reads, so they come from a confirmed leader, after every earlier trim. */
    static void resolveOffsets(
            Leader leader, LogRequest.ResolveOffsets request, boolean reportsDeletedEvents, Responder responder) {
        if (request.partitions().length == 0) {
            responder.sendResponse(
                    new LogResponse.Offsets(request.requestId(), new long[0], new long[0], Long.MIN_VALUE));
            return;
        }
        leader.confirmLeadership(confirmed -> {
            if (confirmed) {
                findOffsets(leader.getStore(), request, reportsDeletedEvents, responder);
            } else {
                responder.sendNotLeader(request.shardId());
            }
        });
    }

    private static void findOffsets(
            ShardStore store, LogRequest.ResolveOffsets request, boolean reportsDeletedEvents, Responder responder) {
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
            long deletedThroughMs = findDeletedThroughMs(store, request);
            LongConsumer sendOffsets = eventsDeletedThroughMs -> responder.sendResponse(new LogResponse.Offsets(
                    request.requestId(), offsets, endOffsets, deletedThroughMs, eventsDeletedThroughMs));
            if (reportsDeletedEvents) {
                findEventsDeletedThroughMs(store, Math.max(request.timestampMs(), deletedThroughMs + 1), sendOffsets);
            } else {
                sendOffsets.accept(0);
            }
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

    /**
     * Yields the clock at the end of the deleted segments, which the first retained entry repeats. Without that entry, it yields an
     * upper bound. It may yield 0 instead of a time before {@code readFromMs}.
     */
    private static void findEventsDeletedThroughMs(ShardStore store, long readFromMs, LongConsumer callback) {
        SegmentIndex first = store.getIndex().getSegments().get(0);
        long maxMs = first.getEndClockMs();
        if (first.getBasePosition() == 0 || maxMs < readFromMs) {
            callback.accept(0);
        } else if (first.isGap()) {
            callback.accept(maxMs);
        } else {
            // The whole entry has a snapshot of up to several MB.
            store.getLog()
                    .readRanges(new long[] {first.getBasePosition()}, new int[] {Entries.HEADER_BYTES}, header -> {
                        long clockMs = maxMs;
                        if (header != null) {
                            clockMs = Entries.peekPosition(header) == first.getBasePosition()
                                    ? Math.min(maxMs, Entries.getClockMs(header))
                                    : maxMs;
                            header.release();
                        }
                        callback.accept(clockMs);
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
