package dev.gangway.log.fault;

import dev.gangway.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The connections whose oldest produce request is unanswered. Responses are in order, so that request can block the client's
 * records for every topic of the connection, whatever its limit of unanswered requests is. A wait outlasts the connection: a client
 * whose request has timed out retries it, and waits for the same commit.
 */
public final class ResponseWaits {
    /** A commit or a response that takes longer is a stall. */
    static final long STALL_MS = 40;

    private final EventLoop loop;

    /** In the order of their start. */
    private final Set<Wait> recentWaits = new LinkedHashSet<>();

    /** The waits that have left {@link #recentWaits} after {@link #STALL_MS}, in the order of their start. */
    private final Map<Integer, Set<Wait>> stalledWaitsByTopicId = new HashMap<>();

    /** The wait of one connection. */
    public final class Wait {
        private final Set<Integer> topicIds = new HashSet<>(2);
        private long startNs;
        private long batchTimeMs;
        private boolean stalled;

        /** The connection writes to the topic. */
        public void addTopic(int topicId) {
            if (topicIds.add(topicId) && stalled) {
                addStalledWait(topicId, this);
            }
        }

        /** Requires that the previous wait has ended. {@code oldestBatchTimeMs} is the least creation time in the request. */
        public void beginWait(long oldestBatchTimeMs) {
            startNs = loop.getNanoTime();
            batchTimeMs = oldestBatchTimeMs;
            recentWaits.add(this);
        }

        public void endWait() {
            recentWaits.remove(this);
            if (stalled) {
                stalled = false;
                for (int topicId : topicIds) {
                    stalledWaitsByTopicId.computeIfPresent(topicId, (unused, waits) -> {
                        waits.remove(this);
                        return waits.isEmpty() ? null : waits;
                    });
                }
            }
        }

        private long getElapsedMs() {
            return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNs);
        }
    }

    ResponseWaits(EventLoop loop) {
        this.loop = loop;
    }

    Wait createWait() {
        return new Wait();
    }

    /** The longest wait of a connection that writes to the topic, or 0 if none exceeds {@link #STALL_MS}. */
    public long findStalledMs(int topicId) {
        for (Iterator<Wait> oldestFirst = recentWaits.iterator(); oldestFirst.hasNext(); ) {
            Wait wait = oldestFirst.next();
            if (wait.getElapsedMs() <= STALL_MS) {
                break;
            }
            oldestFirst.remove();
            wait.stalled = true;
            wait.topicIds.forEach(id -> addStalledWait(id, wait));
        }
        Set<Wait> waits = stalledWaitsByTopicId.get(topicId);
        return waits == null ? 0 : waits.iterator().next().getElapsedMs();
    }

    private void addStalledWait(int topicId, Wait wait) {
        stalledWaitsByTopicId
                .computeIfAbsent(topicId, unused -> new LinkedHashSet<>())
                .add(wait);
    }

    /** The least batch time from {@code minTimeMs} on for which a connection of the topic waits, or {@link Long#MAX_VALUE}. */
    long findOldestBatchTimeMs(int topicId, long minTimeMs) {
        return Stream.concat(stalledWaitsByTopicId.getOrDefault(topicId, Set.of()).stream(), recentWaits.stream())
                .filter(wait -> wait.batchTimeMs >= minTimeMs && wait.topicIds.contains(topicId))
                .mapToLong(wait -> wait.batchTimeMs)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
