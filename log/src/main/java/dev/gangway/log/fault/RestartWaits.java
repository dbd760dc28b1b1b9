package dev.gangway.log.fault;

import static dev.gangway.log.fault.ProducerFailover.NEVER;

import dev.gangway.log.storage.Envelope;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how long after a failure the producers of each topic may wait for a process that has lost its TCP state. Blocked clients
 * cannot tell a restarted cluster that, so the file {@code restart-waits} has the longest wait that any node has seen in the last 5 minutes.
 * Times are monotonic.
 */
final class RestartWaits {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartWaits.class);
    private static final String PATH = "restart-waits";
    private static final long WRITE_RETRY_MS = 5_000;

    private final Disk disk;
    private final long startTimeMs;
    private final Map<Integer, Long> loadedWaitsMs = new HashMap<>();
    /** When each wait was last seen, by topic id. */
    private final Map<Integer, TreeMap<Long, Long>> seenTimesByTopicId = new TreeMap<>();

    private Map<Integer, Long> storedWaitsMs = Map.of();
    private long nextWriteMs = Long.MIN_VALUE;

    RestartWaits(Disk disk, long startTimeMs) {
        this.disk = disk;
        this.startTimeMs = startTimeMs;
    }

    /** Blocks: for startup only. A damaged file counts as empty. */
    void loadWaits() throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            return;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, (int) disk.getFileSize(PATH));
        if (Envelope.isIntact(data, 0)) {
            for (data.skipBytes(Envelope.HEADER_BYTES); data.isReadable(); ) {
                loadedWaitsMs.put(data.readInt(), data.readLong());
            }
        }
        data.release();
        storedWaitsMs = Map.copyOf(loadedWaitsMs);
        loadedWaitsMs.forEach((topicId, waitMs) -> recordWait(topicId, waitMs, startTimeMs));
    }

    void recordWait(int topicId, long waitMs, long nowMs) {
        if (waitMs > 0) {
            TreeMap<Long, Long> seenTimesMs = seenTimesByTopicId.computeIfAbsent(topicId, unused -> new TreeMap<>());
            seenTimesMs.headMap(waitMs).clear();
            seenTimesMs.put(waitMs, nowMs);
        }
    }

    /** What the previous process has stored, while that may matter to a peer with an older file; otherwise 0. */
    long getLoadedWaitMs(int topicId, long nowMs) {
        return nowMs - startTimeMs < FaultDetector.FAILOVER_TIMEOUT_MS ? loadedWaitsMs.getOrDefault(topicId, 0L) : 0;
    }

    /** {@code NEVER} unless this node knows the producers that the topic had at {@code failureMs}. */
    long findWaitMs(int topicId, long failureMs) {
        TreeMap<Long, Long> seenTimesMs = seenTimesByTopicId.get(topicId);
        boolean isKnown =
                loadedWaitsMs.containsKey(topicId) || failureMs - startTimeMs > FaultDetector.FAILOVER_TIMEOUT_MS;
        return isKnown && seenTimesMs != null ? seenTimesMs.lastKey() : NEVER;
    }

    /** Forgets old waits and other topics, and writes the file unless it is current. */
    void storeWaits(Set<Integer> topicIds, long nowMs) {
        Map<Integer, Long> waitsMs = new TreeMap<>();
        seenTimesByTopicId.entrySet().removeIf(entry -> {
            entry.getValue().values().removeIf(timeMs -> nowMs - timeMs > FaultDetector.UNREACHABLE_HISTORY_MS);
            return entry.getValue().isEmpty() || !topicIds.contains(entry.getKey());
        });
        seenTimesByTopicId.forEach((topicId, seenTimesMs) -> waitsMs.put(topicId, seenTimesMs.lastKey()));
        if (nowMs < nextWriteMs || waitsMs.equals(storedWaitsMs)) {
            return;
        }
        nextWriteMs = NEVER;
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        waitsMs.forEach((topicId, waitMs) -> data.writeInt(topicId).writeLong(waitMs));
        Envelope.sealBuffer(data);
        disk.replaceFile(PATH, data, error -> {
            nextWriteMs = error == null ? nowMs : nowMs + WRITE_RETRY_MS;
            if (error == null) {
                storedWaitsMs = waitsMs;
            } else {
                LOGGER.error("Cannot write {}: {}", PATH, error.toString());
            }
        });
    }
}
