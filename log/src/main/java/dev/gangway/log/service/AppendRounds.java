package dev.gangway.log.service;

import dev.gangway.protocol.cluster.TopicKind;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Chooses the flush deadlines of a job's shard. Each member appends once for each barrier or commit, so a round is
 * complete, and is flushed at once, when it has as many appends as the shard has recent writers.
 */
final class AppendRounds {
    /** Above the longest interval between commits. */
    private static final long WRITER_TIMEOUT_NS = 250_000_000;

    private static final long DELAY_PER_WRITER_NS = 500_000;
    private static final int MAX_AWAITED_WRITER_COUNT = 16;

    /** No row waits for a changelog. */
    private static final int CHANGELOG_DELAY_FACTOR = 4;

    private final long delayPerWriterNs;

    /** In the order of their last appends. */
    private final Map<Object, Long> appendTimesByWriterNs = new LinkedHashMap<>(16, 0.75f, true);

    private int unflushedAppendCount;

    AppendRounds(TopicKind kind) {
        delayPerWriterNs = DELAY_PER_WRITER_NS * (kind == TopicKind.CHANGELOG ? CHANGELOG_DELAY_FACTOR : 1);
    }

    /** Returns for how long the append may wait for the other writers. {@code writer} identifies its connection. */
    long recordAppend(Object writer, long nowNs) {
        appendTimesByWriterNs.put(writer, nowNs);
        Iterator<Long> oldestFirst = appendTimesByWriterNs.values().iterator();
        while (nowNs - oldestFirst.next() > WRITER_TIMEOUT_NS) {
            oldestFirst.remove();
        }
        int writerCount = appendTimesByWriterNs.size();
        return ++unflushedAppendCount >= writerCount
                ? 0
                : Math.min(writerCount, MAX_AWAITED_WRITER_COUNT) * delayPerWriterNs;
    }

    void recordFlush() {
        unflushedAppendCount = 0;
    }
}
