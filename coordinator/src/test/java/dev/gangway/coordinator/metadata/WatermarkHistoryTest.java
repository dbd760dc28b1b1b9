package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatermarkHistoryTest {
    @Test
    void startPrecedesALossByLessThanTwiceItsAge() {
        long endMs = 86_400_000;
        WatermarkHistory history = WatermarkHistory.EMPTY;
        for (long timeMs = 0; timeMs <= endMs; timeMs += 500) {
            history = history.addSample(new WatermarkHistory.Sample(timeMs, timeMs));
        }

        assertThat(history.samples()).hasSizeLessThan(40);
        for (long ageMs = 1; ageMs < endMs / 2; ageMs += ageMs / 10 + 1) {
            long lossMs = endMs - ageMs;
            assertThat(history.findWatermarkBefore(lossMs)).isBetween(lossMs - ageMs - 2_500, lossMs - 1_000);
        }
    }
}
