package dev.gangway.log.service;

import dev.gangway.log.partition.BatchQuery;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.partition.StoredBatch;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import java.util.List;

/** A worker's changelog read. It waits while this node is being elected. */
record ChangelogRequest(Shard shard, LogRequest.FetchChangelog request, Responder responder)
        implements WaitingRequests.Request {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    @Override
    public boolean tryComplete() {
        Leader leader = shard.getServingLeader();
        if (leader == null) {
            if (shard.isBecomingLeader()) {
                return false;
            }
            rejectRequest();
            return true;
        }
        ShardStore store = leader.getStore();
        if (store.getState().getJob().isDataLost()) {
            responder.sendDataLost(leader, request.shardId());
        } else {
            readBatches(store);
        }
        return true;
    }

    private void readBatches(ShardStore store) {
        int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), request.partition());
        long deletedThroughMs = store.getIndex().getLogStart().bounds().getMaxTimestampMs(ordinal);
        if (deletedThroughMs > request.afterTimestampMs()) {
            responder.sendFailure(
                    LogResponse.Code.OUT_OF_RANGE,
                    "changelog partition=" + request.partition() + " is deleted through timestampMs=" + deletedThroughMs
                            + ", above afterTimestampMs=" + request.afterTimestampMs());
            return;
        }
        long endOffset = store.getIndex().getEndOffset(ordinal);
        BatchQuery query = new BatchQuery(
                ordinal,
                request.offset(),
                request.afterTimestampMs(),
                Long.MAX_VALUE,
                Math.min(request.maxBytes(), MAX_RESPONSE_BYTES));
        store.getReader().readBatches(query, result -> {
            if (result == null) {
                responder.sendReadFailure(request.shardId());
                return;
            }
            StoredBatch lastBatch = result.lastBatch();
            boolean complete = lastBatch == null || lastBatch.endOffset() == endOffset;
            responder.sendResponse(new LogResponse.Changelog(request.requestId(), complete), List.of(result.data()));
        });
    }

    @Override
    public void rejectRequest() {
        responder.sendNotLeader(request.shardId());
    }

    @Override
    public int getPayloadBytes() {
        return 0;
    }
}
