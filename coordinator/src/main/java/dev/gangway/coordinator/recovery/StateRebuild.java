package dev.gangway.coordinator.recovery;

import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Builds the changes by which a job computes its state again from retained input, after a loss in its changelogs. The job
 * starts as if with {@code start_from} at its emitted watermark, and the positions of its output partitions keep it from
 * repeating rows.
 */
public final class StateRebuild {
    private StateRebuild() {}

    public static void rebuildState(Transaction transaction, Job job) {
        List<Job> bootstraps = transaction.getMetadata().listBootstraps(job);
        StageBootstraps.deleteBootstraps(transaction, job);
        Map<Integer, Integer> changelogIds = new TreeMap<>();
        for (JobDefinition.Stage stage : job.listAllStages()) {
            // The new topic comes first, because the deletion of a shard's last topic deletes the shard.
            String name = job.spec().name() + ":" + job.id() + ":changelog-" + stage.stageId() + "-after-"
                    + stage.changelogTopicId();
            changelogIds.put(
                    stage.stageId(),
                    TopicOperations.addTopic(
                            transaction,
                            name,
                            TopicKind.CHANGELOG,
                            job.spec().maxParallelism(),
                            job.definition().changelogShardIds(),
                            job.id(),
                            null));
            transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId()));
        }
        // A backfill's input is in any order, so it reads all of it again.
        long startMs = job.spec().source().mode() == JobSpec.Mode.BACKFILL
                ? job.definition().startMs()
                : Math.max(job.definition().startMs(), job.progress().visibleWatermark());
        Fence.Switch pending = job.fence().pendingSwitch();
        // A job that reads all input has no check of its start, during which its corrections could be limited.
        long missingThroughMs =
                InputRange.findRange(transaction.getMetadata(), job).missingThroughMs();
        boolean recordsRows = transaction.getMetadata().getClusterVersion() >= VersionRange.VERSION_8;
        UnaryOperator<JobDefinition> restart = definition -> InputRange.recordFormerRows(
                        transaction.getMetadata(),
                        job,
                        recordsRows ? FormerStages.recordBootstrappedRows(definition, bootstraps) : definition)
                .restartAt(startMs, changelogIds)
                .limitCorrections(missingThroughMs);
        JobDefinition restarted =
                InputRange.recordUncheckedRebuild(transaction.getMetadata(), job, restart.apply(job.definition()));
        transaction.addChange(new Change.DiscardCommit(job.id()));
        transaction.addChange(new Change.DefineJob(job.id(), restarted, job.submittedAtMs()));
        transaction.addChange(new Change.FenceJob(
                job.id(), pending == null ? null : pending.replaceDefinition(restart.apply(pending.definition()))));
        JobTransitions.restartWithoutState(transaction, job, "computing lost state again from the input");
    }
}
