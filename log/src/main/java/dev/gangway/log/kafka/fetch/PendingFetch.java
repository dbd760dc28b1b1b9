package dev.gangway.log.kafka.fetch;

import dev.gangway.log.kafka.produce.BatchValidator;
import dev.gangway.log.kafka.topology.ClientView.LeaderHint;
import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.BufferRecords;
import dev.gangway.log.kafka.wire.ErrorCodes;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.OffsetRange;
import dev.gangway.log.node.PartitionService.ReadResult;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request. Transitions: WAITING to READING, and READING to WAITING or ANSWERED.
 *
 * <p>A round of reading covers the partitions whose end offset differs from the requested offset. The request is
 * answered after the first round that yields records or an error, or that ends after the wait is over. While the
 * node has live traffic, a round that includes a backlog waits for the {@link BacklogPacer}, and reads only part of it.
 */
final class PendingFetch {
    /** No further read starts once a response has this size, or its smaller share of the {@link ResponseBudget}. */
    private static final int TARGET_RESPONSE_BYTES = 8 << 20;

    private static final int MAX_RESPONSE_BYTES = 32 << 20;
    private static final int MIN_READ_BYTES = 64 << 10;
    private static final int LEADER_HINT_VERSION = 16;

    private enum State {
        WAITING,
        READING,
        ANSWERED
    }

    private final KafkaRequest<FetchRequestData> request;
    private final PartitionService service;
    private final ClusterViewCache views;
    private final ClusterView view;
    private final BacklogPacer pacer;
    private final EventLoop loop;
    private final Consumer<PendingFetch> answerListener;
    private final FetchResponseData response = new FetchResponseData();
    private final List<Partition> partitions = new ArrayList<>();
    private final Set<Integer> shardIds = new HashSet<>();
    private final ArrayDeque<Partition> unreadPartitions = new ArrayDeque<>();
    /** Those of a paced round. */
    private final ArrayDeque<Partition> backlogPartitions = new ArrayDeque<>();

    private final int maxResponseBytes;
    private EventLoop.@Nullable Timer timer;
    private ByteBudget.@Nullable Reservation reservation;
    private State state = State.WAITING;
    private boolean answerDue;
    private boolean changedWhileReading;
    private boolean startingReads;
    /** What the running reads may return. A read returns a whole batch, whatever its limit. */
    private int runningReadBytes;

    private int reservedBytes;
    private boolean paced;
    /** Random in each paced round, so that neither kind of partition starves the other of a small response. */
    private boolean backlogFirst;
    /** What the round's backlog reads have returned, plus what the running ones may return. */
    private int backlogBytes;

    private int bytesPerRead;
    private int recordBytes;
    private int referencedBytes;

    PendingFetch(
            KafkaRequest<FetchRequestData> request,
            PartitionService service,
            ClusterViewCache views,
            BacklogPacer pacer,
            EventLoop loop,
            Consumer<PendingFetch> answerListener) {
        this.request = request;
        this.service = service;
        this.views = views;
        view = views.getView();
        this.pacer = pacer;
        this.loop = loop;
        this.answerListener = answerListener;
        maxResponseBytes = Math.max(1, Math.min(request.getBody().maxBytes(), MAX_RESPONSE_BYTES));
        request.getBody().topics().forEach(this::addTopic);
        request.getClientView().recordRequest(view, request.getVersion() >= LEADER_HINT_VERSION);
        if (!request.getClientView().fetchesFromNewLeaderAtOnce()) {
            shardIds.forEach(service::recordConsumerWithBackoff);
        }
        if (!partitions.isEmpty() && request.getClientView().pollNodeFailure()) {
            // Only an error is sure to make a client refresh its metadata. A redirect does not reach librdkafka's
            // separate
            // connection for its group, on which it would wait for a silent node until its session has expired.
            setError(partitions.get(0).result, Errors.NOT_LEADER_OR_FOLLOWER);
            addLeaderHint(partitions.remove(0));
        }
    }

    ClusterView getView() {
        return view;
    }

    void start(long waitNs) {
        answerDue |= waitNs <= 0;
        startRound();
        if (state != State.ANSWERED) {
            timer = loop.scheduleTask(waitNs, this::stopWaiting);
            request.setInterruptHandler(this::stopWaiting);
        }
    }

