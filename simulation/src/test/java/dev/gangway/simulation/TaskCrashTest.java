package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.worker.task.TaskPolicy;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exception in one job's task ends no worker, and changes no row. */
class TaskCrashTest implements TaskPolicy {
    /** Only the job "faulty" has this stage. */
    private static final int FAULTY_STAGE_ID = 2;

    private static final long EARLIEST = JobSpec.Source.EARLIEST;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private int remainingCrashCount;
    private boolean crashesInPreparation;

    @Override
    public IntUnaryOperator createWorkLimiter(EventLoop loop, int stageId, int keyGroup, Runnable retryTask) {
        if (crashesInPreparation) {
            injectCrash(stageId);
        }
        return work -> {
            injectCrash(stageId);
            return work;
        };
    }

    private void injectCrash(int stageId) {
        if (stageId == FAULTY_STAGE_ID && remainingCrashCount > 0) {
            remainingCrashCount--;
            throw new IllegalStateException("injected");
        }
    }

    @BeforeEach
    void startJobs() {
        base.cluster.setWorkerPolicy(this);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(3);
        fixture.submitJob(CountingFixture.createJob(
                "healthy", null, JobSpec.Mode.LIVE, EARLIEST, CountingFixture.createWindow("card", "healthy-cards")));
        fixture.submitJob(CountingFixture.createJob(
                "faulty",
                null,
                JobSpec.Mode.LIVE,
                EARLIEST,
                CountingFixture.createWindow("card", "cards"),
                CountingFixture.createWindow("merchant", "merchants")));
        fixture.startTraffic();
        base.runForSeconds(2);
    }

    private void assertExactRows() {
        fixture.stopSending("faulty");
        fixture.stopSending("healthy");
        fixture.assertRows("merchants", "merchant", EARLIEST);
        fixture.assertRows("healthy-cards", "card", EARLIEST);
        assertThat(fixture.readRows("faulty-exceptions")).isEmpty();
        assertThat(base.getJob("healthy").restartCount()).isZero();
    }

    @Test
    void jobRestartsAfterEachSingleException() {
        for (int round = 0; round < 3; round++) {
            remainingCrashCount = 1;
            base.runForSeconds(2);
        }

        assertExactRows();
        assertThat(base.getJob("faulty").restartCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobFailsIfTheExceptionRepeats(boolean inPreparation) {
        crashesInPreparation = inPreparation;
        remainingCrashCount = Integer.MAX_VALUE;
        fixture.waitForJob("faulty", status -> status.state() == JobState.FAILED);
        assertThat(base.getJob("faulty").reason()).contains("internal error", "injected");

        remainingCrashCount = 0;
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "faulty")));
        assertExactRows();
    }
}
