package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.FleetProducer;
import dev.gangway.simulation.client.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One lasting fault of the paths between nodes that all reach the coordinators, in generated clusters. */
class RandomPathFaultsTest {
    private enum Scope {
        HOST_TO_WORKERS,
        HOST_TO_LOG,
        HOST_TO_ALL,
        WORKER_TO_WORKERS,
        WORKER_TO_LOG,
        HOST_TO_HOST,
        HOST_TO_LOG_NODE,
        LOG_NODE_TO_WORKERS
    }

    private enum Mode {
        CUT,
        OUTBOUND_CUT,
        INBOUND_CUT,
        PACKET_LOSS
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("gangway.pathSeedCount", Scope.values().length));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void faultCostsAtMostTwoRestartsAndExcludesOnlyItsNodes(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        Scope scope = Scope.values()[(int) (seed % Scope.values().length)];
        Mode mode = Mode.values()[random.nextInt(Mode.values().length)];
        int workersPerHost = 1 + random.nextInt(3);
        int hostCount = 3 + random.nextInt(4);
        int slotsPerWorker = 2 + random.nextInt(3);
        int parallelism = 1 + random.nextInt(Math.min(6, (hostCount - 1) * workersPerHost * slotsPerWorker / 3));
        RecoveryFixture fixture =
                RecoveryFixture.createWithHosts(seed, hostCount * workersPerHost, workersPerHost, slotsPerWorker);
        JobSpec base = RecoveryFixture.createSpec(JOB, List.of(RecoveryFixture.createWindow(1, "card_id")));
        fixture.submitJob(new JobSpec(
                JOB, parallelism, 1, 8, base.source(), base.deduplicate(), base.windows(), base.exceptionsTopic()));
        new FleetProducer(
                fixture.cluster,
                new History(),
                new EventSource(fixture.simulator.getRandom(), JobSpec.Format.JSON, true),
                TOPIC,
                0,
                FleetProducer.Lifecycle.CONTINUOUS);
        fixture.runForSeconds(2);

        List<SimulatedHost> workers = fixture.cluster.getWorkers();
        List<SimulatedHost> logNodes = fixture.cluster.getLogNodes();
        List<String> memberIds = fixture.getJob(JOB).workers();
        int index = workers.indexOf(fixture.simulator.getHost(memberIds.get(random.nextInt(memberIds.size()))));
        int hostIndex = index / workersPerHost;
        int otherIndex = (hostIndex + 1 + random.nextInt(hostCount - 1)) % hostCount;
        List<SimulatedHost> logNode = List.of(logNodes.get(random.nextInt(logNodes.size())));
        List<SimulatedHost> faulty =
                switch (scope) {
                    case WORKER_TO_WORKERS, WORKER_TO_LOG -> List.of(workers.get(index));
                    case LOG_NODE_TO_WORKERS -> logNode;
                    default -> workers.subList(hostIndex * workersPerHost, (hostIndex + 1) * workersPerHost);
                };
        List<SimulatedHost> peers = new ArrayList<>(
                switch (scope) {
                    case HOST_TO_LOG, WORKER_TO_LOG -> logNodes;
                    case HOST_TO_ALL ->
                        Stream.concat(workers.stream(), logNodes.stream()).toList();
                    case HOST_TO_HOST ->
                        workers.subList(otherIndex * workersPerHost, (otherIndex + 1) * workersPerHost);
                    case HOST_TO_LOG_NODE -> logNode;
                    default -> workers;
                });
        peers.removeAll(faulty);
        faulty.forEach(host -> peers.forEach(peer -> breakLink(fixture.simulator.getNetwork(), mode, host, peer)));
        String fault = "%s %s of %s; hostCount=%d workersPerHost=%d members=%s"
                .formatted(scope, mode, faulty, hostCount, workersPerHost, memberIds);

        // That outlasts the first exclusion, and the return of the job or of the leaders after it.
        long stallMs = fixture.measureStallMs(55_000, 250);

        JobStatus job = fixture.getJob(JOB);
        List<String> excludedIds = listExcludedIds(fixture);
        String description = fault + ": excluded " + excludedIds + " after " + job.recentRestarts();
        assertThat(stallMs).as(description).isLessThan(15_000);
        assertThat(job.restartCount()).as(description).isLessThanOrEqualTo(2);
        assertThat(job.parallelism()).as(description).isEqualTo(parallelism);
        assertThat(fixture.simulator.getCurrentTimeMs() - job.committedWatermark())
                .as(description)
                .isLessThan(2_000);
        // Nothing tells the ends of a single link apart. A fault that the job does not notice needs no exclusion.
        List<List<String>> expectedIds = new ArrayList<>(List.of(listNames(faulty)));
        if (scope == Scope.HOST_TO_HOST || scope == Scope.HOST_TO_LOG_NODE) {
            expectedIds.add(listNames(peers));
        }
        if (job.restartCount() == 0) {
            expectedIds.add(List.of());
        }
        assertThat(expectedIds).as(description).contains(excludedIds);

        fixture.simulator.getNetwork().healAllLinks();
        fixture.runForSeconds(13);
        assertThat(listExcludedIds(fixture)).as(description).isEmpty();
    }

    private static void breakLink(SimulatedNetwork network, Mode mode, SimulatedHost host, SimulatedHost peer) {
        switch (mode) {
            case CUT -> network.cutLink(host, peer);
            case OUTBOUND_CUT -> network.cutOneWay(host, peer);
            case INBOUND_CUT -> network.cutOneWay(peer, host);
            case PACKET_LOSS -> network.setLossProbability(host, peer, 0.5);
        }
    }

    private static List<String> listNames(List<SimulatedHost> hosts) {
        return hosts.stream().map(SimulatedHost::getName).sorted().toList();
    }

    private static List<String> listExcludedIds(RecoveryFixture fixture) {
        return fixture.getStatus().nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.EXCLUDED)
                .map(NodeStatus::id)
                .sorted()
                .toList();
    }
}
