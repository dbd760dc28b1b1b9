package dev.gangway.bridge;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Finds the two faults that an export's readers do not notice: an unreachable leader, and retention that nears their position. */
final class ExportSourceMonitor {
    static final long INTERVAL_MS = 2_000;

    /** Above the time of a failover of the log. */
    private static final int LEADER_TIMEOUT_MS = 5_000;

    private static final long WARNING_INTERVAL_MS = 60_000;

    /** Bounds {@link #samples} for any retention. */
    private static final int SAMPLES_PER_RETENTION = 32;

    private record Sample(long timeMs, Map<Integer, Long> endOffsets) {}

    private final Endpoint source;
    private final TopicDescription topic;
    private final BridgeTask task;
    private final PositionTopic positionTopic;

    /** Oldest first. Each has a record that is not yet copied. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long nextWarningMs = Long.MIN_VALUE;

    ExportSourceMonitor(Endpoint source, TopicDescription topic, BridgeTask task, PositionTopic positionTopic) {
        this.source = source;
        this.topic = topic;
        this.task = task;
        this.positionTopic = positionTopic;
    }

    /** Throws unless the leader of each partition answers. */
    Map<Integer, Long> fetchEndOffsets() {
        return source.fetchOffsetsByIndex(topic, OffsetSpec.latest(), LEADER_TIMEOUT_MS);
    }

    /** The export continues with the leaders that it reaches, since its standbys may not reach more. */
    void checkSource(Map<Integer, Long> nextOffsets) {
        Map<Integer, Long> endOffsets;
        try {
            endOffsets = fetchEndOffsets();
        } catch (KafkaException error) {
            if (!positionTopic.isImpaired() && !Thread.currentThread().isInterrupted()) {
                positionTopic.setImpaired(true);
                Sessions.printStatus(task.prefixMessage("cannot reach every leader of " + source
                        + ", so a standby may take over: " + Sessions.describeError(error)));
            }
            throw error;
        }
        positionTopic.setImpaired(false);
        samples.removeIf(sample -> nextOffsets.entrySet().stream()
                .allMatch(next -> next.getValue() >= sample.endOffsets.getOrDefault(next.getKey(), 0L)));
        long nowMs = SourceMonitor.getMonotonicTimeMs();
        long retentionMs = samples.isEmpty() ? 0 : fetchRetentionMs();
        if (!samples.isEmpty() && nowMs >= nextWarningMs) {
            String risk = describeRisk(nextOffsets, endOffsets, nowMs - samples.getFirst().timeMs, retentionMs);
            if (risk != null) {
                nextWarningMs = nowMs + WARNING_INTERVAL_MS;
                Sessions.printStatus(task.prefixMessage("warning: retention may delete rows of " + source
                        + " before they are copied, since " + risk + "; raise its retention, or the export's rate"));
            }
        }
        if (samples.isEmpty() || nowMs - samples.getLast().timeMs >= retentionMs / SAMPLES_PER_RETENTION) {
            samples.add(new Sample(nowMs, endOffsets));
        }
    }

    private long fetchRetentionMs() {
        ConfigEntry entry = source.describeConfig().get(TopicConfig.RETENTION_MS_CONFIG);
        long retentionMs = entry == null ? -1 : Long.parseLong(entry.value());
        return retentionMs < 0 ? Long.MAX_VALUE : retentionMs;
    }

    /** Offsets also cover a size limit, and rows from before the session. Returns null without a risk. */
    private @Nullable String describeRisk(
            Map<Integer, Long> nextOffsets, Map<Integer, Long> endOffsets, long lagMs, long retentionMs) {
        if (lagMs > retentionMs / 2) {
            return "the export is " + lagMs + " ms behind, with retention.ms=" + retentionMs;
        }
        Map<Integer, Long> startOffsets = source.fetchOffsetsByIndex(topic, OffsetSpec.earliest(), LEADER_TIMEOUT_MS);
        for (Map.Entry<Integer, Long> next : nextOffsets.entrySet()) {
            long startOffset = Objects.requireNonNull(startOffsets.get(next.getKey()));
            long endOffset = Objects.requireNonNull(endOffsets.get(next.getKey()));
            if (startOffset > 0
                    && next.getValue() < samples.getFirst().endOffsets.getOrDefault(next.getKey(), 0L)
                    && next.getValue() - startOffset < endOffset - next.getValue()) {
                return "the export is at offset=" + next.getValue() + " of partition=" + next.getKey()
                        + ", which retains the offsets from " + startOffset + " to " + endOffset;
            }
        }
        return null;
    }
}
