package dev.gangway.bridge;

import dev.gangway.commandsupport.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs the sessions of one task of {@code bridge export}. In each:
 *
 * <ol>
 *   <li>It fences every earlier session of the task, and so aborts that one's open transaction.
 *   <li>It reads the last record of each target partition, and then the last positions in the {@link PositionTopic}. A higher
 *       {@linkplain ExportSequences sequence number} than the position's shows that Kafka has lost a later position.
 *   <li>Each {@linkplain ExportTransactions transaction} writes some records and the position after them.
 * </ol>
 */
public final class Exporter {
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(5);
    private static final String MAX_AHEAD_CONFIG = TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG;
    private static final String MAX_BEHIND_CONFIG = TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;
    private static final Map<String, String> POSITION_TOPIC_CONFIG = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(16 << 20));

    /**
     * @param positions the last one of each source partition that has one
     * @param targetEnds the end offsets up to which the target's rows were checked
     */
    private record Start(Map<Integer, SourcePosition> positions, Map<TopicPartition, Long> targetEnds) {}

    private final Endpoint source;
    private final Endpoint target;
    private final BridgeSettings settings;

    private final BridgeTask task;
    private final Takeover takeover;
    private final SuccessorMonitor successorMonitor;

    /** Names the position topic, and with the task's name the transactional producer. */
    private final String exportId;

    private boolean hasCommittedPosition;

    public Exporter(Endpoint source, Endpoint target, BridgeSettings settings, BridgeTask task) {
        this.task = task;
        takeover = new Takeover(task);
        successorMonitor = new SuccessorMonitor(source);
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
        int partitionCount = sourceTopic.partitions().size();
        PositionTopic positionTopic = new PositionTopic(exportId, task, partitionCount, MARKER_TIMEOUT);
        ExportSequences sequences = new ExportSequences(source.getTopic());
        Map<String, Object> config = createProducerConfig();
        int batchBytes = Integer.parseInt(
                String.valueOf(config.get(ProducerConfig.BATCH_SIZE_CONFIG)).strip());
        KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        List<SourceReader> readers = new ArrayList<>();
        var sourceMonitor = new ExportSourceMonitor(source, sourceTopic, task, positionTopic);
        try (var heartbeat = new ExportHeartbeat(target, producer, positionTopic, task);
                var uncommitted = target.createSearchConsumer(IsolationLevel.READ_UNCOMMITTED);
                var committed = target.createSearchConsumer(IsolationLevel.READ_COMMITTED)) {
            for (List<Integer> range : task.splitPartitions(partitionCount, settings.threadCount())) {
                readers.add(
                        new SourceReader(source, sourceTopic, range::contains, settings, /* usesFingerprints= */ true));
            }
            positionTopic.waitUntilVacant(takeover, uncommitted, () -> {
                producer.partitionsFor(exportId);
                producer.partitionsFor(targetTopic.name());
                readers.forEach(SourceReader::openConnections);
                LastRecords.warmUpSearch(committed, committed.endOffsets(Endpoint.listPartitions(targetTopic)));
            });
            // A process that cannot start must not fence one that still copies some partitions.
            sourceMonitor.fetchEndOffsets();
            Sessions.runThreads(List.of(heartbeat::sendContinuously, () -> {
                Start start = takeOverPositions(
                        producer,
                        uncommitted,
                        committed,
                        heartbeat,
                        positionTopic,
                        sequences,
                        targetTopic,
                        partitionCount);
                uncommitted.close();
                committed.close();
                for (SourceReader reader : readers) {
                    reader.seekPositions(partition -> start.positions().get(partition));
                    heartbeat.recordProgress();
                }
                ExportTransactions transactions = new ExportTransactions(
                        producer,
                        positionTopic,
                        readers,
                        sequences,
                        heartbeat,
                        TargetEnds.formatHeader(targetTopic, start.targetEnds()));
                transactions.commitInitialPosition();
                hasCommittedPosition = true;
                Sessions.printStatus(task.prefixMessage("copying " + source + " to " + target));
                var sender = new RecordSender(producer, batchBytes, targetTopic, sequences, retention, heartbeat);
                copyRecords(readers, sender, transactions, sourceMonitor, targetTopic);
            }));
        } catch (KafkaException error) {
            if (Sessions.hasCause(error, InvalidTimestampException.class)) {
                throw CommandException.createFailure(Sessions.describeError(error) + "; raise " + MAX_AHEAD_CONFIG
                        + " and " + MAX_BEHIND_CONFIG + " of " + target);
            }
            throw error;
        } finally {
            producer.close(Duration.ZERO);
            readers.forEach(SourceReader::close);
        }
    }

    /** Ends only with an error or an interrupt. */
    private void copyRecords(
            List<SourceReader> readers,
            RecordSender sender,
            ExportTransactions transactions,
            ExportSourceMonitor sourceMonitor,
            TopicDescription targetTopic)
            throws InterruptedException {
        List<Sessions.Session> threads = new ArrayList<>(List.of(transactions::commitContinuously));
        readers.forEach(reader -> threads.add(() -> sender.copyRecords(reader, transactions)));
        threads.add(Sessions.createPeriodicThread(
                TargetEnds.REFRESH_INTERVAL_MS,
                () -> transactions.updateTargetEnds(TargetEnds.fetchHeader(target, targetTopic))));
        threads.add(Sessions.createPeriodicThread(SuccessorMonitor.INTERVAL_MS, successorMonitor::reportSuccessor));
        threads.add(Sessions.createPeriodicThread(
                ExportSourceMonitor.INTERVAL_MS, () -> sourceMonitor.checkSource(transactions.copyNextOffsets())));
        Sessions.runThreads(threads);
    }

    /** Also raises {@code sequences} to those of all copied records. */
    private Start takeOverPositions(
            Producer<byte[], byte[]> producer,
            Consumer<byte[], byte[]> uncommitted,
            Consumer<byte[], byte[]> committed,
            ExportHeartbeat heartbeat,
            PositionTopic positionTopic,
            ExportSequences sequences,
            TopicDescription targetTopic,
            int partitionCount)
            throws InterruptedException {
        producer.initTransactions();
        heartbeat.recordProgress();
        // The positions of these records precede the marker.
        var targetEnds = committed.endOffsets(Endpoint.listPartitions(targetTopic));
        long markerOffset = positionTopic.fenceOtherTasks(producer, uncommitted, target::fenceProducers);
        heartbeat.recordProgress();
        var records = positionTopic.readPositions(committed, markerOffset, settings);
        heartbeat.recordProgress();
        Map<Integer, SourcePosition> positions = new HashMap<>();
        Map<Long, SourcePosition> positionsByOffset = new HashMap<>();
        records.forEach((partition, record) ->
                positions.put(partition, positionsByOffset.computeIfAbsent(record.offset(), offset -> {
                    sequences.mergeHeader(record);
                    return SourcePosition.parseHeader(record);
                })));
        boolean lacksPosition = !records.keySet().containsAll(task.listPartitions(partitionCount));
        boolean isLost = lacksPosition && hasCommittedPosition;
        var searchStarts = TargetEnds.findSearchStarts(
                targetTopic,
                targetEnds,
                task.listPartitions(partitionCount).stream().map(records::get).toList());
        for (var last : findLastRecords(committed, searchStarts, targetEnds, record -> {
            heartbeat.recordProgress();
            return sequences.isNumberedBy(task, partitionCount, record);
        })) {
            isLost |= sequences.mergeHeader(last);
        }
        if (isLost) {
            Sessions.reportLoss(
                    settings,
                    "Kafka has lost the export's position in topic=" + exportId
                            + (lacksPosition
                                    ? ", so starting again at --from could repeat or skip records"
                                    : ", so continuing at an earlier one would repeat records"));
        }
        return new Start(positions, targetEnds);
    }

    private Collection<ConsumerRecord<byte[], byte[]>> findLastRecords(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> startOffsets,
            Map<TopicPartition, Long> endOffsets,
            Predicate<ConsumerRecord<?, ?>> isOwnRow) {
        try {
            return LastRecords.findRecords(consumer, startOffsets, endOffsets, isOwnRow, Long.MAX_VALUE)
                    .values();
        } catch (TopicAuthorizationException error) {
            throw CommandException.createFailure(
                    "the export needs the permission Read on " + target + " to verify its position");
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

    private Map<String, Object> createProducerConfig() {
        Map<String, Object> config = target.copyConfig();
        config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 64 << 10);
        // A takeover repeats its first requests until Kafka has aborted the open transaction.
        config.putIfAbsent(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, 25);
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, task.appendName(exportId));
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        config.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
        return config;
    }
}
