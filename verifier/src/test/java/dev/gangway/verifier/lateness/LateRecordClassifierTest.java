package dev.gangway.verifier.lateness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRecordClassifierTest {
    private static final long FAILOVER_TIMEOUT_MS = 75_000;
    private static final String KILL = "refusal 10000 10000";

    @ParameterizedTest
    @CsvSource({
        "refusal 10000 10000, 5000, 5045, 5060, 0, SENT_LATE",
        "refusal 10000 10000, 5000, 5010, 5100, 0, UNEXPLAINED",
        "refusal 10000 10000, 11000, 11000, 15000, 0, SLOW_RETRY",
        "refusal 10000 10000, 30000, 30000, 30200, 0, UNEXPLAINED",
        "refusal 10000 10000, 30000, 30000, 30200, 30000, IDLE_PRODUCER",
        "silence 10000 45000, 30000, 30000, 60000, 30000, SLOW_RETRY",
        "silence 10000, 11000, 11000, 86000, 0, SILENT_NODE",
        "silence 10000, 11000, 11000, 50000, 0, SLOW_RETRY",
        "network 10000 15000, 11000, 11000, 17000, 0, NETWORK_DELAY"
    })
    void attributesOneLateRecord(
            String outage,
            long eventTimeMs,
            long readyTimeMs,
            long appendTimeMs,
            long activeSinceMs,
            LateCause expected) {
        List<Send> sends = List.of(new Send(
                0, 0, 0, "id", false, eventTimeMs, readyTimeMs, appendTimeMs, 0, activeSinceMs, activeSinceMs > 0));

        assertThat(createClassifier(sends, outage).classifySends(sends)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({"2, SLOW_RETRY", "3, UNEXPLAINED"})
    void allowsSlowRetriesOfOnePercentOfProducers(int producerCount, LateCause expected) {
        List<Send> sends = IntStream.range(0, producerCount)
                .mapToObj(producer -> createSend(producer, 15_000))
                .toList();

        assertThat(createClassifier(sends, KILL).classifySends(sends)).containsOnly(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, SLOW_RETRY", "true, IDLE_PRODUCER"})
    void waitForASilenceMayEndEarlyOnlyWithRedirects(boolean followsRedirects, LateCause expected) {
        List<Send> sends = List.of(new Send(0, 0, 0, "id", false, 30_000, 30_000, 30_400, 0, 30_000, true));
        var classifier = new LateRecordClassifier(
                new SendRecord(200, sends, followsRedirects),
                List.of(Outage.parseOutage("silence 10000")),
                50,
                FAILOVER_TIMEOUT_MS);

        assertThat(classifier.classifySends(sends)).containsExactly(expected);
    }

    @Test
    void rejectsLateBacklogAfterTimelyRetry() {
        List<Send> sends = List.of(createSend(0, 12_000), createSend(0, 15_000));

        assertThat(createClassifier(sends, KILL).classifySends(sends.subList(1, 2)))
                .containsExactly(LateCause.UNEXPLAINED);
    }

    private static Send createSend(int producer, long appendTimeMs) {
        return new Send(0, appendTimeMs, producer, "id", false, 11_000, 11_000, appendTimeMs, 0, 0, false);
    }

    private static LateRecordClassifier createClassifier(List<Send> sends, String outage) {
        return new LateRecordClassifier(
                new SendRecord(200, sends), List.of(Outage.parseOutage(outage)), 50, FAILOVER_TIMEOUT_MS);
    }
}
