package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.EventPoller;
import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.ProducerIntervals;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes shard 1, led by log0. Shard 2 is led by log1, and log2 leads no input shard. */
class ClockAndEventsTest {
    private final LogCluster cluster = new LogCluster(2);
    private final EventPoller poller = new EventPoller(cluster);

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    @Test
    void advancesClockOnlyWhileReadersFetch() {
        poller.pollEvents(500);
        assertThat(poller.getClockMs()).isBetween(getTimeMs() - 15, getTimeMs());

        cluster.runForMs(1_000);
        long usedBytes = cluster.getHost("log0").getDisk().getUsedBytes();
        cluster.runForMs(5_000);
        assertThat(cluster.getHost("log0").getDisk().getUsedBytes()).isEqualTo(usedBytes);
        assertThat(poller.pollEvents(100)).isEmpty();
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
        poller.pollEvents(200);
        cluster.getHost("log0").setClockOffset(Duration.ofMillis(offsetMs));
        poller.pollEvents(1_000);
        assertThat(poller.getClockMs()).isBetween(getTimeMs() - 15, getTimeMs());

        cluster.getHost("log2").killProcess();
        poller.pollEvents(15_000);
        assertThat(poller.getClockMs()).isBetween(getTimeMs() - 20, getTimeMs());
    }

    @Test
    void retentionRemovesEventsWithTheirSegment() {
        cluster.getCoordinator().setRetention(Duration.ofSeconds(5), TopicInfo.UNLIMITED);
        cluster.produceBatches(0, 40);
        assertThat(poller.pollEvents(100)).extracting(LogEvent::kind).contains(LogEvent.Kind.FAULTS);

        cluster.runForMs(10_000);
        long startOffset =
                cluster.getOffsetRange(FakeCoordinator.INPUT_TOPIC, 1).startOffset();
        LogRequest request = cluster.createFetch(1, startOffset, 0, 1_000);
        assertThat(cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response())
                .isInstanceOfSatisfying(
                        LogResponse.Input.class,
                        input -> assertThat(input.partitions().get(0).events()).isEmpty());
    }

    @Test
    void recordsPauseOfContinuousProducerAtTheClockBeforeIt() {
        long appendMs = 0;
        for (int index = 0; index < 50; index++) {
            appendMs = cluster.produceBatch(1, index % 10 == 0 ? 1 : 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0))
                    .appendTimeMs();
            cluster.runForMs(8);
        }
        cluster.runForMs(100);

        List<LogEvent> events = poller.pollEvents(100).stream()
                .filter(event -> event.kind() != LogEvent.Kind.FAULTS)
                .toList();
        assertThat(events)
                .extracting(LogEvent::kind)
                .containsExactly(LogEvent.Kind.PRODUCER_RESUMED, LogEvent.Kind.PRODUCER_PAUSED);
        assertThat(events.get(1).sinceMs()).isBetween(appendMs, appendMs + ProducerIntervals.PAUSE_MS);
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

        assertThat(poller.pollEvents(200))
                .filteredOn(event -> event.kind() == LogEvent.Kind.PRODUCER_CLOSED)
                .singleElement()
                .satisfies(event -> {
                    assertThat(event.kind()).isEqualTo(LogEvent.Kind.PRODUCER_CLOSED);
                    assertThat(event.value()).isEqualTo(12);
                    assertThat(event.timeMs()).isGreaterThan(appendMs);
                });
    }

    @Test
    void recordsNoCloseThatFollowsAPauseBeyondTheRequestTimeout() {
        cluster.produceBatch(1, 0, TestBatches.createBatch(11, 0, 0, 1, 0, 0, 0));
        cluster.produceBatch(3, 0, TestBatches.createBatch(13, 0, 0, 1, 0, 0, 0));
        poller.pollEvents(1_000);
        cluster.produceBatch(2, 0, TestBatches.createBatch(12, 0, 0, 1, 0, 0, 0));
        cluster.produceBatch(3, 0, TestBatches.createBatch(13, 0, 1, 1, 0, 0, 0));
        cluster.callService("log0", service -> {
            service.closeProducerConnection(3, true);
            service.closeProducerConnection(1, true);
            service.closeProducerConnection(2, true);
        });

        assertThat(poller.pollEvents(200))
                .filteredOn(event -> event.kind() == LogEvent.Kind.PRODUCER_CLOSED)
                .extracting(LogEvent::value)
                .containsExactly(12L);
    }
}
