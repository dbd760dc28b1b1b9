package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.WireProducer;
import dev.gangway.simulation.client.WireProducer.Kind;
import dev.gangway.simulation.client.WireProducer.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One node leads two input shards. One of them has lost a replica, and the disk of its other follower stalls. Responses are in order,
 * so the records for the healthy shard wait in the clients. None of them is late.
 */
@Execution(ExecutionMode.CONCURRENT)
class StalledNeighbourShardTest {
    private static final String TOPIC = "input";
    private static final int LOG_NODE_COUNT = 5;
    private static final int PARTITION_COUNT = 20;
    private static final int MAX_BATCH_RECORDS = 20;
    private static final int FIRST_SEED = 11;
    private static final int SEED_COUNT = Integer.getInteger("neighbour.seeds", 1);

    @ParameterizedTest(name = "steady={0} otherTopic={1} timeoutMs={2} requests={3} batches={4} stallMs={5} syncMs={6}")
    @CsvSource({
        "true, false, 1000, 5, 99, 1150, 500",
        "true, false, 30000, 5, 99, 1150, 300",
        "false, false, 1000, 5, 1, 1150, 500",
        "false, false, 30000, 1, 99, 600, 0",
        "false, true, 30000, 5, 99, 35000, 0",
    })
    void stallAndSlowSyncsMakeNoRecordLate(
            boolean steady,
            boolean stallsOtherTopic,
            long requestTimeoutMs,
            int maxInFlightRequests,
            int maxRequestBatches,
            long stallMs,
            long syncMs) {
        Limits limits = new Limits(requestTimeoutMs, maxInFlightRequests, MAX_BATCH_RECORDS, maxRequestBatches);
        Scenario scenario = new Scenario(1, limits, steady, stallsOtherTopic);

        scenario.stallDisk(stallMs);
        scenario.delaySyncs(syncMs, 14 * syncMs);

        scenario.checkRecords();
    }

    @Test
    void timestampsFromBeforeEveryHoldAreNoBacklog() {
        Scenario scenario = new Scenario(1, new Limits(1_000, 5, MAX_BATCH_RECORDS, 99), false, false);
        RecoveryFixture fixture = scenario.fixture;
        scenario.producers.forEach(producer -> producer.setTimestampAgeMs(60_000));

        scenario.stallDisk(3_000);
        scenario.delaySyncs(60, 7_000);

        assertThat(fixture.simulator.getCurrentTimeMs() - fixture.getJob(JOB).committedWatermark())
                .as("lagMs")
                .isLessThan(2_000);
        scenario.checkRecords();
    }

    static LongStream listSeeds() {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void randomStallsMakeNoRecordLate(long seed) {
        RandomGenerator random = new Simulator(seed).getRandom();
        Limits limits = new Limits(
                random.nextInt(3) == 0 ? 30_000 : 1_000,
                random.nextInt(3) == 0 ? random.nextInt(1, 5) : 5,
                MAX_BATCH_RECORDS,
                random.nextBoolean() ? 99 : random.nextInt(1, 4));
        Scenario scenario = new Scenario(seed, limits, random.nextBoolean(), random.nextInt(3) == 0);

        for (int count = random.nextInt(1, 7); count > 0; count--) {
            scenario.stallDisk(random.nextInt(50, random.nextInt(5) == 0 ? 4_000 : 1_300));
            if (random.nextInt(3) == 0) {
                scenario.delaySyncs(random.nextInt(20, 600), random.nextInt(6_000));
            } else {
                scenario.fixture.simulator.runFor(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 200 : 15)));
            }
        }