    void onShardsChanged(List<Integer> changedShardIds) {
        if (changedShardIds.stream().noneMatch(shardIds::contains)) {
            return;
        }
        if (state == State.WAITING) {
            startRound();
        } else {
            changedWhileReading = true;
        }
    }

    void stopWaiting() {
        answerDue = true;
        if (state == State.WAITING) {
            startRound();
        }
    }

    private void addTopic(FetchTopic requestedTopic) {
        FetchableTopicResponse topicResponse =
                new FetchableTopicResponse().setTopic(requestedTopic.topic()).setTopicId(requestedTopic.topicId());
        response.responses().add(topicResponse);
        for (FetchPartition requested : requestedTopic.partitions()) {
            PartitionData result = new PartitionData()
                    .setPartitionIndex(requested.partition())
                    .setHighWatermark(-1)
                    .setRecords(MemoryRecords.EMPTY);
            topicResponse.partitions().add(result);
            TopicInfo topic =
                    view.findTopicOfPartition(requestedTopic.topic(), requestedTopic.topicId(), requested.partition());
            if (topic != null && !topic.permitsReading(request.getPermissions())) {
                setError(result, Errors.TOPIC_AUTHORIZATION_FAILED);
            } else if (topic == null) {
                setError(result, view.explainMissingTopic(requestedTopic.topicId()));
            } else {
                int shardId = topic.findShardId(requested.partition());
                partitions.add(new Partition(topic.id(), shardId, requested, result));
                shardIds.add(shardId);
            }
        }
    }

    private void startRound() {
        state = State.READING;
        changedWhileReading = false;
        List<Partition> unpaced = new ArrayList<>();
        List<Partition> backlog = new ArrayList<>();
        boolean hasLiveTraffic = service.getAppendBytesPerSecond() > 0;
        for (Partition partition : partitions) {
            OffsetRange range = service.getOffsetRange(partition.topicId, partition.requested.partition());
            applyStatus(partition, range.status());
            if (range.status() == Status.OK) {
                setRange(partition.result, range);
                // Only the service can tell whether an offset after the end is out of range or not yet visible.
                long offset = partition.requested.fetchOffset();
                if (offset != range.endOffset()) {
                    (hasLiveTraffic && service.isBacklog(partition.topicId, partition.requested.partition(), offset)
                                    ? backlog
                                    : unpaced)
                            .add(partition);
                }
            }
        }
        enqueuePartitions(unpaced, unreadPartitions);
        enqueuePartitions(backlog, backlogPartitions);
        paced = !backlog.isEmpty();
        if (paced) {
            backlogFirst = loop.getRandom().nextBoolean();
            pacer.submitRead(this::reserveBytes);
        } else if (unreadPartitions.isEmpty()) {
            finishRound();
        } else {
            reserveBytes();
        }
    }

    /** A client that always lists its partitions in the same order must progress in all of them. */
    private void enqueuePartitions(List<Partition> readable, ArrayDeque<Partition> queue) {
        if (readable.size() > 1) {
            Collections.rotate(readable, loop.getRandom().nextInt(readable.size()));
        }
        queue.addAll(readable);
    }

    /** The last read returns a whole batch however little remains, so the reservation has one batch more. */
    private void reserveBytes() {
        int batchBytes = BatchValidator.MAX_BATCH_BYTES;
        int maxBytes = batchBytes + Math.min(maxResponseBytes, TARGET_RESPONSE_BYTES);
        request.getResponseAccount().reserveBytes(batchBytes, maxBytes, granted -> {
            reservation = granted;
            reservedBytes = granted.getBytes() - batchBytes;
            bytesPerRead =
                    Math.max(MIN_READ_BYTES, reservedBytes / (unreadPartitions.size() + backlogPartitions.size()));
            startReads();
        });
    }

    /** A read may complete inside the call, so this method guards against recursion. */
    private void startReads() {
        if (startingReads) {
            return;
        }
        startingReads = true;
        while (canStartRead()) {
            boolean canReadBacklog =
                    !backlogPartitions.isEmpty() && BacklogPacer.READ_BYTES - backlogBytes >= MIN_READ_BYTES;
            if (canReadBacklog && (backlogFirst || unreadPartitions.isEmpty())) {
                int maxBytes = Math.min(bytesPerRead, BacklogPacer.READ_BYTES - backlogBytes);
                backlogBytes += maxBytes;
                readPartition(backlogPartitions.remove(), maxBytes, byteCount -> backlogBytes += byteCount - maxBytes);
            } else if (!unreadPartitions.isEmpty()) {
                readPartition(unreadPartitions.remove(), bytesPerRead, byteCount -> {});
            } else {
                break;
            }
        }
        startingReads = false;
        if (runningReadBytes == 0) {
            finishRound();
        }
    }

