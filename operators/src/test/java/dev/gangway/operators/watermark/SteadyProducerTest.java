package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.RecordBatches.ALL_PARTITIONS_FLAG;
import static dev.gangway.protocol.log.RecordBatches.BUSY_PRODUCER_FLAG;
import static dev.gangway.protocol.log.RecordBatches.CONTINUOUS_PRODUCER_FLAG;
import static dev.gangway.protocol.log.RecordBatches.IGNORES_FUTURE_TIMES_FLAG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.watermark.TrafficModel.Fault;
import dev.gangway.operators.watermark.TrafficModel.Partitioner;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.ProducerIntervals;
import dev.gangway.protocol.log.WatermarkHold;
import dev.gangway.testsupport.KnownIssue;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which producers hold the watermark without a fault of the log. */
class SteadyProducerTest extends PartitionDriver {
    @Test
    void holdsUntilProducerTimeout() {
        produceFreshEvents(1000, 50);
        advanceTime(2000);
        assertThat(watermark.describeHold())
                .isEqualTo(new WatermarkHold(WatermarkHold.STEADY_PRODUCER, newestMs, producerId));
        assertHeldByProducer();
        advanceTime(1);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"201, true", "80, true", "10, false"})
    void occasionalOrStickyProducerHoldsNothing(long gapMs, boolean allPartitions) {
        flags = allPartitions ? ALL_PARTITIONS_FLAG : 0;
        produceFreshEvents(5000, gapMs);
        advanceTime(100);
        assertFollowsClock();
    }

    @ParameterizedTest
    @CsvSource({"5000, 804, 201", "1000, 300, 150"})
    void idleGapsEndTheSteadiness(long steadyMs, long idleMs, long gapMs) {
        produceFreshEvents(steadyMs, 10);
        produceFreshEvents(idleMs, gapMs);
        advanceTime(100);
        assertFollowsClock();
    }

    @Test
    void busyProducerStaysSteadyAfterOneLongIdleGapButNotAfterASeries() {
        flags = ALL_PARTITIONS_FLAG | BUSY_PRODUCER_FLAG | IGNORES_FUTURE_TIMES_FLAG;
        produceFreshEvents(4000, 80);
        produceFreshEvents(250, 250);
        produceFreshEvents(400, 80);
        advanceTime(100);
        assertHeldByProducer();

        produceFreshEvents(3000, 250);
        advanceTime(100);
        assertFollowsClock();
    }

    @Test
    void repeatedPausesWithBacklogMakeNothingLate() {
        produceFreshEvents(1000, 50);
        for (long drainGapMs : new long[] {5, 50, 150}) {
            advanceTime(1500);
            drainBacklog(drainGapMs);
        }
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "200, 0", "100, 30"})
    void producerWhoseRecordsWaitBecomesSteady(long pauseMs, int regularBatchCount) {
        for (int round = 0; round < 40; round++) {
            lateCount = round == 20 ? 0 : lateCount;
            for (int index = 0; index <= regularBatchCount; index++) {
                long gapMs = index == regularBatchCount ? pauseMs : 10;
                advanceTime(gapMs);
                appendEvents(LongStream.rangeClosed(nowMs - gapMs + 1, nowMs).toArray());
            }
        }
        assertThat(lateCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"40, 48", "50, 1", "50, 50", "10, 45"})
    void gapThatTheAgeOfItsBatchExplainsCostsNothing(long intervalMs, long delayMs) {
        produceFreshEvents(1000, intervalMs);
        advanceTime(intervalMs + delayMs);
        appendEvents(nowMs - delayMs);
        advanceTime(1000);
        assertHeldByProducer();
    }

    /** Returns the sorted lags of the watermark, while a prompt producer and another one each send a batch every 10 ms. */
    private long[] produceBesidePromptProducer(int batchCount, Supplier<LongStream> eventTimes) {
        long[] lagsMs = new long[batchCount];
        for (int index = 0; index < lagsMs.length; index++) {
            advanceTime(10);
            producerId = 7;
            appendEvents(nowMs, nowMs);
            producerId = 8;
            appendEvents(eventTimes.get().toArray());
            lagsMs[index] = nowMs - watermark.getWatermark();
        }
        Arrays.sort(lagsMs);
        return lagsMs;
    }

    @ParameterizedTest
    @CsvSource({"1, 20000", "2, 20000", "10, 20000", "30, 20000", "100, 20000", "1, 3000", "2, 1000", "10, 300000"})
    void producerWhoseRecordsAreMostlyLateDoesNotDelayAPromptOne(int batchSize, long maxAgeMs) {
        Random random = new Random(1);
        Supplier<LongStream> eventTimes = () -> random.longs(batchSize, nowMs - maxAgeMs, nowMs);
        produceBesidePromptProducer(1_000, eventTimes);
        long[] lagsMs = produceBesidePromptProducer(4_500, eventTimes);

        assertThat(lateCount).isGreaterThan(lagsMs.length * batchSize / 2);
        assertThat(lagsMs[lagsMs.length * 99 / 100]).as("p99LagMs").isLessThan(250);
    }

    @Test
    void producerThatIsBehindHoldsAgainOnceItsRecordsAreOrdered() {
        Random random = new Random(1);
        produceBesidePromptProducer(1_000, () -> random.longs(2, nowMs - 20_000, nowMs));
        produceBesidePromptProducer(2_000, () -> LongStream.of(nowMs - 1_500));
        lateCount = 0;
        produceBesidePromptProducer(1_000, () -> LongStream.of(nowMs - 1_500));

        assertThat(lateCount).isZero();
    }

    @Test
    void resentCopiesDoNotEndTheHoldOfAProducerThatIsBehind() {
        produceBesidePromptProducer(1_000, () -> LongStream.of(nowMs - 1_000));
        lateCount = 0;
        produceBesidePromptProducer(
                10_000,
                () -> LongStream.concat(
                        LongStream.of(nowMs - 1_000), LongStream.range(nowMs - 11_000, nowMs - 10_995)));

        assertThat(lateCount).isEqualTo(5 * 10_000);
    }

    /** Three of four records are resent copies, before the pause and in its backlog. */
    @Test
    void pauseOfAProducerThatResendsMostRecordsIsCovered() {
        long[] lagMs = {0};
        Supplier<LongStream> eventTimes = () -> {
            lagMs[0] = Math.max(0, lagMs[0] - 10);
            return LongStream.of(nowMs - 60_000, nowMs - 50_000, nowMs - lagMs[0], nowMs - 40_000);
        };
        produceBesidePromptProducer(1_000, eventTimes);
        lagMs[0] = 1_900;
        advanceTime(lagMs[0]);
        lateCount = 0;
        produceBesidePromptProducer(500, eventTimes);

        assertThat(lateCount).isEqualTo(3 * 500);
    }

    @Test
    void fastClockMovesNothing() {
        produceFreshEvents(1000, 10);
        appendEvents(nowMs + 30_000);
        advanceTime(0);
        assertFollowsClock();
    }

    @Test
    void closedProducerHoldsNothing() {
        produceFreshEvents(1000, 10);
        closeConnection();
        advanceTime(1);
        assertFollowsClock();
    }

    @Test
    void idleGapOfAContinuousProducerIsAwaitedOnlyForTheDurationOfAPause() {
        flags = ALL_PARTITIONS_FLAG | CONTINUOUS_PRODUCER_FLAG;
        produceFreshEvents(1600, 80);
        advanceTime(100);
        assertHeldAt(nowMs - ProducerIntervals.PAUSE_MS);

        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.PRODUCER_PAUSED, nowMs + 1, nowMs, producerId));
        advanceTime(1000);
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.PRODUCER_RESUMED, nowMs + 1, nowMs, producerId));
        advanceTime(100);
        assertHeldAt(nowMs - ProducerIntervals.PAUSE_MS - 1000);
    }

    @ParameterizedTest
    @CsvSource({"16, PAUSE", "150, PAUSE", "16, SLOWDOWN", "150, FAILOVER"})
    void modelledFaultMakesNothingLate(int partitionCount, Fault fault) {
        TrafficModel model = new TrafficModel(Partitioner.HASH, 50_000, partitionCount, 4, fault, 1000);
        assertThat(model.runTraffic(5000).lateShare()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"30000, 150, 4, 60", "30000, 150, 4, 150", "2500, 48, 1, 100"})
    void frequentPausesOfABusyProducerMakeNothingLate(
            int eventsPerSecond, int partitionCount, int producerCount, int pauseMs) {
        TrafficModel model = new TrafficModel(
                Partitioner.HASH, eventsPerSecond, partitionCount, producerCount, Fault.FREQUENT_PAUSES, pauseMs);
        assertThat(model.runTraffic(10_000).lateShare()).isZero();
    }

    /** Each producer sends fewer than 250 batches per second to a shard. */
    @Test
    void frequentPausesOfAContinuousProducerMakeNothingLate() throws Exception {
        TrafficModel model = new TrafficModel(Partitioner.HASH, 2400, 12, 4, Fault.FREQUENT_PAUSES, 100);
        expectLateRecords("K7", model);
    }

    private static void expectLateRecords(String issueId, TrafficModel model) throws Exception {
        double lateShare = model.runTraffic(10_000).lateShare();
        KnownIssue.expectFailure(
                issueId,
                "lateShare",
                () -> assertThat(lateShare).as("lateShare").isZero());
    }

    @Test
    void slowdownOfAContinuousProducerMakesNothingLate() throws Exception {
        TrafficModel model = new TrafficModel(Partitioner.HASH, 2500, 48, 1, Fault.SLOWDOWN, 1000);
        expectLateRecords("F71", model);
    }

    @ParameterizedTest
    @CsvSource({
        "STICKY_BYTES, 1000, 4, 1, 190",
        "STICKY_BYTES, 1000, 150, 1, 190",
        "STICKY_BYTES, 100000, 8, 1, 190",
        "STICKY_BYTES, 100000, 16, 1, 190",
        "STICKY_TIME, 1000, 4, 1, 190",
        "STICKY_TIME, 100000, 16, 1, 190",
        "HASH, 10000, 150, 1, 190",
        "HASH, 30000, 150, 4, 125",
        "HASH, 50000, 150, 4, 125",
        "HASH, 2400, 24, 4, 125"
    })
    void modelledTrafficLeavesLatencyBudget(
            Partitioner partitioner, int eventsPerSecond, int partitionCount, int producerCount, long maxLagMs) {
        TrafficModel.Outcome outcome =
                new TrafficModel(partitioner, eventsPerSecond, partitionCount, producerCount).runTraffic(10_000);
        assertThat(outcome.lateShare()).isZero();
        assertThat(outcome.p99LagMs()).isLessThan(maxLagMs);
    }
}
