package dev.gangway.bridge;

import dev.gangway.protocol.log.ProgressHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Runs the sessions of one task of {@code bridge import}. Each of its threads is an {@link Importer}. */
public final class ImportSessions {
    private final Endpoint source;
    private final Endpoint target;
    private final SourceMonitor monitor;
    private final BridgeSettings settings;
    private final BridgeTask task;
    private final Takeover takeover;

    public ImportSessions(
            Endpoint source, Endpoint target, SourceMonitor monitor, BridgeSettings settings, BridgeTask task) {
        this.source = source;
        this.target = target;
        this.monitor = monitor;
        this.settings = settings;
        this.task = task;
        takeover = new Takeover(task);
    }

    public void runSession() throws InterruptedException {
        TopicDescription sourceTopic = source.describeTopic();
        TopicDescription targetTopic = target.createMissingTopic(
                target.getTopic(), sourceTopic.partitions().size(), Map.of());
        Map<TopicPartition, Long> endOffsets;
        Map<Integer, ConsumerRecord<byte[], byte[]>> stored;
        try (KafkaConsumer<byte[], byte[]> consumer = target.createSearchConsumer(IsolationLevel.READ_COMMITTED)) {
            WriterMonitor writers = new WriterMonitor(consumer, listPartitions(targetTopic));
            if (task.isStandby() || writers.endOffsets.values().stream().anyMatch(offset -> offset > 0)) {
                takeover.waitUntilVacant(
                        target.getTopic(),
                        writers::pollWriters,
                        () -> 0,
                        () -> warmUp(consumer, writers.endOffsets, sourceTopic));
            }
            // Appends name this topic id, so they fail if the topic is created again after this line.
            targetTopic = target.describeTopic();
            if (writers.hasLowerPriorityWriter) {
                try (ConditionalAppender appender = new ConditionalAppender(target, targetTopic, Map.of())) {
                    appender.fenceWriters(listPartitions(targetTopic), ImportedPartition.createFence(task));
                }
            }
            endOffsets = consumer.endOffsets(listPartitions(targetTopic));
            stored = LastRecords.findPositions(consumer, endOffsets, settings);
        }
        copyPartitions(source.describeTopic(), targetTopic, endOffsets, stored);
    }

    private void warmUp(
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> endOffsets,
            TopicDescription sourceTopic) {
        LastRecords.warmUpSearch(consumer, endOffsets);
        source.fetchPositions(sourceTopic, OffsetSpec.latest());
    }

    private List<TopicPartition> listPartitions(TopicDescription targetTopic) {
        return task.listPartitions(targetTopic.partitions().size()).stream()
                .map(index -> new TopicPartition(targetTopic.name(), index))
                .toList();
    }

    private void copyPartitions(
            TopicDescription sourceTopic,
            TopicDescription targetTopic,
            Map<TopicPartition, Long> endOffsets,
            Map<Integer, ConsumerRecord<byte[], byte[]>> stored)
            throws InterruptedException {
        int partitionCount = targetTopic.partitions().size();
        List<List<Integer>> ranges = task.splitPartitions(partitionCount, settings.threadCount());
        AtomicInteger startingCount = new AtomicInteger(ranges.size());
        List<Sessions.Session> threads = new ArrayList<>();
        for (List<Integer> range : ranges) {
            threads.add(() -> {
                try (SourceReader reader = new SourceReader(
                                source,
                                sourceTopic,
                                partition -> range.contains(partition % partitionCount),
                                settings,
                                false);
                        ConditionalAppender appender = new ConditionalAppender(target, targetTopic, endOffsets)) {
                    reader.seekPositions(
                            partition -> SourcePosition.parseHeader(stored.get(partition % partitionCount)));
                    Importer importer = new Importer(reader, monitor, appender, task, range, partitionCount, stored);
                    importer.appendRecords(true);
                    if (startingCount.decrementAndGet() == 0) {
                        Sessions.printStatus(task.prefixMessage("copying " + source + " to " + target));
                    }
                    importer.copyRecords();
                }
            });
        }
        Sessions.runThreads(threads);
    }

    /** End offsets show that a process writes, and the last records which one. Those are read less often. */
    private final class WriterMonitor {
        private static final long READ_INTERVAL_MS = 500;

        private final KafkaConsumer<byte[], byte[]> consumer;
        private Map<TopicPartition, Long> endOffsets;
        private Collection<BridgeTask> writers = List.of();
        private long nextReadMs = Long.MIN_VALUE;
        private boolean hasLowerPriorityWriter;

        WriterMonitor(KafkaConsumer<byte[], byte[]> consumer, List<TopicPartition> partitions) {
            this.consumer = consumer;
            endOffsets = consumer.endOffsets(partitions);
        }

        Collection<BridgeTask> pollWriters() {
            Map<TopicPartition, Long> previous = endOffsets;
            endOffsets = consumer.endOffsets(previous.keySet());
            Map<TopicPartition, Long> advanced = new HashMap<>(endOffsets);
            advanced.entrySet().removeAll(previous.entrySet());
            if (advanced.isEmpty()) {
                return List.of();
            } else if (task.count() == 1) {
                return List.of(task);
            } else if (SourceMonitor.getMonotonicTimeMs() >= nextReadMs) {
                var records =
                        LastRecords.findRecords(consumer, advanced, LastRecords.hasHeader(ProgressHeader.NAME), 1);
                consumer.unsubscribe();
                // Another producer never has a lower priority.
                writers = advanced.keySet().stream()
                        .map(partition -> records.get(partition.partition()))
                        .map(record -> record == null ? task : BridgeTask.parseHeader(record))
                        .collect(Collectors.toSet());
                hasLowerPriorityWriter = writers.stream().anyMatch(task::hasPriorityOver);
                nextReadMs = SourceMonitor.getMonotonicTimeMs() + READ_INTERVAL_MS;
            }
            return writers;
        }
    }
}
