package dev.gangway.cli.bridge;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lower bound of an export's position, in memory and as the offsets of a consumer group of Gangway. It shows that
 * Kafka has lost or rolled back the position. The group is named after the position topic's id, so deleting that topic
 * still starts a new export.
 */
final class ExportCheckpoints implements AutoCloseable {
    private static final String GROUP_PREFIX = "gangway-export.";
    private static final long COMMIT_INTERVAL_MS = 1_000;
    private static final long POLL_INTERVAL_MS = 50;

    /** @param recordOffset the offset of the position's record in the position topic */
    record Checkpoint(long recordOffset, Map<Integer, OffsetAndMetadata> nextOffsets) {
        /** A later record may have lower source offsets, after an accepted loss of the source. */
        boolean isCoveredBy(@Nullable ConsumerRecord<?, ?> record) {
            if (record == null) {
                return false;
            }
            SourcePosition stored = SourcePosition.parseHeader(record);
            return record.offset() >= recordOffset
                    || nextOffsets.entrySet().stream()
                            .allMatch(next -> stored.getOffset(next.getKey())
                                    >= next.getValue().offset());
        }
    }

    private final Endpoint source;

    /** Commits to the group, also while the session's thread waits for Kafka. */
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

    private Uuid positionTopicId = Uuid.ZERO_UUID;

    /** What the group had at the session's start. */
    private @Nullable Checkpoint fetchedCheckpoint;

    /** The last position that this process committed, to the topic with {@link #localTopicId}. */
    private @Nullable Checkpoint localCheckpoint;

    private Uuid localTopicId = Uuid.ZERO_UUID;
    private boolean hasUnsentCheckpoint;
    private @Nullable KafkaFuture<Void> pendingCommit;
    private long nextCommitMs = Long.MIN_VALUE;
    private boolean hasReportedError;

    ExportCheckpoints(Endpoint source) {
        this.source = source;
        var unused = executor.scheduleWithFixedDelay(
                this::commitDueCheckpoint, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * Must precede the read of the position, since another process may advance both. Kafka before 2.8 has no topic ids.
     *
     * @throws KafkaException if the group is unavailable, but not if the certificate lacks the permission for it
     */
    synchronized void fetchCheckpoint(Uuid topicId) {
        positionTopicId = topicId;
        fetchedCheckpoint = null;
        if (topicId.equals(Uuid.ZERO_UUID)) {
            return;
        }
        try {
            Map<Integer, OffsetAndMetadata> offsets = source.fetchGroupOffsets(GROUP_PREFIX + topicId);
            offsets.values().removeIf(offset -> !offset.metadata().matches("[0-9]{1,18}"));
            fetchedCheckpoint = offsets.values().stream()
                    .map(offset -> Long.valueOf(offset.metadata()))
                    .max(Long::compare)
                    .map(recordOffset -> new Checkpoint(recordOffset, offsets))
                    .orElse(null);
        } catch (KafkaException error) {
            if (!Sessions.hasCause(error, AuthorizationException.class)) {
                throw new KafkaException(
                        "cannot read group=" + GROUP_PREFIX + topicId + " to verify the position", error);
            }
            reportError(error);
        }
    }

    /** @param record the last one with a position */
    synchronized void checkPosition(
            @Nullable ConsumerRecord<?, ?> record, String positionTopic, BridgeOptions options) {
        boolean isBehindGroup = fetchedCheckpoint != null && !fetchedCheckpoint.isCoveredBy(record);
        if (isBehindGroup || (localCheckpoint != null && !localCheckpoint.isCoveredBy(record))) {
            if (!isBehindGroup && !options.acceptDataLoss) {
                // The next process must report the loss too.
                flushCheckpoint();
            }
            Sessions.reportLoss(
                    options,
                    "Kafka has lost the export's position in topic=" + positionTopic
                            + (record == null
                                    ? ", so starting again at --from could repeat or skip records"
                                    : ", so continuing at the earlier one at offset=" + record.offset()
                                            + " could repeat records"));
        }
    }

    /** Records the first position of a session. One of a first run or an accepted loss is in the group before any row is copied. */
    synchronized void recordInitialPosition(long recordOffset, SourcePosition position, BridgeOptions options) {
        recordPosition(recordOffset, position);
        if (fetchedCheckpoint == null || options.acceptDataLoss) {
            flushCheckpoint();
        }
    }

    /** Kafka must have committed {@code position}. */
    synchronized void recordPosition(long recordOffset, SourcePosition position) {
        localCheckpoint = new Checkpoint(recordOffset, Map.copyOf(position.nextOffsets()));
        localTopicId = positionTopicId;
        hasUnsentCheckpoint = true;
    }

    /** Never blocks. A failed commit is repeated. */
    private synchronized void commitDueCheckpoint() {
        if (pendingCommit != null && pendingCommit.isDone()) {
            awaitCommit();
        }
        if (pendingCommit == null && hasUnsentCheckpoint && SourceMonitor.getMonotonicTimeMs() >= nextCommitMs) {
            sendCommit();
        }
    }

    private void flushCheckpoint() {
        awaitCommit();
        sendCommit();
        awaitCommit();
    }

    private void sendCommit() {
        hasUnsentCheckpoint = false;
        if (localCheckpoint != null && !localTopicId.equals(Uuid.ZERO_UUID)) {
            String metadata = Long.toString(localCheckpoint.recordOffset());
            Map<Integer, OffsetAndMetadata> offsets = new HashMap<>(localCheckpoint.nextOffsets());
            offsets.replaceAll((partition, next) -> new OffsetAndMetadata(next.offset(), metadata));
            try {
                pendingCommit = source.commitGroupOffsets(GROUP_PREFIX + localTopicId, offsets);
            } catch (KafkaException error) {
                // The creation of the admin client fails without DNS. An exception would cancel the periodic task.
                hasUnsentCheckpoint = true;
                reportError(error);
            }
            nextCommitMs = SourceMonitor.getMonotonicTimeMs() + COMMIT_INTERVAL_MS;
        }
    }

    private void awaitCommit() {
        if (pendingCommit != null) {
            try {
                source.waitForResult(pendingCommit);
                hasReportedError = false;
            } catch (KafkaException error) {
                hasUnsentCheckpoint = true;
                reportError(error);
            }
            pendingCommit = null;
        }
    }

    private void reportError(KafkaException error) {
        if (!hasReportedError) {
            hasReportedError = true;
            Sessions.printStatus("cannot use group=" + GROUP_PREFIX + positionTopicId
                    + " to verify the position after a restart: " + Sessions.describeError(error));
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
