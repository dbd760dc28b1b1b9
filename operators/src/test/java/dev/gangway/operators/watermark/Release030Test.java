package dev.gangway.operators.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Random input in the stored form of release 0.3.0 gets the watermarks that this test computed on that release. */
class Release030Test {
    private static final long EXPECTED_HASH = 588124070174965580L;
    private static final int PRODUCER_COUNT = 4;

    private final Random random = new Random(2);
    private final BatchSummary batch = new BatchSummary();
    private long clockMs = 1_800_000_000_000L;
    private long hash;

    @Test
    void watermarkAtEachBatchIsThatOfTheRelease() {
        JobSpec.Source source = SourceJobs.createJsonJob()
                .replaceDecoding(Decoding.CURRENT.replaceRules(DecodingRules.FORMER))
                .source();
        for (int count = 0; count < 1000; count++) {
            readPartition(WatermarkFactory.createForSource(source));
        }
        assertThat(hash).isEqualTo(EXPECTED_HASH);
    }

    private void readPartition(PartitionWatermark watermark) {
        long[] lagsMs = new long[PRODUCER_COUNT];
        long[] pauseEndsMs = new long[PRODUCER_COUNT];
        int faultWeight = 1 + random.nextInt(20);
        for (int index = 0; index < 6000; index++) {
            long sinceMs = clockMs;
            int producer = random.nextInt(PRODUCER_COUNT);
            int action = random.nextInt(3000);
            clockMs += random.nextInt(10);
            if (index == 0 || action < faultWeight) {
                clockMs += 1 + random.nextInt(random.nextBoolean() ? 10 : 2000);
                watermark.observeLogEvent(new LogEvent(LogEvent.Kind.FAULTS, clockMs, sinceMs, generateReport()));
            } else if (action < 24) {
                clockMs++;
                watermark.observeLogEvent(new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, clockMs, clockMs, producer));
            } else if (action < 32) {
                pauseEndsMs[producer] = clockMs + random.nextInt(random.nextBoolean() ? 300 : 3000);
                lagsMs[producer] = random.nextInt(4) == 0 ? 0 : pauseEndsMs[producer] - clockMs;
            } else if (action < 70) {
                clockMs += 1 + random.nextInt(30);
                LogEvent.Kind kind =
                        random.nextBoolean() ? LogEvent.Kind.PRODUCER_PAUSED : LogEvent.Kind.PRODUCER_RESUMED;
                watermark.observeLogEvent(new LogEvent(kind, clockMs, sinceMs, producer));
            } else if (clockMs >= pauseEndsMs[producer]) {
                lagsMs[producer] = Math.max(0, lagsMs[producer] - random.nextInt(60));
                readBatch(watermark, producer, clockMs - lagsMs[producer]);
            }
        }
    }

    /** The release left the highest bit clear. */
    private long generateReport() {
        Set<Fault> ongoing = EnumSet.range(Fault.DELAY, Fault.OTHER_TOPIC);
        ongoing.removeIf(fault -> random.nextInt(14) > 0);
        Set<Fault> occurred = EnumSet.range(Fault.DELAY, Fault.OTHER_TOPIC);
        occurred.removeIf(fault -> random.nextInt(12) > 0);
        FaultReport report =
                new FaultReport(ongoing, occurred, random.nextInt(4) == 0, random.nextInt(500), random.nextInt(46_000));
        return report.encodeReport() & Long.MAX_VALUE;
    }

    private void readBatch(PartitionWatermark watermark, int producer, long timeMs) {
        watermark.advanceClock(clockMs);
        hash = 31 * hash + watermark.getWatermark();
        int flags = RecordBatches.FAULT_REPORTS_FLAG
                | (random.nextInt(20) > 0 ? RecordBatches.ALL_PARTITIONS_FLAG : 0)
                | (producer == 1 && random.nextInt(10) > 0 ? RecordBatches.CONTINUOUS_PRODUCER_FLAG : 0);
        batch.resetSummary(producer, clockMs, producer == 0 ? -1 : random.nextInt(40), flags);
        for (int count = random.nextInt(random.nextBoolean() ? 3 : 20); count > 0; count--) {
            int percentile = random.nextInt(100);
            long offsetMs = percentile < 2 ? random.nextInt(2000) : -random.nextInt(percentile < 6 ? 30_000 : 30);
            batch.addEventTime(timeMs + offsetMs, watermark.getWatermark());
        }
        watermark.observeBatch(batch);
    }
}
