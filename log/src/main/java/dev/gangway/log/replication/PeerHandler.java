package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
        } else if (message instanceof PeerMessage.ListSegments request) {
            listSegments(request);
        } else {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
    }

    private void readEntries(PeerMessage.ReadEntries request) {
        Replica replica = findReplica(request.clusterId(), request.shardId());
        if (replica == null) {
            connection.close();
            return;
        }
        ShardStore store = replica.getStore();
        long position = request.position();
        Consumer<ByteBuf> sendEntries = entries -> sendMessage(new PeerMessage.EntryData(), entries);
        if (store != null && store.getLog().isCached(position)) {
            store.getLog().readEntries(position, FollowerLink.CHUNK_BYTES, sendEntries);
            return;
        }
        Runnable reportDamage = () -> {
            if (store != null && store.getLog().containsPosition(position)) {
                store.getLog().reportDamage(position);
            }
        };
        replica.getFiles()
                .readStoredEntries(
                        position,
                        FollowerLink.CHUNK_BYTES,
                        entries -> {
                            if (!entries.isReadable()) {
                                reportDamage.run();
                            }
                            sendEntries.accept(entries);
                        },
                        error -> {
                            reportDamage.run();
                            connection.close();
                        });
    }

    private void listSegments(PeerMessage.ListSegments request) {
        Replica replica = findReplica(request.clusterId(), request.shardId());
        if (replica == null || request.startPositions().length != request.endPositions().length) {
            connection.close();
            return;
        }
        long[] bases = IntStream.range(0, request.startPositions().length)
                .mapToObj(index ->
                        replica.getFiles().listSegments(request.startPositions()[index], request.endPositions()[index]))
                .flatMap(Set::stream)
                .mapToLong(Long::longValue)
                .toArray();
        sendMessage(new PeerMessage.SegmentList(bases), Unpooled.EMPTY_BUFFER);
    }

    private @Nullable Replica findReplica(String clusterId, int shardId) {
        return node.getTopology().clusterId().equals(clusterId) ? owner.findReplica(shardId) : null;
    }

    private void sendMessage(PeerMessage message, ByteBuf payload) {
        connection.sendFrame(PeerMessage.encodeFrame(message, node.getAllocator(), payload));
    }

    /** A session outlives its connection, harmlessly, until the next fence replaces it. */
    @Override
    public void onClose() {
        if (session != null) {
            session.handleDisconnect();
        }
    }
}
