package dev.gangway.log.replication;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.MemoryLimits;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ReplicaProgress;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.log.LogPosition;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leads one shard for one term. Transitions: FENCING to ADOPTING to STARTING to ELECTED, ADOPTING being optional, and
 * each of them to CLOSED.
 *
 * <ol>
 *   <li>Fence a {@link Quorum}.
 *   <li>Adopt the most complete of its logs, unless {@link LossCheck} finds that it may lack committed entries.
 *   <li>Append an entry of the own term. Nothing is committed before it is.
 *   <li>Write each entry locally and to the followers at the same time, and commit what a quorum has synced.
 * </ol>
 */
public final class Leader {
    private static final long MAX_UNCOMMITTED_BYTES = 64 << 20;

    /** Above this total, the shards of a node share one {@link #MAX_UNCOMMITTED_BYTES}, so those that commit continue. */
    private static final long MAX_NODE_UNCOMMITTED_BYTES = 128 << 20;

    /** After this time without a majority, clients are refused so that they look for another leader. */
    static final long QUORUM_TIMEOUT_MS = 2_000;

    /** The head start of the other replicas over one whose log the previous election could not copy. */
    private static final long FAILED_SOURCE_DELAY_MS = 500;

    /** The longest wait for a flush of a client that may be unable to send meanwhile. A longer one is no stall. */
    public static final long MAX_BLOCKING_WAIT_NS = 10_000_000;

    private enum Phase {
        FENCING,
        ADOPTING,
        STARTING,
        ELECTED,
        CLOSED
    }

    /** Told once whether the awaited entries were committed. If not, the term has ended, and they may still commit. */
    public interface CommitCallback {
        void onResult(boolean committed);
    }

    private static final class CommitWaiter {
        final long position;
        final CommitCallback callback;
        long sinceNs;

        CommitWaiter(long position, long sinceNs, CommitCallback callback) {
            this.position = position;
            this.sinceNs = sinceNs;
            this.callback = callback;
        }
    }

    private final LocalNode node;
    private final Replica replica;
    private final ShardStore store;
    private final long term;
    private final long createdNs;
    private final @Nullable String failedSourceId;
    private final List<FollowerLink> links = new ArrayList<>();
    private final Deque<CommitWaiter> waiters = new ArrayDeque<>();
    private final ClientReads clientReads = new ClientReads();
    private final FlushScheduler flushes;
    private final LagTracker ownLag;
    private final MemoryLimits memoryLimits;
    private final ByteBudget.Account unsyncedAccount;
    private Runnable flushListener = () -> {};
    private BooleanSupplier flushDeferral = () -> false;

    /** When the oldest deferred flush was due. */
    private OptionalLong flushDueNs = OptionalLong.empty();

    private long lastSyncNs;
    private Phase phase = Phase.FENCING;
    private @Nullable LogAdoption adoption;
    private @Nullable RecoveryWait loss;
    private long termStartPosition;
    private long replicaSetVersion;

    /** The end of the first entry that was appended with the voters of {@link #replicaSetVersion}. */
    private long replicaSetPosition;

    private long commitPosition;
    private long rollPosition;

    Leader(LocalNode node, Replica replica, ShardStore store, long term, @Nullable String failedSourceId) {
        this.failedSourceId = failedSourceId;
        this.node = node;
        this.replica = replica;
        this.store = store;
        this.term = term;
        createdNs = node.getNanoTime();
        flushes = new FlushScheduler(node.getLoop(), this::flushUnlessDeferred);
        ownLag = new LagTracker(createdNs);
        memoryLimits = new MemoryLimits(store.getMemory(), node::getNanoTime);
        unsyncedAccount = node.getBudgets().getUnsyncedEntries().openAccount();
        node.getLeaders().add(this);
        applyReplicaSet();
    }

    /** Follows a change of the shard's voters or learners, without ending the term. */
    void applyReplicaSet() {
        List<String> newPeerIds = new ArrayList<>(node.findPeerIds(getShard()));
        for (FollowerLink link : List.copyOf(links)) {
            if (!newPeerIds.remove(link.getPeerId())) {
                links.remove(link);
                link.close();
            }
        }
        newPeerIds.forEach(peerId -> links.add(new FollowerLink(node, this, store, peerId)));
        if (replicaSetVersion != getShard().replicaSetVersion()) {
            replicaSetVersion = getShard().replicaSetVersion();
            if (phase == Phase.STARTING || phase == Phase.ELECTED) {
                replicaSetPosition = appendEntry(allocateEntry(EntryType.CLOCK, 0));
            }
        }
    }

