package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a voter does beyond Raft: the leader admits new incarnations and hands over or steps down when it cannot
 * commit, and a follower shortens the failover after the leader's process has ended. None of it affects safety.
 *
 * <p>Thread ownership: the supervisor's thread.
 */
final class VoterMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(VoterMaintenance.class);

    /** A leader with a hung disk still sends heartbeats, so no follower replaces it. */
    private static final long COMMIT_STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /**
     * Ratis applies its staging timeout only while nothing commits. Under load, the admission of an incarnation that
     * has ended therefore blocks every other, until the leader steps down.
     */
    private static final long ADMISSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /**
     * Ratis checks a leader's majority only after an election timeout without any proposal. Under load, a leader
     * without one therefore stays leader, and restarted replicas wait for it instead of founding a new group.
     */
    private static final long LOST_MAJORITY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long STORAGE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_HEALTHY_LAG_ENTRIES = 1000;
    private static final Comparator<ReplicaStatus> BY_COMPLETENESS =
            Comparator.comparing(ReplicaStatus::position).thenComparing(ReplicaStatus::peerId);

    private final Incarnation incarnation;
    private final PeerStatusPoller monitor;
    private final Set<String> interruptedNodeIds = new HashSet<>();
    private CompletableFuture<?> pendingChange = CompletableFuture.completedFuture(null);
    private Future<Boolean> storageTask = CompletableFuture.completedFuture(true);
    private long lastChangeNs = System.nanoTime() - RETRY_DELAY_NS;
    private long lastStorageNs = System.nanoTime();
    private int admissionCount;
    private @Nullable String lastCandidate;
    private @Nullable Long leaderClosedNs;
    private boolean electionStarted;

    VoterMaintenance(Incarnation incarnation, PeerStatusPoller monitor) {
        this.incarnation = incarnation;
        this.monitor = monitor;
    }

    void runMaintenance(ReplicaStatus self) throws IOException {
        reconnectReturnedPeers();
        maintainStorage(self);
        if (self.role() != ReplicaStatus.Role.LEADER) {
            replaceClosedLeader(self);
            return;
        }
        long stallNs = incarnation.maintainSession();
        if (stallNs > LOST_MAJORITY_TIMEOUT_NS && !hasHealthyMajority(self)) {
            stepDownWithoutMajority();
        } else if (stallNs > COMMIT_STALL_TIMEOUT_NS || self.waitReason() != null) {
            transferLeadership(self);
        } else {
            admitIncarnation(self);
        }
    }

    private boolean hasHealthyMajority(ReplicaStatus self) {
        return 2 * (1 + findHealthyPeers(self).size()) > incarnation.getVoters().size();
    }

    /** Does not wait for {@code pendingChange}, which cannot commit either. */
    private void stepDownWithoutMajority() throws IOException {
        if (System.nanoTime() - lastChangeNs >= RETRY_DELAY_NS) {
            LOG.info("Stepping down, because nothing commits and no majority of the voters responds");
            trackChange(incarnation.transferLeadership(null));
        }
    }

    private void maintainStorage(ReplicaStatus self) throws IOException {
        if (System.nanoTime() - lastStorageNs >= STORAGE_INTERVAL_NS) {
            lastStorageNs = System.nanoTime();
            startStorageTask(self.role() == ReplicaStatus.Role.LEADER
                    && findRespondingMembers(self).count()
                            > findHealthyPeers(self).size());
        }
    }

    /** Uses a thread of its own, because the supervisor's must still replace a leader whose disk hangs. */
    private void startStorageTask(boolean repairsSnapshot) throws IOException {
        if (!waitForStorageTask(0)) {
            return;
        }
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            incarnation.syncCommitRecord();
            if (repairsSnapshot) {
                incarnation.repairSnapshot();
            }
            return true;
        });
        storageTask = task;
        Thread thread = new Thread(task, "consensus-storage");
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns whether the task has completed, and throws its failure. */
    private boolean waitForStorageTask(long timeoutNs) throws IOException {
        try {
            return storageTask.get(timeoutNs, TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    /** Returns the other voters that respond, have caught up and store their entries. */
    List<ReplicaStatus> findHealthyPeers(ReplicaStatus self) {
        List<String> voters = incarnation.getVoters();
        return findRespondingMembers(self)
                .map(PeerObservation::status)
                .filter(peer -> peer.role() != ReplicaStatus.Role.RECOVERING && voters.contains(peer.peerId()))
                .filter(peer -> peer.waitReason() == null)
                .filter(peer -> self.position().index() - peer.position().index() <= MAX_HEALTHY_LAG_ENTRIES)
                .toList();
    }

    /** Selects the next healthy peer in the cyclic order of node ids, so that repeated transfers reach every replica. */
    void transferLeadership(ReplicaStatus self) throws IOException {
        Optional<ReplicaStatus> successor = findHealthyPeers(self).stream()
                .min(Comparator.comparing(
                                (ReplicaStatus peer) -> peer.findNodeId().compareTo(self.findNodeId()) < 0)
                        .thenComparing(ReplicaStatus::findNodeId));
        if (self.role() == ReplicaStatus.Role.LEADER && successor.isPresent() && mayStartChange()) {
            LOG.info("Transferring leadership to {}", successor.get().findNodeId());
            trackChange(incarnation.transferLeadership(successor.get().peerId()));
        }
    }

    /** After a partition, Ratis's connection would wait for TCP's next retransmission, up to as long again. */
    private void reconnectReturnedPeers() {
        for (PeerObservation peer : monitor.getObservations()) {
            if (peer.link() != PeerObservation.Link.RESPONDING) {
                interruptedNodeIds.add(peer.status().findNodeId());
            } else if (interruptedNodeIds.remove(peer.status().findNodeId())) {
                incarnation.reconnectPeer(peer.status().peerId());
            }
        }
    }

    private void admitIncarnation(ReplicaStatus self) throws IOException {
        List<String> voters = incarnation.getVoters();
        List<String> candidates = findRespondingMembers(self)
                .map(peer -> peer.status().peerId())
                .filter(peerId -> !voters.contains(peerId))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        if (mayStartChange()) {
            waitForStorageTask(RETRY_DELAY_NS);
            startStorageTask(true);
            waitForStorageTask(RETRY_DELAY_NS);
            // Rotates, so that a candidate that cannot catch up does not block another.
            lastCandidate = candidates.get(Math.floorMod(admissionCount++, candidates.size()));
            trackChange(incarnation.replaceVoter(lastCandidate));
        } else if (!candidates.contains(lastCandidate) && System.nanoTime() - lastChangeNs > ADMISSION_TIMEOUT_NS) {
            LOG.info("Stepping down to cancel the admission of {}, which no longer responds", lastCandidate);
            trackChange(incarnation.transferLeadership(null));
        }
    }

    private boolean mayStartChange() {
        return pendingChange.isDone() && System.nanoTime() - lastChangeNs >= RETRY_DELAY_NS;
    }

    private void trackChange(CompletableFuture<RaftClientReply> change) {
        pendingChange = change;
        lastChangeNs = System.nanoTime();
    }

    /** Only the voter with the most complete log starts an election, since two at once would split the vote. */
    private void replaceClosedLeader(ReplicaStatus self) throws IOException {
        String leaderPeerId = incarnation.getLeaderPeerId();
        boolean leaderClosed = monitor.getObservations().stream()
                .anyMatch(peer ->
                        peer.status().peerId().equals(leaderPeerId) && peer.link() == PeerObservation.Link.CLOSED);
        if (leaderPeerId == null || !leaderClosed) {
            leaderClosedNs = null;
            electionStarted = false;
            return;
        }
        if (leaderClosedNs == null) {
            leaderClosedNs = System.nanoTime();
            monitor.pollPeers();
        }
        long closedNs = leaderClosedNs;
        List<PeerObservation> others = findRespondingMembers(self)
                .filter(peer -> peer.status().role() == ReplicaStatus.Role.VOTER)
                .toList();
        boolean mostComplete = others.stream()
                .allMatch(peer ->
                        peer.lastRequestNs() - closedNs >= 0 && BY_COMPLETENESS.compare(self, peer.status()) > 0);
        if (!electionStarted && !others.isEmpty() && mostComplete) {
            electionStarted = true;
            LOG.info("Starting an election, because the connection to {} is closed", PeerIds.getNodeId(leaderPeerId));
            incarnation.startElection(leaderPeerId);
        }
    }

    private Stream<PeerObservation> findRespondingMembers(ReplicaStatus self) {
        return monitor.getObservations().stream()
                .filter(peer -> peer.link() == PeerObservation.Link.RESPONDING)
                .filter(peer -> Objects.equals(peer.status().group(), self.group()));
    }
}
