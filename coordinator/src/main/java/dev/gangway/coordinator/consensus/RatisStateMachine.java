package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Connects one incarnation's Ratis server to the {@link StateMachineRelay}, and stores its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
    /** A founder's log begins after this position, so a replica that joins later always receives a snapshot first. */
    private static final TermIndex INITIAL_SNAPSHOT_POSITION = TermIndex.valueOf(0, 0);

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final StateMachineRelay relay;
    private final @Nullable StoredContent initialSnapshot;
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();
    private volatile @Nullable RaftStorage storage;
    private volatile @Nullable SegmentDirectorySync directorySync;
    private volatile @Nullable CommitRecord commitRecord;
    private volatile @Nullable LeaderSession session;
    private volatile boolean voter;
    private volatile @Nullable Throwable logFailure;
    private boolean detached;

    private final Object snapshotLock = new Object();
    private @Nullable SnapshotFile newestSnapshot;

    /** {@code initialSnapshot} is null unless the replica is a founder of its group. */
    RatisStateMachine(StateMachineRelay relay, @Nullable StoredContent initialSnapshot) {
        this.relay = relay;
        this.initialSnapshot = initialSnapshot;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage = raftStorage;
        directorySync = new SegmentDirectorySync(
                raftStorage.getStorageDir().getCurrentDir().toPath());
        snapshots.init(raftStorage);
        if (initialSnapshot != null) {
            File file = getSnapshotFile(INITIAL_SNAPSHOT_POSITION);
            SnapshotFile.writeFile(file, output -> initialSnapshot.copyBytes(StoredContent.ChunkReader.LOCAL, output));
            snapshots.loadLatestSnapshot();
            setLastAppliedTermIndex(INITIAL_SNAPSHOT_POSITION);
            restoreSnapshot(file);
        }
        Path groupDirectory = raftStorage.getStorageDir().getRoot().toPath();
        commitRecord = new CommitRecord(groupDirectory);
        FileSync.syncTree(groupDirectory.resolve(".."));
        FileSync.syncPath(groupDirectory.resolve("../.."));
        getLifeCycle().startAndTransition(() -> {});
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ByteString command = entry.getStateMachineLogEntry().getLogData();
        recordCommit(TermIndex.valueOf(entry));
        bytesSinceSnapshot.addAndGet(command.size());
        if (!command.isEmpty()) {
            relayUnlessDetached(() -> relay.applyCommand(command.toByteArray()));
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Precedes every effect of the entry at {@code position}. A failure closes the Raft server. */
    private void recordCommit(TermIndex position) {
        try {
            Objects.requireNonNull(commitRecord).writePosition(position.getTerm(), position.getIndex());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void syncCommitRecord() throws IOException {
        Objects.requireNonNull(commitRecord).syncIfChanged();
    }

    /**
     * Ratis calls this on its log writer's thread before each flush, and acknowledges no entry until it has completed.
     * It flushes before any task other than a write, so also before it closes a segment; {@code RatisFlushHookTest} checks that.
     */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            Objects.requireNonNull(directorySync).syncIfReplaced();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Ratis then fails every later write, but closes nothing. */
    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        if (logFailure == null) {
            logFailure = cause;
        }
    }

    @Nullable
    Throwable getLogFailure() {
        return logFailure;
    }

    @Override
    public void close() throws IOException {
        try (SegmentDirectorySync openSync = directorySync;
                CommitRecord openRecord = commitRecord) {
            replaceNewestSnapshot(null);
        }
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        StreamedContent snapshot = relay.captureSnapshot();
        synchronized (this) {
            if (detached) {
                return -1;
            }
        }
        File file = getSnapshotFile(position);
        synchronized (snapshotLock) {
            SnapshotFile.writeFile(file, snapshot);
            replaceNewestSnapshot(new SnapshotFile(file, CompletableFuture.completedFuture(snapshot)));
            snapshots.loadLatestSnapshot();
        }
        return position.getIndex();
    }

    /** The size of the commands that have been applied after the newest snapshot. */
    long getBytesSinceSnapshot() {
        return bytesSinceSnapshot.get();
    }

    private File getSnapshotFile(TermIndex position) {
        return snapshots.getSnapshotFile(position.getTerm(), position.getIndex());
    }

    private void restoreSnapshot(File file) throws IOException {
        // The heap may not hold both states.
        replaceNewestSnapshot(null);
        SnapshotFile restored;
        synchronized (this) {
            restored = detached ? null : new SnapshotFile(file, relay.restoreSnapshot(file.toPath()));
        }
        replaceNewestSnapshot(restored);
    }

    private void replaceNewestSnapshot(@Nullable SnapshotFile snapshot) {
        synchronized (snapshotLock) {
            newestSnapshot = snapshot;
        }
        bytesSinceSnapshot.set(0);
    }

    /** Rewrites the snapshot that a leader sends to a new or lagging replica, if its file is damaged. */
    void repairSnapshot() throws IOException {
        synchronized (snapshotLock) {
            if (newestSnapshot != null && newestSnapshot.repairFile()) {
                snapshots.loadLatestSnapshot();
            }
        }
    }

    /** Ratis calls this before it publishes and acknowledges a received snapshot, which it does not sync itself. */
    @Override
    public void pause() {
        try {
            FileSync.syncTree(
                    Objects.requireNonNull(storage).getStorageDir().getTmpDir().toPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        FileSync.syncPath(
                Objects.requireNonNull(storage).getStorageDir().getRoot().toPath());
        getLifeCycle().startAndTransition(() -> {});
        SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
        ChecksummedFile.verifyPayload(latest.getFile().getPath());
        recordCommit(latest.getTermIndex());
        restoreSnapshot(latest.getFile().getPath().toFile());
        setLastAppliedTermIndex(latest.getTermIndex());
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        ByteString peerId = getId().toByteString();
        if (configuration.getOldPeersCount() == 0
                && configuration.getPeersList().stream()
                        .anyMatch(peer -> peer.getId().equals(peerId))) {
            voter = true;
        }
    }

    /** Whether a configuration that names this incarnation has been applied, and with it all earlier commands. */
    boolean isVoter() {
        return voter;
    }

    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        LeaderSession current = session;
        if (current == null
                || !current.admitsProposal(transaction.getClientRequest().getClientId())) {
            throw new StateMachineException("the proposal's leader session has ended", false);
        }
        return transaction;
    }

    /** Begins a session if {@code division} leads and has none. */
    synchronized void beginSessionIfLeader(RaftServer.Division division) {
        if (!detached && getSession() == null && division.getInfo().isLeaderReady()) {
            LeaderSession next = new LeaderSession(division, relay);
            session = next;
            next.beginSession();
        }
    }

    @Nullable
    LeaderSession getSession() {
        LeaderSession current = session;
        return current == null || current.hasEnded() ? null : current;
    }

    @Override
    public void notifyLeaderReady() {
        try {
            beginSessionIfLeader(getServer().join().getDivision(getGroupId()));
        } catch (IOException e) {
            // The server is closing.
            endSession();
        }
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingTransactions) {
        endSession();
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leaderId) {
        endSession();
        // A replica that has won has no leader to name until its session begins.
        String nodeId = leaderId.equals(member.getPeerId()) ? null : PeerIds.getNodeId(leaderId.toString());
        relayUnlessDetached(() -> relay.announceFollowing(nodeId));
    }

    /** Ends this incarnation's effect on the state machine, whatever Ratis's threads still do. */
    synchronized void detachIncarnation() {
        endSession();
        relayUnlessDetached(() -> relay.announceFollowing(null));
        detached = true;
    }

    private synchronized void endSession() {
        LeaderSession current = session;
        if (current != null) {
            current.endSession();
        }
    }

    private synchronized void relayUnlessDetached(Runnable event) {
        if (!detached) {
            event.run();
        }
    }
}
