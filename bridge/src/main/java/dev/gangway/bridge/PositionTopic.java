package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * One task's view of the compacted topic in which all tasks of an export store their positions. A consumer group's offsets
 * would expire. Each record names its task, and is a position, a <b>marker</b>, or a <b>heartbeat</b>. The last two
 * only show that the task runs. A heartbeat is outside transactions, so a fenced task can write one.
 *
 * <p>A deposed Kafka leader still answers consumers, from a prefix of the log. So each read ends at a marker that the task has
 * just committed.
 */
final class PositionTopic {
    private static final long MARKER_POLL_INTERVAL_MS = 10;
    private static final int MAX_STEP_COUNT = 4_096;
    private static final String HEARTBEAT_HEADER = "gangway.heartbeat";

    /** The writer cannot copy some partition, so its records keep no standby waiting. */
    private static final String IMPAIRED_HEADER = "gangway.impaired";

    /** The time in ms for which Kafka's throttling may delay the writer's next record. */
    private static final String SILENCE_HEADER = "gangway.max-silence";

    /** The offsets before the end in which a new standby looks for a {@link #SILENCE_HEADER}. */
    private static final int RECENT_OFFSET_COUNT = 64;

    private final TopicPartition partition;
    private final BridgeTask task;
    private final int sourcePartitionCount;
    private final Duration markerTimeout;
    private volatile boolean impaired;
    private volatile long maxSilenceMs;

    PositionTopic(String name, BridgeTask task, int sourcePartitionCount, Duration markerTimeout) {
        partition = new TopicPartition(name, 0);
        this.task = task;
        this.sourcePartitionCount = sourcePartitionCount;
        this.markerTimeout = markerTimeout;
    }

    boolean isImpaired() {
        return impaired;
    }

    void setImpaired(boolean newImpaired) {
        impaired = newImpaired;
    }

    void setMaxSilenceMs(long newMaxSilenceMs) {
        maxSilenceMs = newMaxSilenceMs;
    }

    ProducerRecord<byte[], byte[]> createHeartbeat(long silenceMs) {
        return createRecord(
                "heartbeat",
                List.of(new RecordHeader(HEARTBEAT_HEADER, new byte[0])),
                Math.max(silenceMs, maxSilenceMs));
    }

    ProducerRecord<byte[], byte[]> createMarker() {
        return createRecord("session", List.of(), maxSilenceMs);
    }

    ProducerRecord<byte[], byte[]> createPosition(List<Header> headers) {
        return createRecord("position", headers, maxSilenceMs);
    }

