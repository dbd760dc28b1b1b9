package dev.gangway.log.service;

import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fault.ReadBarrier;
import dev.gangway.log.input.InputWriter;
import dev.gangway.log.input.TermEnd;
import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.replication.ForwardingMessage;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.storage.Buffers;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The previous leader's side of a planned leader change of an input shard; {@link ForwardingSession} is the other. Batches that
 * arrive before the new leader serves are queued, and then forwarded in order. After that, each client moves as cheaply as it can:
 *
 * <ul>
 *   <li>librdkafka follows a hint in a successful response, so its batches are forwarded.
 *   <li>Any other client moves only after an error. An idempotent batch is refused, and the leader awaits its retry.
 *   <li>No retry of a batch without a producer id can be recognized, so it gets a plain refusal, with its hold.
 * </ul>
 *
 * <p>After any failure, every batch gets a plain refusal. See journal/decisions/forwarding.md.
 */
final class ProduceForwarder {
    /** Pings share the connection, and must not wait behind a producer's backlog. */
    private static final long MAX_UNANSWERED_BYTES = 16 << 20;

    /** Only for lost messages: a leader that does not forward says so, and the other nodes hold sooner by themselves. */
    private static final long QUEUE_TIMEOUT_MS = 750;

    private enum State {
        INACTIVE,
        QUEUEING,
        FORWARDING
    }

    private final NodeServices services;
    private final LocalNode node;
    private final int topicId;
    private final ShardInfo appointment;
    private final ByteBudget.Account account;

    /** In the order of their ids. While the state is {@code QUEUEING}, none has been sent. */
    private final Map<Long, Request> requestsById = new LinkedHashMap<>();

    private State state = State.QUEUEING;
    private long unansweredBytes;
    private long lastRequestId;

    /** {@code readHold} ends a hold of the {@link ReadBarrier}. */
    private record Request(
            long connectionId, List<ProducedBatch> batches, ByteBudget.Reservation reservation, Runnable readHold) {}

    ProduceForwarder(NodeServices services, int topicId, ShardInfo appointment) {
        this.services = services;
        node = services.node();
        this.topicId = topicId;
        this.appointment = appointment;
        account = node.getBudgets().getRequests().openAccount();
    }

    /** {@code leader} appends nothing after {@code termEnd}. */
    void start(Leader leader, TermEnd termEnd) {
        node.getLoop().scheduleTask(TimeUnit.MILLISECONDS.toNanos(QUEUE_TIMEOUT_MS), () -> {
            if (state == State.QUEUEING) {
                stopForwarding();
            }
        });
        leader.awaitCommit(committed -> {
            if (!committed) {
                stopForwarding();
            } else if (state == State.QUEUEING) {
                ByteBuf producers = node.getAllocator().buffer();
                termEnd.producers().writeState(producers, this::translateConnectionId);
                sendMessage(
                        new ForwardingMessage.StartForwarding(
                                appointment.id(), appointment.leaderEpoch(), termEnd.clockMs(), termEnd.readClockMs()),
                        producers);
            }
        });
    }

    /** The leader derives the same producer id from the result as this node did from {@code connectionId}. */
    private long translateConnectionId(long connectionId) {
        return connectionId + node.getIncarnation() - appointment.leaderIncarnation();
    }

    /** What {@link #submitBatches} would cost for {@code client}. */
    static HandoverCost predictCost(ProducerClient client, boolean idempotent, boolean needsRetryToConnect) {
        if (client.kind() == ProducerClient.Kind.REDIRECTED && !needsRetryToConnect) {
            return HandoverCost.NONE;
        } else if (!idempotent) {
            return HandoverCost.RETRY_TIMEOUT;
        }
        return client.kind() == ProducerClient.Kind.JAVA && client.getsHints()
                ? HandoverCost.NONE
                : HandoverCost.BACKOFF;
    }

