package dev.gangway.worker.task;

import dev.gangway.operators.deduplicate.EventRouter;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.log.LogClient;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a member's input partitions and pushes their records into shuffle round 0.
 *
 * <p>When the coordinator closes an epoch, the task fetches once from each shard and then sends the barrier, so the
 * barrier carries the latest watermark for one request per epoch. It fetches in between only to drain a backlog, or if
 * no epoch is closed for a while.
 */
final class SourceTask {
    static final int ROUND = 0;

    private static final long MAX_FETCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A restart replays at most this many epochs more, and a commit record is this many times smaller. */
    private static final int CHECKPOINT_INTERVAL_EPOCHS = 8;

    private final TaskContext context;
    private final EpochStopwatch stopwatch;
    private final Deployment deployment;
    private final LogClient log;
    private final EventRouter router;
    private final SourceOperator operator;
    private final List<InputPartition> partitions = new ArrayList<>();
    private final List<ShardFetcher> fetchers = new ArrayList<>();

    /** The responses that are not fully decoded, oldest first; at most one per shard. */
    private final ArrayDeque<PendingInput> pendingInputs = new ArrayDeque<>();

    private final SourcePacer pacer;
    private final int decodeSliceBytes;
    private EventLoop.@Nullable Timer fetchTimer;
    private long closedEpoch;
    private Barrier sentBarrier;
    private long backpressureStartNs;
    private long backpressureNs;
    private boolean backpressured;
    private boolean closed;

    private record PendingInput(ShardFetcher fetcher, FetchedInput input) {}

    SourceTask(TaskContext context, EpochStopwatch stopwatch, MemberBudget budget) {
        this.stopwatch = stopwatch;
        this.context = context;
        deployment = context.getDeployment();
        log = context.getServices().log();
        router = new EventRouter(deployment.spec(), new ShuffleRouter(context, ROUND));
        operator = new SourceOperator(deployment.spec(), router, budget.computePushedInputBytes());
        operator.getHistogram().advanceJobWatermark(deployment.base().watermark());
        pacer = new SourcePacer(partitions, operator.getHistogram(), budget.computeEpochBytes());
        decodeSliceBytes = budget.computeDecodeSliceBytes();
        closedEpoch = deployment.base().epoch();
        sentBarrier = new Barrier(closedEpoch, deployment.base().watermark());
    }

    void start() {
        TopicInfo topic = log.getTopic(deployment.inputTopicId());
        Map<Integer, List<Integer>> indexesByShardId = new TreeMap<>();
        for (int index = 0; index < deployment.partitionOwners().length; index++) {
            if (deployment.partitionOwners()[index] == context.getMemberIndex()) {
                indexesByShardId
                        .computeIfAbsent(topic.findShardId(index), shardId -> new ArrayList<>())
                        .add(index);
            }
        }
        indexesByShardId.forEach((shardId, indexes) -> {
            ShardFetcher fetcher = new ShardFetcher(shardId);
            fetchers.add(fetcher);
            fetcher.openPartitions(indexes);
        });
        fetchAllShards();
    }

    void closeEpoch(long epoch) {
        if (epoch > closedEpoch) {
            while (closedEpoch < epoch) {
                stopwatch.startEpoch(++closedEpoch);
            }
            fetchAllShards();
            fetchers.forEach(fetcher -> fetcher.awaitedByBarrier = fetcher.fetching);
            sendBarriers();
        }
    }

    /** Notes the job's watermark in an epoch, and returns the checkpoints that the epoch commits. */
    List<SourceCheckpoint> takeCheckpoints(Barrier barrier) {
        operator.getHistogram().advanceJobWatermark(barrier.watermark());
        reviewBacklog();
        boolean firstEpoch = barrier.epoch() == deployment.base().epoch() + 1;
        List<SourceCheckpoint> checkpoints = new ArrayList<>();
        for (InputPartition partition : partitions) {
            if (firstEpoch || (barrier.epoch() + partition.getIndex()) % CHECKPOINT_INTERVAL_EPOCHS == 0) {
                checkpoints.add(partition.getReader().takeCheckpoint(barrier.watermark()));
            }
        }
        return checkpoints;
    }

    /** Resumes a backlog that credits or the pacer had stopped. */
    void resumeBacklog() {
        fetchers.forEach(ShardFetcher::fetchBacklog);
    }

    /** Decodes one slice of the fetched input. Returns false if there is none, or no shuffle credit for it. */
    boolean decodeSlice() {
        if (!pendingInputs.isEmpty() && checkBackpressure()) {
            // As for a fetch that is not sent, the barrier does not wait for credit.
            pendingInputs.forEach(pending -> pending.fetcher().awaitedByBarrier = false);
            sendBarriers();
            return false;
        }
        PendingInput pending = pendingInputs.poll();
        if (pending != null && pending.fetcher().decodeSlice(pending.input())) {
            pendingInputs.addFirst(pending);
        }
        return pending != null;
    }

    long getClosedEpoch() {
        return closedEpoch;
    }

    long getSentEpoch() {
        return sentBarrier.epoch();
    }

    long getMaxLatenessMs() {
        return router.getMaxLatenessMs();
    }

    SourceOperator getOperator() {
        return operator;
    }

    List<InputPartition> getPartitions() {
        return partitions;
    }

    long getBackpressureNs() {
        return backpressureNs;
    }

    void close() {
        closed = true;
        log.cancelRequests(this);
        pendingInputs.forEach(pending -> pending.input().release());
        pendingInputs.clear();
        if (fetchTimer != null) {
            fetchTimer.cancel();
        }
    }

    private void fetchAllShards() {
        if (fetchTimer != null) {
            fetchTimer.cancel();
        }
        fetchTimer = context.getServices().loop().scheduleTask(MAX_FETCH_INTERVAL_NS, this::fetchAllShards);
        fetchers.forEach(fetcher -> fetcher.sendFetch(false));
    }

