package dev.gangway.log.retention;

import dev.gangway.log.partition.BinarySearch;
import dev.gangway.log.partition.ClockCursor;
import dev.gangway.log.partition.RetentionSearch;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.SpaceReport.TopicSize;
import dev.gangway.protocol.cluster.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Finds where the newer batches of a topic, in all of its shards, amount to its size limit.
 *
 * <p>The leaders exchange lower bounds of their bytes since some times. For any such time, a batch is past the limit if it
 * is older than that time, and its own shard's newer batches fill what the other shards leave. So no batch expires
 * early, and the topic keeps up to about an eighth more than its limit.
 */
final class TopicSizeLimit {
    /** Bounds the times in a report. Most segments have at most two steps; larger ones are sampled. */
    private static final int STEPS_PER_EQUAL_PART = 16;

    private static final int MIN_SAMPLE_INTERVAL_BYTES = 512;

    private final ShardStore store;
    private final RetentionSearch search;
    private final ClockCursor reachedCursor;
    private final ClockCursor unreachedCursor;
    private Map<Long, SegmentSamples> samplesByBase = Map.of();
    private long sampledStepBytes;

    TopicSizeLimit(ShardStore store, RetentionSearch search) {
        this.store = store;
        this.search = search;
        reachedCursor = new ClockCursor(store);
        unreachedCursor = new ClockCursor(store);
    }

    TopicSize measureSize(TopicInfo topic, int shardId, int[] ordinals) {
        long stepBytes = 1 + topic.retentionBytes() / topic.shardIds().size() / STEPS_PER_EQUAL_PART;
        List<SegmentIndex> segments = store.getIndex().getSegments();
        long laterBytes = 0;
        List<TopicSize.Step> steps = new ArrayList<>();
        Map<Long, SegmentSamples> previousSamples = stepBytes == sampledStepBytes ? samplesByBase : Map.of();
        samplesByBase = new HashMap<>();
        sampledStepBytes = stepBytes;
        for (int index = segments.size() - 1; index >= 0 && getLastBytes(steps) < topic.retentionBytes(); index--) {
            SegmentIndex segment = segments.get(index);
            long segmentBytes = search.countLaterBytes(index, ordinals) - laterBytes;
            laterBytes += segmentBytes;
            if (segmentBytes > 3 * stepBytes && topic.shardIds().size() > 1 && !segment.isGap()) {
                long base = segment.getBasePosition();
                SegmentSamples samples = previousSamples.get(base);
                if (samples == null) {
                    samples = new SegmentSamples(store, search, base, Math.max(MIN_SAMPLE_INTERVAL_BYTES, stepBytes));
                }
                samplesByBase.put(base, samples);
                samples.extendSamples(segment, ordinals);
                List<SegmentSamples.Sample> oldestFirst = samples.getSamples();
                for (int sampleIndex = oldestFirst.size() - 1;
                        sampleIndex >= 0 && getLastBytes(steps) < topic.retentionBytes();
                        sampleIndex--) {
                    SegmentSamples.Sample sample = oldestFirst.get(sampleIndex);
                    addStep(steps, sample.clockMs(), laterBytes - sample.earlierBytes(), stepBytes);
                }
            }
            long sinceMs = segment.getFirstBatchClockMs();
            if (sinceMs == Long.MAX_VALUE) {
                // An index file does not store that clock.
                sinceMs = index == 0 ? 0 : segments.get(index - 1).getEndClockMs();
            }
            addStep(steps, sinceMs, laterBytes, segmentBytes >= stepBytes ? 1 : stepBytes);
        }
        return new TopicSize(topic.id(), shardId, steps);
    }

    private static void addStep(List<TopicSize.Step> steps, long sinceMs, long sizeBytes, long minIncreaseBytes) {
        if (sizeBytes - getLastBytes(steps) >= minIncreaseBytes) {
            steps.add(new TopicSize.Step(sinceMs, sizeBytes));
        }
    }

    private static long getLastBytes(List<TopicSize.Step> steps) {
        return steps.isEmpty() ? 0 : steps.get(steps.size() - 1).sizeBytes();
    }

    /** Each callback from {@code callbacks} gets a position before which the batches of {@code ordinals} are past the limit. */
    void findPositions(
            long limitBytes, int[] ordinals, TopicSize own, List<TopicSize> others, Supplier<LongConsumer> callbacks) {
        search.findSizePosition(ordinals, limitBytes, callbacks.get());
        long[] timesMs = others.stream()
                .flatMap(size -> size.steps().stream())
                .mapToLong(TopicSize.Step::sinceMs)
                .sorted()
                .toArray();
        // The best time is one of the two between which the bytes of all shards reach the limit.
        int reachedCount = BinarySearch.findFirstIndex(
                0,
                timesMs.length,
                index -> countBytes(others, timesMs[index]) + own.countBytes(timesMs[index]) < limitBytes);
        for (int index = Math.max(0, reachedCount - 1); index <= reachedCount && index < timesMs.length; index++) {
            long remainingBytes = limitBytes - countBytes(others, timesMs[index]);
            LongConsumer callback = callbacks.get();
            (index < reachedCount ? reachedCursor : unreachedCursor).findPosition(timesMs[index] - 1, olderEnd -> {
                if (remainingBytes <= 0) {
                    callback.accept(olderEnd);
                } else {
                    search.findSizePosition(
                            ordinals, remainingBytes, position -> callback.accept(Math.min(olderEnd, position)));
                }
            });
        }
    }

    private static long countBytes(List<TopicSize> sizes, long sinceMs) {
        return sizes.stream().mapToLong(size -> size.countBytes(sinceMs)).sum();
    }
}
