package dev.gangway.log.service;

import dev.gangway.log.partition.BatchQuery;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.partition.StoredBatch;
import dev.gangway.log.partition.StoredBatchReader;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A worker's changelog read. It waits while this node is being elected. */
record ChangelogRequest(Shard shard, LogRequest.FetchChangelog request, Responder responder)
        implements WaitingRequests.Request {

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
            responder
                    .reads()
                    .submitRead(
                            leader,
                            true,
                            getMemoryBytes(),
                            Math.max(0, request.maxBytes()),
                            responder,
                            read -> locateBatches(store, read));
        }
        return true;
    }

    private void locateBatches(ShardStore store, WorkerReads.Read read) {
        int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), request.partition());
        long deletedThroughMs = store.getIndex().getLogStart().bounds().getMaxTimestampMs(ordinal);
        if (deletedThroughMs > request.afterTimestampMs()) {
            read.finishOutOfRange("changelog partition=" + request.partition() + " is deleted through timestampMs="
                    + deletedThroughMs + ", above afterTimestampMs=" + request.afterTimestampMs());
            return;
        }
        long endOffset = store.getIndex().getEndOffset(ordinal);
        BatchQuery query = new BatchQuery(
                ordinal, request.offset(), request.afterTimestampMs(), Long.MAX_VALUE, read.getReservedBytes());
        store.getReader().locateBatches(query, batches -> {
            if (batches == null || read.resize(StoredBatch.sumSizes(batches))) {
                store.getReader().readData(batches, result -> finishRead(read, result, endOffset));
            }
        });
    }

    private void finishRead(WorkerReads.Read read, StoredBatchReader.@Nullable Result result, long endOffset) {
        if (result == null) {
            read.fail();
            return;
        }
        StoredBatch lastBatch = result.lastBatch();
        boolean complete = lastBatch == null || lastBatch.endOffset() == endOffset;
        read.finish(new LogResponse.Changelog(request.requestId(), complete), List.of(result.data()));
    }

    @Override
    public void rejectRequest() {
        responder.sendNotLeader(request.shardId());
    }

    @Override
    public int getMemoryBytes() {
        return WaitingRequests.REQUEST_BYTES;
    }
}
