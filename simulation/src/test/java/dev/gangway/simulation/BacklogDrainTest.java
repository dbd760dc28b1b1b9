package dev.gangway.simulation;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two readers drain a backlog for six members. Each partition lags so far that they fetch in advance, and send few barriers. */
class BacklogDrainTest {
    private static final int WORKER_COUNT = 6;
    private static final int BATCH_COUNT = 600;
    private static final int RECORDS_PER_BATCH = 250;
    private static final ClusterShape SHAPE = new ClusterShape(
            1,
            3,
            WORKER_COUNT,
            1,
            8,
            8 << 20,
            1 << 20,
            1 << 16,
            50,
            60_000,
            true,
            new Experiments(true, 3, null, Experiments.NONE.maxRangeBytes(), Experiments.NONE.spillPolicy()));

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2})
    void eachRecordIsEmittedOnceDespiteFaults(long seed) {
        BacklogFixture fixture = new BacklogFixture(seed, SHAPE, WORKER_COUNT);
        long endMs = appendBacklog(fixture);
        RandomGenerator random = new Random(seed);
        fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(30));
        fixture.submitJob(JobSpec.Mode.LIVE, 50);
        for (int faultIndex = 0; faultIndex < 8; faultIndex++) {
            fixture.simulator.runFor(Duration.ofMillis(random.nextInt(100, 400)));
            SimulatedHost logNode = fixture.cluster.getLogNodes().get(random.nextInt(3));
            SimulatedHost worker = fixture.cluster.getWorkers().get(random.nextInt(WORKER_COUNT));
            switch (random.nextInt(6)) {
                case 0 -> worker.restartProcess();
                case 1 -> logNode.restartProcess();
                case 2 -> fixture.simulator.getNetwork().stallConnections(worker, logNode, Duration.ofMillis(400));
                default ->
                    fixture.cluster
                            .getWorkers()
                            .forEach(host -> fixture.simulator.getNetwork().resetConnections(host, logNode));
            }
        }

        fixture.awaitJob(job -> job.committedWatermark() > endMs);
        fixture.assertUniqueRows();
    }

    /** Returns the time of its end. */
    private static long appendBacklog(BacklogFixture fixture) {
        fixture.simulator.runFor(Duration.ofSeconds(1));
        for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
            long nowMs = fixture.simulator.getCurrentTimeMs();
            fixture.appendBatch(
                    batchIndex,
                    Compression.NONE,
                    IntStream.range(0, RECORDS_PER_BATCH)
                            .mapToObj(index -> fixture.formatEvent(nowMs - index % 20, 0))
                            .toList());
        }
        long endMs = fixture.simulator.getCurrentTimeMs();
        // The watermark waits for the producer until its timeout.
        fixture.simulator.runFor(Duration.ofSeconds(10));
        return endMs;
    }
}
