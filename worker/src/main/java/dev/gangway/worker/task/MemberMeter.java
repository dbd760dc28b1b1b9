package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** Reads the metrics of one member's tasks. */
final class MemberMeter {
    private final EventLoop loop;
    private final int memberIndex;
    private final SourceTask source;
    private final PlanTasks stages;
    private final boolean movableRelay;
    private final LoadMeter loads = new LoadMeter();

    /** Deferred state outlives attempts, and so do its counters. */
    private final Map<Integer, Long> initialRowCounts;

    private long busyNs;

    MemberMeter(EventLoop loop, int memberIndex, SourceTask source, PlanTasks stages, boolean movableRelay) {
        this.movableRelay = movableRelay;
        this.loop = loop;
        this.memberIndex = memberIndex;
        this.source = source;
        this.stages = stages;
        initialRowCounts = stages.sumRowCounts();
    }

    void addBusyTime(long durationNs) {
        busyNs += durationNs;
    }

    MemberMetrics readMetrics(long stateBytes) {
        Map<Integer, Long> rowCounts = stages.sumRowCounts();
        initialRowCounts.forEach((stageId, count) -> rowCounts.merge(stageId, -count, Long::sum));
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
                Math.max(source.getMaxLatenessMs(), stages.findMaxLatenessMs()),
                stages.sumIdCounts(),
                stateBytes,
                source.getBackpressureNs(),
                busyNs,
                loads.findHighestLoads(countEvents(), loop.getNanoTime()),
                movableRelay);
    }

    private Map<Integer, Map<Integer, Long>> countEvents() {
        Map<Integer, Map<Integer, Long>> counts = stages.countEventsByKeyGroup();
        Map<Integer, Long> endOffsets = new TreeMap<>();
        source.getPartitions().stream()
                .filter(partition -> partition.getLogEndOffset() > 0)
                .forEach(partition -> endOffsets.put(partition.getIndex(), partition.getLogEndOffset()));
        counts.put(MemberMetrics.Load.INPUT, endOffsets);
        return counts;
    }
}