    void handleTick() {
        for (FollowerLink link : links) {
            if (!isDeferred(link)) {
                link.handleTick();
            }
        }
        if (adoption != null) {
            adoption.handleTick();
        }
        checkElection();
        advanceCommit();
        ownLag.recordPositions(store.getLog().getSyncedPosition(), commitPosition, node.getNanoTime());
    }

    /** Any quorum is safe, and one without that replica may need no copy. */
    private boolean isDeferred(FollowerLink link) {
        return phase == Phase.FENCING
                && link.getPeerId().equals(failedSourceId)
                && node.getElapsedMs(createdNs) < FAILED_SOURCE_DELAY_MS;
    }

    void handlePromise(FollowerLink link) {
        if (phase == Phase.STARTING || phase == Phase.ELECTED) {
            link.alignFollower();
        } else {
            checkElection();
        }
    }

    void handleSync() {
        lastSyncNs = node.getNanoTime();
        unsyncedAccount.setHeldBytes(store.getLog().getUnsyncedBytes());
        if (adoption != null) {
            adoption.continueCopy();
        } else {
            advanceCommit();
        }
    }

    private void checkElection() {
        loss = null;
        if (phase != Phase.FENCING || !Quorum.canElect(getShard(), collectVoters())) {
            return;
        }
        LogSummary ownLog = LogSummary.summarizeStore(store);
        LogSummary bestLog = ownLog;
        String bestPeerId = null;
        Map<String, LogSummary> logsByNodeId = new HashMap<>(Map.of(node.getId(), ownLog));
        for (FollowerLink link : links) {
            LogSummary promisedLog = link.getPromisedLog();
            if (promisedLog != null) {
                logsByNodeId.put(link.getPeerId(), promisedLog);
            }
            if (promisedLog != null && LogSummary.BY_COMPLETENESS.compare(promisedLog, bestLog) > 0) {
                bestLog = promisedLog;
                bestPeerId = link.getPeerId();
            }
        }
        loss = LossCheck.findLoss(getShard(), replica.getRecordedPosition(), collectVoters(), logsByNodeId, bestLog);
        if (loss != null) {
            return;
        }
        if (ownLog.needsTruncation(bestLog)) {
            replica.reloadStore(ownLog.findRetainedEnd(bestLog));
        } else if (bestPeerId == null) {
            loss = LossCheck.findLostInput(replica.getReadOffsets(), store);
            if (loss == null) {
                startTerm();
            }
        } else {
            adoptLog(bestPeerId, bestLog);
        }
    }

    private void adoptLog(String peerId, LogSummary source) {
        phase = Phase.ADOPTING;
        adoption = new LogAdoption(
                store,
                source,
                new EntryFetcher(node, getShard().id(), peerId),
                node.getBudgets().getPeerBudgets(peerId).adoptions(),
                new LogAdoption.Listener() {
                    @Override
                    public void onAdopted() {
                        closeAdoption();
                        if (LossCheck.findLostInput(replica.getReadOffsets(), store) == null) {
                            startTerm();
                        } else {
                            // The next election finds this log the most complete one, and reports the loss.
                            replica.endTerm();
                        }
                    }

                    @Override
                    public void onAdoptionFailed() {
                        replica.endTermAfterFailedCopy(peerId);
                    }
                });
        adoption.continueCopy();
    }

    private void closeAdoption() {
        if (adoption != null) {
            adoption.close();
            adoption = null;
        }
    }

    private void startTerm() {
        phase = Phase.STARTING;
        ShardLog log = store.getLog();
        long previousTerm = store.getState().getTerms().findLastTerm();
        ByteBuf entry = allocateEntry(EntryType.CLOCK, Long.BYTES).writeLong(log.isEmpty() ? term : previousTerm);
        if (log.isEmpty()) {
            rollSegment();
        } else {
            rollPosition = log.findSegmentBase(log.getEndPosition()) + replica.getSegmentBytes();
        }
        termStartPosition = appendEntry(entry);
        links.forEach(FollowerLink::alignFollower);
    }

