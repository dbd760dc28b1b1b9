package dev.gangway.cli.job;

import dev.gangway.cli.command.Table;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.worker.state.SpillPolicy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The expected size of a job's state at a steady rate, for UUID ids and integer keys. journal/decisions/long-state.md
 * compares it with measurements.
 *
 * @param rate events per second
 * @param keyCount of each window stage; null if each event has a new key
 */
record StateEstimate(long rate, @Nullable Long keyCount, List<Stage> stages) {
    private static final double HOT_ID_BYTES = 32;
    private static final double FILTER_BYTES = 3.1;
    private static final double CHANGELOG_ID_BYTES = 19;
    private static final double RUN_ID_BYTES = 25;
    private static final double ENTRY_BYTES = 7;
    private static final double TUPLE_HEADER_BYTES = 3;
    private static final double SLOTS_PER_KEY = 1.8;
    private static final int MAXIMUM_WORDS = 8;
    private static final int LATEST_WORDS = 5;

    /** The headers of a changelog batch, and its entry in the log's index. */
    private static final double BATCH_BYTES = 127;

    /** One for each commit. */
    private static final double MAX_BATCHES_PER_SECOND = 20;

    /** A snapshot follows about this many times its size of written or reread changelog. */
    private static final double SNAPSHOT_INTERVAL_FACTOR = 4;

    /**
     * @param output null for deduplication without a topic
     * @param residentBytes the memory of all workers that keeps all state, without standby copies
     * @param minMemoryBytes the part of that which cannot move to the log
     * @param logBytes one replica in the log, if the state has moved
     */
    record Stage(String kind, @Nullable String output, long residentBytes, long minMemoryBytes, long logBytes) {}

    static StateEstimate estimateState(JobSpec spec, long rate, @Nullable Long keyCount) {
        List<Stage> stages = new ArrayList<>();
        // The changelogs share their shards, which lose only their oldest segments.
        double storedEventCount = rate * findLongestHistoryMs(spec) / 1000.0;
        double batchRate = spec.maxParallelism() * MAX_BATCHES_PER_SECOND;
        double overheadBytes = BATCH_BYTES * -Math.expm1(-rate / batchRate) * batchRate / rate;
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        if (deduplicate != null) {
            double idCount = rate * (deduplicate.retentionMs() / 1000.0);
            boolean spills = deduplicate.retentionMs() >= SpillPolicy.DEFAULT.minHistoryMs();
            stages.add(new Stage(
                    "deduplicate",
                    deduplicate.outputTopic(),
                    spec.replicas() * (long) (idCount * HOT_ID_BYTES),
                    spec.replicas() * (long) (idCount * (spills ? FILTER_BYTES : HOT_ID_BYTES)),
                    (long) (storedEventCount * (CHANGELOG_ID_BYTES + overheadBytes + (spills ? RUN_ID_BYTES : 0)))));
        }
        for (JobSpec.Window window : spec.windows()) {
            double eventCount = rate * (window.findLargestSizeMs() / 1000.0);
            double entryBytes = computeEntryBytes(window);
            double totalBytes = computeTotalBytes(
                    window, keyCount == null ? eventCount : Math.min((double) keyCount, eventCount), eventCount);
            boolean spills = window.computeHistoryMs() >= SpillPolicy.DEFAULT.minHistoryMs();
            long longSizeCount = window.sizesMs().stream()
                    .filter(sizeMs -> sizeMs >= SpillPolicy.DEFAULT.minHistoryMs())
                    .count();
            double snapshotShare = spills ? (double) (1 + longSizeCount) / SNAPSHOT_INTERVAL_FACTOR : 0;
            double unspilledCount = spills ? Math.min(eventCount, rate * (window.slideMs() / 1000.0)) : eventCount;
            stages.add(new Stage(
                    "window",
                    window.outputTopic(),
                    spec.replicas() * (long) (totalBytes + eventCount * entryBytes),
                    spec.replicas() * (long) (totalBytes + unspilledCount * entryBytes),
                    (long) (storedEventCount * (entryBytes + overheadBytes) * (1 + snapshotShare))));
        }
        return new StateEstimate(rate, keyCount, stages);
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

    /** A distinct count is taken at its largest, with a new value in every event. */
    private static double computeTotalBytes(JobSpec.Window window, double keyCount, double eventCount) {
        int sizeCount = window.sizesMs().size();
        double wordsPerKey =
                window.rules().aggregates().isEmpty() ? SLOTS_PER_KEY * (1 + sizeCount) : SLOTS_PER_KEY + 2 + sizeCount;
        double wordsPerEvent = 0;
        for (WindowRules.Aggregate aggregate : window.rules().aggregates()) {
            wordsPerKey += switch (aggregate.function()) {
                case COUNT, SUM -> 2 * sizeCount;
                case MIN, MAX -> MAXIMUM_WORDS;
                case COUNT_DISTINCT -> sizeCount;
                case AVG -> 3 * sizeCount;
                case STDDEV -> 6 * sizeCount;
                case PREVIOUS, TIME_SINCE_PREVIOUS -> LATEST_WORDS;
            };
            wordsPerEvent +=
                    aggregate.function() == WindowRules.Function.COUNT_DISTINCT ? SLOTS_PER_KEY + 2 + sizeCount : 0;
        }
        return Long.BYTES * (keyCount * wordsPerKey + eventCount * wordsPerEvent);
    }

    String formatText() {
        Table table = new Table("STAGE", "TOPIC", "MEMORY FOR ALL STATE", "LEAST MEMORY", "LOG, PER REPLICA");
        for (Stage stage : stages) {
            table.addRow(
                    stage.kind,
                    stage.output,
                    ByteSize.formatBytes(stage.residentBytes),
                    ByteSize.formatBytes(stage.minMemoryBytes),
                    ByteSize.formatBytes(stage.logBytes));
        }
        return """
                State at %,d events/s with %s, for UUID ids and integer keys:

                %s

                State that exceeds half of the workers' memory moves to the log. Give them at least twice the least memory.\
                """.formatted(
                rate,
                keyCount == null ? "a new key in each event" : "%,d keys in each window stage".formatted(keyCount),
                table);
    }
}
