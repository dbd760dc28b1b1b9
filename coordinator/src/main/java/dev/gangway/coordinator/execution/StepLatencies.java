package dev.gangway.coordinator.execution;

import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EpochStep;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Splits the latency of recent barriers by step. */
final class StepLatencies {
    private static final double US_PER_MS = 1e3;

    private final RecentSamples watermarkLagsMs = new RecentSamples();
    private final List<RecentSamples> memberStepsUs =
            Arrays.stream(EpochStep.values()).map(step -> new RecentSamples()).toList();

    void recordTrace(BarrierTrace trace, boolean followsWallClock) {
        watermarkLagsMs.addSample(followsWallClock ? trace.watermarkLagMs() : 0);
        for (int index = 0; index < memberStepsUs.size(); index++) {
            memberStepsUs.get(index).addSample(trace.stepDurationsUs()[index]);
        }
    }

    /** In the order in which a row passes the steps. */
    Map<String, JobMetrics.Latency> summarizeSteps() {
        Map<String, JobMetrics.Latency> steps = new LinkedHashMap<>();
        steps.put("watermark", watermarkLagsMs.summarizeLatency(1));
        Iterator<RecentSamples> samples = memberStepsUs.iterator();
        for (EpochStep step : EpochStep.values()) {
            steps.put(step.name().toLowerCase(Locale.ROOT), samples.next().summarizeLatency(US_PER_MS));
        }
        return steps;
    }
}
