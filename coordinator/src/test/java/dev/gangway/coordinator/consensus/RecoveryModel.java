package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs the production {@link RecoveryPolicy} on a model of Raft, with delayed messages, pauses between a decision and
 * its execution, and crashes. A fixed minority of the nodes may restart with any earlier disk.
 */
final class RecoveryModel {
    /** A stored log. {@code values} includes the initial snapshot. */
    private record Log(RaftPosition position, List<Integer> values) {}

    private record Disk(Log log, long highestGeneration) {}

    private record Response(ReplicaStatus status, long requestNs) {}

    private static final Log EMPTY_LOG = new Log(RaftPosition.EMPTY, List.of());

    private static final class Group {
        final List<String> voters;
        final List<Integer> initialValues;
        long term;
        String leader = "";
        boolean leaderReady;

        Group(List<String> founders, List<Integer> initialValues) {
            voters = new ArrayList<>(founders);
            this.initialValues = initialValues;
        }
    }

    private final class Node {
        final ConsensusConfig config;
        final List<Disk> earlierDisks = new ArrayList<>(List.of(new Disk(EMPTY_LOG, 0)));
        final Map<String, PeerObservation> observations = new TreeMap<>();
        final Map<String, Response> responsesInFlight = new TreeMap<>();
        Set<DataLossApproval> approvals = Set.of();
        Log storedLog = EMPTY_LOG;
        long highestGeneration;
        String peerId;
        RecoveryPolicy policy;
        RecoveryPolicy.Decision decision;
        GroupIdentity group;
        Log runningLog;
        boolean voter;
        long pausedUntilNs;

        Node(ConsensusConfig config) {
            this.config = config;
            restartNode();
        }

        void restartNode() {
            if (runningLog != null
                    && runningLog.position().term() > 0
                    && (voter || runningLog.position().compareTo(storedLog.position()) > 0)) {
                storedLog = runningLog;
            }
            earlierDisks.add(new Disk(storedLog, highestGeneration));
            peerId = PeerIds.createPeerId(config.nodeId(), Integer.toString(nextId++));
            policy = new RecoveryPolicy(config);
            observations.clear();
            responsesInFlight.clear();
            decision = null;
            group = null;
            runningLog = null;
            voter = false;
        }

        void enterGroup(GroupIdentity identity, List<Integer> values) {
            assertThat(group).as("second group of one incarnation").isNull();
            group = identity;
            highestGeneration = Math.max(highestGeneration, identity.generation());
            runningLog = new Log(new RaftPosition(identity.generation(), 0, 0), values);
        }

        ReplicaStatus getStatus() {
            boolean leads = voter && groups.get(group).leader.equals(peerId) && groups.get(group).leaderReady;
            ReplicaStatus.Role role = leads
                    ? ReplicaStatus.Role.LEADER
                    : voter ? ReplicaStatus.Role.VOTER : ReplicaStatus.Role.RECOVERING;
            return new ReplicaStatus(
                    peerId,
                    group,
                    role,
                    group == null ? RaftPosition.EMPTY : runningLog.position(),
                    highestGeneration,
                    summarizeStoredLog(),
                    approvals,
                    null);
        }

        List<StoredLog.Summary> summarizeStoredLog() {
            RaftPosition position = storedLog.position();
            return position.equals(RaftPosition.EMPTY)
                    ? List.of()
                    : List.of(new StoredLog.Summary(
                            new UUID(position.generation(), 0), createCluster(), position, position, true));
        }

        ClusterIdentity createCluster() {
            return new ClusterIdentity("cluster", config.replicas());
        }
    }

    private final Random random;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<GroupIdentity, Group> groups = new HashMap<>();
    private final int majority;
    private List<Integer> committedValues = List.of();
    private int nextId;
    private long nowNs;

    RecoveryModel(int nodeCount, long seed) {
        random = new Random(seed);
        majority = nodeCount / 2 + 1;
        Map<String, Address> addresses = new TreeMap<>();
        IntStream.range(0, nodeCount).forEach(index -> addresses.put("node-" + index, new Address("127.0.0.1", 1)));
        addresses
                .keySet()
                .forEach(
                        nodeId -> nodes.add(new Node(new ConsensusConfig(nodeId, addresses, Path.of("unused"), null))));
    }

