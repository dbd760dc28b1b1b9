package dev.gangway.verifier.latency;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicLatencyTest {
    private final DelayTimeline timeline = new DelayTimeline();
    private final TopicLatency topic = new TopicLatency("counts", 100, 50, 1000, timeline);

    private void deliverRows(long fromMs, long toMs, long latencyMs) {
        for (long timeMs = fromMs; timeMs < toMs; timeMs += 10) {
            topic.recordDelivery(0, timeMs, LongArrayList.of(timeMs - latencyMs));
        }
    }

    @Test
    void excludesWarmUpFromPercentilesButNotFromSeries() {
        deliverRows(10_000, 11_000, 900);
        deliverRows(11_000, 13_000, 80);

        LatencyReport.Topic report = topic.createReport();

        assertThat(report.latency()).isEqualTo(new LatencyReport.Percentiles(200, 80, 80, 80, 80));
        assertThat(report.fromEventTime().p50Ms()).isEqualTo(130);
        assertThat(report.fromEventTime().maxMs()).isEqualTo(180);
        assertThat(report.series())
                .extracting(second -> second.latency().p99Ms())
                .containsExactly(900L, 80L, 80L);
    }

    @Test
    void stallBelongsToPauseAndToResumption() {
        deliverRows(10_000, 20_000, 80);
        deliverRows(23_100, 23_200, 3180);

        assertThat(timeline.measureRecoveries(List.of(new Fault(20_000, "pause"), new Fault(23_000, "resume"))))
                .extracting(LatencyReport.Recovery::stallMs)
                .containsExactly(3110L, 3110L);
    }

    @Test
    void idlePartitionIsNotStalled() {
        deliverRows(10_000, 12_000, 80);
        deliverRows(60_000, 61_000, 80);

        assertThat(topic.createReport().stallMs()).isEqualTo(30);
    }

    @Test
    void catchUpSpansLongStallAndEndsAfterFiveSecondsWithoutSlowRow() {
        deliverRows(10_000, 20_000, 80);
        deliverRows(28_000, 29_010, 8080);
        deliverRows(29_010, 40_000, 80);
        deliverRows(40_000, 40_100, 300);
        deliverRows(40_100, 60_000, 80);

        assertThat(timeline.measureRecoveries(
                        List.of(new Fault(50_000, "harmless"), Fault.parseFault("20000 kill worker"))))
                .containsExactly(
                        new LatencyReport.Recovery(20_000, "kill worker", 8010, 9000),
                        new LatencyReport.Recovery(50_000, "harmless", 10, 0));
    }
}
