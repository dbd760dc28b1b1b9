package dev.gangway.operators.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.FieldValue;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MaximumAccumulatorTest {
    private static final int WINDOW_MS = 2000;

    /** A falling trend fills the queue beyond a page's records, and the rising one that follows empties it. */
    @Test
    void followsLongTrendsAndFreesItsMemory() {
        MemoryAccount memory = MemoryAccount.createUnlimited();
        MaximumAccumulator accumulator = new MaximumAccumulator(1, 0, memory);
        Random random = new Random(1);
        long[] words = new long[accumulator.getWordCount()];
        long[] maximumByTime = new long[12_000];
        Arrays.fill(maximumByTime, Long.MIN_VALUE);
        FieldValue result = new FieldValue();
        long peakBytes = 0;
        for (int time = 0; time < maximumByTime.length; time++) {
            for (int eventTime : new int[] {time, Math.max(0, time - random.nextInt(WINDOW_MS))}) {
                long value = 10L * Math.abs(eventTime - 8000) + random.nextInt(30);
                maximumByTime[eventTime] = Math.max(maximumByTime[eventTime], value);
                accumulator.observeValue(words, 0, eventTime, value, time - WINDOW_MS);
            }
            int windowStart = Math.max(0, time - random.nextInt(WINDOW_MS));
            accumulator.readResult(words, 0, 0, windowStart, result);
            assertThat(result.toUnscaled(0))
                    .isEqualTo(Arrays.stream(maximumByTime, windowStart, time + 1)
                            .max()
                            .orElseThrow());
            peakBytes = Math.max(peakBytes, memory.getUsedBytes());
        }
        assertThat(peakBytes).isBetween(8L * WINDOW_MS, 64L * WINDOW_MS);
        assertThat(memory.getUsedBytes()).isLessThan(2048);
        accumulator.clearWords(words, 0);
        assertThat(memory.getUsedBytes()).isZero();
    }
}
