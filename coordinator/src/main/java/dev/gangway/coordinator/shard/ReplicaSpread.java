package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import java.util.Comparator;
import java.util.List;

/** The failure domains of a set of replicas; greater is safer. The host of a node without a zone counts as a zone. */
record ReplicaSpread(long zoneCount, long hostCount) implements Comparable<ReplicaSpread> {
    private static final Comparator<ReplicaSpread> ORDER =
            Comparator.comparingLong(ReplicaSpread::zoneCount).thenComparingLong(ReplicaSpread::hostCount);

    static ReplicaSpread measureSpread(Metadata metadata, List<String> nodeIds) {
        List<LogNodeRecord> nodes = nodeIds.stream().map(metadata::getLogNode).toList();
        return new ReplicaSpread(
                nodes.stream()
                        .map(node -> node.zone() == null ? "host " + node.host() : node.zone())
                        .distinct()
                        .count(),
                nodes.stream().map(LogNodeRecord::host).distinct().count());
    }

    @Override
    public int compareTo(ReplicaSpread other) {
        return ORDER.compare(this, other);
    }
}
