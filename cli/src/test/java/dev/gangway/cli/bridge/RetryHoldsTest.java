package dev.gangway.cli.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryHoldsTest {
    private static final long INTERVAL_MS = 100;
    private static final long RETRY_TIMEOUT_MS = 12_000;

    private final RetryHolds holds = new RetryHolds(INTERVAL_MS, RETRY_TIMEOUT_MS);

    /** Returns the progress of the last probe. */
    private long probeRegularly(long fromMs, long toMs) {
        long progressMs = 0;
        for (long timeMs = fromMs; timeMs <= toMs; timeMs += INTERVAL_MS) {
            progressMs = holds.observeProbe(timeMs, timeMs, false);
        }
        return progressMs;
    }

    @Test
    void waitsForRetriesAfterTheStartAndAfterAFault() {
        assertThat(probeRegularly(0, 11_900)).isEqualTo(RetryHolds.NO_PROGRESS);
        assertThat(probeRegularly(12_000, 20_000)).isEqualTo(20_000);
        assertThat(holds.observeProbe(20_100, 20_100, true)).isEqualTo(20_000);
        assertThat(probeRegularly(20_200, 32_000)).isEqualTo(20_000);
        assertThat(probeRegularly(32_100, 32_100)).isEqualTo(32_100);
    }

    @Test
    void slowProbesDelayProgressWithoutStoppingIt() {
        probeRegularly(0, 20_000);
        for (long startMs = 20_100; startMs < 40_000; startMs += 1_100) {
            assertThat(holds.observeProbe(startMs, startMs + 1_000, false)).isBetween(startMs - 4_000, startMs - 1);
        }
    }
}
