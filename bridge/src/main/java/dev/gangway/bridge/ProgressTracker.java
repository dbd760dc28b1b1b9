package dev.gangway.bridge;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one reader. It waits for one probe at a time, since a newer one could stay ahead of it for ever.
 *
 * <p>Invariant: the awaited probe has the reader's topic id and partition count, and no end offset above the latest probe's.
 * So the reader will reach it.
 */
final class ProgressTracker {
    private final int sourcePartitionCount;
    private final LongUnaryOperator logClockConverter;
    private SourceMonitor.@Nullable Probe awaitedProbe;
    private long awaitedProgressMs;
    private long reachedProbeMs = RetryHolds.NO_PROGRESS;
    private long progressMs;

    /** {@code logClockConverter} converts a monotonic time to the log's clock. */
    ProgressTracker(int sourcePartitionCount, LongUnaryOperator logClockConverter) {
        this.sourcePartitionCount = sourcePartitionCount;
        this.logClockConverter = logClockConverter;
    }

    /** Returns whether {@code position} completes a probe. */
    boolean advanceProgress(SourceMonitor.@Nullable Probe latest, SourcePosition position) {
        if (latest != null
                && latest.progressMs() > reachedProbeMs
                && latest.topicId().equals(position.topicId())
                && latest.endOffsets().size() == sourcePartitionCount
                && (awaitedProbe == null || latest.hasEndBelow(awaitedProbe))) {
            awaitedProbe = latest;
            awaitedProgressMs = logClockConverter.applyAsLong(latest.progressMs());
        }
        if (awaitedProbe == null || !awaitedProbe.isReached(position)) {
            return false;
        }
        reachedProbeMs = awaitedProbe.progressMs();
        progressMs = awaitedProgressMs;
        awaitedProbe = null;
        return true;
    }

    /** By the log's clock; 0 before the first completed probe. */
    long getProgressMs() {
        return progressMs;
    }
}
