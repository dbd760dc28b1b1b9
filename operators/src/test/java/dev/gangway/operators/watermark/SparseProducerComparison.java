package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.RecordBatches.SPARSE_PRODUCER_FLAG;

import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.watermark.TrafficModel.Fault;
import dev.gangway.operators.watermark.TrafficModel.Partitioner;
import dev.gangway.protocol.log.LogEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Prints the tables of journal/active-producers.md that compare what a leader stores about a sparse producer. */
public final class SparseProducerComparison {
    private record Option(IntUnaryOperator flagMapper, Set<Kind> omittedKinds) {}

    private static final Set<Kind> BOTH_KINDS = Set.of(Kind.PRODUCER_PAUSED, Kind.PRODUCER_RESUMED);

    /** Rules F to J of the journal. */
    private static final List<Option> OPTIONS = List.of(
            new Option(flags -> flags & ~SPARSE_PRODUCER_FLAG, BOTH_KINDS),
            new Option(flags -> (flags & SPARSE_PRODUCER_FLAG) == 0 ? flags : 0, BOTH_KINDS),
            new Option(flags -> flags, BOTH_KINDS),
            new Option(flags -> flags, Set.of(Kind.PRODUCER_RESUMED)),
            new Option(flags -> flags, Set.of()));

    private SparseProducerComparison() {}

    public static void main(String[] arguments) {
        List<TrafficModel> models = new ArrayList<>();
        for (int rate : new int[] {10_000, 15_000, 20_000, 30_000, 50_000, 70_000, 100_000, 150_000, 500_000}) {
            models.add(new TrafficModel(Partitioner.HASH, rate, 150, 4));
        }
        for (int rate : new int[] {15_000, 30_000, 50_000, 100_000}) {
            models.add(new TrafficModel(Partitioner.HASH, rate, 150, 4, Fault.PAUSE, 40));
            models.add(new TrafficModel(Partitioner.HASH, rate, 150, 4, Fault.PAUSE, 100));
            for (Fault fault : Fault.values()) {
                models.add(new TrafficModel(Partitioner.HASH, rate, 150, 4, fault, 1000));
            }
        }
        for (int partitionCount : new int[] {4, 12, 24, 48}) {
            for (int partitionRate : new int[] {100, 150, 200, 300, 400}) {
                models.add(new TrafficModel(Partitioner.HASH, partitionRate * partitionCount, partitionCount, 4));
            }
        }
        for (Partitioner partitioner : List.of(Partitioner.STICKY_BYTES, Partitioner.STICKY_TIME)) {
            for (int rate : new int[] {1000, 100_000, 500_000}) {
                for (int partitionCount : new int[] {2, 3, 4, 8, 16}) {
                    models.add(new TrafficModel(partitioner, rate, partitionCount, 1));
                    models.add(new TrafficModel(partitioner, rate, partitionCount, 4));
                }
            }
        }
        models.parallelStream().map(SparseProducerComparison::formatRow).forEachOrdered(System.out::println);
    }

    /** Each cell has the median and P99 lag, then the late share and the log events if there are any. */
    private static String formatRow(TrafficModel model) {
        StringBuilder row = new StringBuilder(model.formatCells());
        for (Option option : OPTIONS) {
            TrafficModel.Outcome outcome = model.runTraffic(
                    () -> new LiveWatermark(SourceJobs.createJsonJob().source()),
                    option.flagMapper,
                    option.omittedKinds,
                    60_000);
            row.append(" %d / %d".formatted(outcome.medianLagMs(), outcome.p99LagMs()));
            row.append(outcome.lateShare() == 0 ? "" : ", %.3f%%".formatted(100 * outcome.lateShare()));
            row.append(outcome.logEventCount() == 0 ? " |" : ", %d events |".formatted(outcome.logEventCount()));
        }
        return row.toString();
    }
}
