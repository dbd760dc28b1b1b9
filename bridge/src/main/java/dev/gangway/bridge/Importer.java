package dev.gangway.bridge;

import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a session of {@code bridge import}. Source partition {@code p} goes to target partition {@code p % count}.
 *
 * <p>Invariant: the last position in a target partition covers exactly the source records before it. A session reads
 * that position at some end offset, and the log appends its next batch only at that offset. So the batch of a process
 * that was paused, or of one that runs at the same time, is refused unless it is the correct continuation.
 */
final class Importer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

    /** Half the log's limit for a request. */
    private static final int MAX_ROUND_BYTES = 8 << 20;

    private final SourceReader reader;
    private final SourceMonitor monitor;
    private final ConditionalAppender appender;
    private final int partitionCount;
    private final Map<Integer, ImportedPartition> partitions = new TreeMap<>();
    private final ProgressTracker progress;

    /** Writes the target partitions with {@code indexes}, whose last positions are in {@code stored}. */
    Importer(
            SourceReader reader,
            SourceMonitor monitor,
            ConditionalAppender appender,
            BridgeTask task,
            List<Integer> indexes,
            int partitionCount,
            Map<Integer, ConsumerRecord<byte[], byte[]>> stored) {
        this.reader = reader;
        this.monitor = monitor;
        this.appender = appender;
        this.partitionCount = partitionCount;
        progress = new ProgressTracker(reader.getTopicPartitionCount(), appender::convertToLogClock);
        for (int index : indexes) {
            Map<Integer, OffsetAndMetadata> offsets =
                    new TreeMap<>(reader.getPosition().nextOffsets());
            offsets.keySet().removeIf(sourceIndex -> sourceIndex % partitionCount != index);
            partitions.put(
                    index,
                    new ImportedPartition(
                            task,
                            new SourcePosition(reader.getPosition().topicId(), offsets),
                            readProgressMs(stored.get(index))));
        }
    }

    private static long readProgressMs(@Nullable ConsumerRecord<byte[], byte[]> record) {
        Header header = record == null ? null : record.headers().lastHeader(ProgressHeader.NAME);
        byte[] value = header == null ? null : header.value();
        return value == null ? 0 : Math.max(0, ProgressHeader.parseValue(value, 0, value.length));
    }

    void copyRecords() {
        long lastReportMs = SourceMonitor.getMonotonicTimeMs();
        while (true) {
            reader.drainRecords(reader.pollRecords(POLL_TIMEOUT), this::addRecords);
            long nowMs = SourceMonitor.getMonotonicTimeMs();
            // A heartbeat also keeps the position within retention.
            boolean reportDue = progress.advanceProgress(monitor.getLatestProbe(), reader.getPosition())
                    || nowMs - lastReportMs > Takeover.HEARTBEAT_INTERVAL_MS;
            lastReportMs = reportDue ? nowMs : lastReportMs;
            appendRecords(reportDue);
        }
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records) {
        for (TopicPartition source : records.partitions()) {
            records.records(source).forEach(getPartition(source.partition() % partitionCount)::addRecord);
        }
    }

    private ImportedPartition getPartition(int index) {
        return Objects.requireNonNull(partitions.get(index));
    }

    /** Appends all pending records, in rounds of one batch per partition. */
    void appendRecords(boolean toAllPartitions) {
        ArrayDeque<Integer> dueIndexes = new ArrayDeque<>();
        for (int index : partitions.keySet()) {
            if (toAllPartitions || getPartition(index).hasPendingRecords()) {
                dueIndexes.add(index);
            }
        }
        while (!dueIndexes.isEmpty()) {
            Map<Integer, MemoryRecords> batches = new HashMap<>();
            long roundBytes = 0;
            while (!dueIndexes.isEmpty() && roundBytes < MAX_ROUND_BYTES) {
                int index = dueIndexes.remove();
                MemoryRecords batch = getPartition(index).takeBatch(reader.getPosition(), progress.getProgressMs());
                roundBytes += batch.sizeInBytes();
                batches.put(index, batch);
            }
            appender.appendBatches(batches);
            batches.keySet().stream()
                    .filter(index -> getPartition(index).hasPendingRecords())
                    .forEach(dueIndexes::add);
        }
    }
}
