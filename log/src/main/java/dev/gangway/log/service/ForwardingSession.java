package dev.gangway.log.service;

import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.PendingHandovers;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fault.RecentHandoverCosts;
import dev.gangway.log.input.InputWriter;
import dev.gangway.log.input.ReadClock;
import dev.gangway.log.input.TermEnd;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.log.replication.ForwardingMessage;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.PeerHandler;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The new leader's side of a planned leader change of an input shard; {@link ProduceForwarder} is the other.
 *
 * <p>Invariant: for as long as the hold of a leader change or of a refusal would last, the session is <em>active</em>, and the
 * previous leader's sockets count as this node's own. The read clock then passes a time only once the previous leader has handled
 * every earlier request, and those that it refused have been appended here. A longer wait is a {@code DELAY}, and a failure
 * of an active session is a {@code LEADER_CHANGE}, which takes over that hold.
 */
final class ForwardingSession implements ClientQueueMonitor.ClientWaits {
    private static final long READ_PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The default {@code retry_timeout}. */
    private static final long IRREGULAR_IDLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** A producer that is not irregular writes to every partition at least twice in this time. */
    private static final long REGULAR_IDLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * A hold starts where the clock is when it is reported, and the read clock covers the time before only in this term, and for a
     * second. So a wait is reported sooner than a stalled commit, within the margin of the smallest useful {@code max_out_of_orderness}.
     */
    private static final long OVERDUE_MS = 15;

    /**
     * The default {@code retry.backoff.ms}, which is the predicted wait of an overdue retry. A stall would hold for three times as
     * long, and the stalls of clients that move one after another would keep each other's backlog holds from expiring.
     */
    private static final long RETRY_BACKOFF_MS = 100;

    /** A longer wait for a retry is a stall. The hold of its prediction lasts at least {@link #OVERDUE_MS} beyond the backoff. */
    private static final long RETRY_STALL_MS = 110;

    /** Several retries of a client that backs off. */
    private static final long RETRY_TIMEOUT_MS = 800;

    private static final int MAX_AWAITED_RETRY_COUNT = 50_000;

    /** The interval of the reports that explain the backlog of a producer without an id, which gets another one here. */
    private static final long IDENTITY_REPORT_INTERVAL_MS = 250;

    private final NodeServices services;
    private final LocalNode node;
    private final Shard shard;
    private final int topicId;
    private final long leaderEpoch;
    private final PeerHandler peer;
    private final DirectRequestQueue directRequests;

    /** Oldest first. */
    private final List<AwaitedRetry> awaitedRetries = new ArrayList<>();

    private @Nullable TermEnd termEnd;

    /** Null unless the session is active. */
    private EventLoop.@Nullable Timer timer;

    private boolean closed;
    private long lastRequestNs;
    private long lastPassNs;
    private long readThroughNs;
    private long identityReportNs;
    private long blockedMs;
    private long predictedWaitMs;

    /** A refused batch. The records that its client has queued behind it follow within one more interval of the passes. */
    private static final class AwaitedRetry {
        final int partition;
        final ByteBuf header;
        final long readThroughNs;
        final long refusalNs;
        boolean appended;

        AwaitedRetry(int partition, ByteBuf header, long readThroughNs, long refusalNs) {
            this.partition = partition;
            this.header = header;
            this.readThroughNs = readThroughNs;
            this.refusalNs = refusalNs;
        }
    }

    ForwardingSession(
            NodeServices services, Shard shard, int topicId, long leaderEpoch, PeerHandler peer, TermEnd termEnd) {
        this.services = services;
        node = services.node();
        this.shard = shard;
        this.topicId = topicId;
        this.leaderEpoch = leaderEpoch;
        this.peer = peer;
        this.termEnd = termEnd;
        directRequests = new DirectRequestQueue(node);
        identityReportNs = node.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(IDENTITY_REPORT_INTERVAL_MS);
    }

