package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.worker.state.SpillPolicy;
import dev.gangway.worker.task.TaskPolicy;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No account counts the buffers and dropped replicas of an ended attempt, so the replicas that outlive it must not refer to its tasks. */
class EndedAttemptMemoryTest {
    private static final int KEY_GROUP_COUNT = 8;

    /** The task of each window key group has the only reference to its work limiter. */
    private static final class TaskTracker implements TaskPolicy {
        private final List<WeakReference<IntUnaryOperator>> limiters = new ArrayList<>();
        private final SpillPolicy spillPolicy;

        TaskTracker(SpillPolicy spillPolicy) {
            this.spillPolicy = spillPolicy;
        }

        @Override
        public SpillPolicy getSpillPolicy() {
            return spillPolicy;
        }

        @Override
        public IntUnaryOperator createWorkLimiter(EventLoop loop, int stageId, int keyGroup, Runnable retryTask) {
            // A lambda that captures no value would be a shared instance.
            IntUnaryOperator limiter = work -> Math.max(work, -keyGroup);
            limiters.add(new WeakReference<>(limiter));
            return limiter;
        }

        long countReachableTasks() {
            System.gc();
            return limiters.stream().filter(limiter -> !limiter.refersTo(null)).count();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheTasksOfTheRunningAttemptAreReachable(boolean spills) {
        MemoryLimitFixture fixture = new MemoryLimitFixture(2, 16 << 20);
        TaskTracker tracker = new TaskTracker(spills ? new SpillPolicy(0, 0, 16 << 10) : SpillPolicy.DEFAULT);
        fixture.base.cluster.setWorkerPolicy(tracker);
        fixture.base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.base.runForSeconds(3);
        fixture.counting.submitJob(createScaledJob(1));

        for (int parallelism : new int[] {2, 1, 3, 2}) {
            fixture.importEvents(
                    3_000, 20, index -> "\"id\":" + (10_000 * parallelism + index) + ",\"key\":" + index % 50);
            fixture.counting.updateJob(createScaledJob(parallelism));
            fixture.counting.waitForJob(JOB, job -> job.parallelism() == parallelism);
            fixture.base.simulator.runFor(Duration.ofMillis(300));
            assertThat(tracker.countReachableTasks())
                    .as("reachable tasks at parallelism=%d", parallelism)
                    .isEqualTo(KEY_GROUP_COUNT);
        }

        fixture.suspendJob();
        fixture.base.runForSeconds(1);
        assertThat(tracker.countReachableTasks())
                .as("reachable tasks after the suspension")
                .isZero();
        fixture.resumeJob();
        fixture.assertJobCatchesUp("after the resume");
    }

    private static JobSpec createScaledJob(int parallelism) {
        JobSpec job = createJob(
                KEY_GROUP_COUNT, new JobSpec.Deduplicate("id", 240_000, null), createWindow(1, List.of(), 240));
        return new JobSpec(
                JOB, parallelism, 1, KEY_GROUP_COUNT, job.source(), job.deduplicate(), job.windows(), "exceptions");
    }
}
