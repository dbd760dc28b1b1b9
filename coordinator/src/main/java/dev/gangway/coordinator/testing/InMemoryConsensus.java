package dev.gangway.coordinator.testing;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A model of the coordinators' consensus group for single-threaded simulations. Its committed log survives every fault.
 *
 * <p>Each replica runs on its own process's event loop, so a killed or paused leader stops renewing its lease and another
 * replica takes over. Its uncommitted commands are lost, and it may go on believing that it leads for a while. The
 * replicas do not use the simulated network; {@link #setIsolated} models a partition.
 */
public final class InMemoryConsensus {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int ELECTION_TICKS = 6;
    private static final int STEP_DOWN_TICKS = 4;
    private static final long MAX_COMMIT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int SNAPSHOT_INTERVAL = 500;

    private final List<String> nodeIds;
    private final Map<String, Replica> replicas = new TreeMap<>();
    private final Set<String> isolatedIds = new TreeSet<>();
    private final List<byte[]> commands = new ArrayList<>();
    private byte @Nullable [] snapshot;
    private long snapshotIndex;
    private @Nullable Replica leader;
    private long renewalCount;

    public InMemoryConsensus(List<String> nodeIds) {
        this.nodeIds = List.copyOf(nodeIds);
    }

    /** Creates the log of one run of a coordinator process. */
    public MetadataLog createLog(String nodeId, EventLoop loop) {
        Replica replica = new Replica(nodeId, loop);
        replicas.put(nodeId, replica);
        return replica;
    }

    /** The most recently elected replica, which may be dead. */
    public @Nullable String getLeaderId() {
        return leader == null ? null : leader.nodeId;
    }

    public void setIsolated(String nodeId, boolean isolated) {
        if (isolated) {
            isolatedIds.add(nodeId);
        } else {
            isolatedIds.remove(nodeId);
        }
    }

    public long getCommandCount() {
        return snapshotIndex + commands.size();
    }

    /** The size of the most recent snapshot; 0 if there is none. */
    public int getSnapshotBytes() {
        return snapshot == null ? 0 : snapshot.length;
    }

    private final class Replica implements MetadataLog {
        private final String nodeId;
        private final EventLoop loop;
        private final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
        /** By peer, its tick count when this replica last looked, and the ticks since it changed. */
        private final Map<Replica, PeerView> peerViews = new LinkedHashMap<>();

        private @Nullable StateMachine stateMachine;
        private @Nullable String announcedLeaderId;
        private boolean leading;
        private long appliedIndex;
        private long tickCount;
        private long seenRenewalCount;
        private int ticksWithoutLeader;

        private record PeerView(long tickCount, int silentTicks) {}

        Replica(String nodeId, EventLoop loop) {
            this.nodeId = nodeId;
            this.loop = loop;
        }

        @Override
        public void start(StateMachine newStateMachine) {
            stateMachine = newStateMachine;
            loop.schedule(loop.getRandom().nextLong(TICK_NS), this::handleTick);
        }

        @Override
        public void append(byte[] command) {
            proposals.add(command);
            loop.schedule(loop.getRandom().nextLong(MAX_COMMIT_DELAY_NS), this::commitProposals);
        }

        @Override
        public void transferLeadership() {
            List<String> healthyIds = getHealthyReplicas();
            if (leader == this && hasMajority()) {
                leader = replicas.get(healthyIds.get((healthyIds.indexOf(nodeId) + 1) % healthyIds.size()));
            }
        }

        @Override
        public List<String> getHealthyReplicas() {
            return replicas.values().stream()
                    .filter(peer -> peer == this || isReachable(peer))
                    .map(peer -> peer.nodeId)
                    .toList();
        }

        @Override
        public @Nullable String getRecoveryStatus() {
            return null;
        }

        private boolean isReachable(Replica peer) {
            PeerView view = peerViews.get(peer);
            return view != null
                    && view.silentTicks() < STEP_DOWN_TICKS
                    && !isolatedIds.contains(nodeId)
                    && !isolatedIds.contains(peer.nodeId);
        }

        private boolean hasMajority() {
            return 2 * getHealthyReplicas().size() > nodeIds.size();
        }

        private void handleTick() {
            loop.schedule(TICK_NS, this::handleTick);
            observePeers();
            if (leader == this && hasMajority()) {
                renewalCount++;
                ticksWithoutLeader = 0;
                if (!leading) {
                    applyCommitted();
                    announceLeader(true, nodeId);
                }
                commitProposals();
                return;
            }
            boolean heardLeader = renewalCount != seenRenewalCount && !isolatedIds.contains(nodeId);
            seenRenewalCount = renewalCount;
            ticksWithoutLeader = heardLeader ? 0 : ticksWithoutLeader + 1;
            if (heardLeader && leader != this) {
                announceLeader(false, getLeaderId());
                applyCommitted();
            } else if (ticksWithoutLeader >= STEP_DOWN_TICKS) {
                announceLeader(false, null);
            }
            if (ticksWithoutLeader >= ELECTION_TICKS && hasMajority()) {
                leader = this;
                renewalCount++;
            }
        }

        private void observePeers() {
            tickCount++;
            peerViews.keySet().retainAll(replicas.values());
            for (Replica peer : replicas.values()) {
                PeerView view = peerViews.getOrDefault(peer, new PeerView(peer.tickCount, STEP_DOWN_TICKS));
                int silentTicks =
                        view.tickCount() != peer.tickCount ? 0 : Math.min(STEP_DOWN_TICKS, view.silentTicks() + 1);
                peerViews.put(peer, new PeerView(peer.tickCount, silentTicks));
            }
        }

        private void announceLeader(boolean nowLeading, @Nullable String leaderId) {
            if (nowLeading != leading || !Objects.equals(leaderId, announcedLeaderId)) {
                leading = nowLeading;
                announcedLeaderId = leaderId;
                proposals.clear();
                requireNonNull(stateMachine).onLeadershipChange(nowLeading, leaderId);
            }
        }

        private void commitProposals() {
            if (leader != this || !leading || !hasMajority()) {
                return;
            }
            commands.addAll(proposals);
            proposals.clear();
            applyCommitted();
            if (commands.size() >= SNAPSHOT_INTERVAL) {
                snapshot = requireNonNull(stateMachine).takeSnapshot();
                snapshotIndex = appliedIndex;
                commands.clear();
            }
        }

        private void applyCommitted() {
            StateMachine target = requireNonNull(stateMachine);
            if (appliedIndex < snapshotIndex) {
                target.restoreSnapshot(requireNonNull(snapshot));
                appliedIndex = snapshotIndex;
            }
            while (appliedIndex < getCommandCount()) {
                target.apply(commands.get((int) (appliedIndex++ - snapshotIndex)));
            }
        }
    }
}
