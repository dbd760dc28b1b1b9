package dev.gangway.log.service;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.log.input.InputWriter;
import dev.gangway.log.input.TermEnd;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.replication.ForwardingMessage;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.PeerHandler;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One input shard's roles in planned leader changes: a {@link ProduceForwarder} after its term, and a {@link ForwardingSession} in it. */
final class ShardForwarding {
    /** About 4,000 producers that use 50 partitions each. A larger state would delay the election. */
    private static final long MAX_PRODUCER_BYTES = 4 << 20;

    private final NodeServices services;
    private final Shard shard;
    private @Nullable ProduceForwarder forwarder;
    private @Nullable ForwardingSession session;

    /** The last epoch in which this node has served, and so may have served a read clock. */
    private long servedEpoch = -1;

    ShardForwarding(NodeServices services, Shard shard) {
        this.services = services;
        this.shard = shard;
    }

    /** Precedes the replica's assignment. */
    void applyAssignment(ShardInfo info) {
        if (forwarder != null) {
            forwarder.applyAssignment(info);
        }
        InputWriter writer = shard.getInputWriter();
        Leader leader = shard.getServingLeader();
        if (writer == null
                || leader == null
                || info.leader().equals(services.node().getId())
                || !shard.expectsForwarding()
                || writer.getProducerBytes() > MAX_PRODUCER_BYTES) {
            return;
        }
        close();
        forwarder = new ProduceForwarder(services, shard.getTopics().get(0).id(), info);
        forwarder.start(leader, writer.finishTerm());
    }

    /** Returns the state of the previous leader if that forwards its requests, and tells the other nodes whether it does. */
    @Nullable
    TermEnd startTerm(Leader leader) {
        servedEpoch = shard.getInfo().leaderEpoch();
        TermEnd previous = session == null ? null : session.startTerm(leader);
        if (previous != null || shard.expectsForwarding()) {
            services.reportHandover(shard.getInfo().id(), servedEpoch, previous != null);
        }
        return previous;
    }

    /** The cost of a change of the leader, which is at least the {@code clientCost} of its producers' kinds. */
    HandoverCost findInputCost(InputWriter writer, HandoverCost clientCost) {
        if (session != null && session.expectsRequests()) {
            return HandoverCost.UNFINISHED_HANDOVER;
        } else if (writer.getProducerBytes() > MAX_PRODUCER_BYTES) {
            return HandoverCost.RETRY_TIMEOUT;
        }
        return clientCost == HandoverCost.NONE
                        && services.faults()
                                .hasIrregularProducers(shard.getTopics().get(0).id())
                ? HandoverCost.LATE_REDIRECT
                : clientCost;
    }

    void endTerm() {
        if (session != null) {
            session.endTerm();
        }
    }

    /** Returns false if this node must append or refuse {@code batches} itself. */
    boolean forwardBatches(long connectionId, ProducerClient client, List<ProducedBatch> batches, boolean idempotent) {
        return forwarder != null && forwarder.submitBatches(connectionId, client, batches, idempotent);
    }

    /** See {@link ForwardingSession#submitDirectBatches}. */
    void submitDirectBatches(long connectionId, List<ProducedBatch> batches, long socketReadNs, Runnable append) {
        if (session == null) {
            append.run();
        } else {
            session.submitDirectBatches(connectionId, batches, socketReadNs, append);
        }
    }

    /** See {@link ForwardingSession#awaitRetryAfterGap}. */
    boolean awaitRetryAfterGap(ProducedBatch batch) {
        return session != null && session.awaitRetryAfterGap(batch);
    }

    void closeConnection(long connectionId) {
        if (forwarder != null) {
            forwarder.closeConnection(connectionId);
        }
    }

    void handleLeaderMessage(ForwardingMessage message) {
        if (forwarder != null) {
            forwarder.handleMessage(message);
        }
    }

    void handleDisconnect(String peerId) {
        if (forwarder != null) {
            forwarder.handleDisconnect(peerId);
        }
    }

    void handleForwarderMessage(PeerHandler sender, ForwardingMessage message, ByteBuf payload) {
        if (message instanceof ForwardingMessage.StartForwarding start && canOpenSession(start.leaderEpoch())) {
            openSession(sender, start, payload);
        } else if (session != null && session.matchesMessage(sender, message)) {
            session.handleMessage(message, payload);
        } else {
            ForwardingSession.rejectMessage(sender, message);
        }
    }

    /** The message may precede the assignment. */
    private boolean canOpenSession(long leaderEpoch) {
        return leaderEpoch > servedEpoch
                && leaderEpoch >= shard.getInfo().leaderEpoch()
                && shard.getInfo().kind() == TopicKind.INPUT
                && !shard.getTopics().isEmpty();
    }

    private void openSession(PeerHandler sender, ForwardingMessage.StartForwarding start, ByteBuf payload) {
        TopicInfo topic = shard.getTopics().get(0);
        ProducerMonitor producers = new ProducerMonitor(topic, start.shardId());
        try {
            producers.readState(payload);
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedFrameException("the producers of shardId=" + start.shardId() + " are truncated: " + e);
        }
        if (session != null) {
            session.close();
        }
        TermEnd previous = new TermEnd(start.clockMs(), start.readClockMs(), producers);
        session = new ForwardingSession(services, shard, topic.id(), start.leaderEpoch(), sender, previous);
    }

    void close() {
        if (session != null) {
            session.close();
        }
        if (forwarder != null) {
            forwarder.close();
        }
    }
}
