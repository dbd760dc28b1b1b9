package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.OutputAppender;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Log nodes whose heap is tiny. Shard 1 gets the load, and {@code log0} leads it. Shard 2 stands for an unrelated topic. */
class IndexMemoryTest {
    private static final long HEAP_BYTES = 1 << 20;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int PARTITIONS_PER_SHARD = 40;
    private static final int OTHER_PARTITION = PARTITIONS_PER_SHARD;

    private final long[] endOffsets = new long[2 * PARTITIONS_PER_SHARD];
    private LogCluster cluster;

    /** Applies at each start of a node. */
    private String smallNodePattern;

    /** Only the nodes whose ids match {@code smallNodes} have the tiny heap. */
    private void startCluster(long seed, String smallNodes, long segmentBytes) {
        smallNodePattern = smallNodes;
        cluster = new LogCluster(
                seed,
                3,
                config -> config.withSegmentBytes(segmentBytes)
                        .withHeapBytes(config.nodeId().matches(smallNodePattern) ? HEAP_BYTES : config.heapBytes()));
        setRetention(DAY_MS, TopicInfo.UNLIMITED);
        // A leader reads the number of partitions at its election.
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.getCoordinator().appointLeader(2, "log1");
        cluster.awaitHealthy();
    }

    private void setRetention(long retentionMs, long retentionBytes) {
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        INPUT_TOPIC,
                        "input",
                        TopicKind.INPUT,
                        endOffsets.length,
                        List.of(1, 2),
                        retentionMs,
                        retentionBytes));
        cluster.runForMs(100);
    }

    /** Appends one request to a shard. Each batch has one record, whose value is its offset. */
    private List<Status> appendRequest(
            long connectionId, long producerId, int sequence, int paddingBytes, int... partitions) {
        List<Status> statuses = new ArrayList<>();
        List<ProducedBatch> batches = new ArrayList<>();
        for (int partition : partitions) {
            ByteBuf batch = TestBatches.createBatch(producerId, 0, sequence, 1, 0, endOffsets[partition], paddingBytes);
            batches.add(new ProducedBatch(partition, batch, (ProduceResult result) -> {
                statuses.add(result.status());
                endOffsets[partition] = Math.max(endOffsets[partition], result.baseOffset() + 1);
            }));
        }
        cluster.callService(
                cluster.getLeader(1 + partitions[0] / PARTITIONS_PER_SHARD),
                service -> service.appendBatches(connectionId, INPUT_TOPIC, batches));
        cluster.getSimulator().runUntil(() -> statuses.size() == partitions.length, LogCluster.TIMEOUT);
        return statuses;
    }

    private List<Status> appendBatches(int paddingBytes, int... partitions) {
        return appendRequest(1, -1, -1, paddingBytes, partitions);
    }

    private static int[] listPartitions(int count) {
        return IntStream.range(0, count).toArray();
    }

    private void assertAllRecords(int partition) {
        assertThat(cluster.readValues(INPUT_TOPIC, partition))
                .isEqualTo(LongStream.range(0, endOffsets[partition]).boxed().toList());
    }

    /** Of the first node with the tiny heap. */
    private String findDetail(int shardId) {
        String nodeId = "log0".matches(smallNodePattern) ? "log0" : "log1";
        return cluster.getCoordinator().findReport(nodeId, shardId).detail();
    }

    private long countSegments() {
        return cluster.readSegmentFiles("log1", 1).keySet().stream()
                .filter(path -> path.endsWith("/log"))
                .count();
    }

    private void restartNodes() {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @CsvSource({"1, log.", "2, log.", "3, log0", "4, log1"})
    void sealsSegmentsOfSmallBatchesBeforeTheirIndexFillsTheHeap(long seed, String smallNodes) {
        startCluster(seed, smallNodes, LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        Random random = new Random(seed);
        for (int round = 0; round < 1_500; round++) {
            assertThat(appendBatches(0, listPartitions(1 + random.nextInt(PARTITIONS_PER_SHARD))))
                    .containsOnly(Status.OK);
            cluster.runForMs(20);
        }

        // An index file has 32 bytes for each batch, and the heap about a third of that.
        assertThat(countSegments()).isBetween(4L, 60L);
        cluster.readSegmentFiles("log1", 1)
                .forEach((path, content) -> assertThat(path.endsWith("/index") ? content.remaining() / 3L : 0)
                        .isLessThan(HEAP_BYTES / 10));
        assertAllRecords(0);
        restartNodes();
        assertAllRecords(0);
        assertAllRecords(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinnedInputGetsLargerSegments(boolean limitsSize) {
        startCluster(1, "none", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        cluster.getCoordinator().setPins(new RetentionPin("job", INPUT_TOPIC, new long[endOffsets.length], 0));
        setRetention(limitsSize ? DAY_MS : 1_000, limitsSize ? 100_000 : TopicInfo.UNLIMITED);
        // The election applies the new segment size to the open segment.
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.awaitHealthy();

        // With segments of 64 KiB, or of one second, each batch would get its own.
        for (int round = 0; round < 200; round++) {
            assertThat(appendBatches(limitsSize ? 66_000 : 0, 0)).containsOnly(Status.OK);
            cluster.runForMs(limitsSize ? 50 : 1_300);
        }

        assertThat(countSegments()).isBetween(20L, 120L);
        assertAllRecords(0);
    }

    /** Each erasure would seal a segment, which the other output keeps for a day. */
    @ParameterizedTest(name = "hasLargeLeader={0}")
    @ValueSource(booleans = {false, true})
    void outputWithAShortRetentionLeavesSpaceForTheSummariesOfItsShard(boolean hasLargeLeader) throws Exception {
        startCluster(1, hasLargeLeader ? "log[01]" : "log.", 16 << 10);
        cluster.getCoordinator().appointLeader(FakeCoordinator.OUTPUT_SHARD, "log2");
        cluster.awaitHealthy();

        KnownIssue.expectFailureIf(
                hasLargeLeader,
                "short-output-retention",
                "is too small for its index",
                this::assertOutputsWithUnequalRetentionsContinue);
    }

    private void assertOutputsWithUnequalRetentionsContinue() {
        int shortTopicId = 20;
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        shortTopicId,
                        "short",
                        TopicKind.OUTPUT,
                        2,
                        List.of(FakeCoordinator.OUTPUT_SHARD),
                        1_000,
                        TopicInfo.UNLIMITED));
        cluster.runForMs(100);
        OutputAppender output = new OutputAppender(cluster);

        for (int index = 0; index < 300; index++) {
            // The first batches fill a segment each, so that the summaries become scarce in a short time.
            boolean fillsSegment = index < 260;
            output.appendBatches(
                    new int[] {shortTopicId, FakeCoordinator.OUTPUT_TOPIC},
                    new long[] {index, index},
                    fillsSegment ? 9 << 10 : 0);
            cluster.runForMs(fillsSegment ? 10 : 11_000);
        }

        assertThat(findDetail(FakeCoordinator.OUTPUT_SHARD)).isNull();
        assertThat(cluster.readValues(FakeCoordinator.OUTPUT_TOPIC, 0)).hasSize(300);
        assertThat(cluster.readValues(shortTopicId, 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log.", "log1"})
    void shardWhoseSummariesFillTheirPoolIsRefusedUntilRetentionFreesThem(String smallNodes) {
        startCluster(1, smallNodes, 1 << 10);
        int requestCount = 0;
        while (appendBatches(1 << 10, 0).contains(Status.OK)) {
            assertThat(++requestCount).isLessThan(600);
            cluster.runForMs(10);
        }
        cluster.runForMs(10_000);

        assertThat(appendBatches(0, 0)).containsExactly(Status.NO_MEMORY);
        assertThat(findDetail(1)).isEqualTo("the heap is too small for more segment summaries");
        assertThat(findDetail(2)).isNull();
        assertThat(appendBatches(0, OTHER_PARTITION)).containsExactly(Status.OK);
        restartNodes();
        assertAllRecords(0);

        setRetention(5_000, TopicInfo.UNLIMITED);
        cluster.runForMs(10_000);
        assertThat(appendBatches(0, 0)).containsExactly(Status.OK);
        assertThat(findDetail(1)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log.", "log1"})
    void newProducersAreRefusedUntilTheOthersHaveTimedOut(String smallNodes) {
        startCluster(1, smallNodes, LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        int[] partitions = listPartitions(PARTITIONS_PER_SHARD);
        long producerId = 1;
        while (!appendRequest(producerId, producerId, 0, 0, partitions).contains(Status.NO_MEMORY)) {
            assertThat(++producerId).isLessThan(200);
            cluster.runForMs(3_000);
        }
        long endOffset = endOffsets[0];

        assertThat(producerId).isGreaterThan(50);
        cluster.runForMs(1_000);
        assertThat(findDetail(1)).isEqualTo("the heap is too small for more producers");
        assertThat(appendRequest(1, 1, 0, 0, partitions)).isSubsetOf(Status.OK, Status.DUPLICATE_SEQUENCE);
        assertThat(cluster.getOffsetRange(INPUT_TOPIC, 0).endOffset()).isEqualTo(endOffset);
        assertThat(appendRequest(producerId - 1, producerId - 1, 1, 0, partitions))
                .containsOnly(Status.OK);
        assertThat(appendRequest(1_000, 1_000, 0, 0, OTHER_PARTITION)).containsOnly(Status.OK);

        // No batch arrives that could evict a producer.
        cluster.runForMs(Duration.ofMinutes(10).toMillis());
        assertThat(appendRequest(1_001, 1_001, 0, 0, partitions)).containsOnly(Status.OK);
    }

    @Test
    void firstBatchesOfManyPartitionsLeaveMemoryForTheWrittenOnes() {
        int partitionCount = 2_000;
        startCluster(1, "log.", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        widenTopic(partitionCount);

        List<Status> statuses = appendToPartitions(partitionCount, partitionCount);
        cluster.runForMs(4_000);

        assertThat(statuses).hasSize(partitionCount).containsOnly(Status.OK, Status.NO_MEMORY);
        assertThat(appendBatches(0, 0)).containsExactly(Status.OK);
    }

    /** Gives shard 1 {@code partitionCount} partitions. Partition 0 stays in it. */
    private void widenTopic(int partitionCount) {
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        INPUT_TOPIC,
                        "input",
                        TopicKind.INPUT,
                        2 * partitionCount,
                        List.of(1, 2),
                        DAY_MS,
                        TopicInfo.UNLIMITED));
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.awaitHealthy();
    }

    /** Sends one batch to each partition, in requests of {@code requestSize} batches to {@code log0}. */
    private List<Status> appendToPartitions(int partitionCount, int requestSize) {
        List<Status> statuses = new ArrayList<>();
        for (int first = 0; first < partitionCount; first += requestSize) {
            List<ProducedBatch> batches = IntStream.range(first, first + requestSize)
                    .mapToObj(partition -> new ProducedBatch(
                            partition,
                            TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0),
                            result -> statuses.add(result.status())))
                    .toList();
            cluster.callService("log0", service -> service.appendBatches(1, INPUT_TOPIC, batches));
            cluster.runForMs(1_000);
        }
        return statuses;
    }

    /** Release 0.6.0 stored such directories. The state of 1,400 partitions takes 30% of the heap. */
    @Test
    void storedPartitionsAboveAQuarterOfTheHeapAcceptBatches() {
        int partitionCount = 1_400;
        startCluster(1, "none", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        widenTopic(partitionCount);
        assertThat(appendToPartitions(partitionCount, partitionCount)).containsOnly(Status.OK);

        smallNodePattern = "log.";
        restartNodes();
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.awaitHealthy();
        cluster.runForMs(5_000);

        assertThat(appendToPartitions(partitionCount, 100))
                .hasSize(partitionCount)
                .containsOnly(Status.OK);
    }

    /** After a restart of the cluster, every replica recovers, and the coordinator decodes all of its heartbeats. */
    @Test
    void heartbeatOfARecoveringNodeDoesNotRepeatEveryPartition() {
        int partitionCount = 1_000;
        startCluster(1, "none", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        widenTopic(partitionCount);
        assertThat(appendToPartitions(partitionCount, partitionCount)).containsOnly(Status.OK);

        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(2_000);

        int offsetCount = cluster.getCoordinator().getHeartbeat("log0").inputEnds().stream()
                .flatMap(end -> end.endOffsets().values().stream())
                .mapToInt(Map::size)
                .sum();
        assertThat(offsetCount).as("offsets in a heartbeat").isLessThan(partitionCount);
    }

    @Test
    void followerWithLessHeapStopsNewPartitionsBeforeItStopsTheWrittenOnes() {
        int partitionCount = 3_000;
        startCluster(1, "log1", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        widenTopic(partitionCount);

        List<Status> statuses = appendToPartitions(partitionCount, 100);

        assertThat(statuses.subList(0, 900)).containsOnly(Status.OK);
        assertThat(statuses.get(partitionCount - 1)).isEqualTo(Status.NO_MEMORY);
        assertThat(findDetail(1)).isEqualTo("the heap is too small for more partitions");
        assertThat(appendBatches(0, 0)).containsExactly(Status.OK);
    }

    @Test
    void newConnectionsAreRefusedWhileTheActiveOnesFillTheMonitor() {
        startCluster(1, "log.", LogNodeConfig.DEFAULT_SEGMENT_BYTES);
        long connectionId = 1;
        while (appendRequest(connectionId, -1, -1, 0, 0).contains(Status.OK)) {
            assertThat(++connectionId).isLessThan(1_000);
        }

        assertThat(connectionId).isGreaterThan(300);
        assertThat(appendRequest(connectionId, -1, -1, 0, 0)).containsExactly(Status.NO_MEMORY);
        assertThat(appendRequest(1, -1, -1, 0, 0)).containsExactly(Status.OK);
        cluster.runForMs(62_000);
        assertThat(appendRequest(connectionId, -1, -1, 0, 0)).containsExactly(Status.OK);
        assertAllRecords(0);
    }
}
