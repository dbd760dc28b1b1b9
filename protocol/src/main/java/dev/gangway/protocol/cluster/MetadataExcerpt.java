package dev.gangway.protocol.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a log node stores of the coordinators' metadata, and presents when it registers.
 *
 * @param firstPosition of the first assignment that this data directory received
 * @param position of the newest assignment
 * @param topology of the newest assignment. A directory of a release before 0.3.0 knows only its id and version
 * @param encodedJobs of the newest assignment; opaque outside the coordinators
 * @param servedPosition of the newest assignment that arrived while a shard of the node was serving, or the initial one
 */
public record MetadataExcerpt(
        MetadataPosition firstPosition,
        MetadataPosition position,
        LogTopology topology,
        ByteBuffer encodedJobs,
        MetadataPosition servedPosition) {
    /** A copy that holds no more than {@code topology}. */
    public static MetadataExcerpt createWithoutPosition(LogTopology topology) {
        return new MetadataExcerpt(
                MetadataPosition.INITIAL,
                MetadataPosition.INITIAL,
                topology,
                ByteBuffer.allocate(0),
                MetadataPosition.INITIAL);
    }

    /** Omits the topics, shards, deletions and jobs, which may take tens of megabytes. */
    public MetadataExcerpt createSummary() {
        return new MetadataExcerpt(
                firstPosition,
                position,
                new LogTopology(topology.clusterId(), topology.version(), topology.nodes(), List.of(), List.of()),
                ByteBuffer.allocate(0),
                servedPosition);
    }

    public MetadataExcerpt replaceClusterId(String clusterId) {
        LogTopology renamed = new LogTopology(
                clusterId,
                topology.version(),
                topology.nodes(),
                topology.topics(),
                topology.shards(),
                topology.deletions(),
                topology.clusterVersion());
        return new MetadataExcerpt(firstPosition, position, renamed, encodedJobs, servedPosition);
    }

    /** Upgrades a copy that a release before 0.6.0 has stored. */
    public static void addMissingFields(ObjectNode stored) {
        stored.remove("servedVersion");
        stored.putIfAbsent("servedPosition", stored.get("position"));
        stored.at("/topology/topics")
                .forEach(topic -> ((ObjectNode) topic).putIfAbsent("rowTopics", stored.arrayNode()));
    }
}
