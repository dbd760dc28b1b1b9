package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class InputHistogramTest {
    private static final int RECORD_COUNT = 1 << 21;
    private static final int RECORD_BYTES = 1024;

    /** Each maps the indexes to a permutation of themselves, which are the times. */
    static Stream<Named<LongUnaryOperator>> listOrders() {
        return Stream.of(
                Named.of("sorted", index -> index),
                Named.of("reversed", index -> RECORD_COUNT - 1 - index),
                Named.of("shuffled", index -> index * 1_000_003 % RECORD_COUNT),
                Named.of("interleaved", index -> index / 4 + index % 4 * (RECORD_COUNT / 4)));
    }

    @ParameterizedTest
    @MethodSource("listOrders")
    void eachLimitReleasesAboutTheRequestedBytes(LongUnaryOperator order) {
        InputHistogram histogram = new InputHistogram(4 * RECORD_BYTES, Long.MAX_VALUE);
        LongStream.range(0, RECORD_COUNT).map(order).forEach(time -> histogram.addRecord(time, 0, RECORD_BYTES));

        long expectedCount = RECORD_COUNT / 100;
        for (long watermark = 0; watermark < RECORD_COUNT - 2 * expectedCount; ) {
            long limit = histogram.findLimit(expectedCount * RECORD_BYTES).time();
            assertThat(limit - watermark).isBetween(expectedCount / 2, expectedCount * 3 / 2);
            assertThat(limit % Watermarks.STEP_MS).isZero();
            watermark = limit;
            histogram.advanceJobPosition(CanonicalPosition.atTime(watermark));
        }
    }
}