    long appendJoin(long incarnation) {
        return appendEntry(allocateEntry(EntryType.JOIN, Long.BYTES).writeLong(incarnation));
    }

    public ByteBuf allocateEntry(EntryType type, int bodyBytes) {
        return Entries.allocateEntry(node.getAllocator(), type, bodyBytes);
    }

    /** Appends and flushes an entry that leaves the shard's clock as it is. */
    public long appendEntry(ByteBuf entry) {
        return appendEntry(entry, store.getState().getClockMs(), 0);
    }

    /** Starts a new segment on every replica. */
    public void rollSegment() {
        ByteBuf entry = allocateEntry(EntryType.SEGMENT_START, 4096);
        store.getState().writeSnapshot(entry);
        rollPosition = appendEntry(entry) + replica.getSegmentBytes();
    }

    /** Starts a new segment if the one at {@code base} is still the last, so that the replicas can free its batch index. */
    void sealSegment(long base) {
        ShardLog log = store.getLog();
        if (isElected() && !replica.isHandingOver() && log.findSegmentBase(log.getEndPosition()) == base) {
            rollSegment();
        }
    }

    /** Takes ownership of {@code entry}, flushes it within {@code maxFlushDelayNs}, and returns its end position. */
    public long appendEntry(ByteBuf entry, long clockMs, long maxFlushDelayNs) {
        if (phase != Phase.STARTING && phase != Phase.ELECTED) {
            throw new IllegalStateException(
                    "cannot append to shardId=" + getShard().id() + " in phase=" + phase);
        }
        Entries.sealEntry(entry, store.getLog().getEndPosition(), term, clockMs);
        store.appendEntries(entry);
        unsyncedAccount.setHeldBytes(store.getLog().getUnsyncedBytes());
        flushes.scheduleFlush(hasUnflushedChunk() ? 0 : maxFlushDelayNs);
        return store.getLog().getEndPosition();
    }

    /** A full chunk gains nothing from waiting, and a backlog's writers wait for its commit. */
    public boolean hasUnflushedChunk() {
        return store.getLog().getEndPosition() - store.getLog().getFlushedPosition() >= FollowerLink.CHUNK_BYTES;
    }

    /** When this replica's latest sync ended. */
    public long getLastSyncNs() {
        return lastSyncNs;
    }

    /** Flushes the entries that were appended so far, after the current task. */
    public void requestFlush() {
        if (store.getLog().getFlushedPosition() < store.getLog().getEndPosition()) {
            flushes.scheduleFlush(0);
        }
    }

    /** {@code listener} runs with each flush. */
    public void setFlushListener(Runnable listener) {
        flushListener = listener;
    }

    /** A flush that is due is omitted if {@code deferral} returns true, until the next append or {@link #requestFlush}. */
    public void setFlushDeferral(BooleanSupplier deferral) {
        flushDeferral = deferral;
    }

    private void flushUnlessDeferred() {
        if (!flushDeferral.getAsBoolean()) {
            flushEntries();
        } else if (flushDueNs.isEmpty()
                && store.getLog().getFlushedPosition() < store.getLog().getEndPosition()) {
            flushDueNs = OptionalLong.of(node.getNanoTime());
        }
    }

