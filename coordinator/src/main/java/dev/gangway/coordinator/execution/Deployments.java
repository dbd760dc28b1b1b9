package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.LatestStart;
import dev.gangway.coordinator.metadata.LegacyJobs;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;

/** Builds what workers are told about an attempt. */
final class Deployments {
    private Deployments() {}

    /** A {@code fixedIntervalMs} of 0 lets the size of the group decide. */
    static Deployment buildDeployment(Metadata metadata, Job job, long fixedIntervalMs) {
        return buildDeployment(
                metadata,
                job,
                requireNonNull(job.findActiveGroup()),
                job.attempt().number(),
                job.findCommittedEpoch(),
                fixedIntervalMs);
    }

    /** A checkpoint is also valid for every later watermark. */
    static Deployment buildOverlap(
            Metadata metadata, Job job, TaskGroup target, long overlapId, long watermark, long fixedIntervalMs) {
        Deployment.CommittedEpoch last = job.findCommittedEpoch();
        var base =
                new Deployment.CommittedEpoch(last.attempt(), last.epoch(), watermark, last.checkpoints(), List.of());
        return buildDeployment(metadata, job, target, overlapId, base, fixedIntervalMs);
    }

    private static Deployment buildDeployment(
            Metadata metadata,
            Job job,
            TaskGroup group,
            long attempt,
            Deployment.CommittedEpoch base,
            long fixedIntervalMs) {
        List<Deployment.Member> members = new ArrayList<>();
        for (TaskGroup.Member member : group.members()) {
            members.add(new Deployment.Member(
                    member.workerId(),
                    member.loopIndex(),
                    member.address(),
                    group.countTasks(members.size()),
                    group.starvedWorkerIds().contains(member.workerId())));
        }
        JobDefinition definition = job.findRunningDefinition();
        List<Deployment.Stage> stages = definition.stages().stream()
                .filter(stage -> !stage.bootstrapping())
                .map(stage -> buildStage(stage, group))
                .toList();
        JobSpec spec = definition.buildTaskSpec();
        Fence fence = metadata.findFence(job);
        Topic corrections = spec.corrections() == null
                ? null
                : metadata.findTopic(spec.corrections().outputTopic());
        long endWatermark = findEndWatermark(job, fence);
        return new Deployment(
                job.id(),
                attempt,
                spec.replaceDecoding(spec.source()
                        .decoding()
                        .replaceRegistry(metadata.findRegistry(job))
                        .replaceRules(findParent(metadata, job)
                                .spec()
                                .source()
                                .decoding()
                                .rules())),
                members,
                definition.inputTopicId(),
                definition.exceptionsTopicId(),
                corrections == null ? Deployment.NO_TOPIC : corrections.info().id(),
                toArray(requireNonNull(group.findStage(TaskGroup.SOURCE_STAGE_ID))
                        .owners()),
                toArray(findFirstKeyedStage(group).owners()),
                stages,
                metadata.getTopologyVersion(),
                fence.number(),
                BarrierInterval.chooseGroupIntervalMs(members, fixedIntervalMs),
                new Deployment.Bounds(
                        definition.findReadFromMs(),
                        definition.startMs(),
                        definition.findCheckUntilMs(),
                        endWatermark,
                        definition.parentId() != 0,
                        LatestStart.findSubmissionEndMs(metadata, job),
                        endWatermark != Watermarks.MIN && JobTransitions.closesRounds(metadata, job),
                        definition.findCheckFromMs()),
                base);
    }

    static boolean awaitsUpgrade(Metadata metadata, Job job) {
        Job parent = findParent(metadata, job);
        Decoding decoding = parent.spec().source().decoding();
        return decoding.legacyRules()
                || decoding.rules().awaitsUpgrade()
                || LegacyJobs.hasLegacyWatermark(job)
                || LegacyJobs.dependsOnFormerLoss(parent);
    }

    /** A bootstrap and the definition before a pending switch have only earlier values of the job's rules. */
    private static Job findParent(Metadata metadata, Job job) {
        long parentId = job.definition().parentId();
        return parentId == 0 ? job : metadata.getJob(parentId);
    }

    /** A bootstrap's stages start only when its first commit has shown how much input is retained. */
    private static long findEndWatermark(Job job, Fence fence) {
        if (job.definition().parentId() != 0
                && !job.definition().listBootstrappingStages().isEmpty()) {
            return Watermarks.MIN;
        }
        return Math.min(
                BootstrapProgress.findEndWatermark(job),
                fence.pendingSwitch() == null || fence.endWatermark() == null ? Watermarks.MAX : fence.endWatermark());
    }

    private static Deployment.Stage buildStage(JobDefinition.Stage stage, TaskGroup group) {
        TaskGroup.Stage tasks = group.getStageTasks(stage.stageId());
        return new Deployment.Stage(
                stage.stageId(),
                stage.outputTopicId(),
                stage.changelogTopicId(),
                stage.historyStart(),
                stage.correctionsStart(),
                toArray(tasks.owners()),
                toArray(stage.isRetired() ? List.of() : tasks.standbys()),
                stage.lookupWindowEnd());
    }

    private static TaskGroup.Stage findFirstKeyedStage(TaskGroup group) {
        return group.stages().get(1);
    }

    static int[] toArray(List<Integer> values) {
        return values.stream().mapToInt(Integer::intValue).toArray();
    }
}
