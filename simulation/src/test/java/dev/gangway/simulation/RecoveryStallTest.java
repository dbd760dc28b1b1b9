package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.check.StatusMonitor;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.fault.OperatorActions;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.simulation.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults of whole hosts under a group that routes through relays. Each must cause exactly one restart. Stalls are in
 * simulated time, so they count timeouts and round trips, and no computation.
 */
class RecoveryStallTest {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryStallTest.class);
    private static final int HOST_COUNT = Integer.getInteger("recovery.hostCount", 6);
    private static final int WORKERS_PER_HOST = Integer.getInteger("recovery.workersPerHost", 5);

    /** Each host has one spare worker. */
    private static final int PARALLELISM = HOST_COUNT * (WORKERS_PER_HOST - 1);

    private static final JobSpec JOB = new JobSpec(
            "job",
            PARALLELISM,
            1,
            2 * PARALLELISM,
            new SourceBuilder(Scenario.LIVE_TOPIC, JobSpec.Format.JSON)
                    .setEventTimeField("event_time")
                    .setMaxOutOfOrdernessMs(50)
                    .setMaxClockSkewMs(400)
                    .setFailoverTimeoutMs(45_000)
                    .buildSource(),
            new JobSpec.Deduplicate("event_id", 2_000, "job-unique"),
            List.of(new JobSpec.Window(
                    1, "card_id", List.of(1_000L), List.of("count_1s"), 10, JobSpec.Emit.ON_EVENT, "job-counts")),
            "job-exceptions");

    private final Simulator simulator = new Simulator(Long.getLong("recovery.seed", 1));
    private final SimulatedCluster cluster;
    private final StatusMonitor monitor;
    private int expectedRestartCount;

    RecoveryStallTest() {
        simulator.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(3));
        ClusterShape shape = new ClusterShape(
                3,
                3,
                HOST_COUNT * WORKERS_PER_HOST,
                1,
                JOB.countStages(),
                ClusterShape.AMPLE_MEMORY_BYTES,
                1 << 20,
                1 << 20,
                50,
                30_000,
                true,
                Experiments.NONE);
        Scenario scenario = new Scenario(shape, List.of(JOB), 6, 60_000, 1, 1_000, 0, false, false, Set.of());
        cluster = new SimulatedCluster(simulator, shape, WORKERS_PER_HOST);
        monitor = new StatusMonitor(cluster, scenario, job -> {});
        OperatorActions operator = new OperatorActions(cluster, scenario);
        simulator.runFor(Duration.ofSeconds(3));
        operator.createTopic(Scenario.LIVE_TOPIC, scenario.inputRetentionMs());
        operator.submitJob(JOB);
        simulator.runUntil(operator::isIdle, Duration.ofSeconds(10));
        var settings = new ProducerSettings(1, Scenario.LIVE_TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
        new ModelProducer(
                cluster, new History(), settings, new EventSource(simulator.getRandom(), JobSpec.Format.JSON, true));
        simulator.runFor(Duration.ofSeconds(21));
    }

    @Test
    void eachFaultOfAHostCausesOneShortRestart() {
        List<SimulatedHost> killed = listWorkers(0);
        for (int index = 0; index < killed.size(); index++) {
            // The sockets of killed processes close one after another.
            killed.get(index).pauseProcess();
            simulator.scheduleAction(Duration.ofMillis(30L * (index + 1)), killed.get(index)::killProcess);
        }
        assertOneRestart("a killed host", 500);

        simulator.getNetwork().partitionHosts(listWorkers(1));
        assertOneRestart("a partitioned host", 1_000);

        listWorkers(2)
                .forEach(first ->
                        listWorkers(4).forEach(second -> simulator.getNetwork().cutLink(first, second)));
        JobStatus job = assertOneRestart("a broken link", 1_200);
        assertThat(job.workers()).hasSize(Math.min(PARALLELISM, (HOST_COUNT - 3) * WORKERS_PER_HOST));
    }

    @Test
    void hostsThatArePartitionedWithTheActiveCoordinatorCauseOneRestart() {
        List<SimulatedHost> side = new ArrayList<>(listWorkers(0));
        side.add(cluster.getLogNodes().get(0));
        side.addAll(cluster.getConsensus().listLeadingHosts());
        simulator.getNetwork().partitionHosts(side);
        assertOneRestart("a partition of three hosts", 2_000);
    }

    @Test
    void pausedDrainedAndSlowWorkersEachCauseOneShortRestart() {
        listWorkers(0).get(0).pauseProcess();
        assertOneRestart("a paused worker", 1_000);

        String drainedId = listWorkers(1).get(0).getName();
        new AdminSession(cluster, "drain")
                .submitCommand(
                        "drain",
                        (service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, drainedId)));
        assertOneRestart("a drained worker", 200);

        SimulatedHost slow = listWorkers(2).get(2);
        schedulePauses(slow, 250, 50);
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(monitor.takeStatus().orElseThrow().jobs().get(0).workers()).doesNotContain(slow.getName());
        assertThat(assertOneRestart("a slow worker", 500).workers()).doesNotContain(slow.getName());
    }

    /** Three losses in a row delay a connection by retransmission timeouts of 200, 400 and 800 ms, while other packets pass. */
    @Test
    void repeatedPacketLossOnOneLinkExcludesNoHost() {
        for (SimulatedHost first : listWorkers(2)) {
            for (SimulatedHost second : listWorkers(4)) {
                simulator.getNetwork().stallConnections(first, second, Duration.ofMillis(1_400));
            }
        }
        simulator.runFor(Duration.ofSeconds(5));

        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.state()).isEqualTo(JobState.RUNNING);
        assertThat(job.recentRestarts()).isEmpty();
    }

    @Test
    void leadersLeaveALogNodeThatNoWorkerReachesWithoutARestart() {
        SimulatedHost logNode = cluster.getLogNodes().get(0);
        cluster.getWorkers().forEach(worker -> simulator.getNetwork().cutOneWay(worker, logNode));
        simulator.runFor(Duration.ofMillis(800));
        assertThat(cluster.refreshTopology().shards())
                .noneMatch(shard -> shard.leader().equals(logNode.getName()));

        simulator.runFor(Duration.ofSeconds(5));
        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.restartCount()).isZero();
        assertThat(simulator.getCurrentTimeMs() - job.committedWatermark()).isLessThan(1_000);
    }

    @Test
    void zoneThatIsKilledWithTheActiveCoordinatorCausesOneShortRestart() {
        listZone().forEach(SimulatedHost::killProcess);
        assertOneRestart("a killed zone", 1_200);
    }

    @Test
    void zoneThatIsPausedWithTheActiveCoordinatorCausesOneShortRestart() {
        listZone().forEach(SimulatedHost::pauseProcess);
        assertOneRestart("a paused zone", 3_000);
    }

    @Test
    void zoneThatIsCutOffWithTheActiveCoordinatorCausesOneShortRestart() {
        simulator.getNetwork().partitionHosts(listZone());
        assertOneRestart("a partitioned zone", 2_000);
    }

    @Test
    void groupGrowsBackSoonAfterItsWorkersReturn() {
        List<SimulatedHost> killed = new ArrayList<>(listWorkers(0));
        killed.addAll(listWorkers(1));
        killed.forEach(SimulatedHost::killProcess);
        assertThat(assertOneRestart("two killed hosts", 500).parallelism()).isLessThan(PARALLELISM);
        killed.forEach(SimulatedHost::restartProcess);
        simulator.runUntil(
                () -> monitor.takeStatus()
                        .filter(status -> status.jobs().get(0).parallelism() == PARALLELISM)
                        .isPresent(),
                Duration.ofSeconds(3));
        assertOneRestart("a planned move", 200);
    }

    /** A third of each role. */
    private List<SimulatedHost> listZone() {
        List<SimulatedHost> zone = new ArrayList<>(listWorkers(0));
        zone.addAll(listWorkers(3));
        zone.add(cluster.getLogNodes().get(0));
        zone.addAll(cluster.getConsensus().listLeadingHosts());
        return zone;
    }

    @Test
    void leadersLeaveALogNodeWithASlowDiskWithoutARestart() {
        SimulatedHost slow = cluster.getLogNodes().get(0);
        assertThat(cluster.refreshTopology().shards())
                .anyMatch(shard -> shard.leader().equals(slow.getName()));
        slow.getDisk().setLatency(Duration.ofMillis(80), Duration.ofMillis(160));
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(cluster.refreshTopology().shards())
                .noneMatch(shard -> shard.leader().equals(slow.getName()));
        assertThat(monitor.takeStatus().orElseThrow().jobs().get(0).restartCount())
                .isZero();
    }

    /** Each pause exceeds the timeout after which the nodes register again. */
    @Test
    void coordinatorsThatKeepPausingRestartNoJob() {
        cluster.getCoordinators().forEach(coordinator -> schedulePauses(coordinator, 1_300, 10));
        simulator.runFor(Duration.ofSeconds(16));

        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.restartCount()).isZero();
        assertThat(simulator.getCurrentTimeMs() - job.committedWatermark()).isLessThan(1_000);
    }

    /** The process runs for 30 ms after each pause. */
    private void schedulePauses(SimulatedHost host, long pauseMs, int pauseCount) {
        for (int index = 0; index < pauseCount; index++) {
            simulator.scheduleAction(Duration.ofMillis((pauseMs + 30) * index), host::pauseProcess);
            simulator.scheduleAction(Duration.ofMillis((pauseMs + 30) * index + pauseMs), host::resumeProcess);
        }
    }

    private List<SimulatedHost> listWorkers(int hostIndex) {
        return cluster.getWorkers().subList(hostIndex * WORKERS_PER_HOST, (hostIndex + 1) * WORKERS_PER_HOST);
    }

    private JobStatus assertOneRestart(String fault, long maxStallMs) {
        simulator.runFor(Duration.ofSeconds(5));
        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.state()).as(fault).isEqualTo(JobState.RUNNING);
        assertThat(job.recentRestarts()).as(fault).hasSize(++expectedRestartCount);
        JobStatus.Restart restart = job.recentRestarts().get(expectedRestartCount - 1);
        LOG.warn("After {}: {}", fault, restart);
        assertThat(restart.stallMs()).as(restart.toString()).isLessThan(maxStallMs);
        return job;
    }
}
