package dev.gangway.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallLoggerTest {
    private final List<String> messages = new ArrayList<>();
    private StallLogger.Usage usage = new StallLogger.Usage(0, 0, 0);
    private final StallLogger logger = new StallLogger(() -> usage, messages::add);

    @ParameterizedTest
    @CsvSource({
        "100, 0, 1100, garbage collection",
        "100, 1100, 10, a lack of CPU",
        "1200, 50, 10, its own work",
        "100, 20, 10, a blocking call"
    })
    void namesTheCauseOfAStallOnce(long runMs, long runQueueMs, long collectionMs, String expectedCause) {
        checkTask(0, 0);
        usage = new StallLogger.Usage(runMs, runQueueMs, collectionMs);
        checkTask(300, 1500);
        checkTask(400, 1501);

        assertThat(messages).singleElement().asString().contains("1200 ms late", "because of " + expectedCause);
    }

    @Test
    void ignoresAnIdlePeriod() {
        checkTask(0, 0);
        checkTask(60_000, 60_010);

        assertThat(messages).isEmpty();
    }

    @Test
    void readsTheRunningTimeOfTheCallingThread() {
        assertThat(StallLogger.readUsage().runMs()).isPositive();
    }

    private void checkTask(long dueMs, long nowMs) {
        logger.checkTask(TimeUnit.MILLISECONDS.toNanos(dueMs), TimeUnit.MILLISECONDS.toNanos(nowMs));
    }
}
