package dev.gangway.bridge;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Shows a session's standbys that it makes progress, however long its start or a transaction takes. The heartbeats have their
 * own producer, so they wait for no transaction. They end while Kafka acknowledges nothing.
 */
final class ExportHeartbeat implements Callback, AutoCloseable {
    /** For each step of a start, which has about 15 round trips. */
    private static final long START_TIMEOUT_MS = 15_000;

    private static final long PROGRESS_TIMEOUT_MS = 5_000;

    /** Kafka throttles heartbeats too, after a burst for up to its quota window of 11 s. */
    private static final long MIN_THROTTLED_SILENCE_MS = 15_000;

    /** Kafka may already throttle for this many unacknowledged bytes, before a response says so. */
    private static final long LARGE_BUFFER_BYTES = 256 << 10;

    private final Producer<byte[], byte[]> producer;
    private final Metric throttleMetric;
    private final Metric sessionThrottleMetric;
    private final Metric totalBufferMetric;
    private final Metric availableBufferMetric;
    private final PositionTopic positionTopic;
    private final BridgeTask task;
    private volatile boolean isStarting = true;
    private volatile boolean hasProgress = true;
    private volatile long lastCommitMs = SourceMonitor.getMonotonicTimeMs() - 2 * Takeover.HEARTBEAT_INTERVAL_MS;

    ExportHeartbeat(Endpoint target, Producer<?, ?> sessionProducer, PositionTopic positionTopic, BridgeTask task) {
        Map<String, Object> config = target.copyConfig();
        config.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, false);
        config.put(ProducerConfig.RETRIES_CONFIG, 0);
        config.put(ProducerConfig.LINGER_MS_CONFIG, 0);
        producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        // The longest throttle time of the last 30 to 60 s.
        throttleMetric = Endpoint.findMetric(producer.metrics(), "produce-throttle-time-max");
        sessionThrottleMetric = Endpoint.findMetric(sessionProducer.metrics(), "produce-throttle-time-max");
        totalBufferMetric = Endpoint.findMetric(sessionProducer.metrics(), "buffer-total-bytes");
        availableBufferMetric = Endpoint.findMetric(sessionProducer.metrics(), "buffer-available-bytes");
        this.positionTopic = positionTopic;
        this.task = task;
    }

    /** NaN, for a producer without a response, converts to 0. */
    private static long readMetric(Metric metric) {
        return ((Number) metric.metricValue()).longValue();
    }

    /** Ends only with an error or an interrupt. */
    @SuppressWarnings("FutureReturnValueIgnored") // A lost heartbeat costs at most a takeover.
    void sendContinuously() throws InterruptedException {
        long lastProgressMs = 0;
        boolean wasStuck = false;
        while (true) {
            long nowMs = SourceMonitor.getMonotonicTimeMs();
            if (hasProgress) {
                hasProgress = false;
                lastProgressMs = nowMs;
            }
            long throttleMs = Math.max(readMetric(throttleMetric), readMetric(sessionThrottleMetric));
            long maxSilenceMs = throttleMs > 0 ? MIN_THROTTLED_SILENCE_MS + throttleMs : 0;
            positionTopic.setMaxSilenceMs(maxSilenceMs);
            long timeoutMs = maxSilenceMs + (isStarting ? START_TIMEOUT_MS : PROGRESS_TIMEOUT_MS);
            boolean isStuck = nowMs - lastProgressMs > timeoutMs;
            if (isStuck && !wasStuck) {
                Sessions.printStatus(task.prefixMessage(
                        (isStarting ? "the start has not advanced" : "nothing has been written to Kafka") + " for "
                                + timeoutMs + " ms, so a standby may take over"));
            } else if (!isStuck && nowMs - lastCommitMs > Takeover.HEARTBEAT_INTERVAL_MS * 5 / 4) {
                boolean mayBeThrottled =
                        readMetric(totalBufferMetric) - readMetric(availableBufferMetric) > LARGE_BUFFER_BYTES;
                producer.send(positionTopic.createHeartbeat(mayBeThrottled ? MIN_THROTTLED_SILENCE_MS : 0));
            }
            wasStuck = isStuck;
            Thread.sleep(Takeover.HEARTBEAT_INTERVAL_MS);
        }
    }

    void recordProgress() {
        // A write for each record would make the producer's thread wait for its cache.
        if (!hasProgress) {
            hasProgress = true;
        }
    }

    /** A commit is a heartbeat itself. */
    void recordCommit() {
        isStarting = false;
        lastCommitMs = SourceMonitor.getMonotonicTimeMs();
        recordProgress();
    }

    @Override
    public void onCompletion(RecordMetadata metadata, @Nullable Exception error) {
        if (error == null) {
            recordProgress();
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
