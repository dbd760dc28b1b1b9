package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryHoldsTest {
    private static final long INTERVAL_MS = 100;
    private static final long RETRY_TIMEOUT_MS = 12_000;

    private final RetryHolds holds = new RetryHolds(RETRY_TIMEOUT_MS);

    /** Returns the progress of the last probe. */
    private long probeRegularly(long fromMs, long toMs) {
        long progressMs = 0;
        for (long timeMs = fromMs; timeMs <= toMs; timeMs += INTERVAL_MS) {
            progressMs = holds.observeProbe(timeMs, timeMs, timeMs, false);
        }
        return progressMs;
    }

    @Test
    void waitsForRetriesAfterTheStartAndAfterAFault() {
        assertThat(probeRegularly(0, 11_900)).isEqualTo(RetryHolds.NO_PROGRESS);
        assertThat(probeRegularly(12_000, 20_000)).isEqualTo(20_000);
        assertThat(holds.observeProbe(20_100, 20_100, 20_100, true)).isEqualTo(20_000);
        assertThat(probeRegularly(20_200, 32_000)).isEqualTo(20_000);
        assertThat(probeRegularly(32_100, 32_100)).isEqualTo(32_100);
    }

    @Test
    void waitsForTheRequestTimeoutOfASilentLeadersProducers() {
        probeRegularly(0, 20_000);
        holds.observeSilence();
        holds.observeProbe(20_100, 20_100, 30_000, true);
        assertThat(probeRegularly(30_100, 94_900)).isEqualTo(20_000);
        assertThat(probeRegularly(95_000, 95_000)).isEqualTo(95_000);
    }

    @ParameterizedTest
    @CsvSource({"28000, true, 40000", "28000, false, 40000", "600000, true, 43500"})
    void waitsForTcpRetransmissionsAfterAnOutage(long outageMs, boolean afterFault, long expectedHoldMs) {
        probeRegularly(0, 20_000);
        long endMs = 20_100 + outageMs;
        long expiryMs = endMs + expectedHoldMs;
        holds.observeProbe(20_100, 20_100, endMs, afterFault);
        assertThat(probeRegularly(endMs, expiryMs - INTERVAL_MS)).isEqualTo(20_000);
        assertThat(probeRegularly(expiryMs, expiryMs)).isEqualTo(expiryMs);
    }

    @Test
    void waitsForTheProducersOfAReplicaThatIsSilentAtTheStart() {
        holds.observeInitialSilence(35_000);
        assertThat(probeRegularly(35_000, 109_900)).isEqualTo(RetryHolds.NO_PROGRESS);
        assertThat(probeRegularly(110_000, 110_000)).isEqualTo(110_000);
    }

    /** A leader fell silent at 20,000, and answers again when the import restarts at 35,000. */
    @Test
    void restartedImportWaitsForASilentLeadersProducers() throws Exception {
        long progressMs = probeRegularly(35_000, 80_000);
        KnownIssue.expectFailure(
                "import-restart",
                "progressMs",
                () -> assertThat(progressMs).as("progressMs").isLessThanOrEqualTo(20_000));
    }

    @Test
    void briefPauseHoldsProgressButADistantClusterDoesNot() {
        for (long startMs = 0; startMs <= 20_000; startMs += INTERVAL_MS) {
            assertThat(holds.observeProbe(startMs, startMs, startMs + 80, false))
                    .isIn(RetryHolds.NO_PROGRESS, startMs);
        }
        assertThat(holds.observeProbe(20_100, 20_100, 20_240, false)).isEqualTo(20_000);
        assertThat(holds.observeProbe(20_250, 20_250, 20_330, false)).isEqualTo(20_000);
        assertThat(holds.observeProbe(20_400, 20_400, 20_480, false)).isEqualTo(20_400);
    }

    @Test
    void probesAsOftenAsEachPartitionHasARecord() {
        assertThat(SourceMonitor.computeDelayMs(100, 0, 4, INTERVAL_MS)).isEqualTo(INTERVAL_MS);
        assertThat(SourceMonitor.computeDelayMs(100, 8, 4, INTERVAL_MS)).isEqualTo(50);
        assertThat(SourceMonitor.computeDelayMs(100, 1_000, 4, INTERVAL_MS)).isEqualTo(10);
        assertThat(SourceMonitor.computeDelayMs(100, 1_000, 4, 2)).isEqualTo(2);
    }

    @Test
    void slowProbesDelayProgressWithoutStoppingIt() {
        probeRegularly(0, 20_000);
        for (long startMs = 20_100; startMs < 40_000; startMs += 1_100) {
            assertThat(holds.observeProbe(startMs, startMs, startMs + 1_000, false))
                    .isBetween(startMs - 4_000, startMs - 1);
        }
    }
}
