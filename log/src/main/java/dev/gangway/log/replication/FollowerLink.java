package dev.gangway.log.replication;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.NodeBudgets;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of its session with one follower.
 *
 * <p>Steps: fence, receive a promise, wait for the election, truncate the follower if its log diverges, then stream
 * entries without waiting for acknowledgements. The end of the session returns to the first step.
 *
 * <p>Entries count in the {@link NodeBudgets.PeerBudgets} from before their read until the follower has synced them.
 */
final class FollowerLink {
    static final long NO_SESSION = 0;
    static final int CHUNK_BYTES = 1 << 20;
    static final long MAX_UNSYNCED_BYTES = 16 << 20;

    /**
     * A recovering follower's backlog always fills its window, and live entries of other shards wait behind it in the
     * network and the disk. See journal/measurements/several-hosts.md.
     */
    private static final long MAX_UNSYNCED_BACKLOG_BYTES = CHUNK_BYTES;

    /** A follower that has refused sessions for this long is asked less often. */
    private static final long FAST_RETRY_PERIOD_MS = 1_000;

    private static final long SLOW_RETRY_INTERVAL_MS = 200;

    private final LocalNode node;
    private final Leader leader;
    private final ShardStore store;
    private final String peerId;
    private final ReplicationChannel channel;
    private final LagTracker lag;
    private final ByteBudget.Account liveAccount;
    private final ByteBudget.Account backlogAccount;
    private PeerMessage.@Nullable Promise promise;
    private @Nullable Progress stream;
    private long sessionId = NO_SESSION;
    private long fenceNs;

    /** Whether the follower has accepted the session, so that any message of its node shows that it is alive. */
    private boolean accepted;

    /** When it was last known to be alive, while it has accepted none. */
    private long lastContactNs;

    /** The progress of an aligned follower. */
    private static final class Progress {
        long startPosition;
        long nextPosition;
        long syncedPosition;
        long joinPosition;
        long sentCommitPosition;
        boolean sentSinceTick;
        boolean readFailed;

        /** The unsynced entries before it count as backlog. */
        long backlogEndPosition;

        /** From the request for {@link #reservation} to the end of its read. */
        boolean reading;

        ByteBudget.@Nullable Reservation reservation;

        boolean isWindowFull() {
            long limitBytes = nextPosition < joinPosition ? MAX_UNSYNCED_BACKLOG_BYTES : MAX_UNSYNCED_BYTES;
            return getUnsyncedBytes() >= limitBytes;
        }

        long getUnsyncedBytes() {
            return countUnsyncedBytes(nextPosition);
        }

        long countUnsyncedBytes(long endPosition) {
            return Math.max(0, endPosition - Math.max(startPosition, syncedPosition));
        }
    }

    FollowerLink(LocalNode node, Leader leader, ShardStore store, String peerId) {
        this.node = node;
        this.leader = leader;
        this.store = store;
        this.peerId = peerId;
        channel = node.getChannel(peerId, leader.getShard().kind());
        channel.addLink(this);
        lastContactNs = node.getNanoTime();
        lag = new LagTracker(node.getNanoTime());
        NodeBudgets.PeerBudgets budgets = node.getBudgets().getPeerBudgets(peerId);
        liveAccount = budgets.live().openAccount();
        backlogAccount = budgets.backlog().openAccount();
    }

    void handleTick() {
        if (sessionId == NO_SESSION
                && (getSilenceMs() <= FAST_RETRY_PERIOD_MS || node.getElapsedMs(fenceNs) >= SLOW_RETRY_INTERVAL_MS)) {
            openSession();
        }
        if (stream != null) {
            // The entries of a busy shard carry the commit position.
            if (!stream.sentSinceTick && stream.sentCommitPosition < leader.getCommitPosition()) {
                sendEntries(stream, Unpooled.EMPTY_BUFFER);
            }
            stream.sentSinceTick = false;
            recordLag(stream);
        }
        streamEntries();
    }

    private void openSession() {
        sessionId = channel.openSession(this);
        if (sessionId != NO_SESSION) {
            fenceNs = node.getNanoTime();
            sendMessage(new PeerMessage.Fence(
                    sessionId, node.getTopology().clusterId(), leader.getShard().id(), leader.getTerm()));
        }
    }

    private void sendMessage(PeerMessage.SessionMessage message) {
        channel.sendMessage(message, Unpooled.EMPTY_BUFFER);
    }

    void handleMessage(PeerMessage.SessionMessage message) {
        accepted = true;
        if (message instanceof PeerMessage.Promise received && promise == null) {
            promise = received;
            leader.handlePromise(this);
        } else if (message instanceof PeerMessage.LowMemory low) {
            leader.getMemoryLimits().recordFollowerPressure(low.pressure());
            leader.sealSegment(low.pressure().sealBase());
        } else if (!(message instanceof PeerMessage.Ack ack)) {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        } else if (stream != null) {
            Progress current = stream;
            current.syncedPosition = ack.syncedPosition();
            updateAccounts();
            streamEntries();
            leader.advanceCommit();
            recordLag(current);
        }
    }

    private void recordLag(Progress current) {
        lag.recordPositions(current.syncedPosition, leader.getCommitPosition(), node.getNanoTime());
    }

