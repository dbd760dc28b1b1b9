package dev.gangway.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultPlannerTest {
    @Test
    void seedDeterminesThePlan() {
        assertThat(planRounds(1)).isEqualTo(planRounds(1)).isNotEqualTo(planRounds(2));
    }

    @Test
    void planHasEveryKindOnEveryNodeWithData() {
        assertThat(planRounds(1).stream()
                        .flatMap(round -> round.faults().stream())
                        .filter(fault -> fault.role() != NodeRole.WORKER)
                        .map(fault -> List.of(fault.kind(), fault.role(), fault.rank()))
                        .distinct())
                .hasSize(PlannedFault.Kind.values().length * 2 * 3);
    }

    @Test
    void roundLosesTheDataOfOneReplicaPerRoleAtMost() {
        for (FaultPlanner.Round round : planRounds(1)) {
            assertThat(round.faults().stream()
                            .filter(fault -> fault.kind().losesData())
                            .map(PlannedFault::role))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void faultsOfOneNodeDoNotOverlap() {
        for (FaultPlanner.Round round : planRounds(1)) {
            for (List<PlannedFault> faults : round.faults().stream()
                    .collect(Collectors.groupingBy(fault -> List.of(fault.role(), fault.rank())))
                    .values()) {
                assertThat(faults.stream()
                                .flatMap(fault -> Stream.of(fault.startMs(), fault.endMs()))
                                .toList())
                        .isSorted()
                        .doesNotHaveDuplicates();
            }
        }
    }

    private static List<FaultPlanner.Round> planRounds(long seed) {
        FaultPlanner planner =
                new FaultPlanner(seed, Map.of(NodeRole.WORKER, 4, NodeRole.LOG, 3, NodeRole.COORDINATOR, 3));
        return Stream.generate(planner::planRound).limit(1000).toList();
    }
}
