package dev.gangway.operators.watermark;

import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.log.WatermarkHold;
import java.util.Set;

/** Feeds one partition's watermark as its reader does, and counts the late records. */
abstract class PartitionDriver {
    final PartitionWatermark watermark =
            WatermarkFactory.createForSource(SourceJobs.createJsonJob().source());
    long nowMs = 1_000_000;
    long producerId = 7;
    int baseSequence = 1;
    int flags = RecordBatches.ALL_PARTITIONS_FLAG;
    int releaseFlags =
            RecordBatches.FAULT_REPORTS_FLAG | RecordBatches.READ_CLOCK_FLAG | RecordBatches.IGNORES_FUTURE_TIMES_FLAG;
    boolean irregularProducers;
    long newestMs;
    int lateCount;
    private final BatchSummary batch = new BatchSummary();

    void advanceTime(long durationMs) {
        nowMs += durationMs;
        watermark.advanceClock(nowMs);
    }

    void appendEvents(long... eventTimesMs) {
        watermark.advanceClock(nowMs);
        batch.resetSummary(producerId, nowMs, baseSequence, flags | releaseFlags);
        watermark.startBatch(batch, Watermarks.MIN);
        for (long eventTimeMs : eventTimesMs) {
            lateCount += eventTimeMs < watermark.getWatermark() ? 1 : 0;
            batch.addEventTime(eventTimeMs, watermark.getWatermark());
            newestMs = eventTimeMs;
        }
        watermark.observeBatch(batch);
    }

    void produceFreshEvents(long durationMs, long gapMs) {
        appendEvents(nowMs);
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += gapMs) {
            advanceTime(gapMs);
            appendEvents(nowMs);
        }
    }

    /** Sends a batch every {@code gapMs}, at twice the producer's rate, until it has caught up. */
    void drainBacklog(long gapMs) {
        while (newestMs < nowMs) {
            advanceTime(gapMs);
            appendEvents(Math.min(nowMs, newestMs + 1), Math.min(nowMs, newestMs + 2 * gapMs));
        }
    }

    void closeConnection() {
        nowMs++;
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, nowMs, nowMs, producerId));
    }

    /** The shard stores nothing for {@code durationMs}, and then reports faults that have ended. */
    void reportPastFaults(long durationMs, Fault... faults) {
        reportFaults(durationMs, new FaultReport(Set.of(), Set.of(faults), irregularProducers, durationMs, 0));
    }

    void reportOngoingFaults(Fault... faults) {
        reportFaults(1, new FaultReport(Set.of(faults), Set.of(), irregularProducers, 0, 0));
    }

    void reportFaults(long durationMs, FaultReport report) {
        watermark.observeLogEvent(new LogEvent(LogEvent.Kind.FAULTS, nowMs + durationMs, nowMs, report.encodeReport()));
        advanceTime(durationMs);
    }

    void assertHeldAt(long timeMs) {
        assertThat(watermark.getWatermark()).isEqualTo(timeMs - DISORDER_MS);
    }

    void assertHeldByProducer() {
        assertHeldAt(newestMs);
        assertThat(watermark.describeHold())
                .isNotNull()
                .extracting(WatermarkHold::producerId)
                .isEqualTo(producerId);
    }

    void assertFollowsClock() {
        assertHeldAt(nowMs);
        assertThat(watermark.describeHold()).isNull();
    }
}
