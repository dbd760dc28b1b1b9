package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;

/**
 * One librdkafka producer follows each new leader at once, so a silent log node must stall results for at most 12 s, and
 * not for {@code failover_timeout}.
 */
class SilentLogNodeTest {
    private static final String TOPIC = RecoveryFixture.TOPIC;
    private static final ProducerClient CLIENT = new ProducerClient(ProducerClient.Kind.REDIRECTED, 30_000, 1);
    private static final long MAX_STALL_MS = 12_000;

    private final Simulator simulator = new Simulator(1);
    private final Map<Integer, Integer> sequencesByPartition = new HashMap<>();
    private RecoveryFixture fixture;
    private long lastAcknowledgementMs;

    @Test
    void lossOfAZoneWithTwoLogNodesStallsResultsBriefly() {
        startJob(6, 12, false);
        assertThat(listLeaderIds()).hasSize(6);

        fixture.getLogNode(0).cutPower();
        fixture.getLogNode(3).cutPower();

        assertShortStall(16_000);
    }

    @Test
    void lossOfALogNodeThatLeadsNoShardOfTheTopicStallsResultsBriefly() {
        startJob(4, 6, false);
        List<String> leaderIds = listLeaderIds();

        fixture.cluster.getLogNodes().stream()
                .filter(host -> !leaderIds.contains(host.getName()))
                .findFirst()
                .orElseThrow()
                .cutPower();

        assertShortStall(16_000);
    }

    @Test
    void logNodeThatIsCutOffOnlyFromItsPeersStallsResultsBriefly() {
        startJob(3, 6, true);

        simulator.getNetwork().cutLink(fixture.getLogNode(0), fixture.getLogNode(1));
        simulator.getNetwork().cutLink(fixture.getLogNode(0), fixture.getLogNode(2));

        assertShortStall(16_000);
    }

    /** Retransmission timeouts after packet loss make the host silent for seconds at a time, and its leaders move once. */
    @Test
    void repeatedSilencesOfALogNodeThatLeadsNothingStallResultsBriefly() {
        startJob(3, 6, true);
        for (int index = 0; index < 10; index++) {
            simulator.scheduleAction(
                    Duration.ofMillis(3_000L * index),
                    () -> simulator.getNetwork().isolateHost(fixture.getLogNode(0)));
            simulator.scheduleAction(Duration.ofMillis(3_000L * index + 2_500), simulator.getNetwork()::healAllLinks);
        }
        fixture.runForSeconds(5);
        assertThat(listLeaderIds()).doesNotContain(fixture.getLogNode(0).getName());

        assertShortStall(24_000);
    }

    /** The rebooted node leads its shards again after 15 s. */
    @Test
    void rebootOfALogHostDoesNotRepeatTheStall() {
        startJob(3, 6, true);
        fixture.getLogNode(0).cutPower();
        fixture.runForSeconds(10);
        assertThat(simulator.getCurrentTimeMs()
                        - fixture.getJob(RecoveryFixture.JOB).committedWatermark())
                .as("lag before the reboot")
                .isLessThan(3_000);

        fixture.getLogNode(0).restartProcess();

        assertShortStall(40_000);
    }

    private void assertShortStall(long durationMs) {
        long stallMs = fixture.measureStallMs(durationMs, 500);
        assertThat(fixture.getStatus().unavailableShardCount()).isZero();
        assertThat(simulator.getCurrentTimeMs() - lastAcknowledgementMs).isLessThan(1_000);
        String cause = fixture.getJob(RecoveryFixture.JOB).timeliness().cause();

        assertThat(stallMs).as("stallMs, with cause=%s", cause).isLessThan(MAX_STALL_MS);
    }

    /** Log node {@code index} is in zone {@code index % 3}. */
    private void startJob(int logNodeCount, int partitionCount, boolean isIdempotent) {
        fixture = new RecoveryFixture(simulator, logNodeCount, "");
        for (int index = 0; index < logNodeCount; index++) {
            fixture.cluster.setZone(fixture.getLogNode(index).getName(), "zone-" + index % 3);
            fixture.getLogNode(index).restartProcess();
        }
        fixture.runForSeconds(3);
        fixture.callAdmin((service, requestId) ->
                service.createTopic(new AdminRequest.CreateTopic(requestId, TOPIC, partitionCount, null, null, null)));
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setFailoverTimeoutMs(75_000)
                .buildSource();
        fixture.submitJob(new JobSpec(
                RecoveryFixture.JOB,
                1,
                1,
                1,
                source,
                new JobSpec.Deduplicate("id", 1_000, "unique"),
                List.of(),
                "exceptions"));
        sendBatches(isIdempotent);
        fixture.runForSeconds(15);
    }

    private List<String> listLeaderIds() {
        TopicInfo topic = fixture.cluster.getTopic(TOPIC);
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(
                        partition -> fixture.cluster.getShard(topic, partition).leader())
                .distinct()
                .toList();
    }

    /** Sends ten records per second to each shard, and changes between the shard's two partitions every second. */
    private void sendBatches(boolean isIdempotent) {
        simulator.scheduleAction(Duration.ofMillis(100), () -> sendBatches(isIdempotent));
        fixture.cluster.refreshTopology();
        TopicInfo topic = fixture.cluster.getTopic(TOPIC);
        int firstPartition = (int) (simulator.getCurrentTimeMs() / 1_000 % 2);
        for (int partition = firstPartition; partition < topic.partitionCount(); partition += 2) {
            sendBatch(topic, partition, isIdempotent);
        }
    }

    /** A batch without an acknowledgement is repeated with the same sequence. */
    private void sendBatch(TopicInfo topic, int partition, boolean isIdempotent) {
        int sequence = sequencesByPartition.getOrDefault(partition, 0);
        long nowMs = simulator.getCurrentTimeMs();
        var record = new SimpleRecord(nowMs, ("{\"id\":1,\"time\":" + nowMs + "}").getBytes(UTF_8));
        MemoryRecords records = isIdempotent
                ? MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, sequence, record)
                : MemoryRecords.withRecords(Compression.NONE, record);
        var batch = new ProducedBatch(partition, Unpooled.wrappedBuffer(records.buffer()), result -> {
            if (result.status() == PartitionService.Status.OK) {
                sequencesByPartition.merge(partition, sequence + 1, Math::max);
                lastAcknowledgementMs = simulator.getCurrentTimeMs();
            }
        });
        var log = fixture.cluster.getLogEndpoint(
                fixture.cluster.getShard(topic, partition).leader());
        log.loop().executeTask(() -> log.service().appendBatches(1, CLIENT, topic.id(), List.of(batch)));
    }
}