    /** Activates the session, if the term of {@code leader} directly follows that of the previous leader. Otherwise returns null. */
    @Nullable
    TermEnd startTerm(Leader leader) {
        TermEnd previous = termEnd;
        termEnd = null;
        if (closed
                || previous == null
                || peer.isClosed()
                || shard.getInfo().leaderEpoch() != leaderEpoch
                || leader.getStore().getState().getClockMs() != previous.clockMs()) {
            close();
            return null;
        }
        recordRequest();
        return previous;
    }

    /** Whether producers probably still use the previous leader. An irregular one moves only with its next batch. */
    boolean expectsRequests() {
        return !closed
                && (timer != null
                        || (services.faults().hasIrregularProducers(topicId)
                                && node.getNanoTime() - lastRequestNs < RecentHandoverCosts.PERIOD_NS));
    }

    boolean matchesMessage(PeerHandler sender, ForwardingMessage message) {
        return !closed && peer.equals(sender) && message.leaderEpoch() == leaderEpoch;
    }

    /** Requires {@link #matchesMessage}. */
    void handleMessage(ForwardingMessage message, ByteBuf payload) {
        InputWriter writer = shard.getInputWriter();
        if (message instanceof ForwardingMessage.EndForwarding || writer == null) {
            close();
            rejectMessage(peer, message);
        } else if (message instanceof ForwardingMessage.ReadPass pass) {
            recordReadPass(pass);
        } else if (message instanceof ForwardingMessage.ForwardBatches request) {
            appendBatches(request, payload);
        } else if (message instanceof ForwardingMessage.AwaitRetries request) {
            awaitRetries(request.partitions(), payload);
        } else if (message instanceof ForwardingMessage.CloseProducer request) {
            writer.closeConnection(request.connectionId());
        }
    }

    /** Answers a message that belongs to no open session. */
    static void rejectMessage(PeerHandler sender, ForwardingMessage message) {
        if (message instanceof ForwardingMessage.ForwardBatches request) {
            sendResults(
                    sender,
                    request,
                    Collections.nCopies(request.partitions().size(), InputWriter.createRefusal(Status.NOT_LEADER)));
        }
        if (!(message instanceof ForwardingMessage.EndForwarding)) {
            sender.sendMessage(
                    new ForwardingMessage.EndForwarding(message.shardId(), message.leaderEpoch()),
                    Unpooled.EMPTY_BUFFER);
        }
    }

    private static void sendResults(
            PeerHandler sender, ForwardingMessage.ForwardBatches request, List<ProduceResult> results) {
        sender.sendMessage(
                new ForwardingMessage.ForwardedResults(
                        request.shardId(),
                        request.leaderEpoch(),
                        request.requestId(),
                        results.stream()
                                .map(result -> new ForwardingMessage.BatchResult(
                                        result.status().name(), result.baseOffset(), result.appendTimeMs()))
                                .toList()),
                Unpooled.EMPTY_BUFFER);
    }

    /** The previous leader has validated the batches, and their client's permissions. */
    private void appendBatches(ForwardingMessage.ForwardBatches request, ByteBuf payload) {
        List<ProducedBatch> batches = new ArrayList<>();
        List<ProduceResult> results = new ArrayList<>();
        for (int partition : request.partitions()) {
            checkBatch(partition, payload, RecordBatches.HEADER_BYTES);
            int byteCount = RecordBatches.LENGTH_PREFIX_BYTES
                    + payload.getInt(payload.readerIndex() + RecordBatches.LENGTH_OFFSET);
            checkBatch(partition, payload, byteCount);
            // The batches of one call are answered in order.
            batches.add(new ProducedBatch(partition, payload.readSlice(byteCount), result -> {
                results.add(result);
                if (results.size() == request.partitions().size()) {
                    sendResults(peer, request, results);
                }
            }));
        }
        if (batches.isEmpty()) {
            throw new MalformedFrameException("requestId=" + request.requestId() + " has no batch");
        }
        recordRequest();
        if (!ProducerTable.hasSequence(batches.get(0).data(), 0)
                && node.getElapsedMs(identityReportNs) >= IDENTITY_REPORT_INTERVAL_MS) {
            identityReportNs = node.getNanoTime();
            services.faults().recordDelay(topicId);
        }
        shard.appendOrRefuse(request.connectionId(), ProducerClient.UNKNOWN, topicId, batches);
        requestFlush();
    }

