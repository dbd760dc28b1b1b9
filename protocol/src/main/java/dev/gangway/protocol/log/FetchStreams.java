package dev.gangway.protocol.log;

import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the last response of each <em>stream</em> of one connection has ended. A reader has several fetches of a stream in flight,
 * whose positions are outdated by the time of their answers. No result depends on this state: without it a response repeats
 * input, and the reader checks where each one starts.
 */
public final class FetchStreams {
    public static final long NO_STREAM = 0;

    private static final int MAX_STREAM_COUNT = 4_096;

    /** The least recently used first. */
    private final Map<Long, List<InputPosition>> endsByStreamId = new LinkedHashMap<>(16, 0.75f, true);

    /** Returns {@code fetch} without the input that its stream has already returned. */
    public FetchInput continueStream(FetchInput fetch) {
        List<InputPosition> ends = endsByStreamId.get(fetch.streamId());
        if (ends == null || ends.size() != fetch.positions().size()) {
            return fetch;
        }
        List<InputPosition> starts = new ArrayList<>(ends.size());
        for (int index = 0; index < ends.size(); index++) {
            InputPosition requested = fetch.positions().get(index);
            InputPosition end = ends.get(index);
            starts.add(
                    requested.isAtOrBefore(end)
                            ? new InputPosition(end.partition(), end.offset(), end.clockMs(), requested.maxBytes())
                            : requested);
        }
        return fetch.createCopy(fetch.requestId(), fetch.streamId(), fetch.minClockMs(), starts);
    }

    public void recordEnds(long streamId, List<InputPosition> ends) {
        if (streamId != NO_STREAM) {
            endsByStreamId.put(streamId, ends);
        }
        if (endsByStreamId.size() > MAX_STREAM_COUNT) {
            endsByStreamId.remove(endsByStreamId.keySet().iterator().next());
        }
    }
}
