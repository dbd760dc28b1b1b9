package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes shard 1, led by log0. Shard 2 is led by log1, and log2 leads no input shard. */
class ClockAndEventsTest {
    private final LogCluster cluster = new LogCluster(2);
    private long clockMs;

    /** Polls like a worker, and returns the new events. */
    private List<LogEvent> pollEvents(long durationMs) {
        List<LogEvent> events = new ArrayList<>();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
            cluster.runForMs(20);
            LogRequest request = LogCluster.createFetch(1, 0, clockMs, 1_000);
            if (cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response() instanceof LogResponse.Input input) {
                events.addAll(input.partitions().get(0).events());
                clockMs = input.partitions().get(0).clockMs();
            }
        }
        return events;
    }

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    @Test
    void advancesClockOnlyWhileReadersFetch() {
        assertThat(pollEvents(500)).isEmpty();
        assertThat(clockMs).isBetween(getTimeMs() - 15, getTimeMs());

        cluster.runForMs(1_000);
        long usedBytes = cluster.getHost("log0").getDisk().getUsedBytes();
        cluster.runForMs(5_000);
        assertThat(cluster.getHost("log0").getDisk().getUsedBytes()).isEqualTo(usedBytes);
        assertThat(pollEvents(100)).isEmpty();
    }

    @Test
    void stampsAppendTimeBetweenSendAndAcknowledgement() {
        for (int index = 0; index < 200; index++) {
            long sendMs = getTimeMs();
            long appendMs = cluster.produceBatch(1, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0))
                    .appendTimeMs();
            assertThat(appendMs).isBetween(sendMs, getTimeMs());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -500, 500, 3_600_000})
    void ignoresOneWrongClockEvenWithAnotherNodeDown(long offsetMs) {
        pollEvents(200);
        cluster.getHost("log0").setClockOffset(Duration.ofMillis(offsetMs));
        pollEvents(1_000);
        assertThat(clockMs).isBetween(getTimeMs() - 15, getTimeMs());

        cluster.getHost("log2").killProcess();
        pollEvents(15_000);
        assertThat(clockMs).isBetween(getTimeMs() - 20, getTimeMs());
    }

    @Test
    void recordsOutageForOwnFailover() {
        pollEvents(200);
        long failureMs = getTimeMs();
        cluster.getHost("log0").killProcess();
        List<LogEvent> events = pollEvents(1_500);

        assertThat(events).isNotEmpty().allMatch(event -> event.kind() == LogEvent.Kind.OUTAGE);
        assertThat(events.get(0).sinceMs()).isBetween(failureMs - 15, failureMs);
        assertThat(pollEvents(2_000)).isEmpty();
    }

    @Test
    void recordsOutageForPauseOfWholeCluster() {
        pollEvents(200);
        cluster.getHost("coordinator").pauseProcess();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).pauseProcess());
        cluster.runForMs(1_000);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).resumeProcess());

        LogEvent event = pollEvents(200).get(0);
        assertThat(event.timeMs() - event.sinceMs()).isGreaterThanOrEqualTo(1_000);
    }

    @Test
    void repeatsOutageWhileAnotherShardsLeaderIsSilent() {
        pollEvents(200);
        cluster.getHost("coordinator").pauseProcess();
        cluster.getHost("log1").pauseProcess();
        long pauseMs = getTimeMs();
        List<LogEvent> events = pollEvents(3_000);

        assertThat(events.get(0).timeMs()).isLessThan(pauseMs + 500);
        for (int index = 1; index < events.size(); index++) {
            assertThat(events.get(index).timeMs() - events.get(index - 1).timeMs())
                    .isLessThanOrEqualTo(200);
        }
        assertThat(events.get(events.size() - 1).timeMs()).isGreaterThan(getTimeMs() - 200);
    }

    @Test
    void recordsNoOutageForDeadFollower() {
        pollEvents(200);
        cluster.getHost("log2").cutPower();
        assertThat(pollEvents(5_000)).isEmpty();
    }

    @Test
    void recordsNoOutageForOneBrokenLink() {
        pollEvents(200);
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log1"));
        assertThat(pollEvents(5_000)).isEmpty();
    }

    /** Returns the last append time, after which the producer has paused. */
    private long produceSparseBatches() {
        long appendMs = 0;
        for (int index = 0; index < 50; index++) {
            int partition = index % 10 == 0 ? 1 : 0;
            appendMs = cluster.produceBatch(1, partition, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0))
                    .appendTimeMs();
            cluster.runForMs(8);
        }
        cluster.runForMs(100);
        return appendMs;
    }

    @Test
    void retentionRemovesPauseEventsWithTheirSegment() {
        cluster.getCoordinator().setRetention(Duration.ofSeconds(5), TopicInfo.DISK_SHARE);
        produceSparseBatches();
        assertThat(pollEvents(100)).extracting(LogEvent::kind).contains(LogEvent.Kind.PRODUCER_PAUSED);

        cluster.runForMs(10_000);
        long startOffset =
                cluster.getOffsetRange(FakeCoordinator.INPUT_TOPIC, 1).startOffset();
        LogRequest request = LogCluster.createFetch(1, startOffset, 0, 1_000);
        assertThat(cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response())
                .isInstanceOfSatisfying(
                        LogResponse.Input.class,
                        input -> assertThat(input.partitions().get(0).events()).isEmpty());
    }

    @Test
    void recordsPauseOfSparseProducerAtTheClockBeforeIt() {
        pollEvents(200);
        long appendMs = produceSparseBatches();
        long startMs = clockMs;
        List<LogEvent> events = pollEvents(100);

        assertThat(events)
                .extracting(LogEvent::kind)
                .containsExactly(LogEvent.Kind.PRODUCER_RESUMED, LogEvent.Kind.PRODUCER_PAUSED);
        assertThat(events.get(1).sinceMs()).isEqualTo(appendMs);

        // Seals the segment, so that the restarted nodes read the events from its index file.
        cluster.produceBatches(0, 40);
        cluster.runForMs(500);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).killProcess();
            cluster.getHost(nodeId).restartProcess();
        }
        cluster.awaitHealthy();
        clockMs = startMs;
        assertThat(pollEvents(500)).startsWith(events.get(0), events.get(1));
    }

    @Test
    void recordsOnlyOrderlyClose() {
        cluster.produceBatch(1, 0, TestBatches.createBatch(11, 0, 0, 1, 0, 0, 0));
        long appendMs = cluster.produceBatch(2, 0, TestBatches.createBatch(12, 0, 0, 1, 0, 0, 0))
                .appendTimeMs();
        cluster.callService("log0", service -> {
            service.closeProducerConnection(1, false);
            service.closeProducerConnection(2, true);
        });

        assertThat(pollEvents(200)).singleElement().satisfies(event -> {
            assertThat(event.kind()).isEqualTo(LogEvent.Kind.PRODUCER_CLOSED);
            assertThat(event.producerId()).isEqualTo(12);
            assertThat(event.timeMs()).isGreaterThan(appendMs);
        });
    }
}
