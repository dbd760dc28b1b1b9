package dev.gangway.worker.task;

import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** Reads the metrics of one member's tasks. */
final class MemberMeter {
    private final int memberIndex;
    private final SourceTask source;
    private final DeduplicateTask deduplicate;
    private final WindowTask windows;

    /** Window state outlives attempts, and so do its counters. */
    private final Map<Integer, Long> initialRowCounts;

    private long busyNs;

    MemberMeter(int memberIndex, SourceTask source, DeduplicateTask deduplicate, WindowTask windows) {
        this.memberIndex = memberIndex;
        this.source = source;
        this.deduplicate = deduplicate;
        this.windows = windows;
        initialRowCounts = sumWindowRowCounts();
    }

    void addBusyTime(long durationNs) {
        busyNs += durationNs;
    }

    MemberMetrics readMetrics(long stateBytes) {
        Map<Integer, Long> rowCounts = sumWindowRowCounts();
        initialRowCounts.forEach((stageId, count) -> rowCounts.merge(stageId, -count, Long::sum));
        DeduplicateOperator deduplicator = deduplicate.getOperator();
        if (deduplicator != null) {
            rowCounts.put(JobSpec.DEDUPLICATE_STAGE_ID, deduplicator.getUniqueCount());
        }
        InputPartition slowest = source.getPartitions().stream()
                .min(Comparator.comparingLong(partition -> partition.getReader().getScanWatermark()))
                .orElse(null);

        return new MemberMetrics(
                memberIndex,
                source.getOperator().getCounts().getRecordCount(),
                rowCounts,
                source.getPartitions().stream()
                        .mapToLong(InputPartition::getLag)
                        .sum(),
                slowest == null ? -1 : slowest.getIndex(),
                slowest == null
                        ? Watermarks.MAX
                        : Watermarks.toReported(slowest.getReader().getScanWatermark()),
                slowest == null ? null : slowest.getReader().describeHold(),
                deduplicator == null ? source.getMaxLatenessMs() : deduplicator.getMaxLatenessMs(),
                deduplicate.listReplicas().stream()
                        .mapToLong(replica -> replica.getState().getIdCount())
                        .sum(),
                stateBytes,
                source.getBackpressureNs(),
                busyNs);
    }

    private Map<Integer, Long> sumWindowRowCounts() {
        Map<Integer, Long> rowCounts = new TreeMap<>();
        for (WindowFeed feed : windows.getFeeds()) {
            rowCounts.merge(
                    feed.getReplica().getId().stageId(),
                    feed.getReplica().getState().getRowCount(),
                    Long::sum);
        }
        return rowCounts;
    }
}
