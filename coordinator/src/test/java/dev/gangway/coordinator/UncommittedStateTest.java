package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.job.JobSpec;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A leader that cannot commit gives no final answer, so the client asks its successor. */
class UncommittedStateTest {
    private static final JobSpec JOB = JobSpecs.createSpec("job", 1);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);

    @Test
    void refusalOfAcceptDataLossNeedsACommit() {
        // A new leader answers UNAVAILABLE while log nodes may still register.
        cluster.runForMs(10_000);

        assertNoFinalAnswer(leader -> leader.acceptDataLoss(new AdminRequest.AcceptDataLoss("accept")));
    }

    @Test
    void refusalOfAbandonReplicasNeedsACommit() {
        assertNoFinalAnswer(leader -> leader.abandonReplicas(new AdminRequest.ChangeNode("abandon", "log-0")));
    }

    @Test
    void refusalOfAnUpdatePlanNeedsACommit() {
        assertNoFinalAnswer(leader -> leader.planUpdate(new AdminRequest.UpdateJob("plan", JOB)));
    }

    @Test
    void updatePlanNeedsACommit() {
        cluster.submitJob(JOB);

        assertNoFinalAnswer(leader -> leader.planUpdate(new AdminRequest.UpdateJob("plan", JOB)));
    }

    private void assertNoFinalAnswer(Function<AdminService, CompletableFuture<?>> command) {
        AdminService leader = cluster.getLeaderService();
        cluster.consensus.setIsolated(cluster.consensus.getLeaderId(), true);

        CompletableFuture<Object> answer = command.apply(leader)
                .handle((result, failure) ->
                        failure instanceof AdminException e ? e.getError().kind() : result);
        cluster.runForMs(5_000);

        assertThat(answer).isCompletedWithValue(Kind.NOT_LEADER);
    }
}
