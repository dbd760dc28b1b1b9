package dev.gangway.worker.task;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the input of one member that is in flight. An epoch releases about {@code epochBytes} at most, so commits
 * continue through a backlog, and a partition that runs several epochs ahead of the job is paused. A partition at the
 * job's watermark has nothing to release, so it is never paused.
 */
final class SourcePacer {
    private static final int MIN_FETCH_BYTES = 16 << 10;
    private static final int READ_AHEAD_EPOCHS = 2;

    private final List<InputPartition> partitions;
    private final long epochBytes;
    private final SlowStart slowStart;

    SourcePacer(List<InputPartition> partitions, long epochBytes, long jobWatermark) {
        this.partitions = partitions;
        this.epochBytes = epochBytes;
        slowStart = new SlowStart(epochBytes, jobWatermark);
    }

    /**
     * The watermark for the member's next barrier. Each partition gets a share in proportion to what it could release.
     */
    long computeBarrierWatermark(long jobWatermark, long nowNs) {
        long totalBytes = sumReleasableBytes(jobWatermark);
        long limitBytes = slowStart.takeBarrierLimit(jobWatermark, totalBytes, nowNs);
        long watermark = Watermarks.MAX;
        for (InputPartition partition : partitions) {
            long partitionWatermark = partition.getReader().getWatermark();
            if (totalBytes > limitBytes && partitionWatermark > jobWatermark) {
                long share = (long) ((double) limitBytes * partition.getReleasableBytes(jobWatermark) / totalBytes);
                partitionWatermark = partition
                        .getReader()
                        .limitWatermark(jobWatermark, Math.max(share, limitBytes / partitions.size()));
            }
            watermark = Math.min(watermark, partitionWatermark);
        }
        return watermark;
    }

    /** The positions to fetch among {@code candidates}. Sizes follow lag, so a backlog drains in time order. */
    List<LogRequest.InputPosition> planFetch(List<InputPartition> candidates, long jobWatermark) {
        long readAheadBytes = READ_AHEAD_EPOCHS * epochBytes;
        boolean overBudget = sumReleasableBytes(jobWatermark) > readAheadBytes;
        long totalLag = 0;
        for (InputPartition partition : partitions) {
            totalLag += partition.getLag();
        }
        List<LogRequest.InputPosition> positions = new ArrayList<>(candidates.size());
        for (InputPartition partition : candidates) {
            if (partition.isFinished()
                    || (overBudget
                            && partition.getReleasableBytes(jobWatermark) > readAheadBytes / partitions.size())) {
                continue;
            }
            double share = Math.max(1.0 / partitions.size(), partition.getLag() / (totalLag + 1.0));
            int maxBytes = Math.max(MIN_FETCH_BYTES, (int) (share * epochBytes / 2));
            positions.add(new LogRequest.InputPosition(
                    partition.getIndex(),
                    partition.getReader().getNextOffset(),
                    partition.getReader().getClockMs(),
                    maxBytes));
        }
        return positions;
    }

    private long sumReleasableBytes(long jobWatermark) {
        long totalBytes = 0;
        for (InputPartition partition : partitions) {
            totalBytes += partition.getReleasableBytes(jobWatermark);
        }
        return totalBytes;
    }
}
