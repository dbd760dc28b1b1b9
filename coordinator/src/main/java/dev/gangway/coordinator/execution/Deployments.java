package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.cluster.Deployment;
import java.util.ArrayList;
import java.util.List;

/** Builds what workers are told about an attempt. */
final class Deployments {

    private Deployments() {}

    static Deployment buildDeployment(Job job, long topologyVersion) {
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
                        listOwners(group, stage.stageId()),
                        toArray(requireNonNull(group.findStage(stage.stageId())).standbys())))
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
                topologyVersion,
                job.committed());
    }

    private static int[] listOwners(TaskGroup group, int stageId) {
        return toArray(requireNonNull(group.findStage(stageId)).owners());
    }

    private static int[] toArray(List<Integer> values) {
        return values.stream().mapToInt(Integer::intValue).toArray();
    }
}
