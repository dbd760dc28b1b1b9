package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Times the steps of the barriers that a member's source has sent, until their rows are durable. */
final class BarrierStopwatch {
    private static final int STEP_COUNT = EpochStep.values().length;
    private static final int MAX_OPEN_COUNT = 64;

    private static final class OpenTrace {
        final long watermark;
        final BarrierTrace trace;
        long lastTimeNs;
        int finishedStepCount;

        OpenTrace(long watermark, long watermarkLagMs, long timeNs) {
            this.watermark = watermark;
            trace = new BarrierTrace(watermarkLagMs, new int[STEP_COUNT]);
            lastTimeNs = timeNs;
        }
    }

    private final EventLoop loop;
    private final ArrayDeque<OpenTrace> openTraces = new ArrayDeque<>();
    private @Nullable BarrierTrace slowestTrace;

    BarrierStopwatch(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code previousWatermark} is the time of the barrier's oldest possible row. A job's first barrier has none, and is not timed. */
    void startBarrier(long previousWatermark, long watermark) {
        if (previousWatermark > Watermarks.MIN && openTraces.size() < MAX_OPEN_COUNT) {
            openTraces.add(new OpenTrace(watermark, loop.getCurrentTimeMs() - previousWatermark, loop.getNanoTime()));
        }
    }

    /** Ends {@code step} for the barriers up to {@code watermark}. */
    @SuppressWarnings("EnumOrdinal") // The wire form is an array in step order.
    void finishStep(EpochStep step, long watermark) {
        long nowNs = loop.getNanoTime();
        for (OpenTrace open : openTraces) {
            if (open.watermark > watermark) {
                break;
            } else if (open.finishedStepCount <= step.ordinal()) {
                open.trace.stepDurationsUs()[step.ordinal()] =
                        (int) Math.min(Integer.MAX_VALUE, (nowNs - open.lastTimeNs) / 1000);
                open.lastTimeNs = nowNs;
                open.finishedStepCount = step.ordinal() + 1;
            }
        }
        while (!openTraces.isEmpty() && openTraces.element().finishedStepCount == STEP_COUNT) {
            BarrierTrace trace = openTraces.remove().trace;
            if (slowestTrace == null || trace.sumProcessingUs() > slowestTrace.sumProcessingUs()) {
                slowestTrace = trace;
            }
        }
    }

    /** Returns the slowest barrier that has finished since the previous call. */
    @Nullable
    BarrierTrace takeSlowestTrace() {
        BarrierTrace trace = slowestTrace;
        slowestTrace = null;
        return trace;
    }
}
