package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.cluster.Deployment;
import java.util.ArrayList;
import java.util.List;

/** Builds what workers are told about an attempt. */
final class Deployments {
    private static final int SMALL_GROUP_MEMBERS = 16;
    private static final long SMALL_GROUP_INTERVAL_MS = 10;
    private static final int LARGE_GROUP_MEMBERS = 150;
    private static final long LARGE_GROUP_INTERVAL_MS = 25;

    private Deployments() {}

    /** Each epoch costs every member a round of messages, so a larger group gets longer epochs. */
    static long chooseEpochIntervalMs(int memberCount) {
        return SMALL_GROUP_INTERVAL_MS
                + Math.max(0, memberCount - SMALL_GROUP_MEMBERS)
                        * (LARGE_GROUP_INTERVAL_MS - SMALL_GROUP_INTERVAL_MS)
                        / (LARGE_GROUP_MEMBERS - SMALL_GROUP_MEMBERS);
    }

    static Deployment buildDeployment(Job job, long epochIntervalMs, long topologyVersion) {
        TaskGroup group = requireNonNull(job.findActiveGroup());
        List<Deployment.Member> members = new ArrayList<>();
        for (TaskGroup.Member member : group.members()) {
            members.add(new Deployment.Member(
                    member.workerId(), member.loopIndex(), member.address(), group.countTasks(members.size())));
        }
        List<Deployment.Stage> stages = job.definition().stages().stream()
                .map(stage -> new Deployment.Stage(
                        stage.stageId(),
                        stage.outputTopicId(),
                        stage.changelogTopicId(),
                        stage.historyStart(),
                        listOwners(group, stage.stageId())))
                .toList();
        return new Deployment(
                job.id(),
                job.attempt().number(),
                job.spec(),
                members,
                job.definition().inputTopicId(),
                job.definition().exceptionsTopicId(),
                listOwners(group, TaskGroup.SOURCE_STAGE_ID),
                stages,
                epochIntervalMs,
                topologyVersion,
                job.committed());
    }

    private static int[] listOwners(TaskGroup group, int stageId) {
        return requireNonNull(group.findStage(stageId)).owners().stream()
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
