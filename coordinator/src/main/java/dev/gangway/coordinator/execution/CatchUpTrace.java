package dev.gangway.coordinator.execution;

import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.control.NodeMessage;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes a restart for the log, up to the point at which its rows are current again. Times are on the log's clock. */
final class CatchUpTrace {
    /** The durable watermark is this close to the clock, apart from {@code max_out_of_orderness}, once the job has caught up. */
    private static final long MAX_LAG_MS = 200;

    private static final long TIMEOUT_MS = 120_000;

    /** When the last member passed a point, or the longest duration of a step. */
    private record Maximum(long valueMs, String workerId) {}

    private final long startMs;
    private final long baseWatermark;
    private final long outOfOrdernessMs;
    private final Map<String, Maximum> lastTimes = new LinkedHashMap<>();
    private final Map<String, Maximum> longestSteps = new LinkedHashMap<>();
    private @Nullable Long replayedMs;

    /** {@code startMs} is the time at which the new placement was committed. */
    CatchUpTrace(long startMs, long baseWatermark, long outOfOrdernessMs) {
        this.startMs = startMs;
        this.baseWatermark = baseWatermark;
        this.outOfOrdernessMs = outOfOrdernessMs;
    }

    void recordEvent(String name, String workerId, long nowMs) {
        lastTimes.put(name, new Maximum(nowMs - startMs, workerId));
    }

    @SuppressWarnings("EnumOrdinal") // The wire form is an array in step order.
    void recordReport(NodeMessage.EpochPrepared report, String workerId) {
        BarrierTrace trace = report.slowestBarrier();
        if (trace != null) {
            for (EpochStep step : EpochStep.values()) {
                longestSteps.merge(
                        step.name().toLowerCase(Locale.ROOT),
                        new Maximum(trace.stepDurationsUs()[step.ordinal()] / 1_000, workerId),
                        (first, second) -> first.valueMs >= second.valueMs ? first : second);
            }
        }
    }

    /** Returns the description once the job has caught up, or after {@link #TIMEOUT_MS}. */
    @Nullable
    String recordDurableWatermark(long watermark, long nowMs) {
        long elapsedMs = nowMs - startMs;
        if (replayedMs == null && watermark >= startMs - outOfOrdernessMs) {
            replayedMs = elapsedMs;
        }
        boolean isCurrent = watermark >= nowMs - outOfOrdernessMs - MAX_LAG_MS;
        if (!isCurrent && elapsedMs < TIMEOUT_MS) {
            return null;
        }
        return "replayed " + (startMs - baseWatermark) + " ms of input; in ms after planning: last "
                + formatMaxima(lastTimes)
                + ", past that input " + (replayedMs == null ? elapsedMs : replayedMs)
                + (isCurrent ? ", caught up " : ", not caught up ") + elapsedMs + "; longest steps: "
                + formatMaxima(longestSteps);
    }

    private static String formatMaxima(Map<String, Maximum> maxima) {
        return maxima.entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue().valueMs + " (" + entry.getValue().workerId + ")")
                .collect(Collectors.joining(", "));
    }
}
