package dev.gangway.verifier.latency;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.Consumers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Timestamps every new row of a job's unique and count topics with stock consumers. It shares nothing with the recount,
 * so a recount that falls behind adds no latency.
 */
public final class LatencyMonitor implements AutoCloseable {
    private static final Consumers.FetchLimits FETCH_LIMITS =
            new Consumers.FetchLimits(50_000, 1 << 20, 1 << 20, 100, 0);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long GC_SAMPLE_INTERVAL_MS = 100;

    private final DelayTimeline timeline = new DelayTimeline();
    private final List<TopicLatency> topics = new ArrayList<>();
    private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final AtomicLong maxGcPauseMs = new AtomicLong();
    private @Nullable InputFloor inputFloor;
    private volatile boolean isStopping;

    /** Returns once every consumer is positioned at the end of its partitions. */
    public void startConsumers(Consumers consumers, Job job, int consumersPerTopic, long warmUpMs) {
        for (String topic :
                job.listRowTopics().stream().filter(job::hasTimeField).toList()) {
            Job.Window window = job.findWindow(topic);
            long slideMs = window == null ? 1 : window.slideMs();
            var latency = new TopicLatency(topic, slideMs, job.source().maxOutOfOrdernessMs(), warmUpMs, timeline);
            topics.add(latency);
            startTopicConsumers(
                    consumers,
                    topic,
                    consumersPerTopic,
                    consumer -> consumeRows(consumer, job.createTimeDecoder(topic), latency));
        }
        tasks.add(CompletableFuture.runAsync(this::sampleGcPauses, executor));
    }

    /** Also consumes the input, for its floor. Returns once every consumer is positioned at the end of its partitions. */
    public void startInputConsumers(Consumers consumers, Job job, int consumerCount, long warmUpMs) {
        var floor = new InputFloor(job.source().maxOutOfOrdernessMs(), warmUpMs);
        inputFloor = floor;
        startTopicConsumers(consumers, job.source().topic(), consumerCount, consumer -> consumeInput(consumer, floor));
    }

    private void startTopicConsumers(
            Consumers consumers,
            String topic,
            int consumerCount,
            java.util.function.Consumer<Consumer<byte[], byte[]>> task) {
        for (int index = 0; index < consumerCount; index++) {
            Consumer<byte[], byte[]> consumer = consumers.createConsumer(FETCH_LIMITS);
            List<TopicPartition> partitions = Consumers.listPartitions(consumer, topic, index, consumerCount);
            consumer.assign(partitions);
            consumer.endOffsets(partitions).forEach(consumer::seek);
            tasks.add(CompletableFuture.runAsync(() -> task.accept(consumer), executor));
        }
    }

    /** Returns the P99 of each topic's last complete second. */
    public String describeProgress() {
        return topics.stream()
                .map(topic -> {
                    LatencyReport.Second second = topic.findLastSecond();
                    return topic.getTopic() + " "
                            + (second == null ? "-" : second.latency().p99Ms() + " ms");
                })
                .collect(Collectors.joining(", ", "P99: ", ""));
    }

    /** Stops the consumers, and rethrows the failure of any. */
    public LatencyReport finishMeasurement(List<Fault> faults) {
        isStopping = true;
        tasks.forEach(CompletableFuture::join);
        return new LatencyReport(
                topics.stream().map(TopicLatency::createReport).toList(),
                inputFloor == null ? null : inputFloor.createReport(),
                timeline.measureRecoveries(faults),
                maxGcPauseMs.get());
    }

    private void consumeRows(Consumer<byte[], byte[]> consumer, RecordDecoder decoder, TopicLatency latency) {
        LongArrayList rowTimesMs = new LongArrayList();
        try (consumer) {
            while (!isStopping && !consumer.assignment().isEmpty()) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                long receiveTimeMs = System.currentTimeMillis();
                for (TopicPartition partition : records.partitions()) {
                    rowTimesMs.clear();
                    for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                        if (decoder.decodeValue(record.value())) {
                            rowTimesMs.add(decoder.getNumber(Decoders.TIME_INDEX));
                        }
                    }
                    latency.recordDelivery(partition.partition(), receiveTimeMs, rowTimesMs);
                }
            }
        }
    }

    private void consumeInput(Consumer<byte[], byte[]> consumer, InputFloor floor) {
        try (consumer) {
            while (!isStopping && !consumer.assignment().isEmpty()) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                long receiveTimeMs = System.currentTimeMillis();
                long appendTimeMs = Long.MIN_VALUE;
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    if (record.timestamp() != appendTimeMs) {
                        appendTimeMs = record.timestamp();
                        floor.recordDelivery(appendTimeMs, receiveTimeMs);
                    }
                }
            }
        }
    }

    private void sampleGcPauses() {
        // Concurrent collectors also have a bean for whole cycles, which are not pauses.
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().contains("Cycles"))
                .toList();
        long previousTotalMs = Long.MAX_VALUE;
        while (!isStopping) {
            long totalMs = collectors.stream()
                    .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                    .sum();
            maxGcPauseMs.accumulateAndGet(totalMs - previousTotalMs, Math::max);
            previousTotalMs = totalMs;
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(GC_SAMPLE_INTERVAL_MS));
        }
    }

    @Override
    public void close() {
        isStopping = true;
        executor.shutdown();
    }
}
