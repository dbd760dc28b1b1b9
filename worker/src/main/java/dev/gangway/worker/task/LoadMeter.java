package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.MemberMetrics.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Finds a member's partitions and key groups whose counts of events have grown most. */
final class LoadMeter {
    private Map<Integer, Map<Integer, Long>> previousCounts = Map.of();
    private long previousNs;

    /** {@code counts} are by {@link Load#stageId} and {@link Load#index}. One that is new has no rate yet. */
    List<Load> findHighestLoads(Map<Integer, Map<Integer, Long>> counts, long nowNs) {
        double elapsedS = (double) Math.max(1, nowNs - previousNs) / 1e9;
        List<Load> loads = new ArrayList<>();
        counts.forEach((stageId, stageCounts) -> {
            Map<Integer, Long> previous = previousCounts.getOrDefault(stageId, Map.of());
            List<Map.Entry<Integer, Double>> rates = stageCounts.entrySet().stream()
                    .map(count -> Map.entry(
                            count.getKey(),
                            (double) (count.getValue() - previous.getOrDefault(count.getKey(), count.getValue()))
                                    / elapsedS))
                    .filter(rate -> rate.getValue() > 0)
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .toList();
            double sum = rates.stream().mapToDouble(Map.Entry::getValue).sum();
            rates.stream()
                    .limit(Load.MAX_COUNT_PER_STAGE)
                    .forEach(rate -> loads.add(new Load(stageId, rate.getKey(), rate.getValue(), sum)));
        });
        previousCounts = counts;
        previousNs = nowNs;
        return loads;
    }
}
