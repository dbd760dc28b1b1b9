package dev.gangway.log.fault;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The {@link ClientQueue}s of this node's connections that are saturated, or were so recently. */
public final class ClientQueueMonitor {
    private final EventLoop loop;
    private final Set<ClientQueue> queues = new LinkedHashSet<>();
    private final ResponseWaits responseWaits;
    private final ClientWaits localWaits = new LocalWaits();
    private final List<ClientWaits> remoteWaits = new ArrayList<>();

    public ClientQueueMonitor(EventLoop loop) {
        this.loop = loop;
        responseWaits = new ResponseWaits(loop);
    }

    public ResponseWaits getResponseWaits() {
        return responseWaits;
    }

    public ClientQueue createQueue() {
        return new ClientQueue(this);
    }

    /** The longest time for which a record of the topic may have waited in a client for this node's responses, or 0. */
    public long findWaitMs(int topicId) {
        return findLongestWaitMs(ClientWaits::findWaitMs, topicId);
    }

    /** The longest {@link ClientQueue#predictWaitNs}, or 0. */
    long predictWaitMs(int topicId) {
        return findLongestWaitMs(ClientWaits::predictWaitMs, topicId);
    }

    /** The longest time for which a producer of the topic has been unable to send, for lack of any response, or 0. */
    long findBlockedMs(int topicId) {
        return findLongestWaitMs(ClientWaits::findBlockedMs, topicId);
    }

    /** Whether {@link #findBlockedMs} is a stall, however short it is. */
    boolean isOverdue(int topicId) {
        return findLongestWaitMs((waits, id) -> waits.isOverdue(id) ? 1 : 0, topicId) > 0;
    }

    /** The waits of the clients of one node; see the methods of {@link ClientQueueMonitor} with the same names. */
    public interface ClientWaits {
        long findWaitMs(int topicId);

        long predictWaitMs(int topicId);

        long findBlockedMs(int topicId);

        default boolean isOverdue(int topicId) {
            return false;
        }
    }

    private final class LocalWaits implements ClientWaits {
        @Override
        public long findWaitMs(int topicId) {
            return findLongestMs((queue, nowNs) -> queue.findWaitNs(topicId, nowNs));
        }

        @Override
        public long predictWaitMs(int topicId) {
            return findLongestMs((queue, nowNs) -> queue.predictWaitNs(topicId, nowNs));
        }

        @Override
        public long findBlockedMs(int topicId) {
            return findLongestMs((queue, nowNs) -> queue.findBlockedNs(topicId, nowNs));
        }
    }

    public ClientWaits getLocalWaits() {
        return localWaits;
    }

    /** Includes the clients of a previous leader, which forwards their requests to this node. */
    public void addRemoteWaits(ClientWaits waits) {
        remoteWaits.add(waits);
    }

    public void removeRemoteWaits(ClientWaits waits) {
        remoteWaits.remove(waits);
    }

    private interface WaitFinder {
        long findDurationMs(ClientWaits waits, int topicId);
    }

    private long findLongestWaitMs(WaitFinder finder, int topicId) {
        long longestMs = finder.findDurationMs(localWaits, topicId);
        for (int index = 0; index < remoteWaits.size(); index++) {
            longestMs = Math.max(longestMs, finder.findDurationMs(remoteWaits.get(index), topicId));
        }
        return longestMs;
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
