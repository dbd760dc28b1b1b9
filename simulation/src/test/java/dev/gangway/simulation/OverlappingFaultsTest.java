package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.client.PartitionWriter;
import dev.gangway.simulation.client.ProducerSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One of four log hosts loses power amid random faults of the other nodes and their links. After that silence has expired,
 * more such faults follow. The producers are not steady, and have the timeouts and backoffs of stock clients.
 */
class OverlappingFaultsTest {
    private static final int PARTITION_COUNT = 6;
    private static final long REQUEST_TIMEOUT_MS = 30_000;
    private static final long FAILOVER_TIMEOUT_MS = 45_000;
    private static final int MAX_FAULT_MS = 3_000;
    private static final int FAULT_SPREAD_MS = 3_000;

    /** The faults, {@code reconnect_timeout}, and the recovery of the shards and the job. */
    private static final long MAX_LATER_STALL_MS = FAULT_SPREAD_MS + MAX_FAULT_MS + 12_000 + 10_000;

    private RecoveryFixture fixture;
    private RandomGenerator random;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("overlappingFaults.seedCount", 4));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void noRecordIsLateAndAnExpiredSilenceLengthensNoStall(long seed) {
        fixture = new RecoveryFixture(new Simulator(seed), 4, "");
        random = fixture.simulator.getRandom();
        startLoad();
        SimulatedHost lostHost = fixture.simulator.getHost(
                fixture.cluster.getShard(fixture.cluster.getTopic(TOPIC), 0).leader());
        List<SimulatedHost> otherHosts = fixture.cluster.getLogNodes().stream()
                .filter(host -> !host.equals(lostHost))
                .toList();

        scheduleAction(random.nextInt(FAULT_SPREAD_MS), lostHost::cutPower);
        boolean reboots = random.nextBoolean();
        // A shard whose second replica restarts needs the third.
        scheduleFaults(otherHosts, reboots);
        if (reboots) {
            scheduleAction(random.nextInt(FAULT_SPREAD_MS, 20_000), lostHost::restartProcess);
        }
        fixture.simulator.runFor(Duration.ofMillis(FAILOVER_TIMEOUT_MS + 10_000));
        fixture.awaitReplication();
        fixture.awaitJobProgress();

        scheduleFaults(otherHosts, true);
        assertThat(fixture.measureStallMs(FAULT_SPREAD_MS + MAX_LATER_STALL_MS + 1_000, 200))
                .isLessThan(MAX_LATER_STALL_MS);
        fixture.awaitJobProgress();
        assertThat(readExceptions()).isEmpty();
    }

    private void startLoad() {
        fixture.runForSeconds(3);
        fixture.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, TOPIC, PARTITION_COUNT, null, null, null)));
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of())
                .replaceSource(new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(500)
                        .setFailoverTimeoutMs(FAILOVER_TIMEOUT_MS)
                        .buildSource()));
        EventSource events = new EventSource(random, JobSpec.Format.JSON, false);
        for (int producerId = 1; producerId <= 3; producerId++) {
            var settings = new ProducerSettings(producerId, TOPIC, ProducerSettings.Traffic.FLEET, REQUEST_TIMEOUT_MS);
            sendEvents(
                    events,
                    IntStream.range(0, PARTITION_COUNT)
                            .mapToObj(index -> new PartitionWriter(fixture.cluster, fixture.history, settings, index))
                            .toList());
        }
        fixture.runForSeconds(4);
    }

    private void sendEvents(EventSource events, List<PartitionWriter> writers) {
        writers.get(random.nextInt(writers.size()))
                .addBatch(List.of(events.generateOrderedValue(fixture.simulator.getCurrentTimeMs(), false)));
        scheduleAction(random.nextInt(1, 200), () -> sendEvents(events, writers));
    }

    private void scheduleFaults(List<SimulatedHost> hosts, boolean mayRestart) {
        SimulatedNetwork network = fixture.simulator.getNetwork();
        for (int count = 0; count < 3; count++) {
            int index = random.nextInt(hosts.size());
            SimulatedHost host = hosts.get(index);
            SimulatedHost peer = hosts.get((index + 1) % hosts.size());
            switch (random.nextInt(mayRestart && count == 0 ? 4 : 3)) {
                case 0 -> scheduleFault(host::pauseProcess, host::resumeProcess);
                case 1 -> scheduleFault(() -> network.cutLink(host, peer), () -> network.healLink(host, peer));
                case 2 -> scheduleFault(() -> network.isolateHost(host), network::healAllLinks);
                default -> scheduleFault(host::killProcess, host::restartProcess);
            }
        }
    }

    private void scheduleFault(Runnable begin, Runnable end) {
        int delayMs = random.nextInt(FAULT_SPREAD_MS);
        scheduleAction(delayMs, begin);
        scheduleAction(delayMs + random.nextInt(500, MAX_FAULT_MS), end);
    }

    private void scheduleAction(long delayMs, Runnable action) {
        fixture.simulator.scheduleAction(Duration.ofMillis(delayMs), action);
    }

    private List<String> readExceptions() {
        String topic = JOB + "-exceptions";
        History history = new History();
        ModelConsumers consumers = new ModelConsumers(fixture.cluster, history, topic::equals);
        consumers.finishReading();
        fixture.simulator.runUntil(consumers::isFinished, Duration.ofSeconds(30));
        return history.listRecords(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
