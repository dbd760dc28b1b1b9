package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerMonitorTest {
    private static final long START_MS = 1_800_000_000_000L;

    /** A log that answers once a second makes a steady producer append to all partitions in bursts. */
    @ParameterizedTest
    @CsvSource({"1, 0", "5, 10000", "12, 30000", "100, 60000"})
    void irregularProducerIsRememberedInProportionToItsDuration(int burstCount, long expectedMs) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 2, List.of(1), 0, 0), 1);
        for (int index = 0; index <= burstCount; index++) {
            monitor.recordAppend(7, index, 1, 0, START_MS + 1000L * index);
            monitor.recordAppend(7, index, 1, 1, START_MS + 1000L * index);
        }
        assertThat(monitor.pollIrregularForMs()).isEqualTo(expectedMs);
    }
}