    /** Returns false if the caller must refuse {@code batches}. */
    boolean submitBatches(long connectionId, ProducerClient client, List<ProducedBatch> batches, boolean idempotent) {
        boolean followsHints = client.kind() == ProducerClient.Kind.REDIRECTED && !needsRetryToConnect(client);
        if (state == State.INACTIVE || !(followsHints || idempotent)) {
            return false;
        }
        if (state == State.FORWARDING && !followsHints) {
            requestRetries(batches);
            return true;
        }
        int byteCount = QueuedProduce.computeMemoryBytes(batches);
        ByteBudget.Reservation reservation =
                unansweredBytes < MAX_UNANSWERED_BYTES ? account.tryReserveBytes(byteCount) : null;
        if (reservation == null) {
            // A later batch must not overtake this one.
            stopForwarding();
            return false;
        }
        unansweredBytes += byteCount;
        batches.forEach(batch -> batch.data().retain());
        // After a hint, an idempotent librdkafka producer sends nothing to the partition until its requests are
        // answered.
        Runnable readHold =
                followsHints && idempotent ? services.faults().getReadBarrier().addBlockedProducer() : () -> {};
        Request request = new Request(connectionId, batches, reservation, readHold);
        requestsById.put(++lastRequestId, request);
        if (state == State.FORWARDING) {
            sendRequest(lastRequestId, request);
        }
        return true;
    }

    /**
     * After a hint, a client connects only with its next record, which nothing holds for unless the producer is steady. A retry
     * connects during a hold. Only a TLS handshake takes long enough for that to matter.
     */
    private boolean needsRetryToConnect(ProducerClient client) {
        return client.usesTls()
                && services.faults().isLeaderNewToTopic(appointment.id())
                && services.faults().hasIrregularProducers(topicId);
    }

    private void sendRequest(long requestId, Request request) {
        sendMessage(
                new ForwardingMessage.ForwardBatches(
                        appointment.id(),
                        appointment.leaderEpoch(),
                        requestId,
                        translateConnectionId(request.connectionId),
                        listPartitions(request.batches)),
                Buffers.concatenateBuffers(
                        node.getAllocator(),
                        request.batches.stream()
                                .map(batch -> batch.data().retainedSlice())
                                .toList()));
    }

    private void requestRetries(List<ProducedBatch> batches) {
        ByteBuf headers = node.getAllocator().buffer(batches.size() * RecordBatches.HEADER_BYTES);
        batches.forEach(
                batch -> headers.writeBytes(batch.data(), batch.data().readerIndex(), RecordBatches.HEADER_BYTES));
        sendMessage(
                new ForwardingMessage.AwaitRetries(
                        appointment.id(), appointment.leaderEpoch(), listPartitions(batches)),
                headers);
        batches.forEach(batch -> batch.callback().accept(InputWriter.createRefusal(Status.NOT_LEADER)));
    }

    private static List<Integer> listPartitions(List<ProducedBatch> batches) {
        return batches.stream().map(ProducedBatch::partition).toList();
    }

    void closeConnection(long connectionId) {
        if (state == State.FORWARDING) {
            sendMessage(
                    new ForwardingMessage.CloseProducer(
                            appointment.id(), appointment.leaderEpoch(), translateConnectionId(connectionId)),
                    Unpooled.EMPTY_BUFFER);
        }
    }

    void handleMessage(ForwardingMessage message) {
        if (message.leaderEpoch() != appointment.leaderEpoch()) {
            return;
        }
        if (message instanceof ForwardingMessage.ForwardedResults answer) {
            completeRequest(answer);
        } else if (message instanceof ForwardingMessage.RequestReadPass request) {
            answerReadPass(request.sentNs());
        } else {
            stopForwarding();
        }
    }

