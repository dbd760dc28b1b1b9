package dev.gangway.log.kafka.wire;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the records that are being read for all clients, or are not yet sent to them. A read gets a share of what
 * remains, so responses shrink as the budget fills. Once it is exhausted reads wait in order, and a connection whose
 * client has stopped reading is closed, so that it blocks no other.
 */
public final class ResponseBudget {
    private static final Logger LOG = LoggerFactory.getLogger(ResponseBudget.class);

    private static final long LIMIT_BYTES = 128 << 20;
    private static final int SHARE_COUNT = 16;
    private static final int MIN_SHARE_BYTES = 64 << 10;
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();

    /** The network does not report progress, so these are upper bounds until the next poll. */
    private final Map<KafkaConnection, UnsentBytes> unsentByConnection = new LinkedHashMap<>();

    private long usedBytes;
    private boolean pollScheduled;

    private record WaitingRead(int maxBytes, IntConsumer action) {}

    /** {@code byteCount} has not changed since {@code sinceNs}. */
    private record UnsentBytes(long byteCount, long sinceNs) {}

    public ResponseBudget(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code read}, possibly inside the call, with the bytes reserved for it, which it must release. */
    public void reserveBytes(int maxBytes, IntConsumer read) {
        waitingReads.add(new WaitingRead(maxBytes, read));
        if (!pollScheduled) {
            startReads();
        }
    }

    public void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** Called after {@code connection} has sent a response, and when it has closed. */
    void updateUnsentBytes(KafkaConnection connection) {
        long byteCount = connection.getUnsentBytes();
        UnsentBytes previous = unsentByConnection.getOrDefault(connection, new UnsentBytes(0, 0));
        usedBytes += byteCount - previous.byteCount();
        if (byteCount == 0) {
            unsentByConnection.remove(connection);
        } else if (byteCount != previous.byteCount()) {
            unsentByConnection.put(connection, new UnsentBytes(byteCount, loop.getNanoTime()));
        }
    }

    private void startReads() {
        if (usedBytes >= LIMIT_BYTES / SHARE_COUNT) {
            List.copyOf(unsentByConnection.keySet()).forEach(this::updateUnsentBytes);
        }
        while (!waitingReads.isEmpty() && usedBytes < LIMIT_BYTES) {
            WaitingRead read = waitingReads.remove();
            long shareBytes = Math.max(MIN_SHARE_BYTES, (LIMIT_BYTES - usedBytes) / SHARE_COUNT);
            int byteCount = (int) Math.min(read.maxBytes(), shareBytes);
            usedBytes += byteCount;
            read.action().accept(byteCount);
        }
        schedulePoll();
    }

    private void schedulePoll() {
        if (!waitingReads.isEmpty() && !pollScheduled) {
            pollScheduled = true;
            loop.scheduleTask(POLL_INTERVAL_NS, () -> {
                startReads();
                closeStalledConnections();
                pollScheduled = false;
                schedulePoll();
            });
        }
    }

    private void closeStalledConnections() {
        long nowNs = loop.getNanoTime();
        List<KafkaConnection> stalled = unsentByConnection.entrySet().stream()
                .filter(entry -> nowNs - entry.getValue().sinceNs() >= STALL_TIMEOUT_NS)
                .map(Map.Entry::getKey)
                .toList();
        if (!waitingReads.isEmpty() && !stalled.isEmpty()) {
            LOG.warn("Closing connectionCount={} Kafka clients that do not read their responses", stalled.size());
            stalled.forEach(KafkaConnection::abortConnection);
        }
    }
}
