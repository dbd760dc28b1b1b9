package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.WireProducer;
import dev.gangway.simulation.client.WireProducer.Kind;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A log node is drained under stock clients. No record is lost, repeated, reordered or late, and without a fault nothing holds. */
@Execution(ExecutionMode.CONCURRENT)
class RandomHandoverTest {
    private static final String TOPIC = "input";
    private static final int PARTITION_COUNT = 6;
    private static final int SEED_COUNT = Integer.getInteger("handover.seeds", 1);

    /** What happens within 60 ms after the drain's start. */
    enum Fault {
        /** Its requests wait in its sockets, before and during the forwarding. */
        PREVIOUS_LEADER_IS_SLOW(false),
        NEXT_LEADER_IS_SLOW(false),
        LINK_STALLS(false),
        PREVIOUS_LEADER_PAUSES(true),
        PREVIOUS_LEADER_IS_KILLED(true),
        NEXT_LEADER_IS_KILLED(true),
        LINK_IS_RESET(true),
        NEXT_LEADER_IS_DRAINED(true);

        final boolean causesRetries;

        Fault(boolean causesRetries) {
            this.causesRetries = causesRetries;
        }
    }

    @ParameterizedTest(name = "kind={0} steady={1}")
    @CsvSource({
        "JAVA, true, 100",
        "JAVA, false, 100",
        "LIBRDKAFKA, true, 100",
        "LIBRDKAFKA, false, 100",
        "LIBRDKAFKA_WITHOUT_ID, false, 100",
        "OLD_CLIENT, false, 600"
    })
    void drainDoesNotStallTheWatermark(Kind kind, boolean steady, long maxStallMs) {
        Scenario scenario = new Scenario(new RecoveryFixture(3), List.of(kind), steady);

        scenario.drainLeader();
        long drainMs = scenario.fixture.simulator.getCurrentTimeMs();

        assertThat(scenario.fixture.measureStallMs(3_500, 10)).isLessThanOrEqualTo(maxStallMs);
        assertThat(scenario.producers).allMatch(producer -> producer.usesCurrentLeaders(drainMs));
        scenario.checkRecords(true);
    }

    @Test
    void directBatchDoesNotOvertakeOneBehindAMetadataRequest() throws Exception {
        Scenario scenario = new Scenario(new RecoveryFixture(3), List.of(Kind.LIBRDKAFKA_WITHOUT_ID), true);

        scenario.producers.forEach(WireProducer::enableMetadataRequests);
        scenario.fixture.simulator.runFor(Duration.ofMillis(50));
        scenario.drainLeader();
        scenario.fixture.simulator.runFor(Duration.ofMillis(300));

        scenario.checkRecords(false);
        KnownIssue.expectFailure("handover-order", "p1-", () -> scenario.checkRecords(true));
    }

    /** The leader refuses batches until its next commit, and then accepts the producer's later ones before their retries. */
    @Test
    void overtakenRetriesOfASteadyProducerAreNotLate() {
        RecoveryFixture fixture = new RecoveryFixture(3);
        Scenario scenario = new Scenario(fixture, List.of(Kind.LIBRDKAFKA_WITHOUT_ID), true);
        List<SimulatedHost> hosts = fixture.cluster.getLogNodes().subList(0, 2);

        hosts.forEach(host -> host.getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(100)));
        fixture.runForSeconds(5);
        hosts.forEach(host -> host.getDisk().setLatency(Duration.ofNanos(20_000), Duration.ofNanos(200_000)));

