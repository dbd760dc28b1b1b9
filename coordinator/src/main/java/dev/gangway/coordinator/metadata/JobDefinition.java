package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's specification and the topics and shards that were created for it.
 *
 * @param stages deduplication first, then the windows in the order of {@code spec}
 * @param lastStageId the largest stage id that the job has ever used
 */
public record JobDefinition(
        JobSpec spec,
        int inputTopicId,
        int inputPartitionCount,
        int exceptionsTopicId,
        List<Stage> stages,
        int lastStageId,
        List<Integer> outputShardIds,
        List<Integer> changelogShardIds) {

    /**
     * One keyed stage.
     *
     * @param historyStart as in {@link Deployment.Stage}
     * @param historyMs how far behind the watermark a restore reads the changelog
     */
    public record Stage(int stageId, int outputTopicId, int changelogTopicId, long historyStart, long historyMs) {}

    public @Nullable Stage findStage(int stageId) {
        return stages.stream()
                .filter(stage -> stage.stageId() == stageId)
                .findFirst()
                .orElse(null);
    }

    /** The shards that the job writes. */
    public List<Integer> listShardIds() {
        return Stream.concat(outputShardIds.stream(), changelogShardIds.stream())
                .toList();
    }
}
