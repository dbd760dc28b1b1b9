package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.statemachine.StateMachine;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three real replicas. A test blocks a file operation by holding the monitor that it needs. */
@Execution(ExecutionMode.CONCURRENT) // The tests mostly wait for timeouts.
class FailingDiskTest {
    private static final String STATE_MACHINE = "supervisor.running.incarnation.stateMachine";

    @TempDir
    Path directory;

    private TestCluster cluster;
    private TestReplica leader;
    private TestReplica follower;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(directory, 3);
        cluster.startAll();
        cluster.commitValues(1);
        cluster.waitUntilConverged();
        leader = cluster.waitForLeader();
        follower = cluster.getReplica(cluster.findOtherNodeId(leader.getNodeId()));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void leaderWhoseDiskHangsIsReplaced() {
        synchronized (readField(leader, STATE_MACHINE + ".commitRecord", Object.class)) {
            cluster.commitValues(1);
            // The periodic sync of the commit record is blocked by then.
            TestCluster.createWait().pollDelay(Duration.ofSeconds(2)).until(() -> true);
            synchronized (readField(leader, STATE_MACHINE + ".directorySync", Object.class)) {
                leader.proposeUpTo(3);

                TestCluster.createWait()
                        .until(() -> cluster.getNodeIds().stream()
                                .map(cluster::getReplica)
                                .anyMatch(replica -> !replica.equals(leader) && replica.isLeading()));
            }
        }
    }

    @Test
    void followerWhoseDiskHangsIsNotHealthy() {
        synchronized (readField(follower, STATE_MACHINE + ".directorySync", Object.class)) {
            cluster.commitValues(1);

            TestCluster.createWait()
                    .untilAsserted(
                            () -> assertThat(cluster.waitForLeader().getLog().getHealthyReplicas())
                                    .hasSize(2)
                                    .doesNotContain(follower.getNodeId()));
        }
        cluster.waitUntilConverged();
    }

    @Test
    void replicaRestartsAfterAFailedWriteToItsLog() {
        StateMachine failed = readField(follower, STATE_MACHINE, StateMachine.class);

        failed.event().notifyLogFailed(new IOException("No space left on device"), null);

        TestCluster.createWait()
                .untilAsserted(() -> assertThat(readField(follower, STATE_MACHINE, StateMachine.class))
                        .isNotNull()
                        .isNotSameAs(failed));
        cluster.commitValues(1);
        cluster.waitUntilConverged();
    }

    @Test
    void repeatedFailuresLengthenTheDelayOfTheRestart() {
        for (int count = 0; count < 2; count++) {
            replicaRestartsAfterAFailedWriteToItsLog();
        }

        assertThat(readField(follower, "supervisor.backoff.delayNs", Long.class))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(1).toNanos());
    }

    private static <T> T readField(TestReplica replica, String path, Class<T> type) {
        return FieldSupport.extraction().fieldValue(path, type, replica.getLog());
    }
}
