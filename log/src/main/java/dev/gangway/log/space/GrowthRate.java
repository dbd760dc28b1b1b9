package dev.gangway.log.space;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How fast a node's replicas grow, over a period long enough to average out the deletion of segments. */
final class GrowthRate {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MIN_SAMPLE_COUNT = 5;
    private static final int MAX_SAMPLE_COUNT = 900;

    private final long outputBytesPerInputByte;
    private final Deque<Sample> samples = new ArrayDeque<>();

    private Map<Integer, Baseline> baselinesByShardId = new HashMap<>();

    /** The sum of the size changes that count as growth. */
    private long grownBytes;

    record ReplicaSize(int shardId, long bytes, long unprocessedBytes, boolean catchingUp) {}

    /**
     * Changes of {@code bytes} count as growth from {@code countedFromNs} on.
     *
     * @param backlogBytes the unprocessed bytes that were appended since then
     */
    private record Baseline(long bytes, long backlogBytes, long countedFromNs) {}

    private record Sample(long timeNs, long bytes) {}

    GrowthRate(long outputBytesPerInputByte) {
        this.outputBytesPerInputByte = outputBytesPerInputByte;
    }

    /** What a replica loads or copies is no growth. Its size trails the end of that by under a sample interval. */
    void addSizes(long nowNs, List<ReplicaSize> sizes) {
        Map<Integer, Baseline> baselines = new HashMap<>();
        for (ReplicaSize size : sizes) {
            Baseline previous = baselinesByShardId.remove(size.shardId);
            if (previous == null || size.catchingUp) {
                baselines.put(size.shardId, new Baseline(size.bytes, 0, nowNs + SAMPLE_INTERVAL_NS));
            } else {
                long addedBytes = nowNs - previous.countedFromNs >= 0 ? size.bytes - previous.bytes : 0;
                // The unprocessed bytes include the whole segment in which a job stands, so they rise in steps.
                long backlogBytes = Math.min(size.unprocessedBytes, previous.backlogBytes + Math.max(0, addedBytes));
                grownBytes += addedBytes + outputBytesPerInputByte * (backlogBytes - previous.backlogBytes);
                baselines.put(size.shardId, new Baseline(size.bytes, backlogBytes, previous.countedFromNs));
            }
        }
        baselinesByShardId
                .values()
                .forEach(deleted -> grownBytes -= deleted.bytes + outputBytesPerInputByte * deleted.backlogBytes);
        baselinesByShardId = baselines;
        addSample(nowNs, grownBytes);
    }

    private void addSample(long nowNs, long bytes) {
        if (!samples.isEmpty() && nowNs - samples.getLast().timeNs < SAMPLE_INTERVAL_NS) {
            return;
        }
        // The period starts at its lowest sample, so neither earlier idleness nor a deleted topic hides new growth.
        if (!samples.isEmpty() && bytes <= samples.getFirst().bytes) {
            samples.clear();
        } else if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.add(new Sample(nowNs, bytes));
    }

    /** The time in which the replicas grow by {@code bytes}; null if they are not known to grow. */
    @Nullable
    Long estimateDurationMs(double bytes) {
        if (samples.size() < MIN_SAMPLE_COUNT || samples.getLast().bytes <= samples.getFirst().bytes) {
            return null;
        }
        long periodMs = TimeUnit.NANOSECONDS.toMillis(samples.getLast().timeNs - samples.getFirst().timeNs);
        return (long) (bytes / (double) (samples.getLast().bytes - samples.getFirst().bytes) * (double) periodMs);
    }
}
