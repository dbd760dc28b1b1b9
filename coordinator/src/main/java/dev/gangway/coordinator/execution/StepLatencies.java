package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EpochStep;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Splits the latency of recent barriers by step. */
final class StepLatencies {
    private static final double US_PER_MS = 1e3;

    /** Includes any backlog, so it is an effect of the other steps. */
    private static final String WATERMARK_STEP = "watermark";

    private final RecentSamples watermarkLagsMs;
    private final List<RecentSamples> memberStepsUs;

    StepLatencies(LeaderClock clock) {
        watermarkLagsMs = new RecentSamples(clock);
        memberStepsUs = Arrays.stream(EpochStep.values())
                .map(step -> new RecentSamples(clock))
                .toList();
    }

    void recordTrace(BarrierTrace trace, boolean followsWallClock) {
        if (followsWallClock) {
            watermarkLagsMs.addSample(trace.watermarkLagMs());
        }
        for (int index = 0; index < memberStepsUs.size(); index++) {
            memberStepsUs.get(index).addSample(trace.stepDurationsUs()[index]);
        }
    }

    @Nullable
    String findSlowestStep() {
        Map<String, JobMetrics.Latency> steps = summarizeSteps();
        steps.remove(WATERMARK_STEP);
        return steps.entrySet().stream()
                .max(Comparator.comparingDouble(step -> step.getValue().p99Ms()))
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    /** In the order in which a row passes the steps. A step without recent samples is omitted. */
    Map<String, JobMetrics.Latency> summarizeSteps() {
        Map<String, JobMetrics.Latency> steps = new LinkedHashMap<>();
        steps.put(WATERMARK_STEP, watermarkLagsMs.summarizeLatency(1));
        Iterator<RecentSamples> samples = memberStepsUs.iterator();
        for (EpochStep step : EpochStep.values()) {
            steps.put(step.name().toLowerCase(Locale.ROOT), samples.next().summarizeLatency(US_PER_MS));
        }
        steps.values().removeIf(Objects::isNull);
        return steps;
    }
}
