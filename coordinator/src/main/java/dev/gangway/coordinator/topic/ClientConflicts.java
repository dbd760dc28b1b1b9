package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.control.NodeMessage.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Defines which changes of Kafka clients conflict. A request names no version, and the network may deliver it after its
 * client has given up and continued elsewhere. But it is newer than its connection. So it is refused if another
 * connection has made a conflicting change since then.
 */
final class ClientConflicts {
    private record TopicCreation(String name) {}

    private record TopicDeletion(String name) {}

    private record GroupDeletion(String group) {}

    private record MemberCommit(String group, String memberId) {}

    /** Only the first of a connection's consecutive commits is a change, so a frequent committer blocks no other. */
    private record PartitionCommitter(String group, int topicId, int partition) {}

    private record AnyMemberCommitter(String group) {}

    private record AnyCommitter(String group) {}

    private final ChangeHistory history;
    private final LongConsumer onConnectionsOutdated;

    ClientConflicts(LeaderClock clock, long firstVersion, LongConsumer onConnectionsOutdated) {
        history = new ChangeHistory(clock, firstVersion, Reply.Status.SUPERSEDED);
        this.onConnectionsOutdated = onConnectionsOutdated;
    }

    /** A creation destroys nothing, so a coordinator failover does not refuse it. */
    void checkCreation(Origin origin, String name) {
        if (!history.isLastAuthor(new TopicDeletion(name), origin.connectionId())) {
            requireUnchanged(List.of(new TopicCreation(name)), origin, false);
        }
    }

    void recordCreation(Origin origin, String name) {
        history.recordChange(new TopicCreation(name), origin.connectionId());
    }

    void checkDeletion(Origin origin, String name) {
        requireUnchanged(List.of(new TopicDeletion(name)), origin, true);
    }

    /** Also for a topic that does not exist: the request may repeat one that is still on its way. */
    void recordDeletion(long connectionId, String name) {
        history.recordChange(new TopicDeletion(name), connectionId);
        onConnectionsOutdated.accept(connectionId);
    }

    void checkGroupDeletion(NodeMessage.DeleteGroup request) {
        requireUnchanged(List.of(new GroupDeletion(request.consumerGroup())), request.origin(), false);
        if (request.checksCommits()) {
            requireUnchanged(List.of(new AnyCommitter(request.consumerGroup())), request.origin(), true);
        }
    }

    void recordGroupDeletion(NodeMessage.DeleteGroup request) {
        long connectionId = request.origin().connectionId();
        history.recordChange(new GroupDeletion(request.consumerGroup()), connectionId);
        onConnectionsOutdated.accept(connectionId);
    }

    /**
     * Checks and records a commit. The log node has refused those
     * of former members.
     *
     * @param rewinds whether it lowers a stored offset. No other commit is refused for a coordinator failover
     */
    void admitCommit(NodeMessage.CommitOffsets request, boolean rewinds) {
        String group = request.consumerGroup();
        long connectionId = request.origin().connectionId();
        boolean isMember = !request.memberId().isEmpty();
        List<Record> subjects = new ArrayList<>();
        if (isMember) {
            subjects.add(new MemberCommit(group, request.memberId()));
        } else {
            request.offsets()
                    .forEach(offset ->
                            subjects.add(new PartitionCommitter(group, offset.topicId(), offset.partition())));
            requireUnchanged(List.of(new AnyMemberCommitter(group), new GroupDeletion(group)), request.origin(), false);
        }
        requireUnchanged(subjects, request.origin(), rewinds);
        subjects.removeIf(subject -> history.isLastAuthor(subject, connectionId));
        if (subjects.isEmpty()) {
            return;
        }
        subjects.add(new AnyCommitter(group));
        if (isMember) {
            subjects.add(new AnyMemberCommitter(group));
        }
        subjects.forEach(subject -> history.recordChange(subject, connectionId));
        onConnectionsOutdated.accept(connectionId);
    }

    private void requireUnchanged(List<? extends Record> subjects, Origin origin, boolean strict) {
        history.requireUnchanged(subjects, origin.connectionId(), origin.version(), strict);
    }
}
