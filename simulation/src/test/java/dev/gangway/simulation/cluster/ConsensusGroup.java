package dev.gangway.simulation.cluster;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulatedruntime.SimulatedProcess;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.scenario.Choices;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A model of the coordinators' Raft group, with every behaviour that {@link MetadataLog} permits.
 *
 * <p>A leader commits while it is connected to a majority. Otherwise another replica is elected after a timeout, and a
 * random prefix of the uncommitted proposals survives. A deposed leader keeps acting as one until it hears of its
 * successor or times out. A restarted replica has no state, and catches up from a snapshot and the later commands.
 */
public final class ConsensusGroup {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusGroup.class);
    private static final Duration TICK = Duration.ofMillis(20);
    private static final int SNAPSHOT_INTERVAL_COMMANDS = 100;
    /** Followers apply rarely, which saves CPU time and makes a new leader catch up first. */
    private static final int MEAN_TICKS_PER_FOLLOWER_UPDATE = 200;

    private static final int MEAN_TICKS_UNTIL_STEP_DOWN = 100;

    private final Simulator simulator;
    private final RandomGenerator random;
    private final int majority;
    private String identity;
    private final Map<String, ConsensusReplica> replicas = new TreeMap<>();
    private final List<byte[]> committedCommands = new ArrayList<>();
    private final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
    private Snapshot snapshot = new Snapshot(0, new byte[0]);
    private @Nullable ConsensusReplica leader;
    private long term;
    private long electionTimeMs;
    private long syncIntervalMs;
    private long nextSyncMs;

    record Snapshot(int commandCount, byte[] state) {}

    /** The committed state at one instant, as in a copy of the coordinators' data directories. */
    public static final class Backup {
        private final List<byte[]> commands;
        private final Snapshot snapshot;
        private final ConsensusGroup group;
        private final String identity;

        private Backup(List<byte[]> commands, Snapshot snapshot, ConsensusGroup group) {
            this.group = group;
            identity = group.identity;
            this.commands = commands;
            this.snapshot = snapshot;
        }
    }

    ConsensusGroup(Simulator simulator, int replicaCount, String identity) {
        this.identity = identity;
        this.simulator = simulator;
        random = simulator.getRandom();
        majority = replicaCount / 2 + 1;
        simulator.scheduleAction(TICK, this::runTick);
    }

    MetadataLog createReplica(SimulatedProcess process, EventLoop loop) {
        ConsensusReplica replica = new ConsensusReplica(this, process, loop);
        replicas.put(replica.getNodeId(), replica);
        return replica;
    }

    public String getIdentity() {
        return identity;
    }

    /** The hosts whose coordinator believes that it leads. */
    public List<SimulatedHost> listLeadingHosts() {
        return replicas.values().stream()
                .filter(ConsensusReplica::isLeading)
                .map(ConsensusReplica::getHost)
                .toList();
    }

    /** Elects a replica that is connected to a majority, possibly the current leader. */
    public void forceElection() {
        electLeader(List.copyOf(replicas.values()));
    }

    public Backup takeBackup() {
        return new Backup(List.copyOf(committedCommands), snapshot, this);
    }

    public long countCommittedBytes() {
        return committedCommands.stream().mapToLong(command -> command.length).sum();
    }

    /** Kills every coordinator, and replaces the committed state. */
    public void restoreBackup(Backup backup) {
        replicas.values().forEach(replica -> replica.getHost().killProcess());
        leader = null;
        term++;
        proposals.clear();
        committedCommands.clear();
        committedCommands.addAll(backup.commands);
        snapshot = backup.snapshot;
        // On other addresses, the directories are a copy.
        identity = backup.group.equals(this) ? backup.identity : identity;
    }

    /** As {@code cluster restore} does. No coordinator may be running. */
    public void assignClusterId(String clusterId) {
        identity = clusterId;
    }

    /** Commits a command that no leader has proposed. {@code factory} receives the committed commands. */
    public void injectCommand(Function<List<byte[]>, byte[]> factory) {
        proposals.clear();
        committedCommands.add(factory.apply(committedCommands));
        forceElection();
    }

    public List<byte[]> listCommittedCommands() {
        return List.copyOf(committedCommands);
    }

    /** Proposals then commit together at this interval, as with slow disks. */
    public void setSyncIntervalMs(long intervalMs) {
        syncIntervalMs = intervalMs;
    }

    void transferLeadership(ConsensusReplica requester) {
        simulator.scheduleAction(TICK, () -> {
            if (requester.equals(leader)) {
                electLeader(listConnectedReplicas(requester).stream()
                        .filter(replica -> !replica.equals(requester))
                        .toList());
            }
        });
    }

    void proposeCommand(long proposerTerm, byte[] command) {
        if (proposerTerm == term) {
            proposals.add(command);
            simulator.scheduleAction(Duration.ofNanos(random.nextLong(500_000, 5_000_000)), () -> commitProposals(1));
        }
    }

    /** Includes {@code replica} itself; empty if it is not responsive. */
    List<ConsensusReplica> listConnectedReplicas(ConsensusReplica replica) {
        return replicas.values().stream()
                .filter(peer -> areConnected(replica, peer))
                .toList();
    }

    private boolean areConnected(ConsensusReplica first, ConsensusReplica second) {
        SimulatedNetwork network = simulator.getNetwork();
        return first.isResponsive()
                && second.isResponsive()
                && network.canReach(first.getHost(), second.getHost())
                && network.canReach(second.getHost(), first.getHost());
    }

    private boolean hasQuorum(@Nullable ConsensusReplica replica) {
        return replica != null && listConnectedReplicas(replica).size() >= majority;
    }

    private void runTick() {
        simulator.scheduleAction(TICK, this::runTick);
        if (hasQuorum(leader)) {
            resetElectionTimeout();
            commitProposals(proposals.size());
            if (simulator.getCurrentTimeMs() >= nextSyncMs) {
                nextSyncMs = simulator.getCurrentTimeMs() + syncIntervalMs;
            }
        } else if (simulator.getCurrentTimeMs() >= electionTimeMs) {
            forceElection();
        }
        replicas.values().forEach(this::updateReplica);
    }

    private void updateReplica(ConsensusReplica replica) {
        if (leader != null && !replica.equals(leader) && areConnected(replica, leader)) {
            replica.announceFollowing(leader.getNodeId());
            if (random.nextInt(MEAN_TICKS_PER_FOLLOWER_UPDATE) == 0) {
                replica.deliverCommands(committedCommands, snapshot);
            }
        } else if (random.nextInt(MEAN_TICKS_UNTIL_STEP_DOWN) == 0
                && !replica.getHost().isPaused()
                && replica.isLeading()
                && !hasQuorum(replica)) {
            replica.announceFollowing(null);
            leader = replica.equals(leader) ? null : leader;
        }
    }

    private void resetElectionTimeout() {
        electionTimeMs = simulator.getCurrentTimeMs() + random.nextLong(150, 600);
    }

    private void electLeader(List<ConsensusReplica> candidates) {
        List<ConsensusReplica> electable =
                candidates.stream().filter(this::hasQuorum).toList();
        if (electable.isEmpty()) {
            return;
        }
        proposals.stream().limit(random.nextInt(proposals.size() + 1)).forEach(committedCommands::add);
        proposals.clear();
        leader = Choices.chooseElement(random, electable);
        term++;
        LOG.info("{} is elected for term={}", leader.getNodeId(), term);
        leader.announceFollowing(null);
        leader.deliverCommands(committedCommands, snapshot);
        leader.announceLeading(term);
        resetElectionTimeout();
    }

    private void commitProposals(int maxCount) {
        if (simulator.getCurrentTimeMs() < nextSyncMs) {
            return;
        }
        for (int count = 0; count < maxCount && !proposals.isEmpty() && hasQuorum(leader); count++) {
            committedCommands.add(proposals.remove());
            leader.deliverCommands(committedCommands, snapshot);
            if (committedCommands.size() % SNAPSHOT_INTERVAL_COMMANDS == 0) {
                leader.takeSnapshot(taken -> snapshot = taken);
            }
        }
    }
}