        scenario.checkRecords(false);
    }

    @Test
    void nothingIsForwardedBeforeTheFinalization() {
        Scenario scenario = new Scenario(RecoveryFixture.createBeforeFinalization(3, 1), List.of(Kind.JAVA), false);

        scenario.drainLeader();

        assertThat(scenario.fixture.measureStallMs(3_500, 10)).isGreaterThan(2_400);
        scenario.checkRecords(true);
    }

    static Stream<Arguments> listScenarios() {
        Stream<Arguments> regressions = Stream.of(
                Arguments.of(Fault.PREVIOUS_LEADER_PAUSES, 15_022L),
                Arguments.of(Fault.NEXT_LEADER_IS_DRAINED, 15_022L));
        return Stream.concat(
                regressions,
                Stream.of(Fault.values())
                        .flatMap(fault -> LongStream.range(0, SEED_COUNT)
                                .mapToObj(index -> Arguments.of(
                                        fault,
                                        index * 1_000 + List.of(Fault.values()).indexOf(fault)))));
    }

    @ParameterizedTest(name = "fault={0} seed={1}")
    @MethodSource("listScenarios")
    void faultDuringTheHandoverMakesNoRecordLate(Fault fault, long seed) {
        RecoveryFixture fixture = new RecoveryFixture(3, seed, 8);
        Simulator simulator = fixture.simulator;
        // The plain refusal of a client without an id causes a hold, which would hide a missing one.
        List<Kind> kinds = Stream.of(Kind.values())
                .filter(kind -> simulator.getRandom().nextInt(kind == Kind.OLD_CLIENT_WITHOUT_ID ? 6 : 2) == 0)
                .toList();
        Scenario scenario = new Scenario(fixture, kinds.isEmpty() ? List.of(Kind.JAVA) : kinds, seed / 1_000 % 3 == 1);
        SimulatedHost previous = scenario.findLeader();
        if (fault == Fault.PREVIOUS_LEADER_IS_SLOW) {
            scenario.pauseRepeatedly(previous, simulator.getCurrentTimeMs() + 700);
        }

        scenario.drainLeader();
        simulator.runUntil(() -> !scenario.findLeader().equals(previous), Duration.ofSeconds(5));
        SimulatedHost next = scenario.findLeader();
        simulator.runFor(Duration.ofNanos(
                simulator.getRandom().nextLong(simulator.getRandom().nextBoolean() ? 8_000_000 : 60_000_000)));
        SimulatedNetwork network = simulator.getNetwork();
        switch (fault) {
            case PREVIOUS_LEADER_IS_SLOW -> {}
            case NEXT_LEADER_IS_SLOW -> scenario.pauseRepeatedly(next, simulator.getCurrentTimeMs() + 700);
            case LINK_STALLS -> network.stallConnections(previous, next, Duration.ofMillis(150));
            case PREVIOUS_LEADER_PAUSES -> {
                previous.pauseProcess();
                simulator.scheduleAction(Duration.ofMillis(1_500), previous::resumeProcess);
            }
            case PREVIOUS_LEADER_IS_KILLED -> previous.killProcess();
            case NEXT_LEADER_IS_KILLED -> next.killProcess();
            case LINK_IS_RESET -> network.resetConnections(previous, next);
            case NEXT_LEADER_IS_DRAINED -> scenario.drainLeader();
        }
        fixture.runForSeconds(3);

        scenario.checkRecords(!fault.causesRetries);
    }

    private static final class Scenario {
        final RecoveryFixture fixture;
        final List<WireProducer> producers = new ArrayList<>();
        final JobSpec spec = RecoveryFixture.createSpec(JOB, List.of())
                .replaceSource(new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(50)
                        .buildSource());

        Scenario(RecoveryFixture fixture, List<Kind> kinds, boolean steady) {
            this.fixture = fixture;
            fixture.cluster.getLogNodes().forEach(fixture.cluster::startKafkaEndpoint);
            fixture.callAdmin((service, id) ->
                    service.createTopic(new AdminRequest.CreateTopic(id, TOPIC, PARTITION_COUNT, null, null, null)));
            fixture.submitJob(spec);
            for (int index = 0; index < (steady ? kinds.size() : 8); index++) {
                Kind kind = kinds.get(index % kinds.size());
                int meanGapMs = steady ? 10 : 30 + 15 * index;
                producers.add(new WireProducer(
                        fixture.cluster, TOPIC, kind, index + 1, meanGapMs, steady ? PARTITION_COUNT : 1));
            }
            fixture.runForSeconds(3);
        }

        SimulatedHost findLeader() {
            return fixture.simulator.getHost(
                    fixture.cluster.getShard(fixture.cluster.getTopic(TOPIC), 0).leader());
        }

        void drainLeader() {
            String nodeId = findLeader().getName();
            fixture.callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, nodeId)));
        }

        void pauseRepeatedly(SimulatedHost host, long endMs) {
            Simulator simulator = fixture.simulator;
            if (simulator.getCurrentTimeMs() < endMs) {
                host.pauseProcess();
                simulator.scheduleAction(Duration.ofMillis(simulator.getRandom().nextInt(5, 100)), () -> {
                    host.resumeProcess();
                    simulator.scheduleAction(
                            Duration.ofMillis(simulator.getRandom().nextInt(10, 60)),
                            () -> pauseRepeatedly(host, endMs));
                });
            }
        }

        /** A client without an id repeats and reorders the batches that it retries. */
        void checkRecords(boolean isExactWithoutId) {
            producers.forEach(WireProducer::endSchedule);
            fixture.simulator.runUntil(
                    () -> producers.stream().allMatch(WireProducer::isAcknowledged), Duration.ofSeconds(10));
            fixture.awaitJobProgress();
            History topics = new History();
            fixture.readTopics(topics, name -> name.equals(TOPIC) || name.equals(spec.exceptionsTopic()));
            assertThat(topics.listRecords(spec.exceptionsTopic()))
                    .extracting(row -> new String(row.value(), UTF_8))
                    .as(() -> "exceptions with "
                            + producers.stream().map(WireProducer::getKind).toList())
                    .isEmpty();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                List<String> storedIds = topics.getPartition(TOPIC, partition).values().stream()
                        .map(record -> new String(record.value(), UTF_8).split("\"", -1)[3])
                        .toList();
                for (WireProducer producer : producers) {
                    Kind kind = producer.getKind();
                    List<String> ids = storedIds.stream()
                            .filter(id -> id.startsWith(producer.getIdPrefix()))
                            .toList();
                    if (kind.idempotent || (isExactWithoutId && kind != Kind.OLD_CLIENT_WITHOUT_ID)) {
                        assertThat(ids).as("kind=%s", kind).isEqualTo(producer.getEventIds(partition));
                    } else {
                        assertThat(ids).as("kind=%s", kind).containsAll(producer.getEventIds(partition));
                    }
                }
            }
        }
    }
}
