package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hosts lose CPU time in random phases while nodes fail. Once the faults end, tasks and leaders leave the one starved host of each role, and stay. */
class RandomStealTest {
    private static final int PHASE_COUNT = 6;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("randomSteal.seedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void placementConvergesAfterRandomStealAndFaults(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 5, 8, 3);
        SplittableRandom random = new SplittableRandom(seed);
        int parallelism = random.nextInt(5, 9);
        cluster.behavior.preloadDelayMs = random.nextLong(20_000);
        cluster.submitJob("job", parallelism);
        List<String> nodeIds = new ArrayList<>(cluster.workers.keySet());
        nodeIds.addAll(cluster.logNodes.keySet());

        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            nodeIds.forEach(id -> cluster.setUsage(id, random.nextDouble(random.nextInt(3) == 0 ? 0.9 : 0.1), 0.3));
            cluster.runForMs(random.nextLong(5_000, 30_000));
            var host = random.nextInt(4) == 0
                    ? cluster.getLeaderHost()
                    : cluster.getHost(nodeIds.get(random.nextInt(nodeIds.size())));
            host.killProcess();
            cluster.runForMs(4_000);
            assertThat(cluster.getJob("job").parallelism()).isEqualTo(parallelism);
            host.restartProcess();
        }

        List<String> starvedIds = List.of("worker-" + random.nextInt(5), "log-" + random.nextInt(3));
        nodeIds.forEach(id -> cluster.setUsage(id, starvedIds.contains(id) ? 0.8 : 0, 0.3));
        cluster.waitUntilRunning(
                "job",
                job -> !job.workers().contains(starvedIds.get(0))
                        && cluster.getNode(starvedIds.get(1)).ledShardCount() == 0,
                150);
        cluster.runForMs(40_000);
        JobStatus job = cluster.getJob("job");
        assertThat(job.parallelism()).isEqualTo(parallelism);
        assertThat(job.workers()).doesNotContainAnyElementsOf(starvedIds);
        assertThat(cluster.getClusterStatus().shards())
                .allMatch(ShardStatus::available)
                .noneMatch(shard -> starvedIds.contains(shard.leader()));
    }
}
