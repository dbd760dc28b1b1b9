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

    /** Beside a prompt producer, another one sends two events every 10 ms, which are 0 to 20 s old. */
    @Test
    void producerWhoseRecordsAreMostlyLateDoesNotDelayAPromptOne() throws Exception {
        Random random = new Random(1);
        long[] lagsMs = new long[4_500];
        for (int index = 0; index < lagsMs.length; index++) {
            advanceTime(10);
            baseSequence = 2 * index;
            producerId = 7;
            appendEvents(nowMs, nowMs);
            producerId = 8;
            appendEvents(random.longs(2, nowMs - 20_000, nowMs).toArray());
            lagsMs[index] = nowMs - watermark.getWatermark();
        }
        assertThat(lateCount).isGreaterThan(lagsMs.length);
        Arrays.sort(lagsMs);
        long medianLagMs = lagsMs[lagsMs.length / 2];

        KnownIssue.expectFailure(
                "G71",
                "medianLagMs",
                () -> assertThat(medianLagMs).as("medianLagMs").isLessThan(250));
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
