package dev.gangway.cli.chaos;

import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Derives rounds of faults from a seed. A round begins on a healthy cluster, and stays within what the cluster
 * tolerates: any nodes may stop, but at most one log node and one coordinator lose data. A node's faults do not
 * overlap.
 */
final class FaultPlanner {
    private static final int MIN_OUTAGE_MS = 100;
    private static final int MAX_OUTAGE_MS = 3000;
    /** The time in which a failover or a group restart is in progress. */
    private static final int FAILOVER_MS = 800;
    /** The time in which a restarted node loads its data and catches up. */
    private static final int CATCH_UP_MS = 3000;

    private static final List<PlannedFault.Kind> KINDS_WITHOUT_DATA_LOSS =
            List.of(PlannedFault.Kind.PAUSE, PlannedFault.Kind.KILL);

    enum Pattern {
        ONE_NODE,
        SEVERAL_AT_ONCE,
        DURING_RECOVERY,
        WHOLE_ROLE,
        WHOLE_CLUSTER
    }

    /** The patterns of consecutive rounds, so that a short run has them all. */
    private static final List<Pattern> PATTERN_CYCLE = List.of(
            Pattern.SEVERAL_AT_ONCE,
            Pattern.DURING_RECOVERY,
            Pattern.ONE_NODE,
            Pattern.WHOLE_ROLE,
            Pattern.WHOLE_CLUSTER,
            Pattern.DURING_RECOVERY,
            Pattern.SEVERAL_AT_ONCE,
            Pattern.ONE_NODE,
            Pattern.DURING_RECOVERY,
            Pattern.SEVERAL_AT_ONCE);

    record Round(Pattern pattern, List<PlannedFault> faults) {}

    private final Random random;
    private final Map<NodeRole, Integer> nodeCounts;
    private final List<PlannedFault> faults = new ArrayList<>();
    private int roundCount;

    FaultPlanner(long seed, Map<NodeRole, Integer> nodeCounts) {
        random = new Random(seed);
        this.nodeCounts = nodeCounts;
    }

    Round planRound() {
        faults.clear();
        Pattern pattern = PATTERN_CYCLE.get(roundCount++ % PATTERN_CYCLE.size());
        switch (pattern) {
            case ONE_NODE -> addRandomFault(0);
            case SEVERAL_AT_ONCE -> IntStream.range(0, random.nextInt(2, 6)).forEach(index -> addRandomFault(0));
            case DURING_RECOVERY -> addFaultsDuringRecovery();
            case WHOLE_ROLE -> addFaultsOnAllNodes(List.of(chooseRole()));
            case WHOLE_CLUSTER -> addFaultsOnAllNodes(List.of(NodeRole.values()));
        }
        return new Round(pattern, List.copyOf(faults));
    }

    /** One fault, a second during its failover, and two more of its role while the first node catches up. */
    private void addFaultsDuringRecovery() {
        PlannedFault first = addRandomFault(0);
        addRandomFault(random.nextInt(FAILOVER_MS));
        addRandomFault(first.role(), first.endMs() + random.nextInt(CATCH_UP_MS));
        addRandomFault(first.role(), first.endMs() + random.nextInt(CATCH_UP_MS));
    }

    private void addFaultsOnAllNodes(List<NodeRole> roles) {
        boolean pauses = random.nextInt(3) == 0;
        for (NodeRole role : roles) {
            int nodeCount = countNodes(role);
            int firstRank = random.nextInt(nodeCount);
            for (int index = 0; index < nodeCount; index++) {
                PlannedFault.Kind kind = pauses ? PlannedFault.Kind.PAUSE : chooseKind(role);
                kind = !pauses && kind == PlannedFault.Kind.PAUSE ? PlannedFault.Kind.KILL : kind;
                addFault(kind, role, (firstRank + index) % nodeCount, 0);
            }
        }
    }

    private PlannedFault addRandomFault(long startMs) {
        return addRandomFault(chooseRole(), startMs);
    }

    private PlannedFault addRandomFault(NodeRole role, long startMs) {
        int rank = random.nextInt(3) == 0 ? 0 : random.nextInt(countNodes(role));
        return addFault(chooseKind(role), role, rank, startMs);
    }

    /** The fault begins at {@code earliestStartMs}, or else after the node's previous faults. */
    private PlannedFault addFault(PlannedFault.Kind kind, NodeRole role, int rank, long earliestStartMs) {
        long startMs = earliestStartMs;
        for (PlannedFault previous : faults) {
            if (previous.role() == role && previous.rank() == rank && previous.endMs() >= startMs) {
                startMs = previous.endMs() + 1 + random.nextInt(CATCH_UP_MS);
            }
        }
        PlannedFault fault =
                new PlannedFault(kind, role, rank, startMs, startMs + random.nextInt(MIN_OUTAGE_MS, MAX_OUTAGE_MS));
        faults.add(fault);
        return fault;
    }

    private PlannedFault.Kind chooseKind(NodeRole role) {
        boolean mayLoseData = role != NodeRole.WORKER
                && faults.stream()
                        .noneMatch(fault -> fault.role() == role && fault.kind().losesData());
        return chooseElement(mayLoseData ? List.of(PlannedFault.Kind.values()) : KINDS_WITHOUT_DATA_LOSS);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private NodeRole chooseRole() {
        return chooseElement(List.of(NodeRole.values()));
    }

    private int countNodes(NodeRole role) {
        return nodeCounts.getOrDefault(role, 0);
    }
}
