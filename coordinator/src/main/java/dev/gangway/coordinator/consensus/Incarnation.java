package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * One Ratis server with a new peer id and new storage. It takes part in at most one group.
 *
 * <p>Thread ownership: the supervisor's thread; {@link #getStatus} and the initial snapshot are also read by gRPC's.
 * {@link #syncCommitRecord} and {@link #repairSnapshot} may run on any thread.
 */
final class Incarnation implements AutoCloseable {
    private static final long TRANSFER_TIMEOUT_MS = 1000;
    private static final long SNAPSHOT_TIMEOUT_MS = 10_000;

    private final String id = UUID.randomUUID().toString();
    private final ClientId clientId = ClientId.randomId();
    private final FlushMonitor flushMonitor = new FlushMonitor();
    private final ConsensusConfig config;
    private final ReplicaDirectory store;
    private final StateMachineRelay relay;
    private final Set<DataLossApproval> approvals;
    private final List<StoredLog> storedLogs;
    private final List<StoredLog.Summary> storedLogSummaries;
    /** See {@link RaftRequestFilter}. */
    private final Object requestLock = new Object();

    private final String peerId;
    private final RaftServer server;
    private volatile @Nullable GroupIdentity group;
    private volatile @Nullable StoredContent initialSnapshot;
    private volatile @Nullable RatisStateMachine stateMachine;
    private volatile RaftServer.@Nullable Division division;
    private volatile @Nullable String waitReason;
    private CompletableFuture<?> pendingSnapshot = CompletableFuture.completedFuture(null);
    private long nextCallId;

    Incarnation(
            ConsensusConfig config, ReplicaDirectory store, StateMachineRelay relay, Set<DataLossApproval> approvals)
            throws IOException {
        this.config = config;
        this.store = store;
        this.relay = relay;
        this.approvals = approvals;
        storedLogs = store.readStoredLogs(config.replicas().keySet());
        storedLogSummaries = storedLogs.stream().map(StoredLog::createSummary).toList();
        peerId = PeerIds.createPeerId(config.nodeId(), id);
        Parameters parameters = new Parameters();
        if (config.credentials() != null) {
            GrpcConfigKeys.TLS.setConf(parameters, RatisSettings.createTlsConfig(config));
        }
        // An append only queues its entries, so a hand-over to another thread would cost more than the handler.
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, types) -> builder.directExecutor()
                        .intercept(new RaftRequestFilter(peerId, () -> division != null, requestLock))
                        .addService(RecoveryRpc.createService(
                                config,
                                this::getStatus,
                                storedLogs,
                                requestedGroup -> requestedGroup.equals(group) ? initialSnapshot : null,
                                store.getInitialSnapshotFile(id))));
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(peerId))
                .setProperties(RatisSettings.createProperties(config, store.getIncarnationDirectory(id)))
                .setParameters(parameters)
                .setStateMachineRegistry(groupId -> stateMachine)
                .build();
        try {
            server.start();
        } catch (ExitUtils.ExitException e) {
            server.close();
            throw new IOException("cannot listen on " + config.getAddress(config.nodeId()) + ": " + e.getCause(), e);
        }
    }

    ReplicaStatus getStatus() {
        RaftServer.Division running = division;
        GroupIdentity chosenGroup = group;
        ReplicaStatus.Role role = ReplicaStatus.Role.RECOVERING;
        RaftPosition position = RaftPosition.EMPTY;
        String reason = waitReason;
        if (running != null && chosenGroup != null) {
            if (Objects.requireNonNull(stateMachine).isVoter()
                    && running.getInfo().isAlive()) {
                role = running.getInfo().isLeaderReady() ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.VOTER;
            }
            TermIndex lastEntry = findLastEntry(running);
            position = new RaftPosition(chosenGroup.generation(), lastEntry.getTerm(), lastEntry.getIndex());
            reason = isFlushStalled(running, lastEntry) ? "its disk does not complete writes" : null;
        }
        return new ReplicaStatus(
                peerId,
                chosenGroup,
                role,
                position,
                store.getHighestGeneration(),
                storedLogSummaries,
                Set.copyOf(approvals),
                reason);
    }

    private boolean isFlushStalled(RaftServer.Division running, TermIndex lastEntry) {
        return running.getRaftLog().isOpened()
                && flushMonitor.checkStalled(
                        lastEntry.getIndex(), running.getRaftLog().getFlushIndex(), System.nanoTime());
    }

    List<StoredLog> getStoredLogs() {
        return storedLogs;
    }

    void setWaitReason(String reason) {
        waitReason = reason;
    }

    private static TermIndex findLastEntry(RaftServer.Division running) {
        TermIndex lastEntry =
                running.getRaftLog().isOpened() ? running.getRaftLog().getLastEntryTermIndex() : null;
        return lastEntry == null ? running.getStateMachine().getLastAppliedTermIndex() : lastEntry;
    }

    /** Founds {@code newGroup} with all of {@code log} as its initial state. {@code readers} locates its contents. */
    void foundGroup(GroupIdentity newGroup, LogUnion log, Function<StoredContent, StoredContent.ChunkReader> readers)
            throws IOException {
        StoredContent snapshot = log.snapshot();
        storeInitialSnapshot(
                snapshot == null
                        ? relay.getEmptySnapshot()
                        : output -> snapshot.copyBytes(readers.apply(snapshot), output));
        // Cancelled, because the result would retain the state from before the replay.
        relay.restoreSnapshot(store.getInitialSnapshotFile(id)).cancel(false);
        for (StoredContent entry : log.commands()) {
            relay.replayCommand(StoredLogReader.readCommand(entry, readers.apply(entry)));
        }
        initialSnapshot = storeInitialSnapshot(relay.captureSnapshot());
        waitReason = null;
        group = newGroup;
        startDivision(newGroup, newGroup.founders());
    }

    void acceptBootstrap(GroupIdentity newGroup, PeerStatusPoller monitor, String sourceNodeId) throws IOException {
        // The incarnation stops being unused before it fetches anything; RecoveryPolicy relies on that.
        group = newGroup;
        StoredContent snapshot = monitor.fetchInitialSnapshot(sourceNodeId, newGroup);
        initialSnapshot =
                storeInitialSnapshot(output -> snapshot.copyBytes(monitor.createChunkReader(sourceNodeId), output));
        startDivision(newGroup, newGroup.founders());
    }

    private StoredContent storeInitialSnapshot(StreamedContent snapshot) throws IOException {
        Files.createDirectories(store.getIncarnationDirectory(id));
        ChecksummedFile.writePayload(store.getInitialSnapshotFile(id), snapshot);
        return ChecksummedFile.verifyPayload(store.getInitialSnapshotFile(id));
    }

    /** Without a configuration the server neither campaigns nor votes, until the leader adds it. */
    void joinGroup(GroupIdentity existingGroup) throws IOException {
        group = existingGroup;
        startDivision(existingGroup, List.of());
    }

    private void startDivision(GroupIdentity chosenGroup, List<String> voters) throws IOException {
        relay.setIdentity(chosenGroup.cluster().id());
        store.recordGroup(id, chosenGroup.generation(), chosenGroup.cluster());
        stateMachine = new RatisStateMachine(relay, initialSnapshot);
        RaftGroup raftGroup = RaftGroup.valueOf(chosenGroup.toRaftGroupId(), createPeers(voters));
        RaftClientReply reply = server.groupManagement(
                GroupManagementRequest.newAdd(clientId, server.getId(), nextCallId++, raftGroup, true));
        if (!reply.isSuccess()) {
            throw new IOException(reply.getException());
        }
        division = server.getDivision(raftGroup.getGroupId());
    }

    private List<RaftPeer> createPeers(List<String> peerIds) {
        return peerIds.stream()
                .map(voter -> RaftPeer.newBuilder()
                        .setId(voter)
                        .setAddress(config.getAddress(PeerIds.getNodeId(voter)).toString())
                        .build())
                .toList();
    }

    /** Ratis closes itself after a disk error. */
    boolean hasFailed() {
        RaftServer.Division running = division;
        return server.getLifeCycleState() != LifeCycle.State.RUNNING
                || (running != null
                        && !(running.getInfo().isAlive() && running.getRaftLog().isOpened()));
    }

    /** The first error of a write to the log, if any. */
    @Nullable
    Throwable getLogFailure() {
        RatisStateMachine machine = stateMachine;
        return machine == null ? null : machine.getLogFailure();
    }

    List<String> getVoters() {
        RaftServer.Division running = division;
        return running == null
                ? List.of()
                : running.getRaftConf().getCurrentPeers().stream()
                        .map(peer -> peer.getId().toString())
                        .toList();
    }

    /** Returns the peer id of the leader that Ratis follows, or null during an election. */
    @Nullable
    String getLeaderPeerId() {
        RaftPeerId leaderId = getDivision().getInfo().getLeaderId();
        return leaderId == null ? null : leaderId.toString();
    }

    /** Begins a leader session if one is due, and returns for how long its proposals have been stalled. */
    long maintainSession() {
        RatisStateMachine machine = Objects.requireNonNull(stateMachine);
        machine.beginSessionIfLeader(getDivision());
        LeaderSession session = machine.getSession();
        return session == null ? 0 : session.measureStallNs();
    }

    /** Copies the log to {@code newPeerId}, then makes it a voter instead of its node's previous incarnation. */
    CompletableFuture<RaftClientReply> replaceVoter(String newPeerId) throws IOException {
        List<String> voters = getVoters();
        List<String> newVoters = voters.stream()
                .map(voter -> PeerIds.getNodeId(voter).equals(PeerIds.getNodeId(newPeerId)) ? newPeerId : voter)
                .toList();
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(createPeers(voters))
                .setServersInNewConf(createPeers(newVoters))
                .build();
        return server.setConfigurationAsync(
                new SetConfigurationRequest(clientId, server.getId(), getGroupId(), nextCallId++, arguments));
    }

    /**
     * Without {@code newLeaderPeerId} the leader only steps down, which Ratis permits during a configuration change
     * too.
     */
    CompletableFuture<RaftClientReply> transferLeadership(@Nullable String newLeaderPeerId) throws IOException {
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId,
                server.getId(),
                getGroupId(),
                nextCallId++,
                newLeaderPeerId == null ? null : RaftPeerId.valueOf(newLeaderPeerId),
                TRANSFER_TIMEOUT_MS));
    }

    /** Starts an election without waiting for the election timeout, as if {@code leaderPeerId} had handed over. */
    void startElection(String leaderPeerId) throws IOException {
        synchronized (requestLock) {
            server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(ByteString.copyFromUtf8(leaderPeerId))
                            .setReplyId(server.getId().toByteString())
                            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(getGroupId())))
                    .setLeaderLastEntry(findLastEntry(getDivision()).toProto())
                    .build());
        }
    }

    /** Replaces the connection to {@code otherPeerId}, on a thread of its own because closing the old one blocks. */
    void reconnectPeer(String otherPeerId) {
        Thread thread = new Thread(
                () -> server.getServerRpc()
                        .handleException(RaftPeerId.valueOf(otherPeerId), new IOException("link interrupted"), true),
                "consensus-reconnect");
        thread.setDaemon(true);
        thread.start();
    }

    void removeEarlierIncarnations() throws IOException {
        store.removeOtherIncarnations(id, Objects.requireNonNull(group).cluster());
    }

    void syncCommitRecord() throws IOException {
        Objects.requireNonNull(stateMachine).syncCommitRecord();
    }

    /** Ratis itself counts only entries, whatever their size. */
    void requestSnapshotIfDue() throws IOException {
        if (division != null
                && pendingSnapshot.isDone()
                && Objects.requireNonNull(stateMachine).getBytesSinceSnapshot()
                        >= config.countSnapshotIntervalBytes()) {
            pendingSnapshot = server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                    clientId, server.getId(), getGroupId(), nextCallId++, SNAPSHOT_TIMEOUT_MS, 1));
        }
    }

    void repairSnapshot() throws IOException {
        Objects.requireNonNull(stateMachine).repairSnapshot();
    }

    private RaftGroupId getGroupId() {
        return getDivision().getMemberId().getGroupId();
    }

    RaftServer.Division getDivision() {
        return Objects.requireNonNull(division, "the incarnation has no group");
    }

    @Override
    public void close() throws IOException {
        RatisStateMachine machine = stateMachine;
        if (machine != null) {
            machine.detachIncarnation();
        }
        server.close();
        // That call returns at once if Ratis is closing itself. The next incarnation must read the final log.
        while (server.getLifeCycleState() != LifeCycle.State.CLOSED) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }
}
