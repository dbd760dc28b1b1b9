package dev.gangway.worker.state;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.log.LogClient;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Applies committed changelog batches to replicas, for a restore or a copy. */
public final class ChangelogFetcher {
    private static final int FETCH_BYTES = 1 << 20;

    /** Less saves no memory beside the request's own, and takes a round trip for each small batch or part of a step. */
    private static final int MIN_FETCH_BYTES = 1 << 10;

    /** The responses of running tasks wait behind a copy's on their loop's connection. */
    private static final int SHARED_LOOP_FETCH_BYTES = 256 << 10;

    final EventLoop loop;
    final LogClient log;
    final Deployment deployment;
    final SliceQueue coldSlices;

    /** Each adds and removes itself. */
    final Set<TierConnection> attachedTiers = new LinkedHashSet<>();

    boolean closed;

    public enum Result {
        /** More batches follow. */
        PARTIAL,
        COMPLETE,
        /** Retention has deleted a batch that the replica needs. */
        DELETED
    }

    public ChangelogFetcher(EventLoop loop, LogClient log, Deployment deployment) {
        this.loop = loop;
        this.log = log;
        this.deployment = deployment;
        coldSlices = new SliceQueue(loop);
    }

    /** Applies about {@code maxBytes} of the next entries below {@code watermark}, which is durable, to an owned replica. */
    public void fetchBatches(VersionedKeyGroup replica, long watermark, long maxBytes, Consumer<Result> callback) {
        requestWithPermit(replica, replica.getAppliedThrough(), watermark, maxBytes, (batches, release) -> {
            callback.accept(batches.applyTo(replica));
            release.run();
        });
    }

    /**
     * Applies every batch that the deployment's base epoch commits. The log reads each response while the previous one
     * is applied. {@code callback} runs after each response.
     */
    public void restoreReplica(VersionedKeyGroup replica, Consumer<Result> callback) {
        replica.runWhenReady(() -> restoreAfter(replica, replica.getAppliedThrough(), callback));
    }

    /** Reads the next entries below the committed {@code watermark} for a copy. */
    void fetchCopyBatches(
            KeyGroupId id, long afterTimestamp, long watermark, boolean sharesLoop, Consumer<Batches> callback) {
        requestBatches(id, afterTimestamp, watermark, sharesLoop ? SHARED_LOOP_FETCH_BYTES : FETCH_BYTES, callback);
    }

    public void close() {
        closed = true;
        log.cancelRequests(this);
        List.copyOf(attachedTiers).forEach(TierConnection::detachFetcher);
    }

    private void restoreAfter(VersionedKeyGroup replica, long afterTimestamp, Consumer<Result> callback) {
        Deployment.CommittedEpoch base = deployment.base();
        requestWithPermit(replica, afterTimestamp, base.watermark(), FETCH_BYTES, (batches, release) -> {
            if (batches.result() == Result.PARTIAL) {
                restoreAfter(replica, batches.getLastTimestamp(), callback);
            }
            // Tasks run in order, so the request is flushed first, and the responses are applied in order.
            loop.executeTask(() -> {
                if (!closed) {
                    callback.accept(batches.applyTo(replica));
                    release.run();
                }
            });
        });
    }

    /** {@code callback} also receives the task that releases the response's permit. */
    private void requestWithPermit(
            VersionedKeyGroup replica,
            long afterTimestamp,
            long maxTimestamp,
            long maxBytes,
            BiConsumer<Batches, Runnable> callback) {
        JobBudget budget = replica.getTierConnection().getBudget();
        int fetchBytes = (int) Math.min(Math.min(maxBytes, FETCH_BYTES), budget.computeMaxFetchBytes());
        budget.getRestorePermits().acquirePermit(fetchBytes, release -> {
            if (!closed) {
                requestBatches(
                        replica.getId(),
                        afterTimestamp,
                        maxTimestamp,
                        fetchBytes,
                        batches -> callback.accept(batches, release));
            }
        });
    }

    /** False if the job has ended or lost the stage. The topology says so just before the message that ends the attempt. */
    boolean hasChangelog(KeyGroupId id) {
        return log.hasTopic(deployment.findStage(id.stageId()).changelogTopicId());
    }

    void requestBatches(
            KeyGroupId id, long afterTimestamp, long maxTimestamp, int maxBytes, Consumer<Batches> callback) {
        requestBatches(
                id, afterTimestamp, Math.max(MIN_FETCH_BYTES, maxBytes), new StepCollector(maxTimestamp), callback);
    }

    private void requestBatches(
            KeyGroupId id, long afterTimestamp, int maxBytes, StepCollector steps, Consumer<Batches> callback) {
        if (!hasChangelog(id)) {
            return;
        }
        int topicId = deployment.findStage(id.stageId()).changelogTopicId();
        int shardId = log.getTopic(topicId).findShardId(id.keyGroup());
        log.submitRequest(
                this,
                shardId,
                requestId -> new LogRequest.FetchChangelog(
                        requestId,
                        shardId,
                        topicId,
                        id.keyGroup(),
                        log.getTopologyVersion(),
                        afterTimestamp,
                        steps.getNextOffset(),
                        maxBytes),
                Unpooled.EMPTY_BUFFER,
                (response, payload) -> loop.runInline(() -> {
                    if (response instanceof LogResponse.Changelog changelog) {
                        Batches batches = steps.addResponse(payload, changelog.complete());
                        if (batches == null) {
                            requestBatches(id, afterTimestamp, maxBytes, steps, callback);
                        } else {
                            callback.accept(batches);
                        }
                    } else if (response instanceof LogResponse.Failure failure
                            && failure.code() == LogResponse.Code.OUT_OF_RANGE) {
                        callback.accept(new Batches(List.of(), Result.DELETED));
                    }
                }));
    }

    /** The batches of whole steps. */
    record Batches(List<byte[]> batches, Result result) {
        Result applyTo(VersionedKeyGroup replica) {
            batches.forEach(replica::applyBatch);
            return result;
        }

        long getLastTimestamp() {
            return ChangelogBatches.getTimestamp(batches.get(batches.size() - 1));
        }
    }
}
