package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Serves one inbound connection of another log node. */
public final class PeerHandler implements Connection.Listener {
    private final LocalNode node;
    private final Connection connection;
    private final Node owner;
    private @Nullable FollowerSession session;

    /** What a peer may ask of this node. */
    public interface Node {
        @Nullable
        Replica findReplica(int shardId);

        PeerMessage.Pong answerPing(PeerMessage.Ping ping);
    }

    public PeerHandler(LocalNode node, Connection connection, Node owner) {
        this.node = node;
        this.connection = connection;
        this.owner = owner;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        PeerMessage message = PeerMessage.CODEC.decodeMessage(frame);
        if (session != null) {
            session.handleMessage(message, frame);
        } else if (message instanceof PeerMessage.Ping ping) {
            sendMessage(owner.answerPing(ping), Unpooled.EMPTY_BUFFER);
        } else if (message instanceof PeerMessage.Fence fence) {
            Replica replica = findReplica(fence.clusterId(), fence.shardId());
            session = replica == null ? null : replica.acceptFence(fence.term(), connection);
            if (session == null) {
                connection.close();
            }
        } else if (message instanceof PeerMessage.ReadEntries request) {
            readEntries(request);
        } else {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
    }

    private void readEntries(PeerMessage.ReadEntries request) {
        Replica replica = findReplica(request.clusterId(), request.shardId());
        ShardStore store = replica == null ? null : replica.getStore();
        if (store == null) {
            sendMessage(new PeerMessage.EntryData(), Unpooled.EMPTY_BUFFER);
        } else {
            store.getLog()
                    .readEntries(
                            request.position(),
                            FollowerLink.CHUNK_BYTES,
                            entries -> sendMessage(new PeerMessage.EntryData(), entries));
        }
    }

    private @Nullable Replica findReplica(String clusterId, int shardId) {
        return node.getTopology().clusterId().equals(clusterId) ? owner.findReplica(shardId) : null;
    }

    private void sendMessage(PeerMessage message, ByteBuf payload) {
        connection.sendFrame(PeerMessage.encodeFrame(message, node.getAllocator(), payload));
    }

    /** A session outlives its connection, harmlessly, until the next fence replaces it. */
    @Override
    public void onClose() {}
}
