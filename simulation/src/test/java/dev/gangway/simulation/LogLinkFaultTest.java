package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedHost;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts between log nodes, all of which still reach the coordinators, the workers and the clients. */
class LogLinkFaultTest {
    private static final String JOB = "job";

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    private void cutLink(int first, int second) {
        fixture.simulator.getNetwork().cutLink(fixture.getLogNode(first), fixture.getLogNode(second));
    }

    @Test
    void restartedNodeLeadsIfItAloneReachesBothOthers() {
        fixture.submitJob(JOB);
        fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(5);
        cutLink(0, 1);
        fixture.runForSeconds(5);
        fixture.getLogNode(2).restartProcess();
        fixture.runForSeconds(25);

        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    @Test
    void followerWithAHungDiskReceivesABoundedTotal() {
        IntStream.range(0, 11).forEach(index -> fixture.createTopic("topic-" + index));
        fixture.awaitReplication();
        List<TopicInfo> topics = listLedTopics("log-0");
        assertThat(topics).hasSizeGreaterThanOrEqualTo(3);
        SimulatedHost follower = fixture.getLogNode(2);
        follower.getDisk().setHung(true);
        int batchCount = 17 * topics.size();
        List<PartitionService.ProduceResult> results = appendLargeBatches(topics, batchCount);
        fixture.simulator.runUntil(() -> results.size() == batchCount, Duration.ofSeconds(5));
        assertThat(results).hasSize(batchCount);

        // Without its leader, the follower writes only the entries that it held in memory.
        cutLink(0, 2);
        follower.getDisk().setHung(false);
        fixture.runForSeconds(2);
        assertThat(follower.getDisk().getUsedBytes()).isBetween(30L << 20, 40L << 20);

        fixture.simulator.getNetwork().healAllLinks();
        fixture.runForSeconds(3);
        fixture.awaitReplication();
        assertThat(follower.getDisk().getUsedBytes()).isGreaterThan(batchCount * 1_000_000L);
    }

    private List<TopicInfo> listLedTopics(String nodeId) {
        return fixture.cluster.refreshTopology().topics().stream()
                .filter(topic -> fixture.cluster.getShard(topic, 0).leader().equals(nodeId))
                .toList();
    }

    /** Sends batches of 1 MB to log-0. The list receives each result when it arrives. */
    private List<PartitionService.ProduceResult> appendLargeBatches(List<TopicInfo> topics, int batchCount) {
        ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1_000_000]))
                .buffer();
        List<PartitionService.ProduceResult> results = new ArrayList<>();

        for (int index = 0; index < batchCount; index++) {
            int topicId = topics.get(index % topics.size()).id();
            var produced = new PartitionService.ProducedBatch(0, Unpooled.copiedBuffer(batch), results::add);
            fixture.cluster
                    .getLogEndpoint("log-0")
                    .sendRequest(
                            1_000,
                            (service, reply) -> service.appendBatches(1, topicId, List.of(produced)),
                            response -> {});
            fixture.simulator.runFor(Duration.ofMillis(1));
        }
        return results;
    }

    @Test
    void restartedNodeThatIsFarBehindLeadsIfItAloneReachesBothOthers() {
        LogWorkload log = new LogWorkload(3, 1, 128 << 20, Duration.ofDays(1));
        List<String> followerIds = log.listFollowers();
        SimulatedHost restarted = log.getHost(followerIds.get(0));
        restarted.killProcess();
        log.produceHistory(64);
        log.simulator.getNetwork().cutLink(log.getHost(log.getShard().leader()), log.getHost(followerIds.get(1)));
        log.simulator.getNetwork().setLatency(Duration.ofMillis(30), Duration.ofMillis(40));
        log.runForMs(5_000);
        long previousEpoch = log.getShard().leaderEpoch();

        restarted.restartProcess();
        log.assertAcknowledgedRecordsReadable();

        assertThat(log.getShard().leaderEpoch()).isEqualTo(previousEpoch + 1);
        assertThat(log.getShard().leader()).isEqualTo(restarted.getName());
    }

    @Test
    void leaderOfSeveralShardsWithoutFollowersBoundsTheirTotal() {
        IntStream.range(0, 11).forEach(index -> fixture.createTopic("topic-" + index));
        fixture.awaitReplication();
        List<TopicInfo> topics = listLedTopics("log-0");
        assertThat(topics).hasSizeGreaterThanOrEqualTo(3);
        fixture.getLogNode(1).pauseProcess();
        fixture.getLogNode(2).pauseProcess();
        int batchCount = 60;

        List<PartitionService.ProduceResult> refusals = appendLargeBatches(topics, batchCount * topics.size());

        assertThat(batchCount * topics.size() - refusals.size()).isBetween(128, 140);
    }

    /** The former leader has the most complete log, and its promises are small enough to pass. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void successorTriesOnlyOnceToCopyFromALeaderThatLosesLargePackets(int phase) {
        LogWorkload log = new LogWorkload(3);
        log.setBytesPerSecond(400 << 10);
        log.runForMs(1_000 + 137L * phase);
        SimulatedHost leader = log.getHost(log.getShard().leader());
        log.listFollowers().forEach(id -> log.simulator.getNetwork().dropLargePackets(leader, log.getHost(id)));
        log.runForMs(15_000);

        // 1.5 s until the appointment, and 1.5 s until the copy times out.
        assertThat(log.getStallMs()).isLessThan(4_000);
        log.assertAcknowledgedRecordsReadable();
    }
}
