package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.Fault.LEADER_CHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.log.RecordBatches;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Event times ahead of a producer's others, and resent duplicates, move neither its hold nor the watermark. */
class OutlierTest extends PartitionDriver {
    private final Random random = new Random(1);

    /** The event time of the producer's next regular record, before disorder. */
    private long scheduleMs;

    private int lateRegularCount;

    /** Sends a record for each 10 ms of the schedule, at three times that rate, until the producer has caught up. */
    private void drainWithOutliers(int batchSize, int aheadPercent, int duplicatePercent) {
        while (scheduleMs < nowMs) {
            advanceTime(3L * batchSize);
            appendEvents(LongStream.generate(() -> generateTimeMs(aheadPercent, duplicatePercent))
                    .limit(batchSize)
                    .toArray());
        }
    }

    private long generateTimeMs(int aheadPercent, int duplicatePercent) {
        int percentile = random.nextInt(100);
        if (percentile < aheadPercent) {
            return random.nextLong(scheduleMs, nowMs + 1000);
        } else if (percentile < aheadPercent + duplicatePercent) {
            return scheduleMs - random.nextInt(30_000);
        }
        scheduleMs = Math.min(nowMs, scheduleMs + 10);
        long timeMs = scheduleMs - random.nextInt(21);
        lateRegularCount += timeMs < watermark.getWatermark() ? 1 : 0;
        return timeMs;
    }

    private void assertRecovers() {
        assertThat(lateRegularCount).isZero();
        produceFreshEvents(100, 10);
        advanceTime(0);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"1500, -1000", "1500, -20", "1500, 0", "1500, 30", "1500, 5000", "150, 5000"})
    void firstRecordAfterAPauseMayBeAhead(long pauseMs, long offsetFromClockMs) {
        produceFreshEvents(2000, 10);
        scheduleMs = nowMs;
        advanceTime(pauseMs);
        appendEvents(nowMs + offsetFromClockMs);
        drainWithOutliers(1, 0, 0);
        assertRecovers();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 100})
    void backlogsOfPausesWithOutliersMakeNothingLate(int batchSize) {
        for (int round = 0; round < 50; round++) {
            produceFreshEvents(2000, 10);
            scheduleMs = nowMs;
            advanceTime(1500);
            drainWithOutliers(batchSize, 3, 10);
            assertRecovers();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 50", "false, 2", "false, 50"})
    void backlogOfAFaultWithOutliersMakesNothingLate(boolean steady, int batchSize) {
        flags = steady ? RecordBatches.ALL_PARTITIONS_FLAG : 0;
        produceFreshEvents(2000, 10);
        scheduleMs = nowMs;
        reportPastFaults(60_000, LEADER_CHANGE);
        drainWithOutliers(batchSize, 3, 10);
        assertRecovers();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "5, false", "100, false", "1, true", "100, true"})
    void majorityOfFutureTimesEndsNoHoldExceptInRelease040(int batchSize, boolean release040) {
        releaseFlags &= release040 ? ~RecordBatches.IGNORES_FUTURE_TIMES_FLAG : -1;
        for (int round = 0; round < 20; round++) {
            produceFreshEvents(2000, 10);
            scheduleMs = nowMs;
            advanceTime(1000);
            while (scheduleMs < nowMs) {
                advanceTime(batchSize);
                appendEvents(
                        LongStream.generate(() -> random.nextInt(100) < 60 ? scheduleMs + 3000 : generateTimeMs(0, 0))
                                .limit(batchSize)
                                .toArray());
            }
        }
        assertThat(lateRegularCount > 0).isEqualTo(release040);
    }

    @Test
    void pauseOfAProducerWithAFastClockHoldsForAtMostProducerTimeout() {
        produceFreshEvents(2000, 10);
        advanceTime(300);
        for (int count = 0; count < 180; count++) {
            appendEvents(nowMs + 3000);
            advanceTime(10);
        }
        assertFollowsClock();
    }

    @Test
    void producerThatSendsEachEventAgainLaterCatchesUp() {
        produceFreshEvents(2000, 10);
        reportPastFaults(10_000, LEADER_CHANGE);
        for (int count = 0; count < 300; count++) {
            advanceTime(10);
            appendEvents(nowMs - 1000);
            appendEvents(nowMs);
        }
        assertRecovers();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 50, 100, 30_000})
    void producerWhoseClockIsAlwaysFastDelaysNothing(long skewMs) {
        for (int count = 0; count < 100; count++) {
            advanceTime(40);
            appendEvents(nowMs + skewMs);
        }
        advanceTime(0);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"40, 30", "40, 100", "100, 30"})
    void producerThatIsAlwaysSlightlyBehindHoldsNearItsNewestRecord(long gapMs, long delayMs) {
        produceFreshEvents(2000, 10);
        for (int count = 0; count < 200; count++) {
            advanceTime(gapMs);
            appendEvents(nowMs - delayMs - gapMs / 2, nowMs - delayMs - random.nextInt(21));
            advanceTime(0);
            assertThat(watermark.getWatermark()).isGreaterThanOrEqualTo(newestMs - SourceJobs.DISORDER_MS);
        }
    }

    @Test
    void inputOfRelease030KeepsItsClasses() {
        releaseFlags = RecordBatches.FAULT_REPORTS_FLAG;
        produceFreshEvents(2000, 10);
        long pauseStartMs = nowMs;
        advanceTime(1500);
        appendEvents(pauseStartMs + 10, pauseStartMs + 1000, pauseStartMs + 20);
        advanceTime(10);
        assertHeldAt(pauseStartMs + 1000);
    }
}
