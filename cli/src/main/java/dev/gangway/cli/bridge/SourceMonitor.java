package dev.gangway.cli.bridge;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Probes the end offsets of a Kafka topic on its own thread, across sessions. */
final class SourceMonitor implements AutoCloseable {
    /** Every record that reached Kafka before the monotonic time {@code progressMs} is below {@code endOffsets}. */
    record Probe(Uuid topicId, Map<Integer, Long> endOffsets, long progressMs) {
        boolean isReached(SourcePosition position) {
            return topicId.equals(position.topicId())
                    && endOffsets.entrySet().stream()
                            .allMatch(end -> position.nextOffsets().getOrDefault(end.getKey(), 0L) >= end.getValue());
        }
    }

    private final Endpoint source;
    private final RetryHolds holds;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Map<TopicPartition, Optional<Integer>> leaderEpochs = new HashMap<>();
    private boolean failed;
    private volatile @Nullable Probe latestProbe;

    SourceMonitor(Endpoint source, Duration interval, Duration retryTimeout) {
        this.source = source;
        holds = new RetryHolds(interval.toMillis(), retryTimeout.toMillis());
        var unused = executor.scheduleWithFixedDelay(this::probeSource, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    static long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Null until the first hold has ended. */
    @Nullable
    Probe getLatestProbe() {
        return latestProbe;
    }

    private void probeSource() {
        long startMs = getMonotonicTimeMs();
        try {
            TopicDescription topic = source.describeTopic();
            Map<Integer, Long> endOffsets = new HashMap<>();
            boolean afterFault = failed;
            for (Map.Entry<TopicPartition, ListOffsetsResultInfo> end :
                    source.fetchEndOffsets(topic).entrySet()) {
                endOffsets.put(end.getKey().partition(), end.getValue().offset());
                Optional<Integer> epoch = end.getValue().leaderEpoch();
                afterFault |= !epoch.equals(leaderEpochs.put(end.getKey(), epoch));
            }
            failed = false;
            long progressMs = holds.observeProbe(startMs, getMonotonicTimeMs(), afterFault);
            if (progressMs != RetryHolds.NO_PROGRESS) {
                latestProbe = new Probe(topic.topicId(), endOffsets, progressMs);
            }
        } catch (RuntimeException error) {
            if (!failed && !executor.isShutdown()) {
                Sessions.printStatus("results wait for " + source + ": " + Sessions.describeError(error));
            }
            failed = true;
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
