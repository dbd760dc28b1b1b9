package dev.gangway.coordinator.execution;

import dev.gangway.protocol.admin.JobMetrics.HotSpot;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.MemberMetrics.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ranks the partitions and key groups that all {@code members} of an attempt have reported. */
record HotSpots(Deployment deployment, List<MemberMetrics> members) {
    List<HotSpot> listPartitions() {
        return listHottest(Load.INPUT, null);
    }

    List<HotSpot> listKeyGroups() {
        return deployment.spec().windows().stream()
                .flatMap(window -> listHottest(window.stageId(), window.outputTopic()).stream())
                .toList();
    }

    private List<HotSpot> listHottest(int stageId, @Nullable String outputTopic) {
        double totalPerSecond = members.stream()
                .flatMap(member -> member.loads().stream()
                        .filter(load -> load.stageId() == stageId)
                        .limit(1))
                .mapToDouble(Load::memberPerSecond)
                .sum();
        List<HotSpot> spots = new ArrayList<>();
        for (MemberMetrics member : members) {
            String workerId = deployment.members().get(member.memberIndex()).workerId();
            member.loads().stream()
                    .filter(load -> load.stageId() == stageId)
                    .forEach(load -> spots.add(new HotSpot(
                            outputTopic, load.index(), workerId, load.perSecond(), load.perSecond() / totalPerSecond)));
        }
        return spots.stream()
                .sorted(Comparator.comparingDouble(HotSpot::share).reversed())
                .limit(Load.MAX_COUNT_PER_STAGE)
                .toList();
    }
}
