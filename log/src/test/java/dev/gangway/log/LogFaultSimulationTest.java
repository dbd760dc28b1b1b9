package dev.gangway.log;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.FaultInjector;
import dev.gangway.log.fixture.InputWorkload;
import dev.gangway.log.fixture.JobWorkload;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.protocol.cluster.RetentionPin;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs producers, readers and a job through random faults. {@code -Dlog.seedCount=N} runs more seeds. */
class LogFaultSimulationTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("log.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("log.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryAcknowledgedBatchAndRecovers(long seed) {
        runFaults(seed, Function.identity());
    }

    /** The batch indexes fill their pool, so that most segments are sealed for it, and repairs take turns. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void keepsEveryAcknowledgedBatchWithLittleHeap(long seed) {
        runFaults(
                seed + Long.getLong("log.firstSeed", 0),
                config -> config.withSegmentBytes(1 << 20).withHeapBytes(300 << 10));
    }

    private static void runFaults(long seed, Function<LogNodeConfig, LogNodeConfig> configure) {
        int nodeCount = seed % 6 < 4 ? 3 : (int) (seed % 6) - 3;
        LogCluster cluster = new LogCluster(seed, nodeCount, configure);
        List<InputWorkload> inputs = List.of(new InputWorkload(cluster, 0), new InputWorkload(cluster, 3));
        JobWorkload job = new JobWorkload(cluster);
        boolean trimming = seed % 4 == 1;
        FaultInjector faults = new FaultInjector(cluster);

        for (int round = 0; round < 4; round++) {
            if (trimming) {
                long[] offsets = {
                    inputs.get(0).getReadOffset(), 0, 0, inputs.get(1).getReadOffset()
                };
                cluster.getCoordinator()
                        .setPins(
                                new RetentionPin("job", FakeCoordinator.INPUT_TOPIC, offsets, 0),
                                FakeCoordinator.createChangelogPin(0));
                cluster.getCoordinator().setRetention(Duration.ofDays(1), 40_000);
            }
            faults.runRound();
            long acknowledgedCount = inputs.get(0).getAcknowledgedCount();
            int committedCount = job.getCommittedCount();
            cluster.getSimulator()
                    .runUntil(
                            () -> inputs.get(0).getAcknowledgedCount() > acknowledgedCount
                                    && job.getCommittedCount() > committedCount,
                            LogCluster.TIMEOUT);
        }

        inputs.forEach(InputWorkload::stop);
        job.stop();
        cluster.awaitHealthy();
        inputs.forEach(InputWorkload::verifyLog);
        job.verifyLog();
    }
}
