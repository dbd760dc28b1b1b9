package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the sessions of {@code bridge export}. In each:
 *
 * <ol>
 *   <li>It fences every earlier session, and so aborts that one's open transaction.
 *   <li>It commits a marker to a compacted topic, and reads the last position before it. A consumer group's offsets would
 *       expire.
 *   <li>It reads the last record of each target partition. A higher {@linkplain ExportSequences sequence number} than the
 *       position's shows that Kafka has lost a later position.
 *   <li>Each transaction writes some records and the position after them.
 * </ol>
 */
public final class Exporter {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
    private static final byte[] POSITION_KEY = "position".getBytes(US_ASCII);
    private static final byte[] MARKER_KEY = "session".getBytes(US_ASCII);
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(5);
    private static final long MARKER_POLL_INTERVAL_MS = 10;
    private static final String MAX_AHEAD_CONFIG = TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG;
    private static final String MAX_BEHIND_CONFIG = TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;
    private static final Map<String, String> POSITION_TOPIC_CONFIG = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(16 << 20));

    /** Bounds the search in a partition that only other writers, or a release before 0.6.0, have written. */
    private static final int MAX_UNNUMBERED_RECORDS = 10_000;

    private final Endpoint source;
    private final Endpoint target;
    private final BridgeSettings settings;

    /** Names both the transactional producer and the topic of its position. */
    private final String exportId;

    private boolean hasCommittedPosition;

    public Exporter(Endpoint source, Endpoint target, BridgeSettings settings) {
        this.source = source;
        this.target = target;
        this.settings = settings;
        exportId = "gangway-export." + source.getTopic() + "." + target.getTopic();
    }

    public void runSession() throws InterruptedException {
        TopicDescription sourceTopic = source.describeTopic();
        TopicDescription targetTopic =
                createMissingTarget(sourceTopic.partitions().size());
        TargetRetention retention = new TargetRetention(target, settings);
        target.createMissingTopic(exportId, () -> definePositionTopic(targetTopic));
        ExportSequences sequences = new ExportSequences(source.getTopic());
        List<TopicPartition> positionPartitions = List.of(new TopicPartition(exportId, 0));
        Map<String, Object> config = createProducerConfig();
        int batchBytes = Integer.parseInt(
                String.valueOf(config.get(ProducerConfig.BATCH_SIZE_CONFIG)).strip());
        KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        try (SourceReader reader = new SourceReader(source, sourceTopic, settings, /* usesFingerprints= */ true)) {
            try (KafkaConsumer<byte[], byte[]> consumer = target.createConsumer()) {
                Sessions.waitUntilNoAppends(consumer, positionPartitions);
                ConsumerRecord<byte[], byte[]> record =
                        takeOverPosition(producer, consumer, exportId, MARKER_TIMEOUT, settings);
                verifyPosition(record, sequences, producer, consumer, targetTopic);
                SourcePosition stored = SourcePosition.parseHeader(record);
                reader.seekPositions(partition -> stored);
            }
            commitRecords(producer, batchBytes, ConsumerRecords.empty(), targetTopic, sequences, reader.getPosition());
            hasCommittedPosition = true;
            Sessions.printStatus("copying " + source + " to " + target);
            while (true) {
                SourcePosition previous = reader.getPosition().copyPosition();
                ConsumerRecords<byte[], byte[]> records = reader.pollRecords(POLL_TIMEOUT);
                // An accepted loss changes the position without a record.
                if (!reader.getPosition().equals(previous)) {
                    records.forEach(retention::checkRecord);
                    commitRecords(producer, batchBytes, records, targetTopic, sequences, reader.getPosition());
                }
            }
        } catch (KafkaException error) {
            if (Sessions.hasCause(error, InvalidTimestampException.class)) {
                throw CommandException.createFailure(Sessions.describeError(error) + "; raise " + MAX_AHEAD_CONFIG
                        + " and " + MAX_BEHIND_CONFIG + " of " + target);
            }
            throw error;
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    /**
     * Fences every earlier session, and returns the record of its last position. A deposed Kafka leader still answers consumers, from a
     * prefix of the log, so the consumer's broker must first have a marker that was committed after that position.
     */
    static @Nullable ConsumerRecord<byte[], byte[]> takeOverPosition(
            Producer<byte[], byte[]> producer,
            Consumer<byte[], byte[]> consumer,
            String exportId,
            Duration markerTimeout,
            BridgeSettings settings)
            throws InterruptedException {
        producer.initTransactions();
        long markerOffset = commitMarker(producer, exportId);
        List<TopicPartition> partitions = List.of(new TopicPartition(exportId, 0));
        long deadlineMs = SourceMonitor.getMonotonicTimeMs() + markerTimeout.toMillis();
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        while (Collections.min(endOffsets.values()) <= markerOffset) {
            if (SourceMonitor.getMonotonicTimeMs() >= deadlineMs) {
                throw new TimeoutException("the broker that answers for topic=" + exportId
                        + " lacks the committed offset=" + markerOffset + ", and may be a deposed leader");
            }
            Thread.sleep(MARKER_POLL_INTERVAL_MS);
            endOffsets = consumer.endOffsets(partitions);
        }
        return LastRecords.findPositions(consumer, endOffsets, settings).get(0);
    }

    /** Returns the marker's offset. Fails if another session has fenced this one. */
    private static long commitMarker(Producer<byte[], byte[]> producer, String exportId) throws InterruptedException {
        producer.beginTransaction();
        Future<RecordMetadata> marker = producer.send(new ProducerRecord<>(exportId, 0, MARKER_KEY, new byte[0]));
        producer.commitTransaction();
        try {
            if (!marker.get().hasOffset()) {
                throw new KafkaException(
                        "Kafka has acknowledged a record of topic=" + exportId + " without its offset");
            }
            return marker.get().offset();
        } catch (ExecutionException error) {
            throw new KafkaException(error.getCause());
        }
    }

    /** Raises {@code sequences} to those of the position and of the target's last records. */
    private void verifyPosition(
            @Nullable ConsumerRecord<?, ?> position,
            ExportSequences sequences,
            Producer<byte[], byte[]> producer,
            Consumer<byte[], byte[]> consumer,
            TopicDescription targetTopic)
            throws InterruptedException {
        boolean isLost = position == null && hasCommittedPosition;
        if (position != null) {
            sequences.mergeHeader(position);
        }
        try {
            var endOffsets = consumer.endOffsets(Endpoint.listPartitions(targetTopic));
            for (var last : LastRecords.findRecords(
                            consumer, endOffsets, sequences.getHeaderName(), MAX_UNNUMBERED_RECORDS)
                    .values()) {
                isLost |= sequences.mergeHeader(last);
            }
        } catch (TopicAuthorizationException error) {
            throw CommandException.createFailure(
                    "the export needs the permission Read on " + target + " to verify its position");
        }
        if (isLost) {
            // The later records may be those of a process that has taken over since the position was read.
            commitMarker(producer, exportId);
            Sessions.reportLoss(
                    settings,
                    "Kafka has lost the export's position in topic=" + exportId
                            + (position == null
                                    ? ", so starting again at --from could repeat or skip records"
                                    : ", so continuing at the earlier one at offset=" + position.offset()
                                            + " would repeat records"));
        }
    }

    /** The position must survive every fault that the rows survive, and Kafka's default is one replica. */
    private NewTopic definePositionTopic(TopicDescription targetTopic) {
        Map<String, String> config = new HashMap<>(POSITION_TOPIC_CONFIG);
        Optional<Short> replicaCount = targetTopic.partitions().stream()
                .map(partition -> (short) partition.replicas().size())
                .min(Short::compare)
                .filter(count -> count > 1);
        if (replicaCount.isPresent()) {
            ConfigEntry minReplicas = target.describeConfig().get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
            if (minReplicas != null && minReplicas.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG) {
                config.put(minReplicas.name(), minReplicas.value());
            }
        }
        return new NewTopic(exportId, Optional.of(1), replicaCount).configs(config);
    }

    /** The timestamp of a row is its event time or its window's end, which may be any distance from Kafka's clock. */
    private TopicDescription createMissingTarget(int partitionCount) {
        Map<String, String> config = new HashMap<>(Map.of(
                TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
                TimestampType.CREATE_TIME.name,
                MAX_AHEAD_CONFIG,
                Long.toString(Long.MAX_VALUE),
                MAX_BEHIND_CONFIG,
                Long.toString(Long.MAX_VALUE)));
        try {
            return target.createMissingTopic(target.getTopic(), partitionCount, config);
        } catch (KafkaException error) {
            if (!(error.getCause() instanceof InvalidConfigurationException)) {
                throw error;
            }
            // Brokers before 3.6 know neither setting, and by default have no limit.
            config.keySet().removeAll(Set.of(MAX_AHEAD_CONFIG, MAX_BEHIND_CONFIG));
            return target.createMissingTopic(target.getTopic(), partitionCount, config);
        }
    }

    /** The last record for each target partition carries its sequence number. A failed send makes the commit fail. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void commitRecords(
            KafkaProducer<byte[], byte[]> producer,
            int batchBytes,
            ConsumerRecords<byte[], byte[]> records,
            TopicDescription targetTopic,
            ExportSequences sequences,
            SourcePosition position) {
        record ExportedRecord(ProducerRecord<byte[], byte[]> record, ConsumerRecord<?, ?> original, long sequence) {}
        List<ExportedRecord> copies = new ArrayList<>(records.count());
        Map<Integer, ExportedRecord> lastCopies = new HashMap<>();
        int partitionCount = targetTopic.partitions().size();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.value() != null || record.headers().lastHeader(ProgressHeader.NAME) == null) {
                ExportedRecord copy = new ExportedRecord(
                        convertRecord(record, targetTopic), record, sequences.nextSequence(record.partition()));
                copies.add(copy);
                lastCopies.put(
                        record.key() == null
                                ? record.partition() % partitionCount
                                : BuiltInPartitioner.partitionForKey(record.key(), partitionCount),
                        copy);
            }
        }
        for (ExportedRecord last : lastCopies.values()) {
            last.record.headers().add(sequences.formatHeader(last.original.partition(), last.sequence));
        }
        producer.beginTransaction();
        for (ExportedRecord copy : copies) {
            producer.send(copy.record);
            if (copy.original.serializedKeySize() + copy.original.serializedValueSize() >= batchBytes) {
                // If a small record joined this batch and Kafka refused it, the producer would split it without end.
                producer.flush();
            }
        }
        List<Header> headers = position.formatHeadersWithFingerprints();
        headers.add(sequences.formatHeader());
        producer.send(new ProducerRecord<>(exportId, 0, POSITION_KEY, new byte[0], headers));
        producer.commitTransaction();
    }

    /** Kafka's partitioner places a record with a key. Records without one keep the order of their partition. */
    private static ProducerRecord<byte[], byte[]> convertRecord(
            ConsumerRecord<byte[], byte[]> record, TopicDescription target) {
        Integer partition =
                record.key() == null ? record.partition() % target.partitions().size() : null;
        return new ProducerRecord<>(
                target.name(),
                partition,
                TargetRetention.hasTimestamp(record) ? record.timestamp() : null,
                record.key(),
                record.value(),
                SourcePosition.copyHeaders(record));
    }

    private Map<String, Object> createProducerConfig() {
        Map<String, Object> config = target.copyConfig();
        config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 64 << 10);
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, exportId);
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        config.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
        return config;
    }
}