    private void checkBatch(int partition, ByteBuf payload, int byteCount) {
        if (!shard.hasPartition(topicId, partition)
                || byteCount < RecordBatches.HEADER_BYTES
                || byteCount > payload.readableBytes()) {
            throw new MalformedFrameException("shardId=" + shard.getInfo().id() + " cannot have a batch of partition="
                    + partition + " with byteCount=" + byteCount + " of " + payload.readableBytes());
        }
    }

    private void awaitRetries(List<Integer> partitions, ByteBuf headers) {
        recordRequest();
        for (int partition : partitions) {
            checkBatch(partition, headers, RecordBatches.HEADER_BYTES);
            ByteBuf header = copyHeader(headers.readSlice(RecordBatches.HEADER_BYTES));
            awaitedRetries.add(new AwaitedRetry(partition, header, readThroughNs, node.getNanoTime()));
        }
        if (awaitedRetries.size() > MAX_AWAITED_RETRY_COUNT) {
            close();
        }
    }

    /**
     * A Java client sends a new batch here while an earlier one is in flight to the previous leader. If the retry of that one is
     * awaited, so is that of {@code batch}, which the caller refuses for the gap. Otherwise returns false.
     */
    boolean awaitRetryAfterGap(ProducedBatch batch) {
        for (int index = 0; index < awaitedRetries.size() && awaitedRetries.size() < MAX_AWAITED_RETRY_COUNT; index++) {
            AwaitedRetry earlier = awaitedRetries.get(index);
            if (earlier.partition == batch.partition()
                    && !earlier.appended
                    && readProducerId(earlier.header) == readProducerId(batch.data())) {
                // The times of the earlier batch keep the list in order.
                awaitedRetries.add(
                        index + 1,
                        new AwaitedRetry(
                                earlier.partition, copyHeader(batch.data()), earlier.readThroughNs, earlier.refusalNs));
                return true;
            }
        }
        return false;
    }

