package dev.gangway.operators.watermark.legacy;

import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LegacyWatermarkTest {
    private final PartitionWatermark watermark = createWatermark();
    private final BatchSummary batch = new BatchSummary();
    private long nowMs = 1_000_000;
    private long producerId = 7;
    private int baseSequence = 1;
    private int extraFlags;
    private long newestMs;
    private int lateCount;

    private static PartitionWatermark createWatermark() {
        return WatermarkFactory.createForSource(SourceJobs.createJsonJob().source());
    }

    private void advanceTime(long durationMs) {
        nowMs += durationMs;
        watermark.advanceClock(nowMs);
    }

    private void appendEvent(long eventTimeMs, boolean allPartitions) {
        watermark.advanceClock(nowMs);
        lateCount += eventTimeMs < watermark.getWatermark() ? 1 : 0;
        batch.resetSummary(
                producerId, nowMs, baseSequence, extraFlags | (allPartitions ? RecordBatches.ALL_PARTITIONS_FLAG : 0));
        batch.addEventTime(eventTimeMs, watermark.getWatermark());
        watermark.observeBatch(batch);
        newestMs = eventTimeMs;
    }

    private void produceSteadily(long durationMs, long gapMs, boolean allPartitions) {
        appendEvent(nowMs, false);
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += gapMs) {
            advanceTime(gapMs);
            appendEvent(nowMs, allPartitions);
        }
    }

    /** Appends one batch every {@code gapMs}, with an event for each millisecond of the gap. */
    private void produceQueuedBatches(int batchCount, long gapMs) {
        for (int index = 0; index < batchCount; index++) {
            advanceTime(gapMs);
            batch.resetSummary(producerId, nowMs, baseSequence, RecordBatches.ALL_PARTITIONS_FLAG);
            for (long eventTimeMs = nowMs - gapMs + 1; eventTimeMs <= nowMs; eventTimeMs++) {
                lateCount += eventTimeMs < watermark.getWatermark() ? 1 : 0;
                batch.addEventTime(eventTimeMs, watermark.getWatermark());
            }
            watermark.observeBatch(batch);
            newestMs = nowMs;
        }
    }

    private void closeConnection() {
        nowMs++;
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, nowMs, nowMs, producerId));
    }

    private void drainBacklog(long gapMs) {
        while (newestMs < nowMs) {
            advanceTime(gapMs);
            appendEvent(Math.min(nowMs, newestMs + 2 * gapMs), false);
        }
    }

    private void reportOutage(long durationMs) {
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.OUTAGE, nowMs + durationMs, nowMs, -1));
        advanceTime(durationMs);
    }

    private void assertHeld() {
        assertThat(watermark.getWatermark()).isEqualTo(newestMs - DISORDER_MS);
    }

    private void assertFollowsClock() {
        assertThat(watermark.getWatermark()).isEqualTo(nowMs - DISORDER_MS);
    }

    @Test
    void activeProducerHoldsUntilProducerTimeout() {
        produceSteadily(1000, 50, true);
        advanceTime(2000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"201, true", "10, false"})
    void occasionalOrStickyProducerHoldsNothing(long gapMs, boolean allPartitions) {
        produceSteadily(5000, gapMs, allPartitions);
        advanceTime(100);
        assertFollowsClock();
    }

    @Test
    void producerThatBecomesOccasionalHoldsNothing() {
        produceSteadily(5000, 10, true);
        produceSteadily(201, 201, true);
        advanceTime(100);
        assertFollowsClock();
    }

    @Test
    void repeatedPausesWithBacklogMakeNothingLate() {
        produceSteadily(1000, 50, true);
        for (long drainGapMs : new long[] {5, 50, 150}) {
            advanceTime(1500);
            drainBacklog(drainGapMs);
        }
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "200, 0", "100, 30"})
    void producerWithShortPausesBecomesActive(long pauseMs, int regularBatchCount) {
        for (int round = 0; round < 40; round++) {
            if (round == 20) {
                lateCount = 0;
            }
            produceQueuedBatches(regularBatchCount, 10);
            produceQueuedBatches(1, pauseMs);
        }
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"40, 48", "50, 1", "50, 50", "10, 45"})
    void delayedBatchOfRegularProducerCostsNoActivity(long intervalMs, long delayMs) {
        produceSteadily(1000, intervalMs, true);
        advanceTime(intervalMs + delayMs);
        appendEvent(nowMs - delayMs, true);
        advanceTime(1000);
        assertHeld();
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"50, 20, 1", "48, 30, 3", "45, 10, 10"})
    void delayedSingleRecordsWithDisorderCostNoActivity(long intervalMs, long delayMs, int delayCount) {
        for (int index = 0; index < 25 + 2 * delayCount; index++) {
            boolean delayed = index >= 25 && index % 2 == 0;
            boolean followsDelay = index > 26 && !delayed;
            advanceTime(intervalMs + (delayed ? delayMs : 0) - (followsDelay ? delayMs : 0));
            appendEvent(nowMs - (delayed ? delayMs : 20), true);
        }

        advanceTime(1000);

        assertHeld();
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    @Test
    void delayedRecordWithFastClockCostsNoActivity() {
        produceSteadily(1000, 50, true);
        advanceTime(90);
        appendEvent(nowMs + 5000, true);

        advanceTime(1000);

        assertThat(watermark.getWatermark()).isEqualTo(nowMs - 1000 - DISORDER_MS);
    }

    @Test
    void repeatedIdleGapsEndActivity() {
        produceSteadily(1000, 50, true);
        produceSteadily(300, 150, true);

        advanceTime(100);

        assertFollowsClock();
    }

    @Test
    void fastClockMovesNothing() {
        produceSteadily(1000, 10, true);
        appendEvent(nowMs + 30_000, true);
        advanceTime(0);
        assertFollowsClock();
    }

    @Test
    void closedProducerHoldsNothing() {
        produceSteadily(1000, 10, true);
        closeConnection();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void producerThatReconnectsAfterAnOutageKeepsItsProtection() {
        produceSteadily(1000, 10, true);
        reportOutage(15_000);
        closeConnection();
        advanceTime(200);
        appendEvent(newestMs + 10, false);
        advanceTime(10_000);
        assertHeld();
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    @Test
    void producerThatClosesAfterAnOutageHoldsOnlyForProducerTimeout() {
        produceSteadily(1000, 10, true);
        reportOutage(1000);
        closeConnection();
        advanceTime(2000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void outageWaitsOnceForInactiveProducers() {
        advanceTime(0);
        long watermarkBefore = watermark.getWatermark();
        reportOutage(5);
        advanceTime(LegacyWatermark.OUTAGE_WAIT_MS - 1);
        assertThat(watermark.getWatermark()).isEqualTo(watermarkBefore);
        reportOutage(5);
        assertFollowsClock();
    }

    @Test
    void outageProtectsProducerUntilItHasCaughtUp() {
        produceSteadily(1000, 50, true);
        advanceTime(800);
        reportOutage(600_000);
        advanceTime(30_000);
        assertHeld();
        while (nowMs - newestMs > 1000) {
            advanceTime(400);
            appendEvent(newestMs + 800, false);
        }
        drainBacklog(10);
        assertThat(lateCount).isZero();

        advanceTime(2000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void outageProtectsProducerThatStallsWhileItIsRepeated() {
        produceSteadily(1000, 10, true);
        for (int count = 0; count < 500; count++) {
            reportOutage(1);
            if (count < 20) {
                produceSteadily(190, 10, true);
            } else {
                advanceTime(190);
            }
        }
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-1, true", "1, false"})
    void newConnectionReplacesOnlyProducerThatIsNotIdempotent(int sequence, boolean replaced) {
        baseSequence = sequence;
        produceSteadily(1000, 10, true);
        reportOutage(1000);
        producerId++;
        drainBacklog(10);
        produceSteadily(1000, 10, true);
        advanceTime(0);

        assertThat(lateCount).isZero();
        assertThat(watermark.getWatermark() == nowMs - DISORDER_MS).isEqualTo(replaced);
    }

    @ParameterizedTest
    @CsvSource({"1, true, 12000, true", "-1, false, 12000, true", "1, false, 12000, false", "1, true, 46000, false"})
    void producerThatMayWaitForAnotherShardsFormerLeaderStaysProtected(
            int sequence, boolean absent, long bufferFillMs, boolean expectedHold) {
        baseSequence = sequence;
        produceSteadily(1000, 10, true);
        reportOutage(10);
        extraFlags = absent ? ProducerActivity.ABSENT_PRODUCER_FLAG : 0;
        produceSteadily(bufferFillMs, 10, true);
        advanceTime(18_000);
        if (expectedHold) {
            assertHeld();
        } else {
            assertFollowsClock();
        }
    }

    @Test
    void givesUpAfterFailoverTimeout() {
        produceSteadily(1000, 10, true);
        reportOutage(1000);
        advanceTime(45_000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void laterOutagesSuspendFailoverTimeoutWithoutRestartingIt() {
        produceSteadily(1000, 10, true);
        reportOutage(1000);
        advanceTime(18_000);
        reportOutage(10);
        advanceTime(18_000);
        reportOutage(60_000);
        advanceTime(9_000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void repeatedOutageEventsSuspendFailoverTimeout() {
        produceSteadily(1000, 10, true);
        reportOutage(1000);
        advanceTime(20_000);
        reportOutage(1);
        for (int index = 0; index < 600; index++) {
            advanceTime(99);
            reportOutage(1);
        }
        advanceTime(25_000);
        assertHeld();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void outageDoesNotProtectProducerThatHadTimedOut() {
        produceSteadily(1000, 10, true);
        advanceTime(2001);
        reportOutage(1000);
        advanceTime(LegacyWatermark.OUTAGE_WAIT_MS);
        assertFollowsClock();
    }
}