    private void sendBarriers() {
        if (sentBarrier.epoch() == closedEpoch || fetchers.stream().anyMatch(fetcher -> fetcher.awaitedByBarrier)) {
            return;
        }
        router.flushCounts();
        long nowNs = context.getServices().loop().getNanoTime();
        while (sentBarrier.epoch() < closedEpoch) {
            sentBarrier = new Barrier(
                    sentBarrier.epoch() + 1, Math.max(sentBarrier.watermark(), pacer.computeBarrierWatermark(nowNs)));
            stopwatch.finishStep(sentBarrier.epoch(), EpochStep.FETCH);
            context.getShuffle().sendBarrier(ROUND, sentBarrier.epoch(), sentBarrier.watermark());
        }
    }

    /** What a shard may read depends on the job's watermark and on the scans of the other shards. */
    private void reviewBacklog() {
        for (ShardFetcher fetcher : fetchers) {
            fetcher.mayHaveBacklog =
                    fetcher.partitionsByIndex.values().stream().anyMatch(partition -> partition.getLag() > 0);
        }
    }

    private boolean checkBackpressure() {
        long nowNs = context.getServices().loop().getNanoTime();
        if (backpressured) {
            backpressureNs += nowNs - backpressureStartNs;
        }
        backpressureStartNs = nowNs;
        backpressured = !context.getShuffle().isWritable(ROUND);
        return backpressured;
    }

    /** The partitions of one input shard, with at most one request in flight. */
    private final class ShardFetcher {
        final int shardId;
        final Map<Integer, InputPartition> partitionsByIndex = new TreeMap<>();
        boolean fetching;
        boolean awaitedByBarrier;

        /** False from when the pacer has found nothing to drain until the next response or job watermark. */
        boolean mayHaveBacklog;

        ShardFetcher(int shardId) {
            this.shardId = shardId;
        }

        void openPartitions(List<Integer> indexes) {
            if (deployment.base().epoch() > 0) {
                for (SourceCheckpoint checkpoint : deployment.base().checkpoints()) {
                    if (indexes.contains(checkpoint.partition())) {
                        addPartition(operator.restoreReader(
                                checkpoint, deployment.base().watermark()));
                    }
                }
                if (partitionsByIndex.size() != indexes.size()) {
                    throw new IllegalStateException("epoch=" + deployment.base().epoch()
                            + " lacks a checkpoint for one of partitions=" + indexes);
                }
                return;
            }
            int[] indexArray = indexes.stream().mapToInt(Integer::intValue).toArray();
            long startFromMs = deployment.spec().source().startFromMs();
            submitRequest(
                    requestId -> new LogRequest.ResolveOffsets(
                            requestId,
                            shardId,
                            deployment.inputTopicId(),
                            deployment.topologyVersion(),
                            indexArray,
                            startFromMs),
                    (response, payload) -> {
                        LogResponse.Offsets offsets = (LogResponse.Offsets) response;
                        for (int i = 0; i < indexArray.length; i++) {
                            addPartition(
                                    operator.startReader(indexArray[i], offsets.offsets()[i], offsets.endOffsets()[i]));
                        }
                        finishRequest();
                    });
        }

        void fetchBacklog() {
            if (mayHaveBacklog) {
                sendFetch(true);
            }
        }

        void sendFetch(boolean onlyBacklog) {
            if (fetching || checkBackpressure()) {
                return;
            }
            SourcePacer.FetchPlan plan = pacer.planFetch(partitionsByIndex.values());
            mayHaveBacklog = false;
            if (onlyBacklog ? plan.hasBacklog() : !plan.positions().isEmpty()) {
                submitRequest(
                        requestId -> new LogRequest.FetchInput(
                                requestId,
                                shardId,
                                deployment.inputTopicId(),
                                deployment.topologyVersion(),
                                plan.positions()),
                        (response, payload) ->
                                readInput(new FetchedInput((LogResponse.Input) response, payload, plan.cursors())));
            }
        }

        private void addPartition(PartitionReader reader) {
            InputPartition partition = new InputPartition(reader);
            partitionsByIndex.put(partition.getIndex(), partition);
            partitions.add(partition);
        }

        /** A response of one slice, as in a steady state, does not wait for the scheduler. */
        private void readInput(FetchedInput input) {
            if (decodeSlice(input)) {
                pendingInputs.add(new PendingInput(this, input));
                context.scheduleDecoding();
            }
        }

        /** Returns true if more of {@code input} remains, and otherwise releases it. A record may end the attempt. */
        boolean decodeSlice(FetchedInput input) {
            if (!input.decodeSlice(decodeSliceBytes) && !closed) {
                return true;
            }
            input.release();
            for (LogResponse.InputPartition description : input.getDescriptions()) {
                Objects.requireNonNull(partitionsByIndex.get(description.partition()))
                        .setLogEndOffset(description.endOffset());
            }
            finishRequest();
            return false;
        }

        private void submitRequest(LongFunction<LogRequest> factory, LogClient.Callback callback) {
            fetching = true;
            log.submitRequest(SourceTask.this, shardId, factory, Unpooled.EMPTY_BUFFER, (response, payload) -> {
                if (response instanceof LogResponse.Failure failure) {
                    context.failPermanently("the log no longer has input of topic="
                            + deployment.spec().source().topic() + " that the job needs: " + failure.detail());
                } else {
                    callback.onResponse(response, payload);
                }
            });
        }

        private void finishRequest() {
            if (!closed) {
                fetching = false;
                awaitedByBarrier = false;
                sendBarriers();
                reviewBacklog();
                resumeBacklog();
            }
        }
    }
}
