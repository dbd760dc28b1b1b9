package dev.gangway.operators.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The batches are 10 ms apart, and the reader's watermark follows the clock. */
class BacklogDetectorTest {
    private static final int BATCH_COUNT = 2_000;

    private static boolean detectsBacklog(
            int batchSize, IntUnaryOperator producerIdsByBatch, IntPredicate isLateRecord) {
        BacklogDetector detector = new BacklogDetector();
        BatchSummary batch = new BatchSummary();
        for (int index = 0; index < BATCH_COUNT; index++) {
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
    void findsABacklogAmongPromptProducers() {
        assertThat(detectsBacklog(1, index -> index % 5, offset -> offset % 5 == 0))
                .isTrue();
    }
}