    /** A further concurrent read starts only if the reservation covers all that the reads may return. */
    private boolean canStartRead() {
        return runningReadBytes == 0
                ? recordBytes < reservedBytes
                : recordBytes + runningReadBytes + getMaxReadBytes() <= reservedBytes;
    }

    private int getMaxReadBytes() {
        return Math.max(bytesPerRead, BatchValidator.MAX_BATCH_BYTES);
    }

    private void readPartition(Partition partition, int maxBytes, IntConsumer sizeListener) {
        FetchPartition requested = partition.requested;
        runningReadBytes += getMaxReadBytes();
        service.readPartition(
                partition.topicId,
                requested.partition(),
                requested.fetchOffset(),
                Math.max(1, Math.min(Math.min(requested.partitionMaxBytes(), maxBytes), maxResponseBytes)),
                result -> {
                    runningReadBytes -= getMaxReadBytes();
                    sizeListener.accept(result.batches().readableBytes());
                    addRecords(partition, result);
                    startReads();
                });
    }

    private void addRecords(Partition partition, ReadResult result) {
        applyStatus(partition, result.status());
        int size = result.batches().readableBytes();
        // The first records are returned whatever their size, so that the client makes progress.
        if (size == 0 || (recordBytes > 0 && size > maxResponseBytes - recordBytes)) {
            result.batches().release();
            return;
        }
        BufferRecords records = new BufferRecords(result.batches());
        partition.result.setRecords(records);
        recordBytes += size;
        referencedBytes += records.getReferencedBytes();
        answerDue = true;
        // The read may have returned batches beyond the end offset at the start of the round.
        OffsetRange range = service.getOffsetRange(partition.topicId, partition.requested.partition());
        if (range.status() == Status.OK) {
            setRange(partition.result, range);
        }
    }

    private void finishRound() {
        if (reservation != null) {
            reservation.release();
        }
        reservedBytes = 0;
        if (paced) {
            pacer.finishRead(backlogBytes);
            backlogBytes = 0;
            backlogPartitions.clear();
        }
        if (answerDue) {
            state = State.ANSWERED;
            if (timer != null) {
                timer.cancel();
            }
            answerListener.accept(this);
            partitions.forEach(this::addLeaderHint);
            request.sendResponse(response, referencedBytes);
        } else if (changedWhileReading) {
            startRound();
        } else {
            state = State.WAITING;
        }
    }

    /** While this node takes over a shard the request waits, because the client would only retry here in a loop. */
    private void applyStatus(Partition partition, Status status) {
        Errors error = ErrorCodes.convertStatus(status);
        partition.result.setErrorCode(error.code());
        boolean takingOver = error == Errors.NOT_LEADER_OR_FOLLOWER && view.isAppointedLeader(partition.shardId);
        answerDue |= error != Errors.NONE && !takingOver;
    }

    /** The client then fetches from the new leader without waiting for its next Metadata response. */
    private void addLeaderHint(Partition partition) {
        LeaderHint hint =
                request.getClientView().pollHint(views.getView(), partition.shardId, partition.result.errorCode());
        if (hint == null) {
            return;
        }
        partition.result.currentLeader().setLeaderId(hint.leaderId()).setLeaderEpoch(hint.leaderEpoch());
        hint.addressesByBrokerId().forEach((brokerId, address) -> {
            if (response.nodeEndpoints().find(brokerId) == null) {
                response.nodeEndpoints()
                        .add(new NodeEndpoint()
                                .setNodeId(brokerId)
                                .setHost(address.host())
                                .setPort(address.port()));
            }
        });
    }

    private void setError(PartitionData result, Errors error) {
        result.setErrorCode(error.code());
        answerDue = true;
    }

    /** Only committed records are visible, so both isolation levels end at the same offset. */
    private static void setRange(PartitionData result, OffsetRange range) {
        result.setLogStartOffset(range.startOffset())
                .setHighWatermark(range.endOffset())
                .setLastStableOffset(range.endOffset());
    }

    private record Partition(int topicId, int shardId, FetchPartition requested, PartitionData result) {}
}
