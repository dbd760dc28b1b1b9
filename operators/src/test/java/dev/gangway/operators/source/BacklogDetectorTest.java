package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.watermark.BatchSummary;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The batches are 10 ms apart, and the reader's watermark follows the clock. */
class BacklogDetectorTest {
    private static final int HISTORY_BATCH_COUNT = 1_000;

    private static boolean detectsBacklog(
            int batchSize, IntUnaryOperator producerIdsByBatch, IntPredicate isLateRecord) {
        BacklogDetector detector = new BacklogDetector(HISTORY_BATCH_COUNT * 10L);
        BatchSummary batch = new BatchSummary();
        for (int index = 0; index < 2 * HISTORY_BATCH_COUNT; index++) {
            long timeMs = 1_000_000 + index * 10L;
            batch.resetSummary(producerIdsByBatch.applyAsInt(index), timeMs, index * batchSize, 0);
            for (int offset = index * batchSize; offset < (index + 1) * batchSize; offset++) {
                batch.addEventTime(timeMs - (isLateRecord.test(offset) ? 5_000 : 0), timeMs - 100);
            }
            if (detector.observeBatch(batch)) {
                return true;
            }
        }
        return false;
    }

    /** Seven current records in a row are the most that leave the hold in place. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 40})
    void findsABacklogWhereverItsCurrentRecordsAre(int batchSize) {
        for (int phase = 0; phase < 20; phase++) {
            int shift = phase;
            assertThat(detectsBacklog(batchSize, index -> 1, offset -> (offset + shift) % 20 >= 7))
                    .as("phase=%d", phase)
                    .isTrue();
        }
    }

    @Test
    void findsABacklogAtTheEndOfEachBatch() {
        assertThat(detectsBacklog(100, index -> 1, offset -> offset % 100 >= 80))
                .isTrue();
    }

    @Test
    void findsABacklogThatFollowsCurrentBatches() {
        assertThat(detectsBacklog(5, index -> 1, offset -> offset >= 100)).isTrue();
    }

    @Test
    void findsABacklogOfShortLivedProducers() {
        assertThat(detectsBacklog(5, index -> index / 3, offset -> true)).isTrue();
    }

    @Test
    void ignoresResentCopies() {
        Random random = new Random(1);
        assertThat(detectsBacklog(1, index -> 1, offset -> random.nextInt(3) == 0))
                .isFalse();
        assertThat(detectsBacklog(5, index -> 1, offset -> offset % 1_000 < 250))
                .isFalse();
    }

    @Test
    void ignoresLateRecordsAfterTheHistory() {
        assertThat(detectsBacklog(1, index -> 1, offset -> offset > HISTORY_BATCH_COUNT))
                .isFalse();
    }
}
