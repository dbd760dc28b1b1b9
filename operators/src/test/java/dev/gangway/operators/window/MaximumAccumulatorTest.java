package dev.gangway.operators.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MaximumAccumulatorTest {
    private static final int WINDOW_MS = 2000;

    /** A falling trend fills the queue beyond a page's records, and the rising one that follows empties it. */
    @Test
    void followsLongTrendsAndFreesItsMemory() {
        MemoryAccount memory = MemoryAccount.createUnlimited();
        long[] sizesMs = new long[1];
        MaximumAccumulator accumulator = new MaximumAccumulator(1, sizesMs, memory);
        Random random = new Random(1);
        long[] words = new long[accumulator.getWordCount()];
        long[] maximumByTime = new long[12_000];
        Arrays.fill(maximumByTime, Long.MIN_VALUE);
        RowResults results = new RowResults(new RowLayout(
                List.of(), List.of(new RowLayout.Result("max", WindowRules.Function.MAX, 0, false)), List.of()));
        long peakBytes = 0;
        for (int time = 0; time < maximumByTime.length; time++) {
            for (int eventTime : new int[] {time, Math.max(0, time - random.nextInt(WINDOW_MS))}) {
                long value = 10L * Math.abs(eventTime - 8000) + random.nextInt(30);
                maximumByTime[eventTime] = Math.max(maximumByTime[eventTime], value);
                accumulator.observeValue(words, 0, eventTime, value, time - WINDOW_MS);
            }
            int windowStart = Math.max(0, time - random.nextInt(WINDOW_MS));
            sizesMs[0] = time + 1L - windowStart;
            accumulator.readResults(words, 0, time + 1L, results, 0);
            assertThat(results.lowWords[0])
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
