package dev.gangway.log.replication;

import dev.gangway.log.memory.MemoryPressure;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * A replica's side of its session with the leader of one term.
 *
 * <p>Once entries exceed the node's budget, the session discards them and all later ones, and only acknowledges syncs. It ends
 * when the budget has room, and the next session continues at the end of the log.
 */
final class FollowerSession {
    private final LocalNode node;
    private final Replica replica;
    private final PeerHandler handler;
    private final long id;
    private long commitPosition;
    private long joinPosition = Long.MAX_VALUE;
    private boolean connected = true;
    private boolean discardsEntries;

    FollowerSession(LocalNode node, Replica replica, PeerHandler handler, long id) {
        this.node = node;
        this.replica = replica;
        this.handler = handler;
        this.id = id;
    }

    void sendPromise(ShardStore store) {
        sendMessage(new PeerMessage.Promise(
                id, node.getIncarnation(), replica.isHealthy(), LogSummary.summarizeStore(store)));
    }

    void handleMessage(PeerMessage message, ByteBuf payload) {
        replica.wakeUp();
        ShardStore store = replica.getStore();
        if (message instanceof PeerMessage.RequestAck) {
            sendMessage(
                    new PeerMessage.Ack(id, store == null ? 0 : store.getLog().getSyncedPosition()));
        } else if (store != null && message instanceof PeerMessage.Truncate truncate) {
            replica.reloadStore(truncate.position());
        } else if (store != null && message instanceof PeerMessage.Replicate replicate) {
            discardsEntries = discardsEntries
                    || (payload.isReadable()
                            && !replica.getReceivedEntries().admitEntries(payload.readableBytes(), this::abortSession));
            if (discardsEntries) {
                return;
            }
            appendEntries(store, payload);
            commitPosition = replicate.commitPosition();
            joinPosition = replicate.joinPosition();
            store.commitThrough(commitPosition);
            checkRecovery(store);
        } else {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
    }

    private void appendEntries(ShardStore store, ByteBuf entries) {
        if (!entries.isReadable()) {
            return;
        }
        ShardLog log = store.getLog();
        long position = Math.max(Entries.peekPosition(entries), log.getEndPosition());
        boolean startsSegment = log.isEmpty() || position > log.getEndPosition();
        if (Entries.measureValidPrefix(entries, position) != entries.readableBytes()
                || (startsSegment && Entries.getType(entries.slice()) != EntryType.SEGMENT_START)) {
            throw new MalformedFrameException("replicated entries are damaged or do not start at position=" + position);
        }
        store.appendAll(entries);
        replica.updateReceivedEntries();
        if (startsSegment) { // The coordinator must learn of the gap before the leader reports this replica as in sync.
            replica.notifyChange();
        }
    }

    void acknowledgeSync(ShardStore store) {
        sendMessage(new PeerMessage.Ack(id, store.getLog().getSyncedPosition()));
        checkRecovery(store);
    }

    void reportPressure(MemoryPressure pressure) {
        if (connected && node.getTopology().supportsVersion(VersionRange.VERSION_8)) {
            sendMessage(new PeerMessage.LowMemory(id, pressure));
        }
    }

    private void checkRecovery(ShardStore store) {
        if (Math.min(commitPosition, store.getLog().getSyncedPosition()) >= joinPosition) {
            replica.markHealthy();
        }
    }

    long getCommitPosition() {
        return commitPosition;
    }

    /** The leader opens the next session with its next tick. */
    void abortSession() {
        close();
        handleDisconnect();
    }

    void handleDisconnect() {
        connected = false;
        replica.handleSessionEnd(this);
    }

    boolean isConnected() {
        return connected;
    }

    boolean isLeaderResponsive() {
        return connected && handler.getSilenceMs() < Leader.QUORUM_TIMEOUT_MS;
    }

    void close() {
        handler.closeSession(id);
    }

    private void sendMessage(PeerMessage message) {
        handler.sendMessage(message, Unpooled.EMPTY_BUFFER);
    }
}
