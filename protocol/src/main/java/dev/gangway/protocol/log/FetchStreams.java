package dev.gangway.protocol.log;

import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the last response of each <em>stream</em> of one connection has ended. A reader has several fetches of a stream in flight,
 * whose positions are outdated by the time of their answers. No result depends on this state: without it a response repeats
 * input, and the reader checks where each one starts.
 */
public final class FetchStreams {
    public static final long NO_STREAM = 0;

    /** The heap of one {@link InputPosition} in a list. */
    public static final int POSITION_BYTES = 40;

    static final long MAX_TABLE_BYTES = 16 << 20;
    private static final int STREAM_BYTES = 128;

    private final Table table;
    private final long connectionIndex;

    private record Key(long connectionIndex, long streamId) {}

    /** The streams of all connections that share one limit. Those that have ended stay until they are the oldest. */
    private static final class Table {
        /** The least recently used first. */
        final Map<Key, List<InputPosition>> endsByKey = new LinkedHashMap<>(16, 0.75f, true);

        long byteCount;
        long connectionCount;
    }

    public FetchStreams() {
        this(new Table());
    }

    private FetchStreams(Table table) {
        this.table = table;
        connectionIndex = table.connectionCount++;
    }

    /** The streams of another connection, within the memory limit of this one. */
    public FetchStreams createView() {
        return new FetchStreams(table);
    }

    /** Returns {@code fetch} without the input that its stream has already returned. */
    public FetchInput continueStream(FetchInput fetch) {
        List<InputPosition> ends = table.endsByKey.get(new Key(connectionIndex, fetch.streamId()));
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
        if (streamId == NO_STREAM) {
            return;
        }
        table.byteCount +=
                estimateBytes(ends) - estimateBytes(table.endsByKey.put(new Key(connectionIndex, streamId), ends));
        while (table.byteCount > MAX_TABLE_BYTES) {
            table.byteCount -= estimateBytes(
                    table.endsByKey.remove(table.endsByKey.keySet().iterator().next()));
        }
    }

    private static long estimateBytes(@Nullable List<InputPosition> ends) {
        return ends == null ? 0 : STREAM_BYTES + (long) POSITION_BYTES * ends.size();
    }
}