    void flushEntries() {
        if (phase == Phase.CLOSED) {
            return;
        }
        TraceEvents.GroupCommit event = new TraceEvents.GroupCommit();
        event.begin();
        event.shardId = getShard().id();
        event.kind = getShard().kind().name();
        event.byteCount = store.getLog().getEndPosition() - store.getLog().getFlushedPosition();
        // A deferral counts as a stall.
        long earliestStartNs = flushDueNs.orElse(node.getNanoTime()) - MAX_BLOCKING_WAIT_NS;
        flushDueNs = OptionalLong.empty();
        for (Iterator<CommitWaiter> newestFirst = waiters.descendingIterator(); newestFirst.hasNext(); ) {
            CommitWaiter waiter = newestFirst.next();
            if (waiter.position <= store.getLog().getFlushedPosition()) {
                break;
            }
            event.oldestEntryWaitUs = (node.getNanoTime() - waiter.sinceNs) / 1_000;
            waiter.sinceNs += Math.max(0, earliestStartNs - waiter.sinceNs);
        }
        wakeReplica();
        ownLag.recordPositions(store.getLog().getSyncedPosition(), commitPosition, node.getNanoTime());
        flushListener.run();
        store.getLog().flushEntries();
        // The oldest waiter measures how long replication has stalled.
        long endPosition = store.getLog().getEndPosition();
        awaitCommit(committed -> {
            event.syncedLocally = store.getLog().getSyncedPosition() >= endPosition;
            event.commit();
        });
        links.forEach(FollowerLink::streamEntries);
        if (store.getLog().getEndPosition() >= rollPosition) {
            // A new segment takes a write of its own on every replica, so it starts between two groups.
            rollSegment();
        }
    }

    /** Waits for every entry appended so far. Callbacks run in order, possibly inside the call. */
    public void awaitCommit(CommitCallback callback) {
        long position = store.getLog().getEndPosition();
        if (phase == Phase.CLOSED || (position <= commitPosition && waiters.isEmpty())) {
            callback.onResult(phase != Phase.CLOSED);
        } else {
            waiters.add(new CommitWaiter(position, node.getNanoTime(), callback));
        }
    }

    /** Proves, by committing an entry, that no later leader had committed anything when this call began. */
    public void confirmLeadership(CommitCallback callback) {
        if (phase == Phase.ELECTED) {
            appendEntry(allocateEntry(EntryType.CLOCK, 0));
        }
        awaitCommit(callback);
    }

    void advanceCommit() {
        if (phase != Phase.STARTING && phase != Phase.ELECTED) {
            return;
        }
        long position = Quorum.findSyncedPosition(getShard(), collectVoters());
        if (position > commitPosition && position >= termStartPosition) {
            commitPosition = position;
            store.commitThrough(position);
            phase = Phase.ELECTED;
            while (!waiters.isEmpty() && waiters.getFirst().position <= position) {
                waiters.removeFirst().callback.onResult(true);
            }
            replica.notifyChange();
        }
        if (phase == Phase.ELECTED && store.getLog().getSyncedPosition() >= termStartPosition) {
            replica.markHealthy();
        }
    }

    private List<Quorum.Voter> collectVoters() {
        List<Quorum.Voter> voters = new ArrayList<>(links.size() + 1);
        voters.add(new Quorum.Voter(
                node.getId(), replica.isHealthy(), store.getLog().getSyncedPosition()));
        for (FollowerLink link : links) {
            Quorum.Voter voter = link.getVoter();
            if (voter != null && isVoter(link)) {
                voters.add(voter);
            }
        }
        return voters;
    }

    private boolean isVoter(FollowerLink link) {
        return getShard().replicas().contains(link.getPeerId());
    }

    /** The voters and learners that have recently synced everything committed, this replica included. */
    List<String> listInSyncReplicas() {
        List<String> nodeIds = new ArrayList<>();
        if (replica.isHealthy() && (store.getLog().getUnsyncedBytes() == 0 || ownLag.isInSync(node.getNanoTime()))) {
            nodeIds.add(node.getId());
        }
        links.stream().filter(FollowerLink::isInSync).forEach(link -> nodeIds.add(link.getPeerId()));
        return nodeIds;
    }

    long getCommittedReplicaSetVersion() {
        return isElected() && commitPosition >= replicaSetPosition ? replicaSetVersion : ReplicaProgress.NO_VERSION;
    }

    void close() {
        phase = Phase.CLOSED;
        node.getLeaders().remove(this);
        store.getMemory().clearTermAccounts();
        unsyncedAccount.setHeldBytes(0);
        store.getLog().flushEntries();
        closeAdoption();
        links.forEach(FollowerLink::close);
        while (!waiters.isEmpty()) {
            waiters.removeFirst().callback.onResult(false);
        }
        clientReads.failReads();
    }

    /** Whether the index shows every entry that any earlier leader has committed. */
    public boolean isElected() {
        return phase == Phase.ELECTED;
    }

