package dev.gangway.log.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputCadenceTest {
    private static final int REQUEST_LIMIT = 5;

    private final InputCadence cadence = new InputCadence(0);

    private long recordEntry(long timeMs) {
        return Math.max(0, cadence.recordEntry(1, REQUEST_LIMIT, ReadTimer.NO_READ, MILLISECONDS.toNanos(timeMs)));
    }

    @Test
    void firstEntryWithoutAReaderIsFlushedAtOnce() {
        assertThat(recordEntry(0)).isZero();
    }

    @ParameterizedTest(name = "entryCount={0} elapsedMs={1}")
    @CsvSource({"1, 0, 2", "1, 2, 0", "3, 1, 5", "4, 0, 8", "100, 0, 8", "100, 5, 3", "100, 8, 0"})
    void intervalWithoutAReaderGrowsWithTheLastFlush(int entryCount, long elapsedMs, long expectedDelayMs) {
        for (int index = 0; index < entryCount; index++) {
            recordEntry(100);
        }
        cadence.recordFlush(MILLISECONDS.toNanos(100));

        assertThat(recordEntry(100 + elapsedMs)).isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    }

    @Test
    void entryWaitsForTheNextRead() {
        long untilReadNs = MILLISECONDS.toNanos(15);

        assertThat(cadence.recordEntry(1, REQUEST_LIMIT, untilReadNs, 0))
                .isEqualTo(untilReadNs + InputCadence.READ_GRACE_NS);
    }
}
