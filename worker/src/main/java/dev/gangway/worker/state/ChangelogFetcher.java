package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.worker.log.LogClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** Applies committed changelog batches to replicas, for a restore or a preload. */
public final class ChangelogFetcher {
    private static final int MAX_FETCH_BYTES = 1 << 20;

    private final LogClient log;
    private final Deployment deployment;
    private byte[] batch = new byte[0];

    public enum Result {
        /** More batches follow. */
        PARTIAL,
        COMPLETE,
        /** Retention has deleted a batch that the replica needs. */
        DELETED
    }

    public ChangelogFetcher(LogClient log, Deployment deployment) {
        this.log = log;
        this.deployment = deployment;
    }

    /**
     * Applies the next batches, up to {@code maxTimestamp}. The log first waits until {@code epoch} is visible.
     */
    public void fetchBatches(KeyGroupReplica replica, long epoch, long maxTimestamp, Consumer<Result> callback) {
        int topicId = deployment.findStage(replica.getId().stageId()).changelogTopicId();
        int partition = replica.getId().keyGroup();
        int shardId = log.getTopic(topicId).findShardId(partition);
        log.submit(
                this,
                shardId,
                requestId -> new LogRequest.FetchChangelog(
                        requestId,
                        shardId,
                        topicId,
                        partition,
                        deployment.attempt(),
                        epoch,
                        replica.getAppliedThrough(),
                        MAX_FETCH_BYTES),
                Unpooled.EMPTY_BUFFER,
                (response, payload) -> {
                    if (response instanceof LogResponse.Changelog changelog) {
                        boolean reachedMax = applyBatches(replica, payload, maxTimestamp);
                        callback.accept(reachedMax || changelog.complete() ? Result.COMPLETE : Result.PARTIAL);
                    } else if (response instanceof LogResponse.Failure failure
                            && failure.code() == LogResponse.Code.OUT_OF_RANGE) {
                        callback.accept(Result.DELETED);
                    }
                });
    }

    public void close() {
        log.cancelRequests(this);
    }

    /** Returns whether a batch was beyond {@code maxTimestamp}. */
    private boolean applyBatches(KeyGroupReplica replica, ByteBuf payload, long maxTimestamp) {
        while (payload.isReadable()) {
            int index = payload.readerIndex();
            long timestamp = payload.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET);
            if (timestamp > maxTimestamp) {
                return true;
            }
            int size = RecordBatches.getSize(payload, index);
            if (batch.length < size) {
                batch = new byte[2 * size];
            }
            payload.readBytes(batch, 0, size);
            replica.applyBatch(batch, size, timestamp);
        }
        return false;
    }
}
