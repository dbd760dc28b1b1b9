package dev.gangway.coordinator.consensus;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Incarnation} after another, and carries out the decisions of {@link RecoveryPolicy} on its own
 * thread.
 */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final long POLL_INTERVAL_MS = 100;

    /** An approval that has not taken effect by then must not apply to a later, unrelated outage. */
    private static final long APPROVAL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private final ConsensusConfig config;
    private final ReplicaDirectory store;
    private final StateMachineRelay relay;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, task -> new Thread(task, "consensus-supervisor"), new ThreadPoolExecutor.DiscardPolicy());
    private final PeerStatusPoller monitor;
    private final Set<DataLossApproval> approvals = new CopyOnWriteArraySet<>();
    private final RestartBackoff backoff = new RestartBackoff();
    private long approvalNs;
    private @Nullable Running running;
    private ReplicaStatus.Role role = ReplicaStatus.Role.RECOVERING;
    private volatile @Nullable String recoveryStatus = "starting";
    private volatile List<String> healthyReplicas = List.of();

    private record Running(
            Incarnation incarnation, RecoveryPolicy policy, LogRecovery recovery, VoterMaintenance maintenance) {}

    /** Binds the consensus port. */
    ReplicaSupervisor(ConsensusConfig config, ReplicaDirectory store, StateMachineRelay relay) throws IOException {
        this.config = config;
        this.store = store;
        this.relay = relay;
        Incarnation first = new Incarnation(config, store, relay, approvals);
        monitor = new PeerStatusPoller(config, thread, this::superviseReplica);
        running = superviseIncarnation(first);
        var unused = thread.scheduleWithFixedDelay(
                () -> {
                    monitor.pollPeersIfDue(role);
                    superviseReplica();
                },
                0,
                POLL_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    }

    private Running superviseIncarnation(Incarnation incarnation) {
        return new Running(
                incarnation,
                new RecoveryPolicy(config),
                new LogRecovery(config, incarnation, monitor),
                new VoterMaintenance(incarnation, monitor));
    }

    private void superviseReplica() {
        if (thread.isShutdown()) {
            return;
        }
        try {
            if (running == null && backoff.isRestartDue(System.nanoTime(), hasLeadingPeer())) {
                monitor.resetObservations();
                Incarnation next = new Incarnation(config, store, relay, approvals);
                running = superviseIncarnation(next);
            }
            if (running != null) {
                advanceIncarnation(running);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("The metadata replica failed", e);
            retireIncarnation("restarting the replica after an error: " + e);
            backoff.recordFailure(System.nanoTime());
        }
    }

    private void advanceIncarnation(Running current) throws IOException {
        Incarnation incarnation = current.incarnation();
        Throwable logFailure = incarnation.getLogFailure();
        if (logFailure != null) {
            throw new IOException("cannot write the log in " + config.dataDirectory() + ": " + logFailure, logFailure);
        }
        if (incarnation.hasFailed()) {
            throw new IOException("the Raft server has closed itself; check the disk of " + config.dataDirectory());
        }
        if (hasLeader(incarnation) || System.nanoTime() - approvalNs > APPROVAL_TIMEOUT_NS) {
            approvals.clear();
        }
        incarnation.requestSnapshotIfDue();
        ReplicaStatus self = incarnation.getStatus();
        role = self.role();
        RecoveryPolicy.Decision decision = current.policy()
                .decideRecovery(self, incarnation.getVoters(), monitor.getObservations(), System.nanoTime());
        if (decision instanceof RecoveryPolicy.Decision.Retire retire) {
            retireIncarnation("restarting the replica, because " + retire.reason());
        } else if (decision instanceof RecoveryPolicy.Decision.Join join) {
            incarnation.joinGroup(join.group());
        } else if (decision instanceof RecoveryPolicy.Decision.AcceptBootstrap accept) {
            incarnation.acceptBootstrap(accept.group(), monitor, accept.sourceNodeId());
        } else if (decision instanceof RecoveryPolicy.Decision.Found found) {
            current.recovery().foundGroup(found);
            String waitReason = incarnation.getStatus().waitReason();
            if (waitReason != null) {
                publishRecoveryStatus(waitReason);
            }
        } else if (self.role() == ReplicaStatus.Role.RECOVERING) {
            publishRecoveryStatus(((RecoveryPolicy.Decision.Wait) decision).reason() + describeMismatchedPeers());
        } else {
            actAsVoter(current, self);
        }
    }

    private String describeMismatchedPeers() {
        return monitor.getMismatchedNodeIds().isEmpty()
                ? ""
                : " (the node file at the address of " + String.join(", ", monitor.getMismatchedNodeIds())
                        + " has another id or other coordinators than this one)";
    }

    private void actAsVoter(Running current, ReplicaStatus self) throws IOException {
        if (recoveryStatus != null) {
            LOG.info("The metadata replica is a voter at {}", self.position());
            current.incarnation().removeEarlierIncarnations();
            recoveryStatus = null;
        }
        healthyReplicas = Stream.concat(Stream.of(self), current.maintenance().findHealthyPeers(self).stream())
                .map(ReplicaStatus::findNodeId)
                .sorted()
                .toList();
        current.maintenance().runMaintenance(self);
    }

    private boolean hasLeader(Incarnation incarnation) {
        return RecoveryPolicy.findLedGroup(incarnation.getStatus(), findReachablePeers()) != null;
    }

    private boolean hasLeadingPeer() {
        return findReachablePeers().stream().anyMatch(peer -> peer.status().role() == ReplicaStatus.Role.LEADER);
    }

    private List<PeerObservation> findReachablePeers() {
        return RecoveryPolicy.selectReachable(monitor.getObservations(), System.nanoTime());
    }

    private void retireIncarnation(String reason) {
        publishRecoveryStatus(reason);
        closeIncarnation();
    }

    private void closeIncarnation() {
        healthyReplicas = List.of();
        if (running != null) {
            try {
                running.incarnation().close();
            } catch (IOException e) {
                LOG.warn("Closing the Raft server failed: {}", e.toString());
            }
            running = null;
        }
    }

    private void publishRecoveryStatus(String status) {
        if (!status.equals(recoveryStatus)) {
            LOG.info("The metadata replica is recovering: {}", status);
            recoveryStatus = status;
        }
    }

    @Nullable
    String getRecoveryStatus() {
        return recoveryStatus;
    }

    List<String> getHealthyReplicas() {
        return healthyReplicas;
    }

    void transferLeadership() {
        thread.execute(() -> {
            try {
                if (running != null) {
                    running.maintenance()
                            .transferLeadership(running.incarnation().getStatus());
                }
            } catch (IOException e) {
                LOG.info("The leadership transfer failed: {}", e.toString());
            }
        });
    }

    /** The encoding has a thread of its own, because the supervision must not pause for it. */
    CompletableFuture<InputStream> createBackup() {
        return CompletableFuture.supplyAsync(this::captureBackup, thread)
                .thenApplyAsync(this::encodeBackup, task -> new Thread(task, "consensus-backup").start());
    }

    private record CapturedBackup(GroupIdentity group, StreamedContent snapshot) {}

    /** The incarnation cannot change meanwhile, so the snapshot is a committed state of its group. */
    private CapturedBackup captureBackup() {
        ReplicaStatus self = running == null ? null : running.incarnation().getStatus();
        if (self == null || self.role() != ReplicaStatus.Role.LEADER) {
            throw new AdminException(AdminError.Kind.NOT_LEADER, "coordinator " + config.nodeId() + " is not active");
        }
        try {
            return new CapturedBackup(Objects.requireNonNull(self.group()), relay.captureSnapshot());
        } catch (IOException e) {
            throw createBackupFailure(e);
        }
    }

    private InputStream encodeBackup(CapturedBackup backup) {
        try {
            return MetadataBackup.encodeBackup(backup.group(), backup.snapshot(), store);
        } catch (IOException e) {
            throw createBackupFailure(e);
        }
    }

    private static AdminException createBackupFailure(IOException cause) {
        return new AdminException(AdminError.Kind.UNAVAILABLE, "the backup failed: " + cause.getMessage());
    }

    CompletableFuture<Void> approveDataLoss(DataLossApproval approval) {
        return CompletableFuture.runAsync(() -> checkAndRecordApproval(approval), thread);
    }

    private void checkAndRecordApproval(DataLossApproval approval) {
        if (running != null && hasLeader(running.incarnation())) {
            throw new AdminException(AdminError.Kind.CONFLICT, "the coordinators have a leader and need no recovery");
        }
        int reachableCount = 1 + findReachablePeers().size();
        if (reachableCount < config.countMajority()) {
            throw new AdminException(
                    AdminError.Kind.CONFLICT,
                    "recovery needs " + config.countMajority() + " of "
                            + config.replicas().size() + " coordinators, but reachableCount=" + reachableCount
                            + "; start more, with empty data directories if theirs are lost");
        }
        LOG.warn("The operator has accepted {} with reachableCount={} coordinators", approval, reachableCount);
        approvalNs = System.nanoTime();
        approvals.add(approval);
    }

    @Override
    public void close() {
        CompletableFuture.runAsync(
                        () -> {
                            thread.shutdown();
                            closeIncarnation();
                            monitor.close();
                        },
                        thread)
                .join();
    }
}