    private void completeRequest(ForwardingMessage.ForwardedResults answer) {
        Request request = requestsById.get(answer.requestId());
        if (request == null) {
            return;
        }
        if (answer.results().size() != request.batches.size()) {
            throw new MalformedFrameException(
                    "resultCount=" + answer.results().size() + " differs from batchCount=" + request.batches.size());
        }
        List<ProduceResult> results =
                answer.results().stream().map(ProduceForwarder::convertResult).toList();
        requestsById.remove(answer.requestId());
        if (results.stream().anyMatch(result -> result.status() == Status.NOT_LEADER)) {
            services.reportRefusal(request.connectionId, topicId, request.batches, Status.NOT_LEADER);
        }
        finishRequest(request, results);
    }

    private static ProduceResult convertResult(ForwardingMessage.BatchResult result) {
        Status status = Arrays.stream(Status.values())
                .filter(candidate -> candidate.name().equals(result.status()))
                .findFirst()
                .orElseThrow(() -> new MalformedFrameException("status=" + result.status() + " is unknown"));
        return new ProduceResult(status, result.baseOffset(), result.appendTimeMs(), true);
    }

    private void finishRequest(Request request, List<ProduceResult> results) {
        unansweredBytes -= request.reservation.getBytes();
        request.reservation.release();
        request.readHold.run();
        for (int index = 0; index < results.size(); index++) {
            request.batches.get(index).data().release();
            request.batches.get(index).callback().accept(results.get(index));
        }
    }

    private void answerReadPass(long sentNs) {
        if (state == State.QUEUEING) {
            state = State.FORWARDING;
            requestsById.forEach(this::sendRequest);
        }
        long receivedNs = node.getNanoTime();
        ReadBarrier barrier = services.faults().getReadBarrier();
        ClientQueueMonitor.ClientWaits waits =
                services.faults().getClientQueues().getLocalWaits();
        barrier.awaitReads(() -> {
            long unreadNs = receivedNs - barrier.getReadThroughNs();
            long lagMs =
                    Math.max(unreadNs > 0 ? TimeUnit.NANOSECONDS.toMillis(unreadNs) + 1 : 0, waits.findWaitMs(topicId));
            if (state == State.FORWARDING) {
                sendMessage(
                        new ForwardingMessage.ReadPass(
                                appointment.id(),
                                appointment.leaderEpoch(),
                                sentNs,
                                lagMs,
                                Math.max(
                                        waits.findBlockedMs(topicId),
                                        services.faults()
                                                .getClientQueues()
                                                .getResponseWaits()
                                                .findStalledMs(topicId)),
                                waits.predictWaitMs(topicId)),
                        Unpooled.EMPTY_BUFFER);
            }
        });
    }

    /** Any later appointment ends the forwarding. */
    void applyAssignment(ShardInfo shard) {
        if (shard.leaderEpoch() != appointment.leaderEpoch()) {
            stopForwarding();
        }
    }

    /** The requests that were sent still get their results. */
    private void stopForwarding() {
        State previous = state;
        state = State.INACTIVE;
        if (previous != State.INACTIVE) {
            sendMessage(
                    new ForwardingMessage.EndForwarding(appointment.id(), appointment.leaderEpoch()),
                    Unpooled.EMPTY_BUFFER);
        }
        if (previous == State.QUEUEING) {
            refuseRequests();
        }
    }

    void handleDisconnect(String peerId) {
        if (peerId.equals(appointment.leader())) {
            close();
        }
    }

    void close() {
        stopForwarding();
        refuseRequests();
    }

    private void refuseRequests() {
        List<Request> requests = new ArrayList<>(requestsById.values());
        requestsById.clear();
        for (Request request : requests) {
            services.reportRefusal(request.connectionId, topicId, request.batches, Status.NOT_LEADER);
            finishRequest(
                    request, Collections.nCopies(request.batches.size(), InputWriter.createRefusal(Status.NOT_LEADER)));
        }
    }

    private void sendMessage(ForwardingMessage message, ByteBuf payload) {
        services.peers().sendMessage(appointment.leader(), message, payload);
    }
}
