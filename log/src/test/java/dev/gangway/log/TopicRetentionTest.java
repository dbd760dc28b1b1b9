package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_SHARD;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_TOPIC;
import static dev.gangway.protocol.cluster.TopicInfo.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.OutputAppender;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.simulatedruntime.SimulatedDisk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each topic and partition has its own retention, although they share shards and segments. */
class TopicRetentionTest {
    private static final int UNIQUE_TOPIC = 20;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final long SECRET = 0x1122_3344_5566_7788L;
    private static final int PADDING_BYTES = 400;
    private static final int BATCH_BYTES = RecordBatches.HEADER_BYTES + Long.BYTES + PADDING_BYTES;

    private final LogCluster cluster = new LogCluster(11, 3, config -> config.withSegmentBytes(64 << 10));
    private final OutputAppender output = new OutputAppender(cluster);

    private void setUniqueRetention(long retentionMs, long retentionBytes) {
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        UNIQUE_TOPIC,
                        "unique",
                        TopicKind.OUTPUT,
                        2,
                        List.of(OUTPUT_SHARD),
                        retentionMs,
                        retentionBytes));
        cluster.runForMs(50);
    }

    private void setInputLimits(long topicBytes, long partitionBytes) {
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        INPUT_TOPIC,
                        "input",
                        TopicKind.INPUT,
                        4,
                        List.of(1, 2),
                        DAY_MS,
                        topicBytes,
                        partitionBytes,
                        List.of()));
    }

    /** Each entry has a row of the other topic, whose value is its offset. */
    private void appendToBothTopics(int count) {
        for (int index = 0; index < count; index++) {
            output.appendBatches(new int[] {UNIQUE_TOPIC, OUTPUT_TOPIC}, new long[] {SECRET, index}, PADDING_BYTES);
        }
    }

    private long countRecords(int topicId, int partition) {
        PartitionService.OffsetRange range = cluster.getOffsetRange(topicId, partition);
        return range.endOffset() - range.startOffset();
    }

    private List<String> findFilesWithSecret() {
        ByteBuf secret = Unpooled.copyLong(SECRET);
        List<String> paths = new ArrayList<>();
        for (String nodeId : cluster.getNodeIds()) {
            cluster.readSegmentFiles(nodeId, OUTPUT_SHARD).forEach((path, content) -> {
                if (ByteBufUtil.indexOf(secret, Unpooled.wrappedBuffer(content)) >= 0) {
                    paths.add(nodeId + "/" + path);
                }
            });
        }
        return paths;
    }

    private void assertEveryReplicaServesOtherTopic(int count) {
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getCoordinator().appointLeader(OUTPUT_SHARD, nodeId);
            cluster.awaitHealthy();
            assertThat(cluster.readValues(OUTPUT_TOPIC, 0))
                    .isEqualTo(LongStream.range(0, count).boxed().toList());
        }
    }

    @Test
    void topicLimitIsForTheWholeTopicAndCountsOnlyBatches() {
        setInputLimits(100L * BATCH_BYTES, UNLIMITED);
        cluster.produceBatches(0, 90);
        for (int fetchCount = 0; fetchCount < 2_000; fetchCount++) {
            cluster.sendRequest(1, cluster.createFetch(0, 90, 0, 1), Unpooled.EMPTY_BUFFER);
            cluster.runForMs(5);
        }
        assertThat(countRecords(INPUT_TOPIC, 0)).isEqualTo(90);

        cluster.produceBatches(2, 20);
        cluster.runForMs(10_000);
        assertThat(countRecords(INPUT_TOPIC, 0)).isEqualTo(80);
        assertThat(countRecords(INPUT_TOPIC, 2)).isEqualTo(20);
    }

    @Test
    void topicLimitDeletesTheOldestBatchesOfWhicheverShard() {
        setInputLimits(3_000L * BATCH_BYTES, UNLIMITED);
        for (int round = 0; round < 30; round++) {
            cluster.produceBatches(0, 100);
            cluster.produceBatches(2, 100);
        }
        cluster.produceBatches(0, 2_000);
        cluster.runForMs(10_000);

        assertThat(countRecords(INPUT_TOPIC, 0)).isBetween(2_500L, 2_750L);
        assertThat(countRecords(INPUT_TOPIC, 2)).isBetween(500L, 750L);

        cluster.produceBatches(0, 1_200);
        cluster.runForMs(10_000);
        assertThat(countRecords(INPUT_TOPIC, 0)).isEqualTo(3_000);
        assertThat(countRecords(INPUT_TOPIC, 2)).isZero();
    }

    @Test
    void topicLimitBelowOneSegmentAppliesToShardsThatAreWrittenInTurn() {
        for (int partition : new int[] {0, 2, 0, 2}) {
            cluster.produceBatches(partition, 30);
        }
        setInputLimits(40L * BATCH_BYTES, UNLIMITED);
        cluster.runForMs(10_000);

        assertThat(countRecords(INPUT_TOPIC, 0) + countRecords(INPUT_TOPIC, 2)).isBetween(40L, 45L);
    }

    @Test
    void topicLimitBelowOneSegmentAppliesToAllShardsTogether() {
        for (int round = 0; round < 60; round++) {
            cluster.produceBatches(0, 1);
            cluster.produceBatches(2, 1);
        }
        setInputLimits(40L * BATCH_BYTES, UNLIMITED);
        cluster.runForMs(10_000);

        assertThat(countRecords(INPUT_TOPIC, 0)).isBetween(20L, 22L);
        assertThat(countRecords(INPUT_TOPIC, 2)).isBetween(20L, 22L);
    }

    @Test
    void partitionLimitAppliesToEachPartitionAlone() {
        setInputLimits(UNLIMITED, 50L * BATCH_BYTES);
        cluster.produceBatches(1, 50);
        cluster.produceBatches(0, 1_000);
        cluster.runForMs(10_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(950, 1_000).boxed().toList());
        cluster.runForMs(10_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 1)).hasSize(50);
        assertThat(cluster.getCoordinator().findReport("log1", 1).sizeBytes()).isLessThan(300L * BATCH_BYTES);
    }

    @Test
    void sizeLimitOfOneOutputKeepsTheOtherAndFreesTheDisk() {
        setUniqueRetention(DAY_MS, 100_000);
        output.appendBatches(new int[] {OUTPUT_TOPIC}, new long[] {0}, PADDING_BYTES);
        for (int index = 0; index < 400; index++) {
            output.appendBatches(new int[] {UNIQUE_TOPIC}, new long[] {index}, 10_000);
        }
        cluster.runForMs(20_000);
        assertThat(countRecords(UNIQUE_TOPIC, 0)).isEqualTo(10);
        assertThat(cluster.getNodeIds())
                .allSatisfy(
                        nodeId -> assertThat(cluster.getHost(nodeId).getDisk().getUsedBytes())
                                .isLessThan(400_000));
        assertEveryReplicaServesOtherTopic(1);
    }

    @Test
    void recordsExpireOneByOneWithinASegment() {
        setUniqueRetention(DAY_MS, UNLIMITED);
        appendToBothTopics(3);
        cluster.runForMs(20_000);
        appendToBothTopics(2);
        setUniqueRetention(30_000, UNLIMITED);
        cluster.runForMs(9_000);
        assertThat(countRecords(UNIQUE_TOPIC, 0)).isEqualTo(5);
        cluster.runForMs(10_000);
        assertThat(countRecords(UNIQUE_TOPIC, 0)).isEqualTo(2);
        assertThat(cluster.readPartition(cluster.getLeader(OUTPUT_SHARD), UNIQUE_TOPIC, 0, 2)
                        .status())
                .isEqualTo(Status.OFFSET_OUT_OF_RANGE);
        PartitionService.TimestampResult first = cluster.awaitResult(callback -> cluster.callService(
                cluster.getLeader(OUTPUT_SHARD), service -> service.findOffset(UNIQUE_TOPIC, 0, 0, callback)));
        assertThat(first.offset()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredOrDeletedRecordsLeaveTheDisksOfAnIdleShard(boolean deleted) {
        setUniqueRetention(DAY_MS, UNLIMITED);
        appendToBothTopics(200);
        assertThat(findFilesWithSecret()).hasSizeGreaterThan(6);
        if (deleted) {
            cluster.getCoordinator().deleteTopic(UNIQUE_TOPIC);
        } else {
            setUniqueRetention(2_000, UNLIMITED);
        }
        cluster.runForMs(30_000);
        assertThat(findFilesWithSecret()).isEmpty();

        cluster.getHost("log0").cutPower();
        cluster.getHost("log1").cutPower();
        cluster.getHost("log1").getDisk().eraseFiles();
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.awaitHealthy();
        assertEveryReplicaServesOtherTopic(200);
    }

    @Test
    void damageInAnErasedSegmentIsRepaired() {
        setUniqueRetention(1_000, UNLIMITED);
        appendToBothTopics(200);
        cluster.runForMs(30_000);
        SimulatedDisk disk = cluster.getHost("log0").getDisk();
        Random random = new Random(1);
        for (String path : cluster.readSegmentFiles("log0", OUTPUT_SHARD).keySet()) {
            if (path.endsWith("/index")) {
                String logPath = path.replace("/index", "/log");
                byte[] content = disk.readFile(logPath);
                content[random.nextInt(content.length)] ^= 0x55;
                disk.writeFile(logPath, content);
            }
        }
        assertEveryReplicaServesOtherTopic(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void powerLossesAndDiskErrorsDuringErasureLoseNoOtherRecord(int seed) {
        setUniqueRetention(DAY_MS, UNLIMITED);
        appendToBothTopics(600);
        setUniqueRetention(1_000, UNLIMITED);
        cluster.runForMs(4_000);
        Random random = new Random(seed);
        for (int faultCount = 0; faultCount < 12; faultCount++) {
            cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
            cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
            cluster.getNodeIds()
                    .forEach(nodeId ->
                            cluster.getHost(nodeId).getDisk().setLatency(Duration.ofMillis(1), Duration.ofMillis(20)));
            cluster.runForMs(random.nextInt(1_000));
            SimulatedDisk disk = cluster.getHost("log" + random.nextInt(3)).getDisk();
            disk.setFailureProbability(0.1);
            cluster.runForMs(random.nextInt(1_000));
            disk.clearFaults();
        }
        cluster.runForMs(30_000);
        assertThat(findFilesWithSecret()).isEmpty();
        assertEveryReplicaServesOtherTopic(600);
    }
}
