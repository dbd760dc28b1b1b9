package dev.gangway.coordinator.topic;

import dev.gangway.protocol.control.NodeMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Recognizes a request that the network may have delayed until after its own repetition. The client's close follows such a
 * request, so {@link ChangeFence} lets it pass. Its repetition came on another connection, and after its own was opened.
 * So may the request of another client; the log node tells them apart by waiting for the close.
 */
final class RepeatedRequests {
    private static final int MAX_SUBJECT_COUNT = 1 << 16;

    /** What a repetition has in common with its original. */
    sealed interface Subject {}

    record TopicDeletion(String name) implements Subject {}

    record GroupDeletion(String name) implements Subject {}

    record OffsetCommit(String group, int generation, int topicId, int partition) implements Subject {}

    private record LastRequest(long number, long incarnation, long connectionId) {}

    private final Map<Subject, LastRequest> requestsBySubject = new LinkedHashMap<>();

    /** Returns false, and records nothing, if another connection has named a subject since {@code origin} was opened. */
    boolean admitRequest(
            List<? extends Subject> subjects, long incarnation, NodeMessage.Origin origin, long changeNumber) {
        for (Subject subject : subjects) {
            LastRequest last = requestsBySubject.get(subject);
            if (last != null
                    && last.number() >= origin.openedNumber()
                    && (last.incarnation() != incarnation || last.connectionId() != origin.connectionId())) {
                return false;
            }
        }
        LastRequest request = new LastRequest(changeNumber, incarnation, origin.connectionId());
        for (Subject subject : subjects) {
            requestsBySubject.remove(subject);
            requestsBySubject.put(subject, request);
            if (requestsBySubject.size() > MAX_SUBJECT_COUNT) {
                requestsBySubject.remove(requestsBySubject.keySet().iterator().next());
            }
        }
        return true;
    }

    static List<OffsetCommit> listSubjects(NodeMessage.CommitOffsets request) {
        return request.offsets().stream()
                .map(offset -> new OffsetCommit(
                        request.consumerGroup(), request.origin().generation(), offset.topicId(), offset.partition()))
                .toList();
    }
}
