package dev.gangway.protocol.log;

import dev.gangway.protocol.log.LogRequest.PartLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last linked part that a leader has accepted in each changelog partition, during its term. A part that names it and starts at
 * the partition's position follows it directly, since each accepted range raises the position. Forgetting a part only causes a refusal.
 */
public final class AcceptedParts {
    private final Map<Stream, Part> partsByStream = new HashMap<>();

    private record Stream(int topicId, int partition, int stream) {}

    private record Part(Object connection, long partId) {}

    /** Requires that {@code range} continues its partition. Returns false if it names a previous part that is not the last one. */
    public boolean tryAcceptRange(Object connection, LogRequest.Range range, int rangeIndex, List<PartLink> links) {
        for (PartLink link : links) {
            if (link.rangeIndex() == rangeIndex) {
                Stream stream = new Stream(range.topicId(), range.partition(), range.stream());
                if (link.previousPartId() != PartLink.NO_PART
                        && !new Part(connection, link.previousPartId()).equals(partsByStream.get(stream))) {
                    return false;
                }
                partsByStream.put(stream, new Part(connection, link.partId()));
                break;
            }
        }
        return true;
    }
}
