package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.LogProbe;
import dev.gangway.verifier.recount.Recount;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides when a job has processed an input that no longer grows: its watermark and rows have reached the last event, and the
 * output has been quiet since the last producer's timeout. After {@code timeoutMs} without output it stops waiting.
 */
final class CompletionDetector {
    /** The last input record may be a copy, or follow a late record in its output partition. */
    private static final long ROW_TIME_TOLERANCE_MS = 1000;

    private final LogProbe probe;
    private final Job job;
    private final VerifyOptions options;
    private final LogProbe.InputEnd inputEnd;
    private final long startMs = System.currentTimeMillis();
    private Map<TopicPartition, Long> outputEndOffsets = Map.of();
    private long lastOutputMs = startMs;
    private boolean isCommitted;

    CompletionDetector(LogProbe probe, Job job, VerifyOptions options) {
        this.probe = probe;
        this.job = job;
        this.options = options;
        inputEnd = probe.fetchInputEnd();
    }

    LogProbe.InputEnd getInputEnd() {
        return inputEnd;
    }

    /** Returns the current end offsets of the output, and notes whether they moved. */
    Map<TopicPartition, Long> pollOutputEndOffsets() {
        Map<TopicPartition, Long> endOffsets = probe.fetchOutputEndOffsets();
        if (!endOffsets.equals(outputEndOffsets)) {
            outputEndOffsets = endOffsets;
            lastOutputMs = System.currentTimeMillis();
        }
        return endOffsets;
    }

    boolean isInputProcessed() {
        pollOutputEndOffsets();
        Job.Source source = job.source();
        long rowTimeMs = probe.fetchRowTimes().maxMs();
        long holdMs = source.producerTimeoutMs() + source.maxOutOfOrdernessMs();
        long releaseTimeMs = Math.min(inputEnd.maxAppendTimeMs(), startMs) + holdMs;
        if (!isInputCommitted()) {
            return hasTimedOut(releaseTimeMs);
        }
        if (source.isBackfill()) {
            return isOutputQuiet(startMs);
        }
        if (rowTimeMs > inputEnd.maxAppendTimeMs()) {
            // Rows such as those of every_window continue after the input.
            return System.currentTimeMillis() >= releaseTimeMs + options.quietPeriodMs;
        }
        boolean hasReachedLastEvent =
                job.listRowTopics().isEmpty() || rowTimeMs >= inputEnd.maxEventTimeMs() - ROW_TIME_TOLERANCE_MS;
        return hasReachedLastEvent ? isOutputQuiet(releaseTimeMs) : hasTimedOut(releaseTimeMs);
    }

    /** False while the cluster's watermark admits rows of the input that are not visible yet. Once true, it stays so. */
    boolean isInputCommitted() {
        long maxWatermarkMs = inputEnd.maxAppendTimeMs() - job.source().maxOutOfOrdernessMs();
        long lastTimeMs = Math.max(maxWatermarkMs, inputEnd.maxEventTimeMs());
        isCommitted = isCommitted
                || lastTimeMs == Recount.START_MS
                || probe.fetchCommittedWatermarkMs().orElse(Recount.END_MS) > lastTimeMs;
        return isCommitted;
    }

    /** Whether no row has appeared for the quiet period, which ends no earlier than {@code dueTimeMs}. */
    boolean isOutputQuiet(long dueTimeMs) {
        return System.currentTimeMillis() >= Math.max(lastOutputMs + options.quietPeriodMs, dueTimeMs);
    }

    /** Whether no row has appeared for the completion timeout, which starts no earlier than {@code dueTimeMs}. */
    boolean hasTimedOut(long dueTimeMs) {
        return System.currentTimeMillis() >= Math.max(lastOutputMs, dueTimeMs) + options.completionTimeoutMs;
    }
}
