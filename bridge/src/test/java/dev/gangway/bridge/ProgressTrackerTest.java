package dev.gangway.bridge;

import static dev.gangway.testsupport.FakeKafkaBroker.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.bridge.SourceMonitor.Probe;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class ProgressTrackerTest {
    private final ProgressTracker tracker = new ProgressTracker(2, timeMs -> timeMs);

    @Test
    void probeFromBeforeANewPartitionIsNeitherReachedNorAwaited() {
        assertThat(advanceProgress(1_000, Map.of(0, 10L), 10)).isZero();
        assertThat(advanceProgress(2_000, Map.of(0, 10L, 1, 0L), 10)).isEqualTo(2_000);
    }

    @Test
    void probeFromBeforeATruncationIsReplaced() {
        assertThat(advanceProgress(1_000, Map.of(0, 100L, 1, 0L), 10)).isZero();
        assertThat(advanceProgress(2_000, Map.of(0, 20L, 1, 0L), 10)).isZero();
        assertThat(advanceProgress(2_000, Map.of(0, 20L, 1, 0L), 20)).isEqualTo(2_000);
    }

    @Test
    void readerThatStaysBehindTheLatestProbeReachesAnEarlierOne() {
        assertThat(advanceProgress(1_000, Map.of(0, 20L, 1, 0L), 10)).isZero();
        assertThat(advanceProgress(2_000, Map.of(0, 30L, 1, 0L), 20)).isEqualTo(1_000);
    }

    /** Returns the progress of a reader of partition 0. */
    private long advanceProgress(long probeMs, Map<Integer, Long> endOffsets, long nextOffset) {
        tracker.advanceProgress(
                new Probe(TOPIC_ID, endOffsets, probeMs),
                new SourcePosition(TOPIC_ID, Map.of(0, new OffsetAndMetadata(nextOffset))));
        return tracker.getProgressMs();
    }
}