    /** Whether the leader is elected, receives from a majority and commits. */
    public boolean isResponsive() {
        return isElected() && getMajoritySilenceMs() == 0 && getStalledMs() < QUORUM_TIMEOUT_MS;
    }

    /** How long no majority has answered; 0 until that reaches {@link #QUORUM_TIMEOUT_MS}. */
    long getMajoritySilenceMs() {
        int responsiveCount = 1;
        long shortestSilenceMs = Long.MAX_VALUE;
        for (FollowerLink link : links) {
            if (isVoter(link) && link.getSilenceMs() < QUORUM_TIMEOUT_MS) {
                responsiveCount++;
            } else if (isVoter(link)) {
                shortestSilenceMs = Math.min(shortestSilenceMs, link.getSilenceMs());
            }
        }
        return responsiveCount >= getShard().countMajority() ? 0 : shortestSilenceMs;
    }

    /** Whether the entries that only memory holds are within their limit. */
    public boolean hasCapacity() {
        if (node.getBudgets().getUnsyncedEntries().isExhausted()) {
            return false;
        }
        long byteCount = getUncommittedBytes();
        List<Leader> leaders = node.getLeaders();
        return byteCount * leaders.size() < MAX_UNCOMMITTED_BYTES
                || (byteCount < MAX_UNCOMMITTED_BYTES
                        && leaders.stream()
                                        .mapToLong(Leader::getUncommittedBytes)
                                        .sum()
                                < MAX_NODE_UNCOMMITTED_BYTES);
    }

    /** Includes the unsynced ones. Before the election has ended, the commit position is unknown. */
    private long getUncommittedBytes() {
        ShardLog log = store.getLog();
        return isElected() ? log.getEndPosition() - Math.min(commitPosition, log.getSyncedPosition()) : 0;
    }

    /** How long the election, or the oldest uncommitted entry, has waited. */
    public long getStalledMs() {
        if (!isElected()) {
            return node.getElapsedMs(createdNs);
        }
        return waiters.isEmpty() ? 0 : node.getElapsedMs(waiters.getFirst().sinceNs);
    }

    /** Null unless the election waits for lost entries, or has waited {@code minStalledMs} for replicas. */
    @Nullable
    RecoveryWait findRecoveryWait(long minStalledMs) {
        boolean lacksQuorum = phase == Phase.FENCING
                && getStalledMs() >= minStalledMs
                && !Quorum.canElect(getShard(), collectVoters());
        return lacksQuorum ? new RecoveryWait(RecoveryReport.Wait.REPLICAS, 0, describeWait()) : loss;
    }

    /** What a stalled leader waits for. */
    String describeWait() {
        List<Quorum.Voter> voters = collectVoters();
        if (loss != null) {
            return loss.description();
        } else if (phase == Phase.ADOPTING) {
            return "copying the most complete log";
        } else if (Quorum.canElect(getShard(), voters)) {
            return "waiting for a quorum to sync";
        }
        return "no majority of healthy replicas; waiting for "
                + String.join(", ", new TreeSet<>(Quorum.findMissingReplicas(getShard(), voters)));
    }

    /** Lets the replica's next report name the structure that is full now. */
    public void recordMemoryRefusal() {
        if (replica.findFullStructure() != null) {
            wakeReplica();
        }
    }

    public MemoryLimits getMemoryLimits() {
        return memoryLimits;
    }

    public ClientReads getClientReads() {
        return clientReads;
    }

    public ShardStore getStore() {
        return store;
    }

    /** The least offset of a new record. A reader may still be at any offset below it. */
    public long getOffsetFloor() {
        return replica.getRecordedPosition().offsetFloor();
    }

    boolean isSettled() {
        return isElected() && waiters.isEmpty() && links.stream().allMatch(FollowerLink::isSettled);
    }

    void wakeReplica() {
        replica.wakeUp();
    }

    ShardInfo getShard() {
        return replica.getShard();
    }

    long getTerm() {
        return term;
    }

    /** Before the election ends, what earlier leaders committed, so that a copying follower can seal its indexes. */
    long getCommitPosition() {
        return store.getCommitPosition();
    }

    public LogPosition findCommittedPosition() {
        return replica.findCommittedPosition();
    }
}
