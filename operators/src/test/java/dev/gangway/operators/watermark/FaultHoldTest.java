package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.Fault.COLD_START;
import static dev.gangway.protocol.log.Fault.LEADER_CHANGE;
import static dev.gangway.protocol.log.Fault.NO_SPACE;
import static dev.gangway.protocol.log.Fault.RECONNECT;
import static dev.gangway.protocol.log.Fault.REFUSAL;
import static dev.gangway.protocol.log.Fault.SILENT_NODE;
import static dev.gangway.protocol.log.Fault.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.log.WatermarkHold;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The job has a {@code failover_timeout} of 45 s, and the other defaults. */
class FaultHoldTest extends PartitionDriver {
    private final long startMs = nowMs;

    private void assertHeldFor(long timeMs, long durationMs) {
        advanceTime(durationMs - 1);
        assertHeldAt(timeMs);
        advanceTime(1);
    }

    @ParameterizedTest
    @CsvSource({
        "DELAY, 100, 200",
        "DELAY, 35000, 2500",
        "UNAVAILABLE, 400, 800",
        "LEADER_CHANGE, 10, 2500",
        "REFUSAL, 1, 2500",
        "RECONNECT, 600000, 12000"
    })
    void holdsFromBeforeTheFaultUntilProducersHaveRetried(Fault fault, long durationMs, long expectedWaitMs) {
        reportPastFaults(durationMs, fault);
        assertThat(watermark.describeHold()).isEqualTo(WatermarkHold.createForFault(fault, startMs));
        assertHeldFor(startMs, expectedWaitMs);
        assertFollowsClock();
    }

    /** Release 0.5.0 did not list an ongoing stall as occurred, and its reports keep their watermarks. */
    @ParameterizedTest
    @CsvSource({"true, 50", "false, 400"})
    void stallThatOutlastsThePreviousWaitHoldsFromItsOwnStart(boolean listsStart, long expectedHoldMs) {
        flags = 0;
        reportOngoingFaults(Fault.DELAY);
        reportFaults(399, new FaultReport(Set.of(), Set.of(), true, 0, 0));
        Set<Fault> delay = Set.of(Fault.DELAY);
        reportFaults(10, new FaultReport(delay, listsStart ? delay : Set.of(), true, 360, 0));
        advanceTime(2_000);
        assertHeldAt(startMs + expectedHoldMs);
    }

    @Test
    void freshRecordEndsNoHold() {
        flags = 0;
        reportPastFaults(500, LEADER_CHANGE);
        produceFreshEvents(2000, 10);
        appendEvents(startMs);
        assertThat(lateCount).isZero();
    }

    @Test
    void seriesOfRefusalsDelaysTheWatermarkWithoutStoppingIt() {
        for (int count = 0; count < 20; count++) {
            reportPastFaults(1, REFUSAL);
            advanceTime(999);
        }
        assertHeldAt(nowMs - 2000);
    }

    @ParameterizedTest
    @CsvSource({"5000", "40000"})
    void refusalsOfABacklogKeepTheWatermarkBeforeIt(long pauseMs) {
        flags = 0;
        reportOngoingFaults(SILENT_NODE);
        advanceTime(pauseMs);
        for (int count = 0; count < 6; count++) {
            reportFaults(1, new FaultReport(Set.of(), Set.of(REFUSAL), false, nowMs + 1 - startMs, 0));
            advanceTime(999);
        }
        assertHeldAt(startMs);
        advanceTime(1600);
        assertFollowsClock();
    }

    @Test
    void eventTimeAfterTheAppendTimeDoesNotEndABacklog() {
        produceFreshEvents(2000, 10);
        reportPastFaults(700, LEADER_CHANGE);
        appendEvents(newestMs + 10, nowMs + 5000, newestMs + 20);
        advanceTime(5);
        drainBacklog(20);
        assertThat(lateCount).isZero();
    }

    @Test
    void waitDoesNotElapseDuringALaterUnavailability() {
        reportPastFaults(500, LEADER_CHANGE);
        advanceTime(999);
        long secondStartMs = nowMs;
        reportOngoingFaults(UNAVAILABLE);
        advanceTime(60_000);
        reportOngoingFaults();
        assertHeldFor(startMs, 1501);
        assertHeldAt(secondStartMs);
    }