    private static ByteBuf copyHeader(ByteBuf batch) {
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batch, batch.readerIndex(), RecordBatches.HEADER_BYTES));
    }

    private static long readProducerId(ByteBuf batch) {
        return batch.getLong(batch.readerIndex() + RecordBatches.PRODUCER_ID_OFFSET);
    }

    /** Runs {@code append} for batches that a client has sent to this node, after those that it sent to the previous leader. */
    void submitDirectBatches(long connectionId, List<ProducedBatch> batches, long socketReadNs, Runnable append) {
        if (timer == null) {
            append.run();
            return;
        }
        boolean wasEmpty = directRequests.isEmpty();
        boolean fitsBudget = directRequests.submitRequest(connectionId, batches, socketReadNs, () -> {
            append.run();
            // A client retries one batch of a partition at a time.
            if (!awaitedRetries.isEmpty()) {
                requestFlush();
            }
        });
        if (!fitsBudget) {
            close();
            append.run();
        } else if (wasEmpty && !directRequests.isEmpty()) {
            requestReadPass();
        }
    }

    private void requestFlush() {
        Leader leader = shard.getServingLeader();
        if (leader != null) {
            leader.requestFlush();
        }
    }

    /** A client has used the previous leader, so others may do so too. */
    private void recordRequest() {
        lastRequestNs = node.getNanoTime();
        if (timer == null) {
            lastPassNs = lastRequestNs;
            readThroughNs = lastRequestNs - TimeUnit.MILLISECONDS.toNanos(ReadClock.MAX_LAG_MS);
            blockedMs = 0;
            predictedWaitMs = 0;
            services.faults().getClientQueues().addRemoteWaits(this);
            schedulePass();
        }
    }

    private void schedulePass() {
        requestReadPass();
        timer = node.getLoop().scheduleTask(READ_PASS_INTERVAL_NS, this::checkProgress);
    }

    private void requestReadPass() {
        peer.sendMessage(
                new ForwardingMessage.RequestReadPass(shard.getInfo().id(), leaderEpoch, node.getNanoTime()),
                Unpooled.EMPTY_BUFFER);
    }

    private void recordReadPass(ForwardingMessage.ReadPass pass) {
        lastPassNs = node.getNanoTime();
        readThroughNs += Math.max(0, pass.sentNs() - TimeUnit.MILLISECONDS.toNanos(pass.lagMs()) - readThroughNs);
        blockedMs = pass.blockedMs();
        predictedWaitMs = pass.predictedWaitMs();
        directRequests.releaseRequests(pass.sentNs());
    }

    private void checkProgress() {
        InputWriter writer = shard.getInputWriter();
        if (writer == null
                || peer.isClosed()
                || node.getElapsedMs(lastPassNs) > PendingHandovers.TIMEOUT_MS
                || findRetryWaitMs() > RETRY_TIMEOUT_MS) {
            close();
            return;
        }
        awaitedRetries.removeIf(retry -> retry.appended);
        awaitedRetries.forEach(retry -> retry.appended = writer.containsBatch(retry.partition, retry.header));
        long idleTimeoutNs =
                services.faults().hasIrregularProducers(topicId) ? IRREGULAR_IDLE_TIMEOUT_NS : REGULAR_IDLE_TIMEOUT_NS;
        if (awaitedRetries.isEmpty() && readThroughNs - lastRequestNs >= idleTimeoutNs) {
            deactivateSession(0);
        } else {
            schedulePass();
        }
    }

    /** The read clock stays where it is for {@code readClockWaitMs}. */
    private void deactivateSession(long readClockWaitMs) {
        Objects.requireNonNull(timer).cancel();
        timer = null;
        readThroughNs = findHandledThroughNs();
        awaitedRetries.clear();
        directRequests.releaseAllRequests();
        Runnable removeWaits = () -> services.faults().getClientQueues().removeRemoteWaits(this);
        if (readClockWaitMs == 0) {
            removeWaits.run();
        } else {
            node.getLoop().scheduleTask(TimeUnit.MILLISECONDS.toNanos(readClockWaitMs), removeWaits);
        }
    }

    /** The previous leader refuses all later batches. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        termEnd = null;
        if (timer != null) {
            services.reportHandover(shard.getInfo().id(), leaderEpoch, false);
            // The hold starts a little after the read clock. It lasts longer anyway, unless steady producers hold by
            // themselves.
            deactivateSession(services.faults().hasIrregularProducers(topicId) ? ReadClock.MAX_LAG_MS : 0);
        }
        peer.sendMessage(new ForwardingMessage.EndForwarding(shard.getInfo().id(), leaderEpoch), Unpooled.EMPTY_BUFFER);
    }

    /** A session that awaits its term stays open. */
    void endTerm() {
        if (termEnd == null) {
            close();
        }
    }

    private long findRetryWaitMs() {
        return awaitedRetries.isEmpty() ? 0 : node.getElapsedMs(awaitedRetries.get(0).refusalNs);
    }

    private long findHandledThroughNs() {
        return awaitedRetries.isEmpty() ? readThroughNs : awaitedRetries.get(0).readThroughNs;
    }

    /** For how long a read pass or a stalled retry has been awaited. */
    private long findStalledMs() {
        long retryWaitMs = findRetryWaitMs();
        return Math.max(node.getElapsedMs(lastPassNs), retryWaitMs > RETRY_STALL_MS ? retryWaitMs : 0);
    }

    @Override
    public long findWaitMs(int requestedTopicId) {
        return requestedTopicId == topicId
                ? Math.max(node.getElapsedMs(findHandledThroughNs()), directRequests.findWaitMs()) + 1
                : 0;
    }

    @Override
    public long findBlockedMs(int requestedTopicId) {
        return requestedTopicId == topicId && !closed ? Math.max(findStalledMs(), blockedMs) : 0;
    }

    @Override
    public boolean isOverdue(int requestedTopicId) {
        return requestedTopicId == topicId && !closed && findStalledMs() > OVERDUE_MS;
    }

    @Override
    public long predictWaitMs(int requestedTopicId) {
        return requestedTopicId == topicId && !closed
                ? Math.max(predictedWaitMs, findRetryWaitMs() > OVERDUE_MS ? RETRY_BACKOFF_MS : 0)
                : 0;
    }
}
