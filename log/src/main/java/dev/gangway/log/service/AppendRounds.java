package dev.gangway.log.service;

import dev.gangway.protocol.cluster.TopicKind;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Chooses the flush deadlines of a job's shard. Each member appends once for each barrier or commit, so a round is
 * complete, and is flushed at once, when every recent writer has reached its row time. That holds after an earlier
 * flush too, so the slowest member waits for nobody.
 */
final class AppendRounds {
    /** Above the longest interval between commits. */
    private static final long WRITER_TIMEOUT_NS = 250_000_000;

    private static final long DELAY_PER_WRITER_NS = 500_000;
    private static final int MAX_AWAITED_WRITER_COUNT = 16;

    /** No row waits for a changelog. */
    private static final int CHANGELOG_DELAY_FACTOR = 4;

    private final long delayPerWriterNs;

    private final Map<Object, Writer> writers = new HashMap<>();

    private static final class Writer {
        long appendNs;
        long rowTimeMs;
    }

    AppendRounds(TopicKind kind) {
        delayPerWriterNs = DELAY_PER_WRITER_NS * (kind == TopicKind.CHANGELOG ? CHANGELOG_DELAY_FACTOR : 1);
    }

    /** Returns for how long an append of the rows up to {@code rowTimeMs} may wait for the other writers. */
    long recordAppend(Object connection, long rowTimeMs, long nowNs) {
        Writer sender = writers.computeIfAbsent(connection, unused -> new Writer());
        sender.appendNs = nowNs;
        sender.rowTimeMs = rowTimeMs;
        int missingCount = 0;
        for (Iterator<Writer> iterator = writers.values().iterator(); iterator.hasNext(); ) {
            Writer writer = iterator.next();
            if (nowNs - writer.appendNs > WRITER_TIMEOUT_NS) {
                iterator.remove();
            } else if (writer.rowTimeMs < rowTimeMs) {
                missingCount++;
            }
        }
        return missingCount == 0 ? 0 : Math.min(missingCount + 1, MAX_AWAITED_WRITER_COUNT) * delayPerWriterNs;
    }
}
