package dev.gangway.log.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerAppendTimesTest {
    private static final int PARTITION_COUNT = 5;

    private final ProducerAppendTimes appendTimes =
            new ProducerAppendTimes(new TopicInfo(1, "input", TopicKind.INPUT, PARTITION_COUNT, List.of(1), 0, 0), 1);
    private final List<Long> pausedProducerIds = new ArrayList<>();
    private final List<Long> resumedProducerIds = new ArrayList<>();
    private long nowMs = 1_800_000_000_000L;
    private long producerId = 7;
    private int nextPartition;

    private void advanceTime(long durationMs) {
        nowMs += durationMs;
        ProducerAppendTimes.Transitions transitions = appendTimes.advanceClock(nowMs);
        pausedProducerIds.addAll(transitions.pausedProducerIds());
        resumedProducerIds.addAll(transitions.resumedProducerIds());
    }

    /** Returns whether the batch is flagged as sparse. */
    private boolean appendBatch(long intervalMs, int partition) {
        advanceTime(intervalMs);
        return (appendTimes.recordAppend(producerId, 1, partition, nowMs) & RecordBatches.SPARSE_PRODUCER_FLAG) != 0;
    }

    /** Appends to the partitions in turn, and returns how many batches are flagged as sparse. */
    private int appendBatches(int batchCount, long intervalMs) {
        int flaggedCount = 0;
        for (int index = 0; index < batchCount; index++) {
            flaggedCount += appendBatch(intervalMs, nextPartition++ % PARTITION_COUNT) ? 1 : 0;
        }
        return flaggedCount;
    }

    @ParameterizedTest
    @CsvSource({"10, 0", "11, 100", "30, 100", "31, 0"})
    void flagsOnlyProducerThatSkipsPartitionsWithoutPausing(long intervalMs, int expectedCount) {
        appendBatches(PARTITION_COUNT + 20, intervalMs);
        assertThat(appendBatches(100, intervalMs)).isEqualTo(expectedCount);
        assertThat(pausedProducerIds).isEmpty();
    }

    @Test
    void pauseDoesNotMakeRegularProducerSparse() {
        appendBatches(100, 10);
        advanceTime(100);
        assertThat(appendBatches(100, 10)).isZero();
        assertThat(resumedProducerIds).isEmpty();
    }

    @Test
    void longStallOfOnePartitionDoesNotMakeRegularProducerSparse() {
        appendBatches(100, 10);
        for (int index = 0; index < 100; index++) {
            appendBatch(10, 1 + index % (PARTITION_COUNT - 1));
        }
        assertThat(appendBatches(100, 10)).isZero();
    }

    @Test
    void singleDelayDoesNotMakeRegularProducerSparse() {
        appendBatches(100, 10);
        assertThat(appendBatches(1, 20) + appendBatches(100, 10)).isZero();
    }

    @Test
    void flagBegins200MsAfterTheFirstSkipSinceARegularSecond() {
        for (int round = 0; round < 2; round++) {
            appendBatches(100, 10);
            assertThat(appendBatches(10, 20)).isZero();
            assertThat(appendBatches(10, 20)).isEqualTo(10);
        }
    }

    @Test
    void noPartitionsLastBatchIsFlaggedAfterRegularSecond() {
        appendBatches(100, 20);
        assertThat(appendBatches(90, 10)).isPositive();
        appendBatches(PARTITION_COUNT - 1, 10);
        assertThat(appendBatches(PARTITION_COUNT, 10)).isZero();
    }

    @Test
    void producerThatOmitsAPartitionCausesNoEvents() {
        for (int index = 0; index < 100; index++) {
            assertThat(appendBatch(20, index % (PARTITION_COUNT - 1))).isFalse();
        }
        advanceTime(100);
        assertThat(pausedProducerIds).isEmpty();
    }

    @Test
    void reportsEachPauseOnceAndAsSoonAsItExceedsTheThreshold() {
        appendBatches(20, 20);
        advanceTime(LogEvent.PAUSE_THRESHOLD_MS);
        assertThat(pausedProducerIds).isEmpty();
        advanceTime(1);
        assertThat(pausedProducerIds).containsExactly(producerId);
        advanceTime(50);
        assertThat(resumedProducerIds).containsExactly(producerId);

        assertThat(appendBatches(2, 20)).isEqualTo(2);

        assertThat(pausedProducerIds).containsExactly(producerId);
        assertThat(resumedProducerIds).containsExactly(producerId, producerId);
    }

    @Test
    void reportsPauseOfClosedProducer() {
        appendBatches(20, 20);
        appendTimes.removeProducers(1);
        advanceTime(100);
        assertThat(pausedProducerIds).containsExactly(producerId);
    }

    @Test
    void frequentPausesEndTheMonitoringUntilTheyStop() {
        for (int round = 0; round < 1000; round++) {
            appendBatches(10, 20);
            advanceTime(40);
        }
        assertThat(pausedProducerIds).hasSizeBetween(1, 10);

        appendBatches(350, 20);
        assertThat(appendBatches(10, 20)).isEqualTo(10);
    }

    @Test
    void limitsTheEventsOfAllProducersTogether() {
        long startMs = nowMs;
        for (int round = 0; round < 5000; round++) {
            producerId++;
            appendBatches(20, 20);
        }
        assertThat((long) resumedProducerIds.size()).isBetween(1000L, 1000 + (nowMs - startMs) / 2000);
    }
}