    @Test
    void silentNodeHoldsUntilFailoverTimeoutAfterItsLastAnswer() {
        reportFaults(1000, new FaultReport(Set.of(SILENT_NODE), Set.of(LEADER_CHANGE), true, 0, 1000));
        assertThat(watermark.describeHold()).isEqualTo(WatermarkHold.createForFault(SILENT_NODE, startMs));
        assertHeldFor(startMs, 44_000);
        assertFollowsClock();
        reportOngoingFaults();
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"false, 2500", "true, 12000"})
    void returnOfASilentNodeStartsTheWaitForRetries(boolean partitioned, long expectedWaitMs) {
        reportOngoingFaults(UNAVAILABLE);
        advanceTime(700);
        reportOngoingFaults(SILENT_NODE);
        advanceTime(20_000);
        reportPastFaults(1, partitioned ? new Fault[] {RECONNECT} : new Fault[0]);
        assertHeldFor(startMs, expectedWaitMs);
        assertFollowsClock();
    }

    private void reportSilence(long silenceStartMs, boolean separatesSilences) {
        long silenceMs = nowMs + 1 - silenceStartMs;
        reportFaults(1, new FaultReport(Set.of(SILENT_NODE), Set.of(), true, 0, silenceMs, false, separatesSilences));
    }

    @ParameterizedTest
    @CsvSource({"true, 2500", "false, 43998"})
    void expiredSilenceDoesNotLengthenAPauseExceptInRelease040(boolean separatesSilences, long expectedWaitMs) {
        reportSilence(startMs, separatesSilences);
        advanceTime(100_000);
        long pauseMs = nowMs;
        reportSilence(pauseMs, separatesSilences);
        advanceTime(1000);
        reportSilence(startMs, separatesSilences);
        assertHeldFor(pauseMs, expectedWaitMs);
        assertFollowsClock();
    }

    @Test
    void endOfAShorterSilenceDoesNotEndTheHoldOfALongerOne() {
        reportSilence(startMs, true);
        advanceTime(10_000);
        reportSilence(nowMs, true);
        advanceTime(1000);
        reportSilence(startMs, true);
        assertHeldFor(startMs, startMs + 45_000 - nowMs);
        assertFollowsClock();
    }

    @Test
    void silenceDuringAnotherHoldsFromTheFirst() {
        reportSilence(startMs, true);
        advanceTime(40_000);
        reportSilence(nowMs, true);
        assertHeldFor(startMs, 44_999);
        assertFollowsClock();
    }

    /** A client gets {@code reconnect_timeout} without a silence, and the partition that interrupts that gets its full wait. */
    @ParameterizedTest
    @CsvSource({"2500, 7500, 27000", "5000, 2500, 62000"})
    void recurringPartitionsDelayTheWatermarkWithoutStoppingIt(long cutMs, long gapMs, long expectedStallMs) {
        long firstAdvanceMs = 0;
        for (int count = 0; count < 30; count++) {
            reportSilence(nowMs, true);
            advanceTime(cutMs - 2);
            reportFaults(1, new FaultReport(Set.of(), Set.of(RECONNECT), true, 0, 0));
            for (long endMs = nowMs + gapMs; nowMs < endMs; advanceTime(100)) {
                firstAdvanceMs = firstAdvanceMs == 0 && watermark.getWatermark() > startMs ? nowMs : firstAdvanceMs;
            }
        }
        assertThat(firstAdvanceMs - startMs).isGreaterThanOrEqualTo(expectedStallMs);
        assertThat(nowMs - watermark.getWatermark()).isLessThan(expectedStallMs + 2 * (cutMs + gapMs));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overlappingSilencesSuspendTheWaitForReconnectionsOnce(boolean endTogether) {
        reportPastFaults(1, RECONNECT);
        advanceTime(1000);
        long firstStartMs = nowMs;
        reportSilence(firstStartMs, true);
        advanceTime(1000);
        reportSilence(nowMs, true);
        advanceTime(8000);
        if (!endTogether) {
            reportSilence(firstStartMs, true);
        }
        reportOngoingFaults();
        assertHeldFor(startMs, 11_000);
        assertFollowsClock();
    }

    @Test
    void holdsAtTheCreationOfABatchThatIsRefusedForMinutes() {
        for (long ageMs = 1; ageMs < 300_000; ageMs += 1000) {
            reportFaults(1, new FaultReport(Set.of(), Set.of(Fault.REFUSAL), true, ageMs, 0));
            advanceTime(999);
        }
        assertHeldAt(startMs);

        long creationMs = nowMs - 59_999;
        reportFaults(1, new FaultReport(Set.of(), Set.of(Fault.REFUSAL), true, 60_000, 0));
        assertHeldFor(creationMs, 2500);
        assertFollowsClock();
    }

    @Test
    void silenceThatIsReportedLateHoldsFromTheLastAnswer() {
        reportPastFaults(1000, LEADER_CHANGE);
        advanceTime(499);
        reportFaults(1, new FaultReport(Set.of(SILENT_NODE), Set.of(), true, 0, 1500));
        assertHeldFor(startMs, 43_500);
        assertFollowsClock();
    }

    @Test
    void silenceAfterARestartHoldsFromBeforeTheRestart() {
        reportPastFaults(5000, LEADER_CHANGE, RECONNECT);
        advanceTime(299);
        reportFaults(1, new FaultReport(Set.of(SILENT_NODE), Set.of(), true, 0, 300));
        assertHeldFor(startMs, 44_700);
        assertFollowsClock();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silenceDuringTheWaitForRetriesHoldsFromTheEarlierFaultExceptInRelease030(boolean legacy) {
        reportPastFaults(700, LEADER_CHANGE);
        advanceTime(500);
        long silenceStartMs = nowMs;
        reportFaults(300, new FaultReport(Set.of(SILENT_NODE), Set.of(), true, 0, 300, legacy, !legacy));
        advanceTime(10_000);
        assertHeldAt(legacy ? silenceStartMs : startMs);
    }

    @ParameterizedTest
    @CsvSource({"DELAY, LEADER_CHANGE", "DELAY, RECONNECT", "DELAY, NO_SPACE", "UNAVAILABLE, SILENT_NODE"})
    void faultDuringTheWaitAfterADelayHoldsFromThatDelay(Fault delay, Fault fault) {
        reportPastFaults(100, delay);
        advanceTime(50);
        reportPastFaults(10, fault);
        advanceTime(2_000);
        assertHeldAt(startMs);
    }

    @Test
    void coldStartLastsWhileItsProducersFirstBatchesArriveBehind() {
        flags = 0;
        baseSequence = 0;
        reportOngoingFaults(COLD_START);
        advanceTime(600_000);
        long firstEventMs = nowMs - 300;
        reportOngoingFaults();
        for (int count = 0; count < 5; count++) {
            producerId++;
            appendEvents(firstEventMs);
            advanceTime(1500);
        }
        assertThat(lateCount).isZero();

        producerId++;
        appendEvents(nowMs - 100);
        advanceTime(500);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"10, 500", "200, 800", "700, 2000"})
    void coldStartOfSteadyProducersEndsSoonerTheMorePromptTheirFirstBatches(long delayMs, long expectedWaitMs) {
        reportOngoingFaults(COLD_START);
        advanceTime(10_000);
        reportOngoingFaults();
        long holdMs = nowMs - 2000;
        baseSequence = 0;
        appendEvents(nowMs - delayMs);
        baseSequence = 1;
        produceFreshEvents(expectedWaitMs - 10, 10);
        assertHeldAt(holdMs);
        produceFreshEvents(10, 10);
        advanceTime(0);
        assertFollowsClock();
    }

    @Test
    void coldStartOfRelease030TrailsTheClockUntilItsEnd() {
        reportFaults(1, new FaultReport(Set.of(COLD_START), Set.of(), false, 0, 0, true, false));
        advanceTime(10_000);
        reportFaults(1, new FaultReport(Set.of(), Set.of(), false, 0, 0, true, false));
        advanceTime(1000);
        assertHeldAt(nowMs - 2000);
    }

    @Test
    void steadyProducerMayFallFarBehindSoonAfterAColdStart() {
        reportOngoingFaults(COLD_START);
        reportOngoingFaults();
        produceFreshEvents(4000, 10);
        for (int count = 0; count < 1000; count++) {
            advanceTime(10);
            appendEvents(newestMs + 5);
        }
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    /** Starts a topic with a producer whose first batch has {@code recordCount} events, and is {@code delayMs} behind. */
    private void startBehind(long delayMs, int recordCount) {
        reportOngoingFaults(COLD_START);
        advanceTime(10_000);
        reportOngoingFaults();
        flags = 0;
        baseSequence = 0;
        newestMs = nowMs - delayMs - recordCount;
        appendNextEvents(recordCount);
        baseSequence = 1;
    }

    private void appendNextEvents(int count) {
        appendEvents(LongStream.rangeClosed(newestMs + 1, newestMs + count).toArray());
    }

    /** The producer sends a tenth of its events until it is 20 s behind, with gaps of up to five times its delay. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void producerThatFallsBehindAtAColdStartMayHaveLongGaps(long seed) {
        Random random = new Random(seed);
        startBehind(300 + random.nextInt(1000), 10);
        while (nowMs - newestMs < 20_000) {
            int gapMs = 100 + random.nextInt((int) Math.min(10_000, 5 * (nowMs - newestMs)));
            advanceTime(gapMs);
            appendNextEvents(gapMs / 10);
        }
        drainBacklog(10);
        assertThat(lateCount).isZero();
    }

    /** Its events are 0 to 8 s old, so it never becomes current. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void producerOfUnorderedEventsHasNoLongGapsAfterAColdStart(long seed) {
        Random random = new Random(seed);
        startBehind(600, 1);
        long endMs = nowMs + 30_000;
        while (nowMs < endMs) {
            advanceTime(1 + (long) (400 * random.nextExponential()));
            appendEvents(nowMs - random.nextInt(8_000));
        }
        advanceTime(1_001);
        assertFollowsClock();
    }

    /** With few records it may be idle, so only the cold start holds. */
    @ParameterizedTest
    @CsvSource({"600, 10, 4900", "600, 7, 2000", "1900, 10, 12000"})
    void producerThatEndsBehindAtAColdStartHoldsInProportionToItsDelay(long delayMs, int count, long expectedWaitMs) {
        startBehind(delayMs, count);
        advanceTime(expectedWaitMs - 200);
        assertThat(watermark.describeHold()).isNotNull();
        advanceTime(300);
        assertFollowsClock();
    }

    @Test
    void producerThatHasCaughtUpAfterAColdStartHasTheUsualTimeout() {
        startBehind(600, 10);
        flags = RecordBatches.ALL_PARTITIONS_FLAG;
        drainBacklog(10);
        produceFreshEvents(4000, 10);
        advanceTime(1000);
        appendNextEvents(20);
        advanceTime(2001);
        assertFollowsClock();
    }

    @Test
    void lackOfSpaceHoldsForAsLongAsItLasts() {
        reportOngoingFaults(NO_SPACE);
        advanceTime(3_600_000);
        reportOngoingFaults();
        assertHeldFor(startMs, 2500);
        assertFollowsClock();
    }

    /** The input that an earlier hold pins may be what fills the disk. */
    @Test
    void lastingLackOfSpaceEndsEarlierHolds() {
        reportOngoingFaults(SILENT_NODE);
        advanceTime(30_000);
        long fullMs = nowMs;
        reportOngoingFaults(SILENT_NODE, NO_SPACE);
        assertHeldFor(startMs, 45_000);
        assertHeldAt(fullMs);
    }

    @Test
    void backlogThatOutlastsTheWaitMakesNothingLate() {
        flags = 0;
        newestMs = nowMs;
        reportPastFaults(300_000, RECONNECT);
        drainBacklog(400);
        assertThat(lateCount).isZero();
        advanceTime(1000);
        assertFollowsClock();
    }

    @Test
    void backlogThatStopsArrivingHoldsForOneSecond() {
        flags = 0;
        reportPastFaults(5000, LEADER_CHANGE);
        advanceTime(2400);
        appendEvents(startMs, startMs + 10);
        advanceTime(1000);
        assertThat(watermark.describeHold()).isEqualTo(new WatermarkHold(WatermarkHold.BACKLOG, startMs, producerId));
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void resentDuplicatesDoNotProlongAHold() {
        flags = 0;
        reportPastFaults(5000, LEADER_CHANGE);
        advanceTime(2400);
        appendEvents(startMs + 10);
        advanceTime(100);
        assertFollowsClock();
    }

    @Test
    void producerThatNeverCatchesUpHoldsForFailoverTimeout() {
        flags = 0;
        reportPastFaults(10_000, LEADER_CHANGE);
        while (nowMs < startMs + 10_000 + 2500 + 10_000 + 45_000 + 100) {
            appendEvents(nowMs - 10_000, nowMs - 10_000);
            advanceTime(100);
        }
        assertFollowsClock();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsOnlyForSteadyProducersUnlessTheTopicHasOthers(boolean irregular) {
        irregularProducers = irregular;
        produceFreshEvents(1000, 10);
        long faultMs = nowMs;
        reportOngoingFaults(SILENT_NODE);
        advanceTime(1000);
        drainBacklog(10);
        advanceTime(0);
        assertHeldAt(irregular ? faultMs : nowMs);
    }

    @Test
    void waitsIfThePartitionHasAProducerThatIsNotSteady() {
        produceFreshEvents(1000, 10);
        long faultMs = nowMs;
        producerId++;
        appendEvents(nowMs);
        producerId--;
        reportPastFaults(10, LEADER_CHANGE);
        produceFreshEvents(2400, 10);
        assertHeldAt(faultMs);
    }

    @Test
    void waitsIfTheSteadyProducersHadStopped() {
        produceFreshEvents(1000, 10);
        advanceTime(2001);
        long faultMs = nowMs;
        reportPastFaults(10, LEADER_CHANGE);
        assertHeldFor(faultMs, 2500);
        assertFollowsClock();
    }

    /** Its buffer fills with the records for the silent node, and it then blocks for every partition. */
    @Test
    void steadyProducerMayBlockLongAfterTheFailover() {
        produceFreshEvents(1000, 10);
        reportOngoingFaults(SILENT_NODE);
        produceFreshEvents(12_000, 10);
        advanceTime(18_000);
        assertHeldByProducer();
        drainBacklog(150);
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closeDuringAFaultCountsOnlyAfterProducerTimeout(boolean reconnects) {
        produceFreshEvents(1000, 10);
        reportOngoingFaults(SILENT_NODE);
        advanceTime(15_000);
        closeConnection();
        advanceTime(2000);
        assertHeldByProducer();
        if (reconnects) {
            appendEvents(newestMs + 10, newestMs + 10, newestMs + 10, newestMs + 10);
            advanceTime(10_000);
            assertHeldByProducer();
        } else {
            advanceTime(1);
            assertFollowsClock();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterFaultsProlongTheWaitOnlyForAnIdempotentSteadyProducer(boolean idempotent) {
        irregularProducers = true;
        baseSequence = idempotent ? 1 : -1;
        produceFreshEvents(1000, 10);
        reportPastFaults(10, LEADER_CHANGE);
        advanceTime(1500);
        long secondFaultMs = nowMs;
        reportPastFaults(1, REFUSAL);
        assertHeldFor(newestMs, 999);
        assertHeldAt(idempotent ? newestMs : secondFaultMs);
    }

    @Test
    void steadyProducerThatBecomesSlowDuringAFaultStopsHolding() {
        produceFreshEvents(1000, 10);
        reportOngoingFaults(Fault.OTHER_TOPIC);
        produceFreshEvents(4000, 1000);
        advanceTime(500);
        assertFollowsClock();
    }

    @Test
    void faultOfAnotherTopicOnlySuspendsTheTimeoutOfSteadyProducers() {
        irregularProducers = true;
        reportOngoingFaults(Fault.OTHER_TOPIC);
        produceFreshEvents(10_000, 10);
        assertHeldFor(nowMs, 35_000);
        assertFollowsClock();
    }

    @Test
    void emptyTopicLeavesItsFirstProducersProducerTimeout() {
        flags = 0;
        reportOngoingFaults(COLD_START);
        advanceTime(600_000);
        assertHeldAt(nowMs - 2000);
        reportOngoingFaults();
        newestMs = nowMs - 1500;
        drainBacklog(10);
        assertThat(lateCount).isZero();
        advanceTime(510);
        assertFollowsClock();
    }

    @Test
    void holdThatTheRulesOfAnEarlierReleaseBeganSurvivesTheUpgrade() {
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.OUTAGE, nowMs + 1000, nowMs, -1));
        advanceTime(1200);
        reportPastFaults(60_000, RECONNECT);
        assertHeldFor(startMs, 12_000);
        assertFollowsClock();
    }
}
