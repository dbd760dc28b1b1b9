package dev.gangway.operators.plan;

import dev.gangway.operators.window.SnapshotSchedule;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The expected size of a job's state at a steady rate, for UUID ids and integer keys. {@code StateEstimateTest}
 * compares that of windows with the engine.
 *
 * @param rate events per second
 * @param keyCount of each window stage; null if each event has a new key
 */
public record StateEstimate(long rate, @Nullable Long keyCount, List<Stage> stages) {
    private static final double HOT_ID_BYTES = 32;
    private static final double FILTER_BYTES = 3.1;
    private static final double CHANGELOG_ID_BYTES = 19;
    private static final double RUN_ID_BYTES = 25;
    private static final double ENTRY_BYTES = 7;
    private static final double TUPLE_HEADER_BYTES = 3;
    /** An entry in memory has the address of its key's record, and one for each distinct count, in an array that doubles. */
    private static final double ADDRESS_BYTES = 6;

    private static final double SLOTS_PER_KEY = 1.8;
    private static final int MAXIMUM_WORDS = 8;
    private static final int LATEST_WORDS = 5;

    /** Of n random values, the queue of a minimum or maximum keeps about ln n. Above this mean, many queues have left their records. */
    private static final double MAX_INLINE_QUEUE_LENGTH = 1.5;

    /** With the spare capacity of such a queue. */
    private static final double QUEUE_ELEMENT_WORDS = 6;

    /** The smallest tables, pages and runs of one key group, which it allocates at any rate. */
    private static final long ID_KEY_GROUP_BYTES = 8 << 10;

    private static final long WINDOW_KEY_GROUP_BYTES = 4 << 10;

    /** The smallest input buffers of a job on one data loop. A job has at most one loop for each slot. */
    private static final long INPUT_BUFFER_BYTES = 140 << 10;

    /** The headers of a changelog batch, and its entry in the log's index. */
    private static final double BATCH_BYTES = 127;

    /** One for each commit. */
    private static final double MAX_BATCHES_PER_SECOND = 20;

    /** A snapshot follows about this many times its size of written or reread changelog. */
    private static final double SNAPSHOT_INTERVAL_FACTOR = 4;

    /** An integer key or value in a snapshot, and one of its counts or words. */
    private static final double SNAPSHOT_KEY_BYTES = 5;

    private static final double SNAPSHOT_WORD_BYTES = 2;

    /** Snapshots count as absent only if they are this many times too large to be written, since both sizes are estimates. */
    private static final double SNAPSHOT_MARGIN = 2;

    /**
     * The figures of one stage. The last one, of {@code kind} "input", has those of the job's input buffers.
     *
     * @param output null for the input, and for deduplication without a topic
     * @param residentBytes the memory of all workers that keeps all state, without standby copies
     * @param minMemoryBytes the part of that which cannot move to the log
     * @param logBytes one replica in the log, if the state has moved
     */
    public record Stage(String kind, @Nullable String output, long residentBytes, long minMemoryBytes, long logBytes) {}

    /** A stage with less history than {@code minSpilledHistoryMs} stays in memory. */
    public static StateEstimate estimateState(
            JobSpec spec, long rate, @Nullable Long keyCount, long minSpilledHistoryMs) {
        List<Stage> stages = new ArrayList<>();
        // The changelogs share their shards, which lose only their oldest segments.
        double storedEventCount = rate * findLongestHistoryMs(spec) / 1000.0;
        double batchRate = spec.maxParallelism() * MAX_BATCHES_PER_SECOND;
        double overheadBytes = BATCH_BYTES * -Math.expm1(-rate / batchRate) * batchRate / rate;
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        if (deduplicate != null) {
            double idCount = rate * (deduplicate.retentionMs() / 1000.0);
            boolean spills = deduplicate.retentionMs() >= minSpilledHistoryMs;
            long fixedBytes = spec.maxParallelism() * ID_KEY_GROUP_BYTES;
            stages.add(new Stage(
                    "deduplicate",
                    deduplicate.outputTopic(),
                    spec.replicas() * (fixedBytes + (long) (idCount * HOT_ID_BYTES)),
                    spec.replicas() * (fixedBytes + (long) (idCount * (spills ? FILTER_BYTES : HOT_ID_BYTES))),
                    (long) (storedEventCount * (CHANGELOG_ID_BYTES + overheadBytes + (spills ? RUN_ID_BYTES : 0)))));
        }
        for (JobSpec.Window window : spec.windows()) {
            double eventCount = rate * (window.findLargestSizeMs() / 1000.0);
            double entryBytes = computeEntryBytes(window);
            double windowKeyCount = keyCount == null ? eventCount : Math.min((double) keyCount, eventCount);
            long distinctCount = countDistinctAggregates(window);
            double aggregateWords = computeAggregateWords(window, eventCount / windowKeyCount);
            double wordsPerKey = aggregateWords + window.sizesMs().size();
            double totalBytes = spec.maxParallelism() * WINDOW_KEY_GROUP_BYTES
                    + computeTotalBytes(window, windowKeyCount, aggregateWords, distinctCount * eventCount);
            double snapshotBytes = windowKeyCount * (SNAPSHOT_KEY_BYTES + SNAPSHOT_WORD_BYTES * wordsPerKey)
                    + distinctCount
                            * eventCount
                            * (2 * SNAPSHOT_KEY_BYTES + window.sizesMs().size());
            boolean spills = window.computeHistoryMs() >= minSpilledHistoryMs;
            double snapshotShare = spills
                    ? computeSnapshotShare(
                            window, snapshotBytes / (eventCount * (entryBytes + overheadBytes)), minSpilledHistoryMs)
                    : 0;
            double unspilledCount = spills ? Math.min(eventCount, rate * (window.slideMs() / 1000.0)) : eventCount;
            double residentEntryBytes =
                    entryBytes + (window.rules().aggregates().isEmpty() ? 0 : ADDRESS_BYTES * (1 + distinctCount));
            stages.add(new Stage(
                    "window",
                    window.outputTopic(),
                    spec.replicas() * (long) (totalBytes + eventCount * residentEntryBytes),
                    spec.replicas() * (long) (totalBytes + unspilledCount * residentEntryBytes),
                    (long) (storedEventCount * (entryBytes + overheadBytes) * (1 + snapshotShare))));
        }
        long inputBytes = INPUT_BUFFER_BYTES * spec.replicas() * spec.parallelism();
        stages.add(new Stage("input", null, inputBytes, inputBytes, 0));
        return new StateEstimate(rate, keyCount, stages);
    }

