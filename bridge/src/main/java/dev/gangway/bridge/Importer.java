package dev.gangway.bridge;

import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * One session of {@code bridge import}. Source partition {@code p} goes to target partition {@code p % count}.
 *
 * <p>Invariant: the last position in a target partition covers exactly the source records before it. A session reads
 * that position at some end offset, and the log appends its next batch only at that offset. So the batch of a process
 * that was paused, or of one that runs at the same time, is refused unless it is the correct continuation.
 */
public final class Importer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

    /** Writing without progress shows a standby that this process runs, and keeps the position within retention. */
    private static final long MAX_IDLE_MS = 500;

    /** Half the log's limit for a request. */
    private static final int MAX_ROUND_BYTES = 8 << 20;

    private final SourceReader reader;
    private final SourceMonitor monitor;
    private final ConditionalAppender appender;
    private final List<ImportedPartition> partitions = new ArrayList<>();

    /** The probe whose end offsets the reader has yet to reach. A newer one could stay ahead of it for ever. */
    private SourceMonitor.@Nullable Probe awaitedProbe;

    private long awaitedProgressMs;
    private long reachedProbeMs = RetryHolds.NO_PROGRESS;
    private long progressMs;

    private Importer(
            SourceReader reader,
            SourceMonitor monitor,
            ConditionalAppender appender,
            int partitionCount,
            Map<Integer, ConsumerRecord<byte[], byte[]>> stored) {
        this.reader = reader;
        this.monitor = monitor;
        this.appender = appender;
        for (int index = 0; index < partitionCount; index++) {
            Map<Integer, OffsetAndMetadata> offsets =
                    new TreeMap<>(reader.getPosition().nextOffsets());
            int targetIndex = index;
            offsets.keySet().removeIf(sourceIndex -> sourceIndex % partitionCount != targetIndex);
            partitions.add(new ImportedPartition(
                    new SourcePosition(reader.getPosition().topicId(), offsets), readProgressMs(stored.get(index))));
        }
    }

    private static long readProgressMs(@Nullable ConsumerRecord<byte[], byte[]> record) {
        Header header = record == null ? null : record.headers().lastHeader(ProgressHeader.NAME);
        byte[] value = header == null ? null : header.value();
        return value == null ? 0 : Math.max(0, ProgressHeader.parseValue(value, 0, value.length));
    }

    public static void runSession(Endpoint source, Endpoint target, SourceMonitor monitor, BridgeSettings settings)
            throws InterruptedException {
        TopicDescription sourceTopic = source.describeTopic();
        List<TopicPartition> partitions = Endpoint.listPartitions(target.createMissingTopic(
                target.getTopic(), sourceTopic.partitions().size(), Map.of()));
        TopicDescription targetTopic;
        Map<TopicPartition, Long> endOffsets;
        Map<Integer, ConsumerRecord<byte[], byte[]>> stored;
        try (KafkaConsumer<byte[], byte[]> consumer = target.createConsumer()) {
            Sessions.waitUntilNoAppends(consumer, partitions);
            // Appends name this topic id, so they fail if the topic is created again after this line.
            targetTopic = target.describeTopic();
            endOffsets = consumer.endOffsets(Endpoint.listPartitions(targetTopic));
            stored = LastRecords.findPositions(consumer, endOffsets, settings);
        }
        try (SourceReader reader = new SourceReader(source, sourceTopic, settings);
                ConditionalAppender appender = new ConditionalAppender(target, targetTopic, endOffsets)) {
            reader.seekPositions(partition -> SourcePosition.parseHeader(stored.get(partition % endOffsets.size())));
            Importer importer = new Importer(reader, monitor, appender, endOffsets.size(), stored);
            importer.appendRecords(true);
            Sessions.printStatus("copying " + source + " to " + target);
            importer.copyRecords();
        }
    }

    private void copyRecords() {
        long lastReportMs = SourceMonitor.getMonotonicTimeMs();
        while (true) {
            for (ConsumerRecord<byte[], byte[]> record : reader.pollRecords(POLL_TIMEOUT)) {
                partitions.get(record.partition() % partitions.size()).addRecord(record);
            }
            long nowMs = SourceMonitor.getMonotonicTimeMs();
            boolean reportDue = advanceProgress() || nowMs - lastReportMs > MAX_IDLE_MS;
            lastReportMs = reportDue ? nowMs : lastReportMs;
            appendRecords(reportDue);
        }
    }

    /** Returns whether the polled records complete a probe. */
    private boolean advanceProgress() {
        SourceMonitor.Probe latest = monitor.getLatestProbe();
        if (awaitedProbe == null
                && latest != null
                && latest.progressMs() > reachedProbeMs
                && latest.topicId().equals(reader.getPosition().topicId())) {
            awaitedProbe = latest;
            awaitedProgressMs = appender.convertToLogClock(latest.progressMs());
        }
        if (awaitedProbe == null || !awaitedProbe.isReached(reader.getPosition())) {
            return false;
        }
        reachedProbeMs = awaitedProbe.progressMs();
        progressMs = awaitedProgressMs;
        awaitedProbe = null;
        return true;
    }

    /** Appends all pending records, in rounds of one batch per partition. */
    private void appendRecords(boolean toAllPartitions) {
        ArrayDeque<Integer> dueIndexes = new ArrayDeque<>();
        for (int index = 0; index < partitions.size(); index++) {
            if (toAllPartitions || partitions.get(index).hasPendingRecords()) {
                dueIndexes.add(index);
            }
        }
        while (!dueIndexes.isEmpty()) {
            Map<Integer, List<SimpleRecord>> batches = new HashMap<>();
            long roundBytes = 0;
            while (!dueIndexes.isEmpty() && roundBytes < MAX_ROUND_BYTES) {
                int index = dueIndexes.remove();
                List<SimpleRecord> batch = partitions.get(index).takeBatch(reader.getPosition(), progressMs);
                roundBytes += batch.stream()
                        .mapToLong(ImportedPartition::estimateBytes)
                        .sum();
                batches.put(index, batch);
            }
            appender.appendBatches(batches);
            batches.keySet().stream()
                    .filter(index -> partitions.get(index).hasPendingRecords())
                    .forEach(dueIndexes::add);
        }
    }
}
