package dev.gangway.operators.watermark.legacy;

import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static dev.gangway.operators.watermark.legacy.ProducerActivity.SPARSE_PRODUCER_FLAG;
import static dev.gangway.protocol.log.ProducerGaps.PAUSE_MS;
import static dev.gangway.protocol.log.RecordBatches.ALL_PARTITIONS_FLAG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.log.LogEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts at a fresh batch of an active producer whose gaps are 80 ms. */
class SparseProgressTest {
    private static final long PRODUCER_ID = 7;

    private final PartitionWatermark watermark = createWatermark();
    private final BatchSummary batch = new BatchSummary();
    private long nowMs = 1_000_000;
    private int flags = ALL_PARTITIONS_FLAG | SPARSE_PRODUCER_FLAG;

    private static PartitionWatermark createWatermark() {
        return WatermarkFactory.createForSource(SourceJobs.createJsonJob().source());
    }

    @BeforeEach
    void activateProducer() {
        for (int index = 0; index < 20; index++) {
            appendBatch(80, 0);
        }
    }

    private void appendBatch(long gapMs, long... agesMs) {
        nowMs += gapMs;
        watermark.advanceClock(nowMs);
        batch.resetSummary(PRODUCER_ID, nowMs, 1, flags);
        for (long ageMs : agesMs) {
            batch.addEventTime(nowMs - ageMs, watermark.getWatermark());
        }
        watermark.observeBatch(batch);
    }

    /** The event follows the current clock by one millisecond. */
    private void reportEvent(LogEvent.Kind kind, long producerId) {
        nowMs++;
        watermark.observeLogEvent(new LogEvent(kind, nowMs, nowMs - 1, producerId));
    }

    /** Advances the clock, and returns how far the producer then holds the watermark behind it. */
    private long measureHoldMs(long durationMs) {
        nowMs += durationMs;
        watermark.advanceClock(nowMs);
        return nowMs - DISORDER_MS - watermark.getWatermark();
    }

    @Test
    void holdFollowsTheClockThroughAnIdleGap() {
        assertThat(measureHoldMs(150)).isEqualTo(PAUSE_MS);
    }

    @Test
    void holdTrailsByTheAgeOfTheLastBatch() {
        appendBatch(80, 70, 0);
        assertThat(measureHoldMs(150)).isEqualTo(70);
    }

    @Test
    void holdStandsStillDuringAPause() {
        measureHoldMs(60);
        reportEvent(LogEvent.Kind.PRODUCER_PAUSED, PRODUCER_ID);
        assertThat(measureHoldMs(999)).isEqualTo(PAUSE_MS + 1000);

        reportEvent(LogEvent.Kind.PRODUCER_RESUMED, PRODUCER_ID);
        assertThat(measureHoldMs(100)).isEqualTo(PAUSE_MS + 1000);
    }

    @Test
    void pauseHoldsOnlyUntilProducerTimeout() {
        reportEvent(LogEvent.Kind.PRODUCER_PAUSED, PRODUCER_ID);
        assertThat(measureHoldMs(1999)).isEqualTo(2000);
        assertThat(measureHoldMs(1)).isZero();
    }

    @Test
    void pauseOfAnotherProducerChangesNothing() {
        reportEvent(LogEvent.Kind.PRODUCER_PAUSED, PRODUCER_ID + 1);
        assertThat(measureHoldMs(150)).isEqualTo(PAUSE_MS);
    }

    @Test
    void holdStandsStillForProducerThatIsBehind() {
        appendBatch(80, 51);
        assertThat(measureHoldMs(150)).isEqualTo(PAUSE_MS + 150);
    }

    @Test
    void resentDuplicateDoesNotStopTheHold() {
        appendBatch(80, 10_000);
        assertThat(measureHoldMs(150)).isEqualTo(PAUSE_MS);
    }

    @Test
    void batchWithoutTheFlagHoldsAtItsNewestRecord() {
        flags = ALL_PARTITIONS_FLAG;
        appendBatch(10, 0);
        assertThat(measureHoldMs(150)).isEqualTo(150);
    }

    @ParameterizedTest
    @CsvSource({"201, true", "80, false"})
    void longIdleGapOrIdleGapWithoutTheFlagEndsTheActivity(long gapMs, boolean flagged) {
        flags = flagged ? flags : ALL_PARTITIONS_FLAG;
        appendBatch(gapMs, 5);
        assertThat(measureHoldMs(150)).isZero();
    }

    @Test
    void outageHoldsAtTheNewestRecordWhileTheProducerIsProtected() {
        reportEvent(LogEvent.Kind.OUTAGE, -1);
        assertThat(measureHoldMs(999)).isEqualTo(1000);
        appendBatch(0, 0);
        assertThat(measureHoldMs(150)).isEqualTo(150);
    }
}
