package dev.gangway.operators.watermark;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.watermark.TrafficModel.Fault;
import dev.gangway.operators.watermark.TrafficModel.Partitioner;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Prints the first table of journal/active-producers.md: the late share and the P99 watermark lag of each rule. */
public final class ActiveProducerComparison {
    private static final List<Supplier<PartitionWatermark>> RULES = List.of(
            () -> new RunLengthRule(Long.MAX_VALUE, 0, false),
            () -> new RunLengthRule(0, Long.MAX_VALUE, false),
            () -> new RunLengthRule(1000, 50, false),
            () -> new RunLengthRule(1000, 200, false),
            () -> new RunLengthRule(1000, 200, true),
            () -> new LiveWatermark(SourceJobs.createJsonJob().source()));

    private ActiveProducerComparison() {}

    public static void main(String[] arguments) {
        List<TrafficModel> models = new ArrayList<>();
        models.add(new TrafficModel(Partitioner.HASH, 500_000, 150, 4));
        models.add(new TrafficModel(Partitioner.HASH, 500_000, 150, 4, Fault.PAUSE, 100));
        models.add(new TrafficModel(Partitioner.HASH, 500_000, 150, 4, Fault.PAUSE, 1000));
        models.add(new TrafficModel(Partitioner.HASH, 100_000, 150, 4, Fault.PAUSE, 1000));
        for (int rate : new int[] {100, 20_000, 30_000, 40_000, 50_000, 60_000, 100_000}) {
            models.add(new TrafficModel(Partitioner.HASH, rate, 150, 4));
        }
        for (Partitioner partitioner : List.of(Partitioner.STICKY_BYTES, Partitioner.STICKY_TIME)) {
            for (int rate : new int[] {1000, 100_000}) {
                for (int partitionCount : new int[] {2, 3, 4, 8, 16, 150}) {
                    models.add(new TrafficModel(partitioner, rate, partitionCount, 1));
                    models.add(new TrafficModel(partitioner, rate, partitionCount, 4));
                }
            }
        }
        models.parallelStream().map(ActiveProducerComparison::formatRow).forEachOrdered(System.out::println);
    }

    private static String formatRow(TrafficModel model) {
        StringBuilder row = new StringBuilder(model.formatCells());
        for (Supplier<PartitionWatermark> rule : RULES) {
            TrafficModel.Outcome outcome =
                    model.runTraffic(rule, flags -> flags & ~RecordBatches.SPARSE_PRODUCER_FLAG, Set.of(), 60_000);
            row.append(" ").append(outcome.p99LagMs());
            row.append(outcome.lateShare() == 0 ? " |" : ", %.3f%% |".formatted(100 * outcome.lateShare()));
        }
        return row.toString();
    }

    /** A producer is active after {@code runMs} of gaps up to 50 ms, and until a gap above {@code resetGapMs}. */
    private static final class RunLengthRule implements PartitionWatermark {
        private record Producer(long runStartMs, long lastAppendMs, long newestMs, boolean active) {}

        private final Map<Long, Producer> producers = new HashMap<>();
        private final long runMs;
        private final long resetGapMs;
        private final boolean requireFlag;
        private long watermark = Watermarks.MIN;

        RunLengthRule(long runMs, long resetGapMs, boolean requireFlag) {
            this.runMs = runMs;
            this.resetGapMs = resetGapMs;
            this.requireFlag = requireFlag;
        }

        @Override
        public void advanceClock(long clockMs) {
            long boundMs = clockMs;
            for (Producer producer : producers.values()) {
                if (producer.active && clockMs - producer.newestMs <= 2000) {
                    boundMs = Math.min(boundMs, producer.newestMs);
                }
            }
            watermark = Math.max(watermark, boundMs - SourceJobs.DISORDER_MS);
        }

        @Override
        public void observeBatch(BatchSummary batch) {
            long nowMs = batch.appendTimeMs;
            Producer old = producers.getOrDefault(batch.producerId, new Producer(nowMs, nowMs, Watermarks.MIN, false));
            long gapMs = nowMs - old.lastAppendMs;
            long runStartMs = gapMs > 50 || (requireFlag && !batch.allPartitions) ? nowMs : old.runStartMs;
            boolean active = nowMs - runStartMs >= runMs || (old.active && gapMs <= resetGapMs);
            producers.put(
                    batch.producerId,
                    new Producer(runStartMs, nowMs, Math.max(old.newestMs, batch.newestTimeMs), active));
        }

        @Override
        public long getWatermark() {
            return watermark;
        }

        @Override
        public long getHoldingProducerId() {
            return NO_PRODUCER;
        }

        @Override
        public void observeEventTime(long eventTimeMs) {}

        @Override
        public void observeLogEvent(LogEvent event) {}

        @Override
        public void writeState(ByteWriter output) {}

        @Override
        public void readState(ByteReader input, int stateVersion, long committedWatermark) {}
    }
}
