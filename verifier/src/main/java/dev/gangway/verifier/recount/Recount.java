package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recomputes a job's rows from its input and compares them with its output. It performs no I/O.
 *
 * <p>The caller repeats three phases that must not overlap, and then calls {@link #finishRecount}:
 *
 * <ol>
 *   <li>Add exception rows, with one sink per thread.
 *   <li>Add input records whose exception rows have all been added, unique and count rows, and corrections, with one sink per thread
 *       and topic.
 *   <li>{@link #advanceHorizon}, which decides everything before the horizon and frees its memory.
 * </ol>
 */
public final class Recount {
    /** The initial horizon, below every watermark. */
    public static final long START_MS = -(1L << 61);

    /** The final horizon, above every effective time and window end. */
    public static final long END_MS = 1L << 61;

    /** How far the horizon may pass an unmatched row, beyond the retention, before the row is reported. */
    private static final long MAX_ROW_DELAY_MS = 300_000;

    private static final long SWEEP_INTERVAL_MS = 30_000;
    private static final int MAX_ORDERED_KEYS = 48_000_000;

    private final Violations violations = new Violations();
    private final ValueTable valueTable = new ValueTable();
    private final List<TopicSink> sinks = new ArrayList<>();
    private final List<InputClassifier> classifiers = new ArrayList<>();
    private final List<DeduplicationShard> deduplicationShards;
    /** Stage by stage, {@code shardCount} shards each. */
    private final List<WindowShard> windowShards;

    private final List<RowMatcher> matchers;
    private final Job job;
    private final KeyShare share;
    private final Parallel parallel;
    private final Exchanges exchanges;
    private final ExceptionIndex exceptions;
    private final LookupParser lookupParser;
    private List<LookupAnswer> lookupAnswers = List.of();
    private int parsedLookupCount;
    private long horizonMs = START_MS;
    private long lastSweepMs = START_MS;

    /** {@code job} has only the stages that {@code share} selects. */
    public Recount(Job job, KeyShare share, int shardCount, Parallel parallel) {
        if (job.source().startFromMs() == Job.Source.LATEST) {
            throw new IllegalArgumentException(
                    "source.start_from=latest requires --start-from with start_ms from the job status");
        }
        this.job = job;
        this.share = share;
        this.parallel = parallel;
        exchanges = Exchanges.createExchanges(job, shardCount);
        exceptions = new ExceptionIndex(job, violations);
        lookupParser = new LookupParser(job, share, exchanges, violations);
        deduplicationShards = Stream.generate(
                        () -> new DeduplicationShard(job, share, exchanges, exceptions, violations))
                .limit(shardCount)
                .toList();
        windowShards = job.windows().stream()
                .flatMap(window -> IntStream.range(0, shardCount)
                        .mapToObj(index ->
                                new WindowShard(job, window, MAX_ORDERED_KEYS / shardCount, valueTable, violations)))
                .toList();
        matchers = Stream.concat(
                        deduplicationShards.stream().map(DeduplicationShard::getMatcher),
                        windowShards.stream().flatMap(WindowShard::streamMatchers))
                .toList();
    }

    /**
     * Checks a complete log on the calling thread, deterministically. {@code records} holds the input and all output,
     * with each partition in offset order.
     */
    public static RecountResult checkRecords(Job job, List<LogRecord> records) {
        return checkRecords(job, records, List.of());
    }

    public static RecountResult checkRecords(Job job, List<LogRecord> records, List<LookupAnswer> answers) {
        return checkShare(job, KeyShare.ALL, records, answers);
    }

    static RecountResult checkShare(Job wholeJob, KeyShare share, List<LogRecord> records, List<LookupAnswer> answers) {
        Job job = share.selectStages(wholeJob);
        try (Parallel callingThread = new Parallel(1)) {
            Recount recount = new Recount(job, share, 1, callingThread);
            recount.setLookupAnswers(answers);
            List<String> topics =
                    new ArrayList<>(List.of(job.exceptionsTopic(), job.source().topic()));
            topics.addAll(job.listResultTopics());
            for (String topic : topics) {
                TopicSink sink = recount.createSink(topic);
                records.stream().filter(record -> record.topic().equals(topic)).forEach(sink::addRecord);
            }
            recount.advanceHorizon(END_MS);
            return recount.finishRecount(new LogDigest(), (partition, startOffset, endOffset, handler) -> false);
        }
    }

    /** Another thread may append to {@code answers}. An answer is compared unless the horizon has passed it before that. */
    public void setLookupAnswers(List<LookupAnswer> answers) {
        lookupAnswers = answers;
    }

    public TopicSink createSink(String topic) {
        TopicSink sink;
        if (topic.equals(job.source().topic())) {
            var classifier = new InputClassifier(
                    job, share, exchanges.candidates(), exceptions, this::getHorizonMs, valueTable, violations);
            classifiers.add(classifier);
            sink = new TopicSink(topic, TopicSink.ANY_OFFSET, classifier::addRecord, violations);
        } else if (topic.equals(job.exceptionsTopic())) {
            sink = new TopicSink(topic, 0, exceptions::addRow, violations);
        } else if (job.corrections() != null && topic.equals(job.corrections().outputTopic())) {
            sink = new TopicSink(
                    topic, 0, new CorrectionParser(job, share, exchanges, violations)::addCorrection, violations);
        } else {
            sink = new TopicSink(
                    topic, 0, new RowDispatcher(job, share, topic, exchanges, violations)::addRow, violations);
        }
        sinks.add(sink);
        return sink;
    }

    /**
     * Requires every input record and unique row with an effective time below {@code targetMs}. With a target that is
     * not above the horizon, it only distributes and matches the records added since the last call.
     */
    public void advanceHorizon(long targetMs) {
        while (parsedLookupCount < lookupAnswers.size()) {
            lookupParser.addAnswer(lookupAnswers.get(parsedLookupCount++), horizonMs);
        }
        horizonMs = Math.max(horizonMs, targetMs);
        int shardCount = deduplicationShards.size();
        parallel.mapIndexes(shardCount, index -> {
            DeduplicationShard shard = deduplicationShards.get(index);
            exchanges.uniqueRows().drainEntries(index, shard.getMatcher()::addReceivedRow);
            exchanges.candidates().drainEntries(index, shard::addCandidate);
            shard.decideCandidatesBefore(horizonMs);
            return shard;
        });
        parallel.mapIndexes(windowShards.size(), index -> {
            WindowShard shard = windowShards.get(index);
            int stage = index / shardCount;
            exchanges.countRows().get(stage).drainEntries(index % shardCount, shard::addReceivedRow);
            exchanges.corrections().get(stage).drainEntries(index % shardCount, shard::addReceivedCorrection);
            exchanges.lookups().get(stage).drainEntries(index % shardCount, shard::addLookupAnswer);
            exchanges.canonicalCopies().get(stage).drainEntries(index % shardCount, shard::addCanonicalCopy);
            shard.computeRowsThrough(horizonMs);
            return shard;
        });
        if (horizonMs < END_MS && horizonMs >= lastSweepMs + SWEEP_INTERVAL_MS) {
            lastSweepMs = horizonMs;
            exceptions.evictLateCopiesBefore(horizonMs);
            long overdueMs = horizonMs - job.findStateDurationMs() - MAX_ROW_DELAY_MS;
            parallel.runEach(matchers, matcher -> matcher.reportUnmatchedThrough(overdueMs));
            Corrections corrections = job.corrections();
            valueTable.removeValuesBefore(overdueMs
                    - (corrections == null ? 0 : corrections.maxLateness().findLargestMs()));
        }
    }

    public long getHorizonMs() {
        return horizonMs;
    }

    /** Returns the time of the earliest undecided record or window, or {@link #END_MS}. */
    public long findNextWorkTimeMs() {
        long recordTimeMs = deduplicationShards.stream()
                .mapToLong(DeduplicationShard::peekTimeMs)
                .reduce(END_MS, Math::min);
        return windowShards.stream().mapToLong(WindowShard::peekTimeMs).reduce(recordTimeMs, Math::min);
    }

    /** Returns the size of the input records that wait for the horizon. */
    public long countPendingBytes() {
        long entryBytes = (long) exchanges.candidates().getEntryLength() * Long.BYTES;
        return deduplicationShards.stream()
                        .mapToLong(DeduplicationShard::getPendingCount)
                        .sum()
                * entryBytes;
    }

    /**
     * Of the records that were added after the horizon had passed their reported watermark or, without one, their event
     * time: the largest distance from that time to the append time. 0 if there is none.
     */
    public long findMaxDelayMs() {
        return classifiers.stream().mapToLong(InputClassifier::getMaxDelayMs).reduce(0, Math::max);
    }

    public long countExpectedRows() {
        return matchers.stream().mapToLong(RowMatcher::getExpectedCount).sum();
    }

    /** Returns the number of expected rows that have not been received. */
    public long countMissingRows() {
        return matchers.stream().mapToLong(RowMatcher::getMissingCount).sum()
                + exceptions.getFieldProblems().values().stream()
                        .mapToLong(FieldProblemMatcher::getMissingCount)
                        .sum();
    }

    public long findLatestExpectedTimeMs() {
        return matchers.stream().mapToLong(RowMatcher::getLatestExpectedTimeMs).reduce(START_MS, Math::max);
    }

    public long countViolations() {
        return violations.getTotalCount();
    }

    /** Reports every unmatched row, and every acknowledged record that the input does not hold. */
    public RecountResult finishRecount(LogDigest acknowledged, LogDigest.RangeReader inputReader) {
        matchers.forEach(matcher -> matcher.reportUnmatchedThrough(Long.MAX_VALUE));
        exceptions.reportUnmatchedRows();
        exceptions
                .getFieldProblems()
                .values()
                .forEach(matcher -> matcher.reportUnmatchedRows(share.topic() == null
                        && job.windows().stream()
                                .allMatch(window -> window.range().equals(RowRange.ALL))));
        LogDigest input = new LogDigest();
        classifiers.forEach(classifier -> input.addBlocks(classifier.getDigest().listBlocks()));
        return createResult(input.confirmAcknowledged(acknowledged, job.source().topic(), inputReader, violations));
    }

    /** Returns the violations found so far, for a recount that stops before the end of the log. */
    public RecountResult abortRecount() {
        return createResult(0);
    }

    private RecountResult createResult(long confirmedCount) {
        Map<String, Long> recordCounts = sinks.stream()
                .collect(Collectors.toMap(TopicSink::getTopic, TopicSink::getRecordCount, Long::sum, TreeMap::new));
        long lateCount = exceptions.getCountsByReason().getOrDefault(Reason.LATE.getText(), 0L);
        return new RecountResult(
                violations.listMismatches(),
                recordCounts,
                exceptions.getCountsByReason(),
                deduplicationShards.stream()
                        .mapToLong(DeduplicationShard::getCanonicalCount)
                        .sum(),
                (double) lateCount
                        / Math.max(recordCounts.getOrDefault(job.source().topic(), 0L), 1),
                job.corrections() == null ? null : exceptions.getUncorrectedCount(),
                confirmedCount,
                windowShards.stream()
                        .mapToLong(WindowShard::getComparedLookupCount)
                        .sum(),
                windowShards.stream()
                        .collect(Collectors.toMap(
                                WindowShard::getTopic,
                                WindowShard::getPlainDifference,
                                RecountResult.PlainDifference::addDifference,
                                TreeMap::new)),
                sinks.stream()
                        .flatMap(sink -> sink.getOffsetGaps().stream())
                        .sorted()
                        .toList(),
                exceptions.getLateRecords());
    }
}
