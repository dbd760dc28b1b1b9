package dev.gangway.worker.task;

import dev.gangway.operators.source.InputHistogram;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayDeque;

/**
 * Decides when a member's source sends a barrier, and at which watermark. Normally that is each multiple of the barrier
 * interval that its partitions reach. In a backlog, at most {@code barrierBytes} of its input are in flight. Its input
 * leads the committed epoch by at most {@code maxLeadBytes}, which bounds the undo history and a replay.
 */
final class BarrierPacer {
    private final InputHistogram histogram;
    private final int intervalMs;
    private final long endWatermark;
    private final long barrierBytes;
    private final long maxLeadBytes;
    /** The uncommitted job watermarks that released input, ascending. */
    private final ArrayDeque<Release> releases = new ArrayDeque<>();

    private long sentWatermark;
    private long committedBytes;
    /** No row may depend on where a job starts to read before that is committed. */
    private boolean startCommitted;

    /** @param totalBytes released by the attempt up to {@code watermark} */
    private record Release(long watermark, long totalBytes) {}

    BarrierPacer(Deployment deployment, InputHistogram histogram, long barrierBytes, long maxLeadBytes) {
        this.histogram = histogram;
        this.barrierBytes = barrierBytes;
        this.maxLeadBytes = maxLeadBytes;
        intervalMs = deployment.barrierIntervalMs();
        endWatermark = deployment.bounds().endWatermark();
        sentWatermark = deployment.base().watermark();
        startCommitted = deployment.base().epoch() > 0;
        histogram.advanceJobWatermark(sentWatermark);
    }

    /** Returns whether {@link #getSentWatermark} has advanced. Every record below {@code inputWatermark} is pushed. */
    boolean takeBarrier(long inputWatermark) {
        if (!startCommitted
                || inputWatermark <= sentWatermark
                || histogram.getReleasedBytes() - committedBytes > maxLeadBytes) {
            return false;
        }
        long limit = Math.min(endWatermark, histogram.findLimit(barrierBytes));
        long watermark = inputWatermark >= limit ? limit : Watermarks.roundDown(inputWatermark, intervalMs);
        // Without the second condition, each small advance of the job's watermark would cause an equally small barrier.
        if (watermark <= sentWatermark || histogram.sumBytesBefore(sentWatermark, barrierBytes) > barrierBytes / 2) {
            return false;
        }
        sentWatermark = watermark;
        return true;
    }

    long getSentWatermark() {
        return sentWatermark;
    }

    boolean isAtEnd() {
        return sentWatermark >= endWatermark;
    }

    /** How far {@code inputWatermark} is from its next barrier. */
    int computeRemainingMs(long inputWatermark) {
        return intervalMs - Math.floorMod(inputWatermark, intervalMs);
    }

    void advanceJobWatermark(long watermark) {
        long previousBytes = histogram.getReleasedBytes();
        histogram.advanceJobWatermark(watermark);
        if (histogram.getReleasedBytes() > previousBytes) {
            releases.add(new Release(watermark, histogram.getReleasedBytes()));
        }
    }

    void markCommitted(long watermark) {
        startCommitted = true;
        while (!releases.isEmpty() && releases.element().watermark <= watermark) {
            committedBytes = releases.remove().totalBytes;
        }
    }
}
