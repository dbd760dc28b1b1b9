package dev.gangway.log.service;

import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.PeerHandler;
import dev.gangway.log.replication.PeerMessage;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.TrafficMeter;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves one connection to the node's internal port: a worker's requests, or another log node's messages. */
final class InboundConnection implements Connection.Listener {
    /** Far above two for each partition of a topic. The descriptions of many more would exceed a frame. */
    private static final int MAX_POSITION_COUNT = 1 << 16;

    private final LocalNode node;
    private final Connection connection;
    private final ShardRegistry shards;
    private final TrafficMeter traffic;
    private final PeerHandler peerHandler;
    private final NodeMetadataStore metadataStore;
    private final FetchStreams streams;
    private final WorkerReads reads;
    private LogRequest.@Nullable Hello hello;
    private @Nullable RelayedConnection relay;

    InboundConnection(
            LocalNode node,
            Connection connection,
            ShardRegistry shards,
            NodeMetadataStore metadataStore,
            TrafficMeter traffic,
            FetchStreams streams) {
        this.streams = streams;
        reads = new WorkerReads(node.getBudgets(), connection);
        this.traffic = traffic;
        this.metadataStore = metadataStore;
        this.node = node;
        this.connection = connection;
        this.shards = shards;
        peerHandler = new PeerHandler(node, connection, shards);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        if (relay != null) {
            relay.forwardRequest(frame);
            return;
        }
        if (hello != null && !isRecipient(hello)) {
            connection.close();
            return;
        }
        if (frame.isReadable() && frame.getUnsignedByte(frame.readerIndex()) >= PeerMessage.VERSION) {
            peerHandler.onFrame(frame);
            return;
        }
        LogRequest request = LogRequest.CODEC.decodeMessage(frame);
        Responder responder =
                new Responder(node.getAllocator(), connection, request.requestId(), traffic, streams, reads);
        if (request instanceof LogRequest.Hello firstMessage) {
            hello = firstMessage;
        } else if (request instanceof LogRequest.Relay relayRequest) {
            startRelay(relayRequest.targetId());
        } else if (request instanceof LogRequest.Append append) {
            handleAppend(append, List.of(), frame, responder);
        } else if (request instanceof LogRequest.LinkedAppend linked) {
            handleAppend(linked.append(), linked.links(), frame, responder);
        } else if (request instanceof LogRequest.FetchInput fetch) {
            handleFetchInput(fetch, responder);
        } else if (request instanceof LogRequest.FetchChangelog fetch) {
            handleFetchChangelog(fetch, responder);
        } else if (request instanceof LogRequest.ResolveOffsets resolve) {
            handleResolveOffsets(resolve, responder);
        }
    }

    /** Checked for each frame, because an empty node learns its cluster id later. It has no shard until then. */
    private boolean isRecipient(LogRequest.Hello expected) {
        MetadataExcerpt copy = metadataStore.getCopy();
        return node.getId().equals(expected.recipientId())
                && (expected.recipientIncarnation() == null || expected.recipientIncarnation() == node.getIncarnation())
                && (copy == null || copy.topology().clusterId().equals(expected.clusterId()));
    }

    private void startRelay(String targetId) {
        Address address = node.findAddress(targetId);
        if (address == null) {
            connection.close();
        } else {
            relay = new RelayedConnection(
                    node.getEnvironment().network(), node.getBudgets().getInput(), connection, address);
        }
    }

    private void handleAppend(
            LogRequest.Append request, List<LogRequest.PartLink> links, ByteBuf payload, Responder responder) {
        JobWriter.validatePayload(request.ranges(), payload);
        Shard shard = shards.findShard(request.shardId());
        if (shard == null) {
            responder.sendNotLeader(request.shardId());
        } else {
            shard.submitRequest(new AppendRequest(shard, request, links, payload.retainedSlice(), responder));
        }
    }

    private void handleFetchChangelog(LogRequest.FetchChangelog request, Responder responder) {
        Shard shard = shards.findShard(request.shardId());
        if (shard == null
                || node.getTopology().version() < request.topologyVersion()
                || !shard.hasPartition(request.topicId(), request.partition())) {
            responder.sendNotLeader(request.shardId());
        } else {
            shard.submitRequest(new ChangelogRequest(shard, request, responder));
        }
    }

    private void handleFetchInput(LogRequest.FetchInput request, Responder responder) {
        if (request.positions().size() > MAX_POSITION_COUNT) {
            throw new MalformedFrameException(
                    "positionCount=" + request.positions().size() + " exceeds " + MAX_POSITION_COUNT);
        }
        Shard shard = findInputShard(request.shardId(), request.topologyVersion());
        Leader leader = shard == null ? null : shard.getServingLeader();
        if (shard == null
                || !request.positions().stream()
                        .allMatch(position -> shard.hasPartition(request.topicId(), position.partition()))) {
            responder.sendNotLeader(request.shardId());
        } else if (shard.getInfo().kind() == TopicKind.INPUT) {
            shard.submitRequest(new InputFetch(shard, request, responder));
        } else if (leader != null) {
            InputRequests.fetchRows(leader, request, responder);
        } else {
            responder.sendNotLeader(request.shardId());
        }
    }

    private void handleResolveOffsets(LogRequest.ResolveOffsets request, Responder responder) {
        Shard shard = findInputShard(request.shardId(), request.topologyVersion());
        Leader leader = shard == null ? null : shard.getServingLeader();
        if (shard == null
                || leader == null
                || !Arrays.stream(request.partitions())
                        .allMatch(partition -> shard.hasPartition(request.topicId(), partition))) {
            responder.sendNotLeader(request.shardId());
            return;
        }
        InputRequests.resolveOffsets(
                leader, request, node.getTopology().supportsVersion(VersionRange.VERSION_8), responder);
    }

    private @Nullable Shard findInputShard(int shardId, long topologyVersion) {
        Shard shard = shards.findShard(shardId);
        return shard != null
                        && shard.getInfo().kind() != TopicKind.CHANGELOG
                        && node.getTopology().version() >= topologyVersion
                ? shard
                : null;
    }

    @Override
    public void onClose() {
        peerHandler.onClose();
        reads.close();
        if (relay != null) {
            relay.onClose();
        }
    }
}