    private ProducerRecord<byte[], byte[]> createRecord(String kind, List<Header> headers, long silenceMs) {
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                partition.topic(), 0, task.appendName(kind).getBytes(US_ASCII), new byte[0], headers);
        task.formatHeaders().forEach(record.headers()::add);
        if (impaired) {
            record.headers().add(IMPAIRED_HEADER, new byte[0]);
        }
        if (silenceMs > 0) {
            record.headers().add(SILENCE_HEADER, Long.toString(silenceMs).getBytes(US_ASCII));
        }
        return record;
    }

    /** The open transaction of a dead task hides all later records from other consumers than {@code uncommitted}. */
    void waitUntilVacant(Takeover takeover, Consumer<byte[], byte[]> uncommitted, Runnable warmUp)
            throws InterruptedException {
        long endOffset = fetchEndOffset(uncommitted);
        if (endOffset == 0 && !task.isStandby()) {
            return;
        }
        uncommitted.assign(List.of(partition));
        uncommitted.seek(partition, Math.max(fetchStartOffset(uncommitted), endOffset - RECENT_OFFSET_COUNT));
        Map<BridgeTask, Long> silencesMs = new HashMap<>();
        Map<BridgeTask, Long> lastTimestampsMs = new HashMap<>();
        takeover.waitUntilVacant(
                partition.topic(),
                () -> {
                    // A broker that does not answer fails the session, instead of seeming to have no writer.
                    long lastOffset = fetchEndOffset(uncommitted);
                    Set<BridgeTask> writers = new HashSet<>();
                    LastRecords.readUntil(uncommitted, Map.of(partition, lastOffset), record -> {
                        BridgeTask writer = BridgeTask.parseHeader(record);
                        boolean isImpaired = record.headers().lastHeader(IMPAIRED_HEADER) != null;
                        // A position from before the throttling began may arrive after the heartbeat that announces it.
                        Long previousMs = lastTimestampsMs.put(writer, record.timestamp());
                        boolean isDelayed = previousMs != null && record.timestamp() <= previousMs;
                        long minSilenceMs = isDelayed ? silencesMs.getOrDefault(writer, 0L) : 0;
                        silencesMs.put(writer, isImpaired ? 0 : Math.max(minSilenceMs, readSilenceMs(record)));
                        if (record.offset() >= endOffset && !isImpaired) {
                            writers.add(writer);
                        }
                    });
                    writers.removeIf(writer -> !sharesPartition(writer));
                    silencesMs.keySet().removeIf(writer -> task.hasPriorityOver(writer) || !sharesPartition(writer));
                    return writers;
                },
                () -> silencesMs.values().stream().reduce(0L, Math::max),
                warmUp);
    }

    private static long readSilenceMs(ConsumerRecord<?, ?> record) {
        Header header = record.headers().lastHeader(SILENCE_HEADER);
        String text = header == null ? "0" : SourcePosition.readText(header);
        if (!text.matches("\\d{1,18}")) {
            throw SourcePosition.createHeaderError(record, SILENCE_HEADER);
        }
        return Long.parseLong(text);
    }

    private boolean sharesPartition(BridgeTask other) {
        return task.listPartitions(sourcePartitionCount).stream().anyMatch(other::hasPartition);
    }

    /**
     * Fences the tasks of other process counts that may copy one of this task's partitions, and returns the offset of a
     * marker after all their records.
     *
     * <p>A task writes a position only once a marker of its own has followed those of all tasks that it has fenced, with no
     * other between. So the writers of the last positions and of the markers after them are the only ones that may still run.
     * A task that starts meanwhile finds this one's marker, and fences it in turn.
     */
    long fenceOtherTasks(
            Producer<byte[], byte[]> producer,
            Consumer<byte[], byte[]> uncommitted,
            java.util.function.Consumer<Collection<String>> fenceProducers)
            throws InterruptedException {
        for (long checkedOffset = 0; ; ) {
            long markerOffset = commitMarker(producer);
            Set<String> transactionalIds = new HashSet<>();
            for (var record : readBack(uncommitted, checkedOffset, markerOffset, task)) {
                BridgeTask writer = BridgeTask.parseHeader(record);
                if (writer.count() != task.count() && sharesPartition(writer)) {
                    transactionalIds.add(writer.appendName(partition.topic()));
                }
            }
            if (transactionalIds.isEmpty()) {
                return markerOffset;
            }
            fenceProducers.accept(transactionalIds);
            checkedOffset = markerOffset;
        }
    }

    /** By source partition, the record of the last position before the marker. It includes those of the other tasks. */
    Map<Integer, ConsumerRecord<byte[], byte[]>> readPositions(
            Consumer<byte[], byte[]> committed, long markerOffset, BridgeSettings settings)
            throws InterruptedException {
        Map<Integer, ConsumerRecord<byte[], byte[]>> positions = new HashMap<>();
        for (var record : readBack(committed, 0, markerOffset, BridgeTask.WHOLE_TOPIC)) {
            listPositionedPartitions(record).forEach(index -> positions.putIfAbsent(index, record));
        }
        if (!positions.keySet().containsAll(task.listPartitions(sourcePartitionCount))
                && fetchStartOffset(committed) > 0) {
            LastRecords.reportDeletedPosition(partition, settings);
        }
        return positions;
    }

    private List<Integer> listPositionedPartitions(ConsumerRecord<?, ?> record) {
        return record.headers().lastHeader(SourcePosition.HEADER) == null
                ? List.of()
                : IntStream.range(0, sourcePartitionCount)
                        .filter(BridgeTask.parseHeader(record)::hasPartition)
                        .boxed()
                        .toList();
    }

    /** The last record of each key before the marker, newest first, until each partition of {@code sought} has had a position. */
    private List<ConsumerRecord<byte[], byte[]>> readBack(
            Consumer<byte[], byte[]> consumer, long minOffset, long markerOffset, BridgeTask sought)
            throws InterruptedException {
        waitUntilVisible(consumer, markerOffset);
        long startOffset = Math.max(minOffset, fetchStartOffset(consumer));
        Set<Integer> missingPartitions = new HashSet<>(sought.listPartitions(sourcePartitionCount));
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        consumer.assign(List.of(partition));
        for (long endOffset = markerOffset, stepCount = 16;
                endOffset > startOffset;
                stepCount = Math.min(2 * stepCount, MAX_STEP_COUNT)) {
            long stepStart = Math.max(startOffset, endOffset - stepCount);
            consumer.seek(partition, stepStart);
            ArrayDeque<ConsumerRecord<byte[], byte[]>> step = new ArrayDeque<>();
            long stepEnd = endOffset;
            LastRecords.readUntil(consumer, Map.of(partition, stepEnd), record -> {
                if (record.offset() < stepEnd && record.headers().lastHeader(HEARTBEAT_HEADER) == null) {
                    step.addFirst(record);
                }
            });
            for (var record : step) {
                if (keys.add(Arrays.toString(record.key()))) {
                    records.add(record);
                    listPositionedPartitions(record).forEach(missingPartitions::remove);
                }
                if (missingPartitions.isEmpty()) {
                    return records;
                }
            }
            endOffset = stepStart;
        }
        return records;
    }

    private void waitUntilVisible(Consumer<byte[], byte[]> consumer, long markerOffset) throws InterruptedException {
        long deadlineMs = SourceMonitor.getMonotonicTimeMs() + markerTimeout.toMillis();
        while (fetchEndOffset(consumer) <= markerOffset) {
            if (SourceMonitor.getMonotonicTimeMs() >= deadlineMs) {
                throw new TimeoutException("the broker that answers for topic=" + partition.topic()
                        + " lacks the committed offset=" + markerOffset + ", and may be a deposed leader");
            }
            Thread.sleep(MARKER_POLL_INTERVAL_MS);
        }
    }

    private long fetchStartOffset(Consumer<?, ?> consumer) {
        return consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
    }

    private long fetchEndOffset(Consumer<?, ?> consumer) {
        return consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
    }

    /** Returns the marker's offset. Fails if another session has fenced this one. */
    private long commitMarker(Producer<byte[], byte[]> producer) throws InterruptedException {
        producer.beginTransaction();
        Future<RecordMetadata> marker = producer.send(createMarker());
        producer.commitTransaction();
        try {
            if (!marker.get().hasOffset()) {
                throw new KafkaException(
                        "Kafka has acknowledged a record of topic=" + partition.topic() + " without its offset");
            }
            return marker.get().offset();
        } catch (ExecutionException error) {
            throw new KafkaException(error.getCause());
        }
    }
}
