package dev.gangway.verifier.lateness;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A stock producer whose stalls go to a {@link ClientMonitor}. One application thread uses it. */
public final class MonitoredProducer extends KafkaProducer<byte[], byte[]> {
    /** A shorter call did not wait for the log. */
    private static final long MIN_SLOW_CALL_MS = 5;

    private static final Set<String> WAIT_METRIC_NAMES =
            Set.of("bufferpool-wait-time-ns-total", "metadata-wait-time-ns-total");

    private final ClientMonitor monitor;
    private final int producerIndex;
    private final List<? extends Metric> waitMetrics;
    private long totalWaitNs;

    public MonitoredProducer(Map<String, Object> properties, ClientMonitor monitor, int producerIndex) {
        super(properties, new ThreadRegistrar(monitor, producerIndex), new ByteArraySerializer());
        this.monitor = monitor;
        this.producerIndex = producerIndex;
        waitMetrics = metrics().values().stream()
                .filter(metric -> WAIT_METRIC_NAMES.contains(metric.metricName().name()))
                .toList();
        if (waitMetrics.size() != WAIT_METRIC_NAMES.size()) {
            throw new IllegalStateException("the Kafka client lacks one of the metrics " + WAIT_METRIC_NAMES);
        }
    }

    /**
     * Returns the duration of the call that has just ended if it waited for the log, and otherwise 0. A slow call that
     * did not wait is recorded as a stall.
     */
    public long measureBlockedMs(long callStartMs, long callEndMs) {
        if (callEndMs - callStartMs < MIN_SLOW_CALL_MS) {
            return 0;
        }
        long previousWaitNs = totalWaitNs;
        totalWaitNs = waitMetrics.stream()
                .mapToLong(metric -> ((Number) metric.metricValue()).longValue())
                .sum();
        if (TimeUnit.NANOSECONDS.toMillis(totalWaitNs - previousWaitNs) > 0) {
            return callEndMs - callStartMs;
        }
        monitor.recordStall(new ClientStall(ClientStall.Kind.SLOW_CALL, producerIndex, callStartMs, callEndMs));
        return 0;
    }

    /** The client calls a serializer's {@link ClusterResourceListener} on its I/O thread, before the first send. */
    private static final class ThreadRegistrar extends ByteArraySerializer implements ClusterResourceListener {
        private final ClientMonitor monitor;
        private final int producerIndex;
        private boolean isRegistered;

        ThreadRegistrar(ClientMonitor monitor, int producerIndex) {
            this.monitor = monitor;
            this.producerIndex = producerIndex;
        }

        @Override
        public void onUpdate(ClusterResource cluster) {
            if (!isRegistered) {
                isRegistered = true;
                monitor.watchCurrentThread(producerIndex);
            }
        }
    }
}
