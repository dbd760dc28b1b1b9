package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer with {@code linger.ms=5} writes a record to shard 1 in every millisecond, and a source reads it every 20 ms. */
class InputScheduleTest {
    private static final long BARRIER_INTERVAL_MS = 20;
    private static final int FETCH_COUNT = 3;

    private LogCluster cluster = createCluster(3);
    private LimitedProducer producer = new LimitedProducer(cluster);

    private final List<Long> fetchDelaysMs = new ArrayList<>();
    private final List<LogEvent> events = new ArrayList<>();
    private long lingerMs = 5;
    private long holdMs;

    /** Whether the producer sends all records that have waited for its limit in one request, as the Java client does. */
    private boolean mergesQueuedRecords;

    private long lastSendMs;
    private long offset;
    private long clockMs;

    private static LogCluster createCluster(long seed) {
        return new LogCluster(seed, 3, config -> config.withSegmentBytes(16 << 10));
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 30);
    }

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    /** Three fetches are in flight, as with a source. */
    private void startFetches() {
        for (int index = 1; index <= FETCH_COUNT; index++) {
            sendFetch((getTimeMs() / BARRIER_INTERVAL_MS + index) * BARRIER_INTERVAL_MS);
        }
    }

    private void sendFetch(long readMs) {
        LogRequest request = new LogRequest.FetchInput(
                1,
                1,
                INPUT_TOPIC,
                0,
                readMs,
                readMs - holdMs,
                FetchStreams.NO_STREAM,
                false,
                List.of(new LogRequest.InputPosition(1, offset, clockMs, 1 << 20)));
        cluster.getWorker().sendRequest("log0", request, Unpooled.EMPTY_BUFFER, answer -> {
            LogResponse.InputPartition partition =
                    ((LogResponse.Input) answer.response()).partitions().get(0);
            offset = partition.endOffset();
            clockMs = partition.clockMs();
            events.addAll(partition.events());
            fetchDelaysMs.add(getTimeMs() - readMs);
            sendFetch(readMs + FETCH_COUNT * BARRIER_INTERVAL_MS);
        });
    }

    private void startTraffic() {
        // Five requests at once show the client's limit.
        producer.setResponseHandlingMs(0);
        producer.sendRequests(5, 0, 1);
        lastSendMs = getTimeMs();
        startFetches();
        produceForMs(1_000);
        producer.getResponseTimesMs().clear();
        fetchDelaysMs.clear();
        events.clear();
    }

    private void produceForMs(long durationMs) {
        for (long endMs = getTimeMs() + durationMs; getTimeMs() < endMs; cluster.runForMs(1)) {
            if (getTimeMs() >= lastSendMs + lingerMs && !(mergesQueuedRecords && producer.isAtLimit())) {
                lastSendMs = getTimeMs();
                producer.sendRequests(1, 0, 1);
            }
        }
    }

    private long countFlushes() {
        List<Long> timesMs = producer.getResponseTimesMs();
        return IntStream.range(0, timesMs.size())
                .filter(index -> index == 0 || timesMs.get(index) > timesMs.get(index - 1) + 1)
                .count();
    }

    @Test
    void flushesBeforeAClientReachesItsLimit() {
        startTraffic();
        produceForMs(2_000);

        assertThat(fetchDelaysMs).hasSizeGreaterThan(98).allMatch(delayMs -> delayMs < BARRIER_INTERVAL_MS / 3);
    }

    @Test
    void flushesOnceForEachBarrier() {
        lingerMs = 7;
        startTraffic();
        produceForMs(2_000);

        assertThat(producer.getResponseTimesMs()).hasSizeGreaterThan(280);
        assertThat(countFlushes()).isBetween(99L, 105L);
        assertThat(fetchDelaysMs).hasSizeGreaterThan(98);
        assertThat(events).isEmpty();
    }

    /** A fetch waits for one sync of a majority: not for a slow replica, and not for the file of a new segment. */
    @ParameterizedTest
    @ValueSource(strings = {"log0", "log1"})
    void readWaitsForOneSyncOfTheFasterReplicas(String slowNodeId) {
        for (String nodeId : cluster.getNodeIds()) {
            Duration latency = Duration.ofMillis(1).dividedBy(4).multipliedBy(nodeId.equals(slowNodeId) ? 40 : 1);
            cluster.getHost(nodeId).getDisk().setLatency(latency, latency);
        }
        lingerMs = 7;
        startTraffic();
        produceForMs(2_000);

        assertThat(cluster.readSegmentFiles("log2", 1)).hasSizeGreaterThan(6);
        assertThat(fetchDelaysMs).hasSizeGreaterThan(98).allMatch(delayMs -> delayMs <= 5);
    }

    /** The disks have the mean of the default latency. */
    @Test
    void readOnASlowNetworkWaitsForOneCommitAndItsAnswer() {
        Duration diskLatency = Duration.ofNanos(110_000);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setLatency(diskLatency, diskLatency));

        assertReadDelayOnASlowNetwork(5);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readOnASlowNetworkWaitsForOneCommitWithRandomDiskLatencies(long seed) {
        cluster = createCluster(seed);
        producer = new LimitedProducer(cluster);

        assertReadDelayOnASlowNetwork(8);
    }

    /** The producer reaches its limit before most commits. */
    private void assertReadDelayOnASlowNetwork(long marginMs) {
        long latencyMs = 6;
        cluster.getSimulator().getNetwork().setLatency(Duration.ofMillis(latencyMs), Duration.ofMillis(latencyMs));
        holdMs = 20;
        startTraffic();
        produceForMs(2_000);

        assertThat(fetchDelaysMs).hasSizeGreaterThan(98).allMatch(delayMs -> delayMs <= 3 * latencyMs + marginMs);
    }

    /** A record waits in its client for one commit, and then for its own. A read of it waits for no third one. */
    @ParameterizedTest
    @ValueSource(longs = {30, 60, 100, 200})
    void readWaitsForTwoSlowSyncs(long syncMs) {
        startTrafficOnLargeSegments();
        setSyncMs(syncMs);
        produceForMs(1_000);
        fetchDelaysMs.clear();
        produceForMs(3_000);

        assertThat(fetchDelaysMs).hasSizeGreaterThan(120).allMatch(delayMs -> delayMs <= 2 * syncMs + 30);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 250, 500})
    void readWaitsForOneStallOfTheDisks(long stallMs) {
        startTrafficOnLargeSegments();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setHung(true));
        produceForMs(stallMs);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setHung(false));
        produceForMs(40);

        assertThat(fetchDelaysMs).hasSizeGreaterThanOrEqualTo((int) (stallMs / BARRIER_INTERVAL_MS));
        fetchDelaysMs.clear();
        produceForMs(500);
        assertThat(fetchDelaysMs).allMatch(delayMs -> delayMs < BARRIER_INTERVAL_MS);
    }

    private void startTrafficOnLargeSegments() {
        cluster = new LogCluster(3, 3, config -> config.withSegmentBytes(16 << 20));
        producer = new LimitedProducer(cluster);
        mergesQueuedRecords = true;
        holdMs = 20;
        startTraffic();
    }

    /** A simulated write takes the latency, and its sync ten times that. */
    private void setSyncMs(long syncMs) {
        Duration latency = Duration.ofMillis(syncMs).dividedBy(11);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setLatency(latency, latency));
    }

    @Test
    void answersAProducerThatWaitsForEachResponseWithoutWaitingForTheBarrier() {
        producer.setResponseHandlingMs(0);
        startFetches();
        cluster.runForMs(500);
        long startMs = getTimeMs();
        for (int index = 0; index < 100; index++) {
            producer.sendRequests(1, 0, 1);
            cluster.getSimulator().runUntil(producer::isIdle, LogCluster.TIMEOUT);
        }
        assertThat(getTimeMs() - startMs).isLessThan(100 * BARRIER_INTERVAL_MS / 3);
    }
}
