package dev.gangway.coordinator.execution;

import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.control.NodeMessage;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Splits the latency of recent epochs by step. The members' steps are those of the member that reported last. */
final class StepLatencies {
    private static final double US_PER_MS = 1e3;

    private final RecentSamples watermarkLagsUs = new RecentSamples();
    private final List<RecentSamples> memberStepsUs =
            Arrays.stream(EpochStep.values()).map(step -> new RecentSamples()).toList();
    private final RecentSamples consensusUs = new RecentSamples();

    void recordReport(NodeMessage.EpochPrepared lastReport) {
        for (int index = 0; index < memberStepsUs.size(); index++) {
            memberStepsUs.get(index).addSample(lastReport.stepDurationsUs()[index]);
        }
    }

    /** {@code lagMs} is how far the epoch's watermark was behind the clock when the epoch was closed. */
    void recordWatermarkLag(long lagMs) {
        watermarkLagsUs.addSample(TimeUnit.MILLISECONDS.toMicros(lagMs));
    }

    void recordConsensus(long durationNs) {
        consensusUs.addSample(TimeUnit.NANOSECONDS.toMicros(durationNs));
    }

    /** In the order in which a row passes the steps. */
    Map<String, JobMetrics.Latency> summarizeSteps() {
        Map<String, JobMetrics.Latency> steps = new LinkedHashMap<>();
        steps.put("watermark", watermarkLagsUs.summarizeLatency(US_PER_MS));
        Iterator<RecentSamples> samples = memberStepsUs.iterator();
        for (EpochStep step : EpochStep.values()) {
            steps.put(step.name().toLowerCase(Locale.ROOT), samples.next().summarizeLatency(US_PER_MS));
        }
        steps.put("consensus", consensusUs.summarizeLatency(US_PER_MS));
        return steps;
    }
}