    void runSteps(int stepCount, boolean injectFaults) {
        int faultInterval = 20 << random.nextInt(5);
        for (int step = 0; step < stepCount; step++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1 + random.nextInt(4));
            Node node = nodes.get(random.nextInt(nodes.size()));
            if (injectFaults && random.nextInt(faultInterval) == 0) {
                injectFault(node);
            } else if (nowNs >= node.pausedUntilNs) {
                switch (random.nextInt(4)) {
                    case 0, 1 -> exchangeStatus(node, nodes.get(random.nextInt(nodes.size())));
                    case 2 -> advanceDecision(node);
                    default -> advanceRaft(node);
                }
            }
        }
    }

    private void injectFault(Node node) {
        if (random.nextInt(3) == 0) {
            node.pausedUntilNs = nowNs + TimeUnit.MILLISECONDS.toNanos(random.nextInt(1500));
            return;
        }
        node.restartNode();
        if (nodes.indexOf(node) >= majority && random.nextBoolean()) {
            Disk disk = node.earlierDisks.get(random.nextInt(node.earlierDisks.size()));
            node.storedLog = disk.log();
            node.highestGeneration = disk.highestGeneration();
        }
    }

    private void exchangeStatus(Node node, Node peer) {
        String peerNodeId = peer.config.nodeId();
        Response response = node.responsesInFlight.remove(peerNodeId);
        if (response != null) {
            PeerObservation previous = node.observations.get(peerNodeId);
            node.observations.put(
                    peerNodeId,
                    PeerObservation.recordResponse(previous, response.status(), response.requestNs(), nowNs));
        } else if (!node.equals(peer)) {
            node.responsesInFlight.put(peerNodeId, new Response(peer.getStatus(), nowNs));
        }
    }

    private void advanceDecision(Node node) {
        RecoveryPolicy.Decision decision = node.decision;
        node.decision = null;
        if (decision == null) {
            List<String> voters = node.group == null ? List.of() : groups.get(node.group).voters;
            node.decision = node.policy.decideRecovery(node.getStatus(), voters, node.observations.values(), nowNs);
        } else if (decision instanceof RecoveryPolicy.Decision.Retire) {
            node.restartNode();
        } else if (decision instanceof RecoveryPolicy.Decision.Join join) {
            node.enterGroup(join.group(), List.of());
        } else if (decision instanceof RecoveryPolicy.Decision.Found found) {
            GroupIdentity identity =
                    new GroupIdentity(found.generation(), nextId++, found.founders(), node.createCluster());
            groups.put(identity, new Group(found.founders(), node.storedLog.values()));
            node.enterGroup(identity, node.storedLog.values());
        } else if (decision instanceof RecoveryPolicy.Decision.AcceptBootstrap accept) {
            if (nodes.stream()
                    .anyMatch(source -> source.config.nodeId().equals(accept.sourceNodeId())
                            && accept.group().equals(source.group))) {
                node.enterGroup(accept.group(), groups.get(accept.group()).initialValues);
            } else {
                node.restartNode();
            }
        }
    }

    /** One election, or one entry that reaches a random subset of the members. */
    private void advanceRaft(Node node) {
        if (node.group == null) {
            return;
        }
        Group group = groups.get(node.group);
        List<Node> members = nodes.stream()
                .filter(peer -> node.group.equals(peer.group)
                        && (peer.equals(node) || (nowNs >= peer.pausedUntilNs && random.nextInt(4) > 0)))
                .toList();
        List<Node> voters = members.stream()
                .filter(peer -> group.voters.contains(peer.peerId))
                .toList();
        if (group.leader.equals(node.peerId)) {
            appendEntry(node, group, members, voters.size() >= majority);
        } else if (nodes.stream().noneMatch(peer -> peer.peerId.equals(group.leader))
                && voters.size() >= majority
                && voters.contains(node)
                && (node.voter || node.group.founders().contains(node.peerId))
                && voters.stream()
                        .allMatch(peer -> peer.runningLog.position().compareTo(node.runningLog.position()) <= 0)) {
            group.term++;
            group.leader = node.peerId;
            group.leaderReady = false;
        }
    }

    private void appendEntry(Node leader, Group group, List<Node> members, boolean commits) {
        List<Integer> values = new ArrayList<>(leader.runningLog.values());
        values.add(nextId++);
        Log log = new Log(
                new RaftPosition(
                        leader.group.generation(),
                        group.term,
                        leader.runningLog.position().index() + 1),
                values);
        members.forEach(member -> member.runningLog = log);
        if (commits) {
            assertThat(Collections.indexOfSubList(values, committedValues))
                    .as("offset of the earlier commits")
                    .isZero();
            committedValues = values;
            group.leaderReady = true;
            for (Node member : members) {
                group.voters.set(indexOfNode(group.voters, member), member.peerId);
                member.voter = true;
            }
        } else if (nodes.stream()
                        .filter(peer -> leader.group.equals(peer.group) && group.voters.contains(peer.peerId))
                        .count()
                < majority) {
            group.leader = "";
        }
    }

    private static int indexOfNode(List<String> voters, Node node) {
        return voters.stream().map(PeerIds::getNodeId).toList().indexOf(node.config.nodeId());
    }

    /** Does what an operator must do once a majority has no log, because it lost its disks or never received an entry. */
    void acceptDataLossIfMajorityIsEmpty() {
        long emptyCount = nodes.stream()
                .filter(node -> node.group == null && node.storedLog.equals(EMPTY_LOG))
                .count();
        nodes.get(0).approvals = emptyCount >= majority ? Set.of(DataLossApproval.DATA_LOSS) : Set.of();
    }

    int countCommits() {
        return committedValues.size();
    }

    boolean areAllVoters() {
        return nodes.stream().allMatch(node -> node.voter && node.group.equals(nodes.get(0).group));
    }
}
