package dev.gangway.log.replication;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ReadResizer;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one inbound connection of another log node. */
public final class PeerHandler implements Connection.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerHandler.class);

    private final LocalNode node;
    private final Connection connection;
    private final Node owner;
    private final Map<Long, FollowerSession> sessionsById = new LinkedHashMap<>();
    private final ResponseBudget.Account account;

    private long lastMessageNs;
    private boolean closed;

    /** Of the last {@code ReadEntries}. A peer sends the next one only after the response. */
    private ByteBudget.@Nullable Reservation reservation;

    /** What a peer may ask of this node. */
    public interface Node {
        @Nullable
        Replica findReplica(int shardId);

        PeerMessage.Pong answerPing(PeerMessage.Ping ping);

        void relayRefusal(NodeReport.Refusal refusal);

        /** {@code payload} is released after the call. */
        void handleForwarding(PeerHandler sender, ForwardingMessage message, ByteBuf payload);
    }

    public PeerHandler(LocalNode node, Connection connection, Node owner) {
        this.node = node;
        this.connection = connection;
        this.owner = owner;
        account = node.getBudgets().getRepairs().openAccount(connection::getPendingBytes, this::closeConnection);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        PeerMessage message = PeerMessage.CODEC.decodeMessage(frame);
        lastMessageNs = node.getNanoTime();
        if (message instanceof PeerMessage.SessionMessage sessionMessage) {
            handleSessionMessage(sessionMessage, frame);
        } else if (message instanceof PeerMessage.KeepAlive) {
            sendMessage(message, Unpooled.EMPTY_BUFFER);
        } else if (message instanceof PeerMessage.Ping ping) {
            sendMessage(owner.answerPing(ping), Unpooled.EMPTY_BUFFER);
        } else if (message instanceof PeerMessage.RelayRefusal request) {
            owner.relayRefusal(request.refusal());
        } else if (message instanceof ForwardingMessage forwarding) {
            owner.handleForwarding(this, forwarding, frame);
        } else if (message instanceof PeerMessage.ReadEntries request) {
            releaseReservation();
            reservation = account.reserveBytes(0, FollowerLink.CHUNK_BYTES, granted -> readEntries(request, granted));
        } else if (message instanceof PeerMessage.ListSegments request) {
            listSegments(request);
        } else {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
    }

    private void handleSessionMessage(PeerMessage.SessionMessage message, ByteBuf payload) {
        long sessionId = message.sessionId();
        FollowerSession session = sessionsById.get(sessionId);
        if (session == null) {
            if (message instanceof PeerMessage.Fence fence) {
                openSession(fence);
            }
        } else if (message instanceof PeerMessage.EndSession) {
            sessionsById.remove(sessionId);
            session.handleDisconnect();
        } else {
            try {
                session.handleMessage(message, payload);
            } catch (MalformedFrameException e) {
                LOGGER.warn("Ending the session with a leader: {}", e.getMessage());
                session.abortSession();
            }
        }
    }

    private void openSession(PeerMessage.Fence fence) {
        Replica replica = findReplica(fence.clusterId(), fence.shardId());
        FollowerSession session = replica == null ? null : replica.acceptFence(fence.term(), this, fence.sessionId());
        if (session == null) {
            sendMessage(new PeerMessage.EndSession(fence.sessionId()), Unpooled.EMPTY_BUFFER);
        } else {
            sessionsById.put(fence.sessionId(), session);
        }
    }

    /** The session receives no further message. */
    void closeSession(long sessionId) {
        if (sessionsById.remove(sessionId) != null) {
            sendMessage(new PeerMessage.EndSession(sessionId), Unpooled.EMPTY_BUFFER);
        }
    }

    long getSilenceMs() {
        return node.getElapsedMs(lastMessageNs);
    }

    private void readEntries(PeerMessage.ReadEntries request, ByteBudget.Reservation granted) {
        Replica replica = findReplica(request.clusterId(), request.shardId());
        if (replica == null) {
            granted.release();
            closeConnection();
            return;
        }
        ShardStore store = replica.getStore();
        long position = request.position();
        Consumer<ByteBuf> sendEntries = entries -> {
            sendMessage(new PeerMessage.EntryData(), entries);
            account.updateUnsentBytes();
            granted.release();
        };
        ReadResizer resizer = (byteCount, onGranted) -> account.resizeReservation(granted, byteCount, onGranted);
        if (store != null && store.getLog().isCached(position)) {
            store.getLog().readEntries(position, granted.getBytes(), sendEntries);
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
                        granted.getBytes(),
                        resizer,
                        entries -> {
                            if (!entries.isReadable()) {
                                reportDamage.run();
                            }
                            sendEntries.accept(entries);
                        },
                        error -> {
                            reportDamage.run();
                            granted.release();
                            closeConnection();
                        });
    }

    private void releaseReservation() {
        if (reservation != null) {
            reservation.release();
        }
    }

    private void closeConnection() {
        connection.close();
        onClose();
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

    public boolean isClosed() {
        return closed;
    }

    /** Takes ownership of {@code payload}. */
    public void sendMessage(PeerMessage message, ByteBuf payload) {
        connection.sendFrame(PeerMessage.encodeFrame(message, node.getAllocator(), payload));
    }

    /** A session outlives its connection, harmlessly, until the next fence replaces it. */
    @Override
    public void onClose() {
        closed = true;
        releaseReservation();
        account.updateUnsentBytes();
        List<FollowerSession> ended = List.copyOf(sessionsById.values());
        sessionsById.clear();
        ended.forEach(FollowerSession::handleDisconnect);
    }
}
