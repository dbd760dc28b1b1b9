package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.job.JobSpec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The jobs, as log nodes store them. A changelog keeps only the state of a job's recent commits, so
 * a job cannot continue from its commit in an old backup of the metadata.
 *
 * @param offsetFloors by the id of each shard that has one
 * @param nodes null in a copy that a release before 0.5.0 has stored
 * @param terms of the metadata's history, so that a restore can tell an old data directory from one of another history
 * @param shardPositions of every shard. Like {@code terms}, it is empty in a copy of a release before 0.5.0
 */
public record JobBackup(
        List<Job> jobs,
        Map<Integer, Long> offsetFloors,
        @Nullable Nodes nodes,
        List<MetadataPosition> terms,
        List<RecordedPosition> shardPositions,
        int clusterVersion) {
    /** What the topology lacks of the nodes, so that a restore undoes no drain or removal. */
    public record Nodes(List<WorkerRecord> workers, Map<String, NodeMode> logNodeModes) {}

    public static ByteBuffer encodeJobs(Metadata metadata) {
        Map<Integer, Long> offsetFloors = new TreeMap<>();
        metadata.getLossRecords().listShardPositions().stream()
                .filter(position -> position.offsetFloor() > 0)
                .forEach(position -> offsetFloors.put(position.shardId(), position.offsetFloor()));
        Map<String, NodeMode> logNodeModes = new TreeMap<>();
        metadata.getLogNodes().forEach(node -> logNodeModes.put(node.id(), node.mode()));
        return ByteBuffer.wrap(MetadataCodec.encodeValue(new JobBackup(
                metadata.getCopiesAndBootstraps().stream()
                        .map(job -> needsCheckpoints(job) ? job : job.withoutCheckpoints())
                        .toList(),
                offsetFloors,
                new Nodes(List.copyOf(metadata.getWorkers()), logNodeModes),
                metadata.getLossRecords().getHistory().listTerms(),
                metadata.getShards().stream()
                        .map(shard -> metadata.getLossRecords().getShardPosition(shard.id()))
                        .toList(),
                metadata.getClusterVersion())));
    }

    /** A finished backfill needs its end offsets to continue as a live job. */
    static boolean needsCheckpoints(Job job) {
        return !job.state().hasEnded()
                || (job.state() == JobState.FINISHED && job.spec().source().mode() == JobSpec.Mode.BACKFILL);
    }

    /** Empty if {@code encoded} has no terms or cannot be read. */
    public static List<MetadataPosition> readTerms(ByteBuffer encoded) {
        try {
            return decodeBackup(encoded).terms();
        } catch (IllegalStateException e) {
            return List.of();
        }
    }

    public static JobBackup decodeBackup(ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.duplicate().get(bytes);
        return MetadataCodec.decodeValue(bytes, JobBackup.class);
    }
}
