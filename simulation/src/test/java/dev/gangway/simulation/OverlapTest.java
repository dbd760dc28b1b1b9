package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A drain moves the job, whose next attempt overlaps the running one. {@code -Dgangway.overlapSeedCount} runs more seeds. */
class OverlapTest {
    private static final int WORKER_COUNT = 5;
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    /** From a drain to the first commit of its attempt. */
    private static final int MOVE_DURATION_MS = 1_600;

    private enum Fault {
        NONE,
        WORKER_RESTART,
        WORKER_PAUSE,
        CONNECTION_RESET,
        COORDINATOR_RESTART,
        LOG_PAUSE,
        UPDATE,
        OTHER_DRAIN
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("gangway.overlapSeedCount", Fault.values().length));
    }

    @Test
    void aMoveDelaysRowsLessThanAnOrdinaryRestartDoes() {
        long restartStallMs = measureDrainStallMs(RecoveryFixture.createBeforeFinalization(1, 1, WORKER_COUNT, 2));
        long stallMs = measureDrainStallMs(new RecoveryFixture(1, 1, WORKER_COUNT, 2));

        assertThat(stallMs).isLessThan(restartStallMs * 3 / 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rowsAndCountsAreExactAfterAFaultDuringTheMove(int seed) {
        RecoveryFixture base = new RecoveryFixture(1, seed, WORKER_COUNT, 4);
        CountingFixture fixture = startJob(base, 1 + seed % 3);
        RandomGenerator random = base.simulator.getRandom();
        SimulatedHost worker = base.cluster.getWorkers().get(random.nextInt(WORKER_COUNT));

        String drainedId = drainWorker(base, 0);
        base.simulator.runFor(Duration.ofMillis(random.nextInt(MOVE_DURATION_MS)));
        Fault fault = List.of(Fault.values()).get(seed % Fault.values().length);
        switch (fault) {
            case NONE -> {}
            case WORKER_RESTART -> worker.restartProcess();
            case WORKER_PAUSE -> pauseHost(base, worker, random.nextInt(7_000));
            case CONNECTION_RESET -> base.simulator.getNetwork().resetConnections(worker);
            case COORDINATOR_RESTART ->
                base.cluster.getConsensus().listLeadingHosts().forEach(SimulatedHost::restartProcess);
            case LOG_PAUSE -> pauseHost(base, base.getLogNode(0), random.nextInt(300));
            case UPDATE -> fixture.updateJob(createJob(CARDS, CountingFixture.createWindow("merchant", "merchants")));
            case OTHER_DRAIN -> drainWorker(base, 1);
        }
        fixture.waitForJob(
                JOB, job -> job.state() == JobState.RUNNING && !job.workers().contains(drainedId));
        base.runForSeconds(2);
        fixture.stopSending(JOB);

        fixture.assertRows("cards", "card", Watermarks.MIN);
        JobStatus job = base.getJob(JOB);
        assertThat(job.totals().countRecords())
                .isEqualTo(fixture.readValues(RecoveryFixture.TOPIC).size());
        if (fault == Fault.NONE) {
            assertThat(job.restartCount()).isEqualTo(1);
        }
    }

    /** The longest time without a unique row, on links of 20 ms. */
    private static long measureDrainStallMs(RecoveryFixture base) {
        CountingFixture fixture = startJob(base, 2);
        base.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
        base.runForSeconds(1);
        drainWorker(base, 0);
        long stallMs = 0;
        long rowCount = 0;
        long rowTimeMs = fixture.getTimeMs();
        for (int step = 0; step < 800; step++) {
            base.simulator.runFor(Duration.ofMillis(5));
            long count = IntStream.range(0, 4)
                    .mapToLong(partition -> base.findEndOffset(JOB + "-unique", partition))
                    .sum();
            stallMs = Math.max(stallMs, fixture.getTimeMs() - rowTimeMs);
            rowTimeMs = count > rowCount ? fixture.getTimeMs() : rowTimeMs;
            rowCount = count;
        }
        assertThat(base.getJob(JOB).restartCount()).isEqualTo(1);
        return stallMs;
    }

    private static CountingFixture startJob(RecoveryFixture base, int maxCellSize) {
        base.cluster.setWorkerPolicy(new Experiments(
                true, maxCellSize, null, Experiments.NONE.maxRangeBytes(), Experiments.NONE.spillPolicy()));
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(2);
        CountingFixture fixture = new CountingFixture(base);
        fixture.submitJob(createJob(CARDS));
        fixture.startTraffic();
        base.runForSeconds(3);
        return fixture;
    }

    private static JobSpec createJob(JobSpec.Window... windows) {
        return CountingFixture.createJob(JOB, null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, windows);
    }

    /** Returns the id of the job's worker with {@code index}. */
    private static String drainWorker(RecoveryFixture base, int index) {
        List<String> workerIds = base.getJob(JOB).workers();
        String workerId = workerIds.get(index);
        base.callAdmin((service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, workerId)));
        return workerId;
    }

    private static void pauseHost(RecoveryFixture base, SimulatedHost host, int durationMs) {
        host.pauseProcess();
        base.simulator.runFor(Duration.ofMillis(durationMs));
        host.resumeProcess();
    }
}
