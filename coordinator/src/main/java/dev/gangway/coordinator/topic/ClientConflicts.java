package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.control.NodeMessage.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Defines which changes of Kafka clients conflict. A request names no version, and the network may deliver it after its
 * client has given up and continued elsewhere. So it is refused if another connection has made a conflicting change
 * since the version of its {@link Origin}. Once the log node has probed the client, only the first of a connection's
 * consecutive changes conflicts, so that a frequent committer blocks no other.
 */
final class ClientConflicts {
    private record TopicDeletion(String name) {}

    private record GroupDeletion(String group) {}

    private record MemberCommit(String group, String memberId) {}

    private record PartitionCommit(String group, int topicId, int partition) {}

    private record AnyMemberCommit(String group) {}

    private record AnyCommit(String group) {}

    private final ChangeHistory history;

    ClientConflicts(LeaderClock clock, long firstVersion, boolean hasEarlierChanges) {
        history = new ChangeHistory(clock, firstVersion, Reply.Status.SUPERSEDED, hasEarlierChanges);
    }

    /** A creation destroys nothing, so a coordinator failover is no conflict. */
    void checkCreation(Origin origin, String name) {
        history.requireUnchanged(List.of(new TopicDeletion(name)), origin, false);
    }

    void recordDeletion(long connectionId, String name) {
        history.recordChange(new TopicDeletion(name), connectionId);
    }

    /** A member survives a failover only if its id is stored, so one with a new id has made no commit in an earlier term. */
    void recordNewMembers(String group, @Nullable GroupMembership previous, GroupMembership next) {
        Set<String> previousIds = previous == null
                ? Set.of()
                : previous.members().stream().map(GroupMembership.Member::id).collect(Collectors.toSet());
        next.members().stream()
                .filter(member -> !previousIds.contains(member.id()))
                .forEach(member -> history.recordNewSubject(new MemberCommit(group, member.id())));
    }

    void admitGroupDeletion(Origin origin, String group) {
        history.requireUnchanged(List.of(new AnyCommit(group)), origin, true);
        history.requireUnchanged(List.of(new GroupDeletion(group)), origin, false);
        history.recordChange(new GroupDeletion(group), origin.connectionId());
    }

    /**
     * Checks and records a commit. The log node has refused those of former members.
     *
     * @param rewinds whether it lowers a stored offset. For other commits, a coordinator failover requires only a probe
     */
    void admitCommit(NodeMessage.CommitOffsets request, boolean rewinds) {
        String group = request.consumerGroup();
        Origin origin = request.origin();
        boolean isMember = !request.memberId().isEmpty();
        List<Record> subjects = new ArrayList<>();
        if (isMember) {
            subjects.add(new MemberCommit(group, request.memberId()));
        } else {
            request.offsets()
                    .forEach(offset -> subjects.add(new PartitionCommit(group, offset.topicId(), offset.partition())));
            history.requireUnchanged(List.of(new AnyMemberCommit(group), new GroupDeletion(group)), origin, false);
        }
        history.requireUnchanged(subjects, origin, rewinds || !origin.probed());
        subjects.add(new AnyCommit(group));
        if (isMember) {
            subjects.add(new AnyMemberCommit(group));
        }
        subjects.forEach(subject -> history.recordChange(subject, origin.connectionId()));
    }
}