    void handleSessionEnd() {
        lastContactNs = node.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(getSilenceMs());
        accepted = false;
        sessionId = NO_SESSION;
        promise = null;
        setStream(null);
        leader.wakeReplica();
    }

    private void setStream(@Nullable Progress newStream) {
        if (stream != null && stream.reservation != null) {
            stream.reservation.release();
        }
        stream = newStream;
        updateAccounts();
    }

    private void updateAccounts() {
        long backlogBytes = stream == null ? 0 : stream.countUnsyncedBytes(stream.backlogEndPosition);
        backlogAccount.setHeldBytes(backlogBytes);
        liveAccount.setHeldBytes(stream == null ? 0 : stream.getUnsyncedBytes() - backlogBytes);
    }

    /** Whether the follower answers, has synced every entry, and has been told that they are committed. */
    boolean isSettled() {
        long endPosition = store.getLog().getEndPosition();
        return stream != null
                && Math.min(stream.syncedPosition, stream.sentCommitPosition) >= endPosition
                && getSilenceMs() <= ReplicationChannel.SUSPECT_SILENCE_MS;
    }

    private void closeSession() {
        channel.closeSession(sessionId);
        handleSessionEnd();
    }

    /** Truncates the follower, which then promises again, or starts the stream. Called once the leader is elected. */
    void alignFollower() {
        PeerMessage.Promise current = promise;
        if (current == null) {
            return;
        }
        LogSummary ownLog = LogSummary.summarizeStore(store);
        if (current.log().needsTruncation(ownLog)) {
            promise = null;
            sendMessage(new PeerMessage.Truncate(sessionId, current.log().findRetainedEnd(ownLog)));
            return;
        }
        Progress started = new Progress();
        started.startPosition = ownLog.findResumePosition(current.log().endPosition());
        started.nextPosition = started.startPosition;
        started.joinPosition = current.healthy() ? 0 : leader.appendJoin(current.incarnation());
        setStream(started);
        sendMessage(new PeerMessage.RequestAck(sessionId));
    }

    /** Sends entries, from the cache or the disk, while the follower has fewer than the limit unsynced. */
    void streamEntries() {
        Progress current = stream;
        ShardLog log = store.getLog();
        if (current == null
                || current.reading
                || current.nextPosition >= log.getFlushedPosition()
                || current.isWindowFull()) {
            return;
        }
        if (!log.containsPosition(current.nextPosition)
                || (current.readFailed && current.nextPosition < store.findTailPosition())) {
            // The next session skips to the tail.
            closeSession();
            return;
        }
        boolean live = log.isCached(current.nextPosition);
        int minBytes = (int) Math.min(CHUNK_BYTES, log.getFlushedPosition() - current.nextPosition);
        current.reading = true;
        ByteBudget.Reservation reservation = (live ? liveAccount : backlogAccount)
                .reserveBytes(minBytes, CHUNK_BYTES, granted -> readEntries(current, live, granted));
        if (current.reservation == null && current.reading) {
            current.reservation = reservation;
        }
    }

    private void readEntries(Progress current, boolean live, ByteBudget.Reservation reservation) {
        current.reservation = reservation;
        store.getLog().readEntries(current.nextPosition, reservation.getBytes(), reservation::resize, entries -> {
            reservation.release();
            current.reservation = null;
            current.reading = false;
            current.readFailed = !entries.isReadable();
            if (stream != current || !entries.isReadable()) {
                entries.release();
                return;
            }
            current.nextPosition += entries.readableBytes();
            current.backlogEndPosition = live ? current.backlogEndPosition : current.nextPosition;
            updateAccounts();
            sendEntries(current, entries);
            streamEntries();
        });
    }

    private void sendEntries(Progress current, ByteBuf entries) {
        recordLag(current);
        current.sentSinceTick = true;
        current.sentCommitPosition = leader.getCommitPosition();
        channel.sendMessage(
                new PeerMessage.Replicate(sessionId, current.sentCommitPosition, current.joinPosition), entries);
    }

    /** Null until the follower has promised. */
    Quorum.@Nullable Voter getVoter() {
        if (promise == null) {
            return null;
        }
        if (stream == null) {
            return new Quorum.Voter(peerId, promise.healthy(), 0);
        }
        boolean healthy = Math.min(leader.getCommitPosition(), stream.syncedPosition) >= stream.joinPosition;
        return new Quorum.Voter(peerId, healthy, stream.syncedPosition);
    }

    boolean isInSync() {
        Quorum.Voter voter = getVoter();
        return stream != null
                && voter != null
                && voter.healthy()
                && getSilenceMs() < LagTracker.MAX_LAG_MS
                && (stream.syncedPosition >= leader.getCommitPosition() || lag.isInSync(node.getNanoTime()));
    }

    @Nullable
    LogSummary getPromisedLog() {
        return promise == null ? null : promise.log();
    }

    String getPeerId() {
        return peerId;
    }

    long getSilenceMs() {
        return accepted ? channel.getSilenceMs() : node.getElapsedMs(lastContactNs);
    }

    void close() {
        closeSession();
        channel.removeLink(this);
    }
}
