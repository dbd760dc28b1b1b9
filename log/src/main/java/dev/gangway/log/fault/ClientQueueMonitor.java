package dev.gangway.log.fault;

import dev.gangway.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The {@link ClientQueue}s of this node's connections that are saturated, or were so recently. */
public final class ClientQueueMonitor {
    private final EventLoop loop;
    private final Set<ClientQueue> queues = new LinkedHashSet<>();

    public ClientQueueMonitor(EventLoop loop) {
        this.loop = loop;
    }

    public ClientQueue createQueue() {
        return new ClientQueue(this);
    }

    /** The longest time for which a record of the topic may have waited in a client for this node's responses, or 0. */
    public long findWaitMs(int topicId) {
        return findLongestMs((queue, nowNs) -> queue.findWaitNs(topicId, nowNs));
    }

    /** The longest {@link ClientQueue#predictWaitNs}, or 0. */
    long predictWaitMs(int topicId) {
        return findLongestMs((queue, nowNs) -> queue.predictWaitNs(topicId, nowNs));
    }

    /** The longest time for which a producer of the topic has been unable to send, for lack of any response, or 0. */
    public long findBlockedMs(int topicId) {
        return findLongestMs((queue, nowNs) -> queue.findBlockedNs(topicId, nowNs));
    }

    private interface DurationFinder {
        long findDurationNs(ClientQueue queue, long nowNs);
    }

    private long findLongestMs(DurationFinder finder) {
        if (queues.isEmpty()) {
            return 0;
        }
        long nowNs = getNanoTime();
        long longestNs = 0;
        for (ClientQueue queue : queues) {
            longestNs = Math.max(longestNs, finder.findDurationNs(queue, nowNs));
        }
        return TimeUnit.NANOSECONDS.toMillis(longestNs);
    }

    /** Whether the time of a commit limits how often a producer of the topic can write to each of its partitions. */
    public boolean hasLimitedProducer(int topicId) {
        for (ClientQueue queue : queues) {
            if (queue.writesSeveralPartitions(topicId)) {
                return true;
            }
        }
        return false;
    }

    void removeDrainedQueues() {
        long nowNs = getNanoTime();
        queues.removeIf(queue -> !queue.wasSaturatedRecently(nowNs));
    }

    void addQueue(ClientQueue queue) {
        queues.add(queue);
    }

    void removeQueue(ClientQueue queue) {
        queues.remove(queue);
    }

    long getNanoTime() {
        return loop.getNanoTime();
    }
}
