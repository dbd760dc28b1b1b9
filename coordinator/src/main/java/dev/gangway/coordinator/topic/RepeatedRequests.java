package dev.gangway.coordinator.topic;

import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes a request that the network may have delayed until after a later change. The client's close follows such a
 * request, so {@link ChangeFence} lets it pass. The later change came from elsewhere, and after the request's connection
 * was last known to be in use. So may that of another client; the log node tells them apart by probing the connection.
 */
final class RepeatedRequests {
    private static final Author NO_CONNECTION = new Author(ChangeFence.NO_NODE, 0);

    private sealed interface Subject {}

    private record TopicChange(String name) implements Subject {}

    private record GroupChange(String name) implements Subject {}

    private record GroupDeletion(String name) implements Subject {}

    private record MemberCommit(String group) implements Subject {}

    private record OffsetCommit(String group, int generation, int topicId, int partition) implements Subject {}

    private record Author(long incarnation, long connectionId) {}

    /** The request must not be applied before its client is known to wait for it. */
    static final class SupersededException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private final ChangeFence fence;
    private final ChangeHistory<Subject, Author> history;

    RepeatedRequests(ChangeFence fence, long firstNumber) {
        this.fence = fence;
        history = new ChangeHistory<>(firstNumber);
    }

    /** For a topic that the HTTP API or a job has created or deleted. */
    void recordTopicChange(String name) {
        history.recordChange(new TopicChange(name), NO_CONNECTION, fence.getChangeNumber());
    }

    void admitTopicChange(long incarnation, NodeMessage.Origin origin, String name) {
        List<Subject> subjects = List.of(new TopicChange(name));
        admitRequest(incarnation, origin, subjects, subjects);
    }

    void admitGroupDeletion(long incarnation, NodeMessage.Origin origin, String name) {
        GroupChange change = new GroupChange(name);
        admitRequest(incarnation, origin, List.of(change), List.of(change, new GroupDeletion(name)));
    }

    /** The log node refuses a member's commit of an earlier generation. One without a generation has no such check. */
    void admitCommit(long incarnation, NodeMessage.CommitOffsets request) {
        String group = request.consumerGroup();
        int generation = request.origin().generation();
        List<Subject> conflicting = new ArrayList<>();
        request.offsets()
                .forEach(offset ->
                        conflicting.add(new OffsetCommit(group, generation, offset.topicId(), offset.partition())));
        List<Subject> changed = new ArrayList<>(conflicting);
        (generation < 0 ? conflicting : changed).add(new MemberCommit(group));
        conflicting.add(new GroupDeletion(group));
        changed.add(new GroupChange(group));
        admitRequest(incarnation, request.origin(), conflicting, changed);
    }

    /** @throws SupersededException if another author may have changed a conflicting subject since {@code origin} was in use */
    private void admitRequest(
            long incarnation, NodeMessage.Origin origin, List<Subject> conflicting, List<Subject> changed) {
        Author author = new Author(incarnation, origin.connectionId());
        if (conflicting.stream()
                .anyMatch(subject -> history.findForeignNumber(subject, author) > origin.openedNumber())) {
            throw new SupersededException();
        }
        long changeNumber = fence.getChangeNumber();
        changed.forEach(subject -> history.recordChange(subject, author, changeNumber));
    }
}