    /**
     * The snapshot bytes that follow each byte of changelog; see {@link SnapshotSchedule}.
     *
     * @param relativeSize of a snapshot, to the changelog of the largest window
     */
    private static double computeSnapshotShare(JobSpec.Window window, double relativeSize, long minSpilledHistoryMs) {
        double maxRelativeSize = 1.0 / SnapshotSchedule.MIN_WINDOW_FACTOR;
        if (relativeSize > SNAPSHOT_MARGIN * maxRelativeSize) {
            return 0;
        }
        long longSizeCount = window.sizesMs().stream()
                .filter(sizeMs -> sizeMs >= minSpilledHistoryMs)
                .count();
        double countPerWindow = (double) window.findLargestSizeMs()
                / (double) Math.max(window.slideMs(), SnapshotSchedule.computeIntervalMs(window));
        return Math.max(
                (double) (1 + longSizeCount) / SNAPSHOT_INTERVAL_FACTOR,
                countPerWindow * Math.min(relativeSize, maxRelativeSize));
    }

    private static double findLongestHistoryMs(JobSpec spec) {
        long historyMs = spec.deduplicate() == null ? 0 : spec.deduplicate().retentionMs();
        for (JobSpec.Window window : spec.windows()) {
            long extraMs = Math.max(-spec.findCorrectableMs(window, 0), window.computeMaxSnapshotAgeMs());
            historyMs = Math.max(historyMs, window.computeHistoryMs() + extraMs);
        }
        return (double) historyMs;
    }

    private static double computeEntryBytes(JobSpec.Window window) {
        int aggregateCount = window.rules().aggregates().size();
        return ENTRY_BYTES + (aggregateCount == 0 ? 0 : TUPLE_HEADER_BYTES + aggregateCount * Long.BYTES);
    }

    private static long countDistinctAggregates(JobSpec.Window window) {
        return window.rules().aggregates().stream()
                .filter(aggregate -> aggregate.function() == WindowRules.Function.COUNT_DISTINCT)
                .count();
    }

    /** A distinct count is taken at its largest, with a new pair of key and value in every event. */
    private static double computeTotalBytes(
            JobSpec.Window window, double keyCount, double aggregateWords, double pairCount) {
        int sizeCount = window.sizesMs().size();
        double recordWords = SLOTS_PER_KEY + 2 + sizeCount;
        double wordsPerKey =
                window.rules().aggregates().isEmpty() ? SLOTS_PER_KEY * (1 + sizeCount) : recordWords + aggregateWords;
        return Long.BYTES * (keyCount * wordsPerKey + pairCount * recordWords);
    }

    private static double computeAggregateWords(JobSpec.Window window, double eventsPerKey) {
        double slideCount = (double) window.findLargestSizeMs() / (double) window.slideMs();
        double queueLength = Math.log(Math.min(eventsPerKey, slideCount));
        double queueWords = queueLength < MAX_INLINE_QUEUE_LENGTH ? 0 : QUEUE_ELEMENT_WORDS * queueLength;
        int sizeCount = window.sizesMs().size();
        return window.rules().aggregates().stream()
                .mapToDouble(aggregate -> switch (aggregate.function()) {
                    case COUNT, SUM -> 2 * sizeCount;
                    case MIN, MAX -> MAXIMUM_WORDS + queueWords;
                    case COUNT_DISTINCT -> sizeCount;
                    case AVG -> 3 * sizeCount;
                    case STDDEV -> 6 * sizeCount;
                    case PREVIOUS, TIME_SINCE_PREVIOUS -> LATEST_WORDS;
                })
                .sum();
    }
}