        scenario.checkRecords();
    }

    private static final class Scenario {
        final RecoveryFixture fixture;
        final List<WireProducer> producers = new ArrayList<>();
        final JobSpec spec;
        final SimulatedDisk disk;

        Scenario(long seed, Limits limits, boolean steady, boolean stallsOtherTopic) {
            fixture = new RecoveryFixture(new Simulator(seed), LOG_NODE_COUNT, "");
            fixture.runForSeconds(3);
            fixture.cluster.getLogNodes().forEach(fixture.cluster::startKafkaEndpoint);
            int partitionCount = stallsOtherTopic ? 2 : PARTITION_COUNT;
            createTopic(TOPIC, partitionCount);
            String failedNodeId = getShard(TOPIC, 0).leader();
            fixture.simulator.getHost(failedNodeId).killProcess();
            fixture.runForSeconds(11);
            ShardInfo stalled = getShard(TOPIC, 0);
            String followerId = stalled.replicas().stream()
                    .filter(nodeId -> !nodeId.equals(failedNodeId) && !nodeId.equals(stalled.leader()))
                    .findFirst()
                    .orElseThrow();
            disk = fixture.simulator.getHost(followerId).getDisk();
            String jobTopic = stallsOtherTopic ? createTopicWithLeader(stalled.leader()) : TOPIC;
            List<String> topics = stallsOtherTopic ? List.of(TOPIC, jobTopic) : List.of(TOPIC);
            assertThat(IntStream.range(0, partitionCount).mapToObj(partition -> getShard(jobTopic, partition)))
                    .as("a healthy shard with the leader of %s", stalled)
                    .anyMatch(shard -> shard.leader().equals(stalled.leader())
                            && !shard.replicas().containsAll(List.of(failedNodeId, followerId)));

            // Only the read clock covers waits of under 40 ms, and only at five unanswered requests.
            spec = RecoveryFixture.createSpec(JOB, List.of())
                    .replaceSource(new SourceBuilder(jobTopic, JobSpec.Format.JSON)
                            .setEventTimeField("event_time")
                            .setMaxOutOfOrdernessMs(steady || limits.maxInFlightRequests() == 5 ? 50 : 100)
                            .buildSource());
            fixture.submitJob(spec);
            for (int index = 0; index < (steady ? 2 : 4); index++) {
                int eventsPerGap = steady ? topics.size() * partitionCount : 1;
                WireProducer producer = new WireProducer(
                        fixture.cluster, topics, Kind.JAVA, index + 1, steady ? 20 : 30 + 15 * index, eventsPerGap);
                producer.setLimits(limits);
                producers.add(producer);
            }
            fixture.runForSeconds(3);
        }

        void createTopic(String name, int partitionCount) {
            fixture.callAdmin((service, id) ->
                    service.createTopic(new AdminRequest.CreateTopic(id, name, partitionCount, null, null, null)));
        }

        /** Returns the name of a topic with one shard. */
        String createTopicWithLeader(String nodeId) {
            return IntStream.range(0, 2 * LOG_NODE_COUNT)
                    .mapToObj(index -> "other-" + index)
                    .filter(name -> {
                        createTopic(name, 2);
                        return getShard(name, 0).leader().equals(nodeId);
                    })
                    .findFirst()
                    .orElseThrow();
        }

        ShardInfo getShard(String topic, int partition) {
            return fixture.cluster.getShard(fixture.cluster.getTopic(topic), partition);
        }

        void stallDisk(long durationMs) {
            disk.setHung(true);
            fixture.simulator.runFor(Duration.ofMillis(durationMs));
            disk.setHung(false);
        }

        void delaySyncs(long syncMs, long durationMs) {
            Duration latency = Duration.ofMillis(Math.max(1, syncMs)).dividedBy(10);
            disk.setLatency(latency, latency);
            fixture.simulator.runFor(Duration.ofMillis(durationMs));
            disk.setLatency(Duration.ofNanos(20_000), Duration.ofNanos(200_000));
        }

        void checkRecords() {
            fixture.runForSeconds(1);
            producers.forEach(WireProducer::endSchedule);
            fixture.simulator.runUntil(
                    () -> producers.stream().allMatch(WireProducer::isAcknowledged), Duration.ofSeconds(10));
            fixture.awaitJobProgress();
            History topics = new History();
            fixture.readTopics(topics, name -> name.equals(spec.exceptionsTopic()));

            List<String> rows = topics.listRecords(spec.exceptionsTopic()).stream()
                    .map(row -> new String(row.value(), UTF_8))
                    .toList();
            assertThat(rows.size())
                    .as(() -> "late records, from " + rows.get(0) + " to " + rows.get(rows.size() - 1))
                    .isZero();
        }
    }
}
