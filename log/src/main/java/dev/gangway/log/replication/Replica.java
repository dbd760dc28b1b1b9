package dev.gangway.log.replication;

import dev.gangway.log.memory.MemoryPressure;
import dev.gangway.log.memory.ReceivedEntries;
import dev.gangway.log.memory.ReplicaMemory;
import dev.gangway.log.partition.PartitionBounds;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardLoader;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.cluster.AcceptedLoss;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ReplicaProgress;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.VersionRange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one shard: loading, failed, following or leading, and either healthy or recovering.
 *
 * <p>A term is a leader epoch in the high bits with an election count in the low bits, so the appointed leader can
 * repeat an election without the coordinator, and no two elections share a term. The promised term is not stored: a
 * replica that restarts is recovering, and votes only together with all others.
 */
public final class Replica implements ShardLog.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final int ELECTION_COUNT_BITS = 28;
    private static final long RETRY_DELAY_MS = 1_000;
    private static final long REPORTED_STALL_MS = 500;
    private static final long FULL_STRUCTURE_TIMEOUT_MS = 5_000;
    private static final long MIN_READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(24);

    private final LocalNode node;
    private final ShardFiles files;
    private final ReplicaMemory memory;
    private final ReceivedEntries receivedEntries;
    private final TailRepair tailRepair;
    private final Handover handover;
    private final Runnable changeListener;
    private ShardInfo shard;
    private RecordedPosition recordedPosition;
    private long acceptedSegmentsEndPosition;

    /** Whether the segments were lost when the last approval arrived, and have been ever since. It then outlasts its leader epoch. */
    private boolean hasApprovedLoss;

    private List<ReadOffset> readOffsets = List.of();
    private long segmentBytes;
    private boolean healthy;
    private boolean hasHungRead;
    private long readTimeoutNs = MIN_READ_TIMEOUT_NS;
    private long promisedTerm;
    private @Nullable ShardLoader loader;
    private @Nullable ShardStore store;
    private @Nullable RepairScheduler repairs;
    private @Nullable Leader leader;
    private @Nullable String failedSourceId;
    private @Nullable FollowerSession session;
    private @Nullable String diskError;
    private LogPosition unloadedCommittedPosition = LogPosition.NONE;
    private Runnable wakeUpListener = () -> {};
    private @Nullable String fullStructure;
    private long fullStructureNs;
    private long unloadedNs;
    private long unloadedMissingBytes;

    /**
     * Creates a replica that does nothing until {@link #start}.
     *
     * @param healthy whether this process has held the replica since the shard was created
     * @param changeListener runs after a commit of the leader, and after a change of role or health
     */
    public Replica(
            LocalNode node,
            ShardInfo shard,
            ShardFiles files,
            long segmentBytes,
            boolean healthy,
            Runnable changeListener) {
        this.node = node;
        this.shard = shard;
        this.files = files;
        memory = node.getBudgets().getIndexes().createReplicaMemory();
        receivedEntries = node.getBudgets().createReceivedEntries();
        tailRepair = new TailRepair(node, this::getShard);
        handover = new Handover(node.getLoop(), this::setShard);
        recordedPosition = RecordedPosition.createInitial(shard.id());
        this.segmentBytes = segmentBytes;
        this.healthy = healthy;
        this.changeListener = changeListener;
        promisedTerm = shard.leaderEpoch() << ELECTION_COUNT_BITS;
    }

    public void start() {
        files.setErrorHandler(this::handleDiskError);
        reloadStore(Long.MAX_VALUE);
    }

    /** Precedes the assignment that it arrived with. */
    public void setRecordedPosition(RecordedPosition position) {
        AcceptedLoss accepted = position.acceptedLoss();
        if (accepted != null) {
            acceptedSegmentsEndPosition = accepted.segmentsEndPosition();
        } else if (position.lossAcceptedEpoch() != recordedPosition.lossAcceptedEpoch()) {
            // An approval of cluster version 7 states no extent, so it covers what this replica has reported.
            acceptedSegmentsEndPosition = findLostSegmentsEndPosition();
        }
        hasApprovedLoss |= position.lossAcceptedEpoch() != recordedPosition.lossAcceptedEpoch()
                && accepted != null
                && findLostSegmentsEndPosition() != 0;
        recordedPosition = position;
    }

    /** Precedes the assignment that it arrived with. */
    public void setReadOffsets(List<ReadOffset> offsets) {
        readOffsets = offsets;
    }

    List<ReadOffset> getReadOffsets() {
        return readOffsets;
    }

    RecordedPosition getRecordedPosition() {
        return recordedPosition;
    }

    static long toLeaderEpoch(long term) {
        return term >>> ELECTION_COUNT_BITS;
    }

    /** With {@code expectsForwarding}, the election waits longer for the previous leader. */
    public void applyAssignment(ShardInfo newShard, boolean expectsForwarding) {
        long timeoutMs = expectsForwarding ? Handover.FORWARDING_TIMEOUT_MS : Handover.TIMEOUT_MS;
        if (isHandingOver()) {
            handover.deferAppointment(newShard, timeoutMs);
        } else if (!newShard.leader().equals(shard.leader()) && hasWorkingLeader(newShard.leaderEpoch(), timeoutMs)) {
            handover.deferAppointment(newShard, timeoutMs);
            if (leader != null) {
                leader.flushEntries();
                leader.awaitCommit(committed -> handover.finishHandover());
                notifyChange();
            }
        } else {
            setShard(newShard);
        }
    }

    /** Whether a leader of an epoch below {@code leaderEpoch} can probably commit its last entries. */
    private boolean hasWorkingLeader(long leaderEpoch, long timeoutMs) {
        if (toLeaderEpoch(promisedTerm) >= leaderEpoch) {
            return false;
        }
        return leader != null
                ? leader.isElected() && leader.getStalledMs() < timeoutMs
                : session != null && session.isConnected() && node.isAlive(shard.leader());
    }

    void handleSessionEnd(FollowerSession ended) {
        if (ended == session) {
            handover.finishHandover();
        }
    }

    /** Whether the assignment names a leader whose election waits for the previous one to finish. */
    public boolean isHandingOver() {
        return handover.getAppointment() != null;
    }

    /** Whether this replica leads, is in its election, or starts that after the handover. */
    public boolean isAppointedLeader() {
        ShardInfo appointment = handover.getAppointment();
        return appointment == null ? leader != null : appointment.leader().equals(node.getId());
    }

    private void setShard(ShardInfo newShard) {
        boolean newEpoch = newShard.leaderEpoch() > shard.leaderEpoch();
        shard = newShard;
        if (newEpoch) {
            promiseTerm(shard.leaderEpoch() << ELECTION_COUNT_BITS);
            startElection();
        } else if (leader != null) {
            leader.applyReplicaSet();
        }
    }

    public void handleTick() {
        boolean hadHungRead = hasHungRead;
        hasHungRead = files.measureReadStallNs(node.getNanoTime()) >= readTimeoutNs;
        if (hadHungRead && !hasHungRead) {
            // The read was only slow. If the other disks are too, a fixed timeout would rotate the leader.
            readTimeoutNs = Math.min(2 * readTimeoutNs, MAX_READ_TIMEOUT_NS);
        }
        if (diskError != null && loader == null && node.getElapsedMs(unloadedNs) >= RETRY_DELAY_MS) {
            reloadStore(Long.MAX_VALUE);
        }
        if (leader == null) {
            startElection();
        } else {
            leader.handleTick();
        }
        tailRepair.handleTick();
        if (store != null && repairs != null) {
            maintainStore(store, repairs);
        }
    }

    /** Where the log would start after the approval of the loss of its damaged segments; null if it has none. */
    public @Nullable PartitionBounds findLostBounds() {
        long endPosition = findLostSegmentsEndPosition();
        if (store == null || endPosition == 0) {
            return null;
        }
        List<SegmentIndex> segments = store.getIndex().getSegments();
        return segments.get(LossAcceptance.findLastLostSegment(segments, endPosition))
                .getEndBounds();
    }

    /** The end of the newest segment that could not be repaired; 0 if there is none. */
    public long findLostSegmentsEndPosition() {
        List<SegmentRepair.Failure> failures = repairs == null ? List.of() : repairs.listFailures();
        return failures.isEmpty() ? 0 : failures.get(0).end();
    }

    private void maintainStore(ShardStore loadedStore, RepairScheduler scheduler) {
        scheduler.handleTick();
        loadedStore.maintainFiles(scheduler::getRetainedPosition);
        hasApprovedLoss = hasApprovedLoss && findLostSegmentsEndPosition() != 0;
        for (SegmentRepair.Failure failure : scheduler.listFailures()) {
            if (failure.position() >= loadedStore.getCommitPosition()
                    && shard.replicas().size() > 1) {
                // The entry may never have been committed, and would then block every later commit.
                LOGGER.warn(
                        "Reloading shardId={}: the entry at position={} is damaged", shard.id(), failure.position());
                markRecovering();
                reloadStore(Long.MAX_VALUE);
                return;
            } else if (failure.silentVoters().isEmpty() && leader != null && leader.isElected()) {
                ShardLog log = loadedStore.getLog();
                if (failure.position() >= log.findSegmentBase(log.getEndPosition())) {
                    // Once the segment is sealed, a reload or a follower no longer needs the lost entry.
                    leader.rollSegment();
                } else if (hasApprovedLoss || recordedPosition.lossAcceptedEpoch() == shard.leaderEpoch()) {
                    LossAcceptance.trimLostEntries(leader, failure, acceptedSegmentsEndPosition);
                }
                return;
            }
        }
    }

    /** Passes {@code pressure} to the leader, which may be this replica. */
    public void reportPressure(MemoryPressure pressure) {
        if (leader != null) {
            leader.sealSegment(pressure.sealBase());
        } else if (session != null && !pressure.equals(MemoryPressure.NONE)) {
            session.reportPressure(pressure);
        }
    }

    private void promiseTerm(long term) {
        if (term > promisedTerm) {
            promisedTerm = term;
            closeSession();
            endTerm();
        }
    }

    private void startElection() {
        if (store != null
                && leader == null
                && !isHandingOver()
                && shard.leader().equals(node.getId())
                && shard.leaderIncarnation() == node.getIncarnation()
                && promisedTerm >>> ELECTION_COUNT_BITS == shard.leaderEpoch()) {
            closeSession();
            leader = new Leader(node, this, store, ++promisedTerm, failedSourceId);
            failedSourceId = null;
            leader.handleTick();
        }
    }

    /** The next election asks {@code sourceId} last. */
    void endTermAfterFailedCopy(String sourceId) {
        failedSourceId = sourceId;
        endTerm();
    }

    /** Stops leading. If this node is still appointed, the next tick starts another election. */
    void endTerm() {
        Leader ended = leader;
        leader = null;
        if (ended != null) {
            ended.close();
            notifyChange();
        }
    }

    /** Returns null if the replica cannot promise {@code term}. */
    @Nullable
    FollowerSession acceptFence(long term, PeerHandler handler, long sessionId) {
        ShardStore loadedStore = store;
        if (loadedStore == null || term < promisedTerm) {
            return null;
        }
        wakeUp();
        promiseTerm(term);
        closeSession();
        session = new FollowerSession(node, this, handler, sessionId);
        session.sendPromise(loadedStore);
        return session;
    }

    /** A leader has its own account. */
    void updateReceivedEntries() {
        receivedEntries.setUnsyncedBytes(
                store == null || leader != null ? 0 : store.getLog().getUnsyncedBytes());
    }

    ReceivedEntries getReceivedEntries() {
        return receivedEntries;
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    /** Rebuilds the store from the files, without the entries from {@code limit} on. */
    void reloadStore(long limit) {
        wakeUp();
        long acknowledgedPosition =
                store == null ? 0 : Math.min(limit, store.getLog().getSyncedPosition());
        unloadStore();
        LoadPermits permits = node.getLoadPermits();
        ShardLoader.PeerSource peers = (position, previousTerm, next, callback) -> {
            // The wait for a peer has no limit.
            permits.releasePermit(shard.id());
            tailRepair.fetchEntries(position, previousTerm, next, callback);
        };
        ShardLoader newLoader = new ShardLoader(node.getEnvironment(), files, memory, this, peers, loadedStore -> {
            permits.releasePermit(shard.id());
            loader = null;
            diskError = null;
            store = loadedStore;
            repairs = new RepairScheduler(node, this::getShard, files, loadedStore);
            if (loadedStore.getLog().getEndPosition() < acknowledgedPosition) {
                markRecovering();
            }
            long lastTerm = loadedStore.getState().getTerms().findLastTerm();
            promiseTerm(lastTerm);
            if (session != null) {
                session.sendPromise(loadedStore);
            }
            startElection();
            notifyChange();
        });
        loader = newLoader;
        files.drainMutations(() -> {
            if (loader == newLoader) {
                permits.acquirePermit(shard.id(), () -> newLoader.loadEntries(limit));
            }
        });
    }

    private void unloadStore() {
        endTerm();
        if (loader != null) {
            loader.cancelLoad();
            node.getLoadPermits().releasePermit(shard.id());
            loader = null;
        }
        tailRepair.close();
        if (repairs != null) {
            unloadedMissingBytes = repairs.getMissingBytes();
            repairs.close();
            repairs = null;
        }
        if (store != null) {
            unloadedCommittedPosition = findCommittedPosition();
            store.close();
            store = null;
        }
        updateReceivedEntries();
        unloadedNs = node.getNanoTime();
    }

    private void handleDiskError(IOException error) {
        if (diskError == null) {
            LOGGER.error(
                    "Disk error in shardId={}; retrying in {} ms: {}", shard.id(), RETRY_DELAY_MS, error.toString());
        }
        diskError = error.toString();
        markRecovering();
        unloadStore();
        notifyChange();
    }

    /** The caller then drains the files. */
    public void close() {
        handover.cancelHandover();
        closeSession();
        unloadStore();
    }

    /** The leader may count the session's promise as a healthy one, so the session ends. */
    private void markRecovering() {
        healthy = false;
        closeSession();
    }

    void markHealthy() {
        if (!healthy) {
            healthy = true;
            LOGGER.info("Replica of shardId={} has recovered", shard.id());
            notifyChange();
        }
    }

    @Override
    public void onSynced() {
        updateReceivedEntries();
        if (leader != null) {
            leader.handleSync();
        } else if (session != null && store != null) {
            session.acknowledgeSync(store);
        }
    }

    @Override
    public void onDamagedSegment(long base) {
        wakeUp();
        if (repairs != null) {
            repairs.requestRepair(base);
        }
    }

    @Override
    public void onGapRead() {
        if (repairs != null) {
            repairs.handleGapRead();
        }
    }

    /** Something has happened that the next ticks must follow up. */
    public void wakeUp() {
        wakeUpListener.run();
    }

    public void setWakeUpListener(Runnable listener) {
        wakeUpListener = listener;
    }

    /** Whether a tick has nothing to do but to check retention and to scrub. */
    public boolean isSettled() {
        if (store == null || repairs == null || !healthy || hasHungRead || isHandingOver() || !repairs.isIdle()) {
            return false;
        }
        return store.getLog().getUnsyncedBytes() == 0
                && (leader == null ? !shard.leader().equals(node.getId()) : leader.isSettled());
    }

    void notifyChange() {
        wakeUp();
        changeListener.run();
    }

    /** Whether the state or the committed fence differs from {@code report}, or a gap has appeared since. */
    public boolean hasChangedSince(@Nullable ShardReport report) {
        ShardStore servedStore = findServedStore();
        return report == null
                || report.state() != getState()
                || (report.progress().missingBytes() == 0 && getMissingBytes() > 0)
                || (servedStore != null
                        && report.fence() != servedStore.getIndex().getFence());
    }

    /** Whether this replica leads a majority, or receives from a leader that has committed an entry of its term. */
    public boolean hasServingLeader() {
        return (leader != null && leader.isResponsive())
                || (session != null
                        && session.isLeaderResponsive()
                        && findCommittedPosition().term() == promisedTerm);
    }

    /** Null unless this replica is the elected leader. */
    private @Nullable ShardStore findServedStore() {
        return leader != null && leader.isElected() ? leader.getStore() : null;
    }

    private ShardReport.State getState() {
        if (diskError != null) {
            return ShardReport.State.FAILED;
        } else if (!healthy) {
            return ShardReport.State.RECOVERING;
        }
        return findServedStore() != null ? ShardReport.State.LEADING : ShardReport.State.FOLLOWING;
    }

    public ShardReport createReport(@Nullable HandoverCost handoverCost) {
        long diskStalledMs = store == null
                ? node.getElapsedMs(unloadedNs)
                : TimeUnit.NANOSECONDS.toMillis(store.getLog().getWriteDurationNs());
        ShardStore servedStore = findServedStore();
        RecoveryWait wait = findRecoveryWait();
        return new ShardReport(
                shard.id(),
                promisedTerm >>> ELECTION_COUNT_BITS,
                getState(),
                Math.max(
                        diskStalledMs,
                        leader == null ? 0 : Math.max(leader.getStalledMs(), leader.getMajoritySilenceMs())),
                servedStore == null ? 0 : servedStore.getIndex().getFence(),
                servedStore == null ? 0 : servedStore.getState().getJob().findEndWatermark(),
                store == null ? 0 : store.getState().getLogStart().bounds().findMaxTimestampMs(),
                getSizeBytes(),
                createProgress(),
                new RecoveryReport(
                        findCommittedPosition(),
                        wait == null ? RecoveryReport.Wait.NONE : wait.kind(),
                        wait == null ? 0 : wait.lostBytes()),
                diskError == null && wait != null ? wait.description() : describeProblem(diskStalledMs),
                store == null
                                || shard.kind() != TopicKind.OUTPUT
                                || !node.getTopology().supportsVersion(VersionRange.VERSION_8)
                        ? null
                        : store.getState()
                                .getPartitions()
                                .mapMaxTimestampsMs(
                                        store.getState().getLogStart().bounds()),
                handoverCost);
    }

    private @Nullable RecoveryWait findRecoveryWait() {
        // A recovering leader reports its wait at once, since the operator's approval applies only to a waiting shard.
        RecoveryWait electionWait = leader == null ? null : leader.findRecoveryWait(healthy ? REPORTED_STALL_MS : 0);
        if (electionWait != null) {
            return electionWait;
        }
        return repairs == null ? tailRepair.findWait() : repairs.findWait();
    }

    private ReplicaProgress createProgress() {
        return new ReplicaProgress(
                store == null ? 0 : store.getLog().getSyncedPosition(),
                getMissingBytes(),
                leader == null ? List.of() : leader.listInSyncReplicas(),
                leader == null ? ReplicaProgress.NO_VERSION : leader.getCommittedReplicaSetVersion());
    }

    /** It outlasts the store, so that the coordinators still record what was committed just before a disk error. */
    LogPosition findCommittedPosition() {
        if (store == null) {
            return unloadedCommittedPosition;
        }
        long position = store.getCommitPosition();
        LogPosition committed = new LogPosition(store.getState().getTerms().findTermAt(position - 1), position);
        return committed.compareTo(unloadedCommittedPosition) > 0 ? committed : unloadedCommittedPosition;
    }

    private @Nullable String describeProblem(long diskStalledMs) {
        if (diskError != null) {
            return diskError;
        } else if (store == null) {
            return "loading from disk";
        } else if (diskStalledMs >= REPORTED_STALL_MS) {
            return "a disk write has not finished";
        } else if (hasHungRead) {
            return "a disk read has not finished";
        } else if (leader != null && leader.getStalledMs() >= REPORTED_STALL_MS) {
            return leader.describeWait();
        } else if (!healthy) {
            long commitPosition = session == null ? 0 : session.getCommitPosition();
            long missingBytes = commitPosition - store.getLog().getSyncedPosition();
            return missingBytes > 0 ? "copying " + missingBytes + " bytes from the leader" : "waiting for a quorum";
        }
        if (store.getState().getJob().isDataLost()) {
            return "committed epochs are lost";
        }
        String structure = findFullStructure();
        if (structure != null) {
            return ShardReport.LACK_OF_MEMORY_PREFIX + structure;
        }
        return getMissingBytes() > 0 ? "copying " + getMissingBytes() + " bytes of sealed segments" : null;
    }

    /** See {@link ShardStore#findFullStructure}. The result outlasts its cause, since a pool at its limit is full only at times. */
    public @Nullable String findFullStructure() {
        String structure = store == null ? null : store.findFullStructure(shard.kind() == TopicKind.INPUT);
        if (structure != null || node.getElapsedMs(fullStructureNs) >= FULL_STRUCTURE_TIMEOUT_MS) {
            fullStructure = structure;
            fullStructureNs = node.getNanoTime();
        }
        return fullStructure;
    }

    /** Takes effect at the next segment. */
    public void setSegmentBytes(long segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    long getSegmentBytes() {
        return segmentBytes;
    }

    public long getSizeBytes() {
        return Math.max(
                0, (store == null ? files.getSizeBytes() : store.getLog().getSizeBytes()) - files.getSavedBytes());
    }

    /** The bytes of retained, committed entries that the replica lacks or cannot read. It votes and acknowledges without them. */
    public long getMissingBytes() {
        long missingBytes = repairs == null ? unloadedMissingBytes : repairs.getMissingBytes();
        return hasHungRead && store != null
                ? Math.max(missingBytes, store.getLog().getSizeBytes())
                : missingBytes;
    }

    /** Whether the replica loads its files, or copies entries that were committed without it. */
    public boolean isCatchingUp() {
        return store == null || !healthy || getMissingBytes() > 0;
    }

    ShardFiles getFiles() {
        return files;
    }

    public ShardInfo getShard() {
        return shard;
    }

    /** Null while the replica is loading or failed. */
    public @Nullable ShardStore getStore() {
        return store;
    }

    public @Nullable Leader getLeader() {
        return leader;
    }

    boolean isHealthy() {
        return healthy;
    }
}
