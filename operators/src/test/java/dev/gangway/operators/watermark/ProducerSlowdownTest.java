package dev.gangway.operators.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A producer with one event per millisecond appends to 40 partitions in turn, which makes it steady. It then falls behind
 * without a pause, so that its gaps in each partition look like idle gaps.
 */
class ProducerSlowdownTest {
    private static final int PARTITION_COUNT = 40;
    private static final long PRODUCER_ID = 7;
    private static final long START_MS = 1_800_000_000_000L;
    private static final int REGULAR_EVENT_COUNT = 2000;
    private static final int DELAYED_EVENT_COUNT = 400;

    @ParameterizedTest
    @ValueSource(doubles = {1.3, 1.5, 2, 3, 4, 5})
    void watermarkStaysBehindTheNewestRecord(double appendIntervalMs) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, PARTITION_COUNT, List.of(1), 0, 0), 1);
        List<LiveWatermark> watermarks = Stream.generate(
                        () -> new LiveWatermark(SourceJobs.createJsonJob().source()))
                .limit(PARTITION_COUNT)
                .toList();
        BatchSummary batch = new BatchSummary();
        for (int index = 0; index < REGULAR_EVENT_COUNT + DELAYED_EVENT_COUNT; index++) {
            long eventTimeMs = START_MS + index;
            long appendTimeMs =
                    eventTimeMs + (long) (Math.max(0, index - REGULAR_EVENT_COUNT) * (appendIntervalMs - 1));
            int partition = index % PARTITION_COUNT;
            LiveWatermark watermark = watermarks.get(partition);
            watermark.advanceClock(appendTimeMs);
            if (index >= REGULAR_EVENT_COUNT) {
                long previousEventTimeMs = eventTimeMs - PARTITION_COUNT;
                assertThat(watermark.getWatermark())
                        .as("watermark at index=%d", index)
                        .isLessThanOrEqualTo(previousEventTimeMs - SourceJobs.DISORDER_MS);
            }
            int flags = monitor.recordAppend(PRODUCER_ID, 1, 1, partition, 100, appendTimeMs);
            batch.resetSummary(PRODUCER_ID, appendTimeMs, 1, flags);
            batch.addEventTime(eventTimeMs, watermark.getWatermark());
            watermark.observeBatch(batch);
        }
    }
}
