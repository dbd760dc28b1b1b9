package dev.gangway.coordinator.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.lifecycle.MissingInput;
import dev.gangway.coordinator.lifecycle.RowTimes;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.coordinator.update.JobDefinitions;
import dev.gangway.protocol.admin.DataLossReport.AffectedJob;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.runtime.SuccessorNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the changes that end jobs which cannot continue, and submit a successor with new output topics for each.
 *
 * <ol>
 *   <li>Add the jobs that read an output of a replaced job, recursively.
 *   <li>From the last reader to the first writer, move each start back to the first row that the old topics may lack, and
 *       to the first input that a reader's successor needs.
 *   <li>From the first writer on, move each start forward again while its rows would need missing input, and the old topics have
 *       them. Then cancel the job and define its successor, which has its position in the slot order.
 * </ol>
 *
 * A successor waits for slots like a job after a failure. That of a suspended or failed job is suspended.
 */
public final class Successors {
    /** Retention may delete this much more before the log has the successor's pin. */
    private static final long DELETION_MARGIN_MS = 5_000;

    /** The old topics may lack rows from {@code startMs} on. Those that they have below {@code maxStartMs} are right. */
    private record Replacement(long startMs, long maxStartMs, String cause) {}

    private final Transaction transaction;
    private final Metadata metadata;
    private final ShardHealth health;

    private final Map<Long, Replacement> replacementsByJobId = new TreeMap<>();

    private final Map<String, String> newTopicNames = new HashMap<>();

    /** By successor, the time through which retention has deleted its input. */
    private final Map<Long, Long> deletionsByJobId = new TreeMap<>();

    public Successors(Transaction transaction, ShardHealth health) {
        this.transaction = transaction;
        this.health = health;
        metadata = transaction.getMetadata();
    }

    /**
     * Selects {@code job}, whose input topic exists. A job may be added more than once. If it has a successor already, that
     * is selected only if it has started too late.
     *
     * @param lossTimeMs the log's clock at the last entry that survives; {@link Watermarks#MAX} if no entry is lost
     */
    public void addJob(Job job, long lossTimeMs, String cause) {
        selectJob(metadata.getJob(job.firstCopyId()), Watermarks.MAX, lossTimeMs, cause);
    }

    /** Like {@link #addJob}, and the successor starts at {@code maxStartMs} at the latest. */
    public void selectJob(Job job, long maxStartMs, long lossTimeMs, String cause) {
        selectJob(job, maxStartMs, lossTimeMs, false, cause);
    }

    /** Like {@link #addJob}, if the job's output has lost its oldest rows. Its successor computes all that retained input allows. */
    public void addJobWithoutOldRows(Job job, String cause) {
        selectJob(metadata.getJob(job.firstCopyId()), Watermarks.MAX, Watermarks.MAX, true, cause);
    }

    private void selectJob(Job job, long limitMs, long lossTimeMs, boolean lacksOldRows, String cause) {
        long maxStartMs = Math.min(limitMs, Math.max(job.findFirstStartMs(), findIntactWatermark(job, lossTimeMs)));
        long startMs = lacksOldRows ? Math.min(maxStartMs, job.findFirstStartMs()) : maxStartMs;
        Succession succession = job.lineage().successor();
        if (succession != null) {
            Job successor = findSuccessor(job);
            if (successor != null && startMs < succession.overlapFromMs()) {
                selectJob(successor, startMs, lossTimeMs, cause);
            }
        } else if (job.state() != JobState.CANCELED) {
            replacementsByJobId.merge(
                    job.id(),
                    new Replacement(startMs, maxStartMs, cause),
                    (first, second) -> new Replacement(
                            Math.min(first.startMs(), second.startMs()),
                            Math.min(first.maxStartMs(), second.maxStartMs()),
                            first.cause()));
            for (Job reader : listReaders(metadata, job, other -> recomputesRemovedInput(job, startMs, other))) {
                String readerCause = "job " + job.spec().name() + ", which writes its input, has ended";
                selectJob(reader, Watermarks.MAX, lossTimeMs, lacksOldRows, readerCause);
                // The loss may precede the reader's start, so that the rows of its predecessors count lost records.
                metadata.listPredecessors(reader)
                        .forEach(predecessor -> selectJob(predecessor, Watermarks.MAX, lossTimeMs, readerCause));
            }
        }
    }

    /** The rows before it are complete, and depend on no lost entry. Any record of a backfill may change its first row. */
    private long findIntactWatermark(Job job, long lossTimeMs) {
        if (job.spec().source().mode() == JobSpec.Mode.BACKFILL) {
            return Watermarks.MIN;
        }
        return Math.min(
                metadata.findCompleteWatermark(job),
                lossTimeMs == Watermarks.MAX || hasEndedBefore(job, lossTimeMs)
                        ? Watermarks.MAX
                        : job.history().watermarks().findWatermarkBefore(lossTimeMs));
    }

    /** Whether a successor of {@code job} had rows before the log's clock was at {@code timeMs}. No sample has the last watermark of {@code job}. */
    private boolean hasEndedBefore(Job job, long timeMs) {
        Job successor = findSuccessor(job);
        return successor != null
                && (successor.history().watermarks().findWatermarkBefore(timeMs) != Watermarks.MIN
                        || hasEndedBefore(successor, timeMs));
    }

    /** Null if {@code job} has no successor, or another job has taken its name. */
    private @Nullable Job findSuccessor(Job job) {
        Succession succession = job.lineage().successor();
        Job successor = succession == null ? null : metadata.findJob(succession.successor());
        return successor != null
                        && Objects.equals(succession, successor.lineage().predecessor())
                ? successor
                : null;
    }

    public boolean containsJob(Job job) {
        return replacementsByJobId.containsKey(job.firstCopyId());
    }

    /**
     * Throws an {@code UNAVAILABLE} refusal if too few log nodes are alive for the new shards. The topic limit does not apply.
     *
     * @param timeMs the log's time
     */
    public List<Succession> replaceJobs(long timeMs) {
        Map<Long, Long> startsByJobId = new HashMap<>();
        // A reader that lags has not counted the rows from this time on.
        Map<Long, Long> unreadTimesByJobId = new HashMap<>();
        NavigableMap<Long, Replacement> writersFirst = sortWritersFirst();
        writersFirst.descendingMap().forEach((jobId, replacement) -> {
            Job job = metadata.getJob(jobId);
            long startMs = replacement.startMs();
            long originalStartMs = metadata.findOriginalJob(job).findFirstStartMs();
            long unreadFromMs = replacement.maxStartMs();
            for (Job reader : listReaders(metadata, job, this::containsJob)) {
                unreadFromMs = Math.min(
                        unreadFromMs,
                        Math.max(
                                originalStartMs,
                                new SuccessorStart(metadata, reader)
                                                .findUncountedFromMs(
                                                        unreadTimesByJobId.getOrDefault(reader.id(), Watermarks.MAX))
                                        - 1));
                long readFromMs = new SuccessorStart(metadata, reader)
                        .planDefinition(startsByJobId.getOrDefault(reader.id(), Watermarks.MIN))
                        .addLookupWindows(stage -> true)
                        .findReadFromMs();
                // The timestamp of a count row is 1 ms after its time.
                startMs = Math.min(startMs, Math.max(originalStartMs + 1, readFromMs) - 1);
            }
            SuccessorStart start = new SuccessorStart(metadata, job);
            Job writer = metadata.findWriter(job.definition().inputTopicId());
            if (writer != null
                    && containsJob(writer)
                    && start.replaysBackfill()
                    && start.includesContinuation(startMs)) {
                startMs = Math.min(startMs, originalStartMs);
            }
            startsByJobId.put(jobId, Watermarks.toReported(startMs));
            unreadTimesByJobId.put(jobId, unreadFromMs);
        });
        List<Succession> successions = new ArrayList<>();
        writersFirst.forEach((jobId, replacement) -> {
            Job job = metadata.findJob(jobId);
            if (job != null && findStopState(job) == JobState.CANCELED) {
                JobTransitions.stopJob(transaction, job, JobState.CANCELED, replacement.cause());
                transaction.addChange(new Change.FenceJob(jobId, null));
            } else if (job != null) {
                long startMs = chooseStartMs(
                        job,
                        startsByJobId.getOrDefault(jobId, Watermarks.MIN),
                        unreadTimesByJobId.getOrDefault(jobId, Watermarks.MIN),
                        replacement.maxStartMs());
                successions.add(replaceJob(job, startMs, replacement.cause(), timeMs));
            }
        });
        return successions;
    }

    /** Ids do not give this order: a successor follows the readers of a topic that its predecessor has removed. */
    private NavigableMap<Long, Replacement> sortWritersFirst() {
        Map<Long, Integer> depthsByJobId = replacementsByJobId.keySet().stream()
                .collect(Collectors.toMap(jobId -> jobId, jobId -> countUpstreamJobs(metadata.getJob(jobId))));
        NavigableMap<Long, Replacement> sorted =
                new TreeMap<>(Comparator.comparing((Long jobId) -> requireNonNull(depthsByJobId.get(jobId)))
                        .thenComparing(Comparator.naturalOrder()));
        sorted.putAll(replacementsByJobId);
        return sorted;
    }

    /** The input topic of a replaced job may be deleted, so the last successor stands for it. */
    private int countUpstreamJobs(Job job) {
        Job successor = findSuccessor(job);
        if (successor != null) {
            return countUpstreamJobs(successor);
        }
        Job writer = metadata.findWriter(job.definition().inputTopicId());
        return writer == null ? 0 : 1 + countUpstreamJobs(writer);
    }

    /**
     * The first start from {@code startMs} on at which the successor is exact. Even an inexact one starts at {@code unreadFromMs} if it
     * has the records, since its readers would never get them. The job's writer has been replaced.
     */
    private long chooseStartMs(Job job, long startMs, long unreadFromMs, long maxStartMs) {
        String name = job.spec().source().topic();
        TopicInfo input = requireNonNull(metadata.findTopic(newTopicNames.getOrDefault(name, name)))
                .info();
        long deletedThroughMs = estimateDeletedThroughMs(input);
        Job writer = metadata.findWriter(input.id());
        Succession succession = writer == null ? null : writer.lineage().predecessor();
        boolean hasUnreadRecords = unreadFromMs
                > Math.max(deletedThroughMs, succession == null ? Watermarks.MIN : succession.overlapFromMs());
        long missingThroughMs = Math.max(
                deletedThroughMs == Watermarks.MIN ? Watermarks.MIN : deletedThroughMs + DELETION_MARGIN_MS,
                InputRange.findWriterGapMs(metadata, input.id(), this::getDeletedThroughMs));
        return new SuccessorStart(metadata, job)
                .findExactStartMs(
                        startMs, Watermarks.toReported(hasUnreadRecords ? unreadFromMs : maxStartMs), missingThroughMs);
    }

    private long estimateDeletedThroughMs(TopicInfo input) {
        return newTopicNames.containsValue(input.name())
                ? Watermarks.MIN
                : health.estimateDeletedThroughMs(metadata, input);
    }

    private long getDeletedThroughMs(Job job) {
        return deletionsByJobId.getOrDefault(job.id(), Watermarks.MIN);
    }

    /** What the status of each successor, and of each job that reads a topic without one, will say. Follows {@link #replaceJobs}. */
    public List<AffectedJob> listLimits() {
        return metadata.getJobs().stream()
                .filter(job -> deletionsByJobId.containsKey(job.id())
                        || (!deletionsByJobId.isEmpty()
                                && !job.state().hasEnded()
                                && MissingInput.findUnreplacedInput(metadata, job) != null))
                .flatMap(job ->
                        MissingInput.describeLimits(
                                        metadata, InputRange.findRange(metadata, job, this::getDeletedThroughMs))
                                .stream()
                                .map(limit ->
                                        new AffectedJob(job.spec().name(), "has a Coverage line: " + limit.detail())))
                .toList();
    }

    /** Whether a successor of {@code writer} from {@code startMs} on replaces the removed topic that {@code reader} reads. */
    private boolean recomputesRemovedInput(Job writer, long startMs, Job reader) {
        JobSpec planned =
                new SuccessorStart(metadata, writer).planDefinition(startMs).spec();
        return FormerStages.listRemovals(planned, startMs).stream()
                .anyMatch(removal -> removal.window()
                        .outputTopic()
                        .equals(reader.spec().source().topic()));
    }

    /** The jobs that read a current output of {@code writer}. */
    public static List<Job> listReaders(Metadata metadata, Job writer) {
        return listReaders(metadata, writer, reader -> false);
    }

    /** Includes those readers of a removed topic that match {@code removedTopicFilter}. */
    private static List<Job> listReaders(Metadata metadata, Job writer, Predicate<Job> removedTopicFilter) {
        return metadata.getJobs().stream()
                .filter(job -> !job.state().hasEnded())
                .filter(job -> {
                    Topic input = metadata.findTopic(job.definition().inputTopicId());
                    return input != null
                            && (isRemovedTopic(metadata, writer, input)
                                    ? removedTopicFilter.test(job)
                                    : input.jobId() == writer.firstCopyId());
                })
                .toList();
    }

    /** A topic that was removed before the start of {@code writer} still belongs to a predecessor. */
    private static boolean isRemovedTopic(Metadata metadata, Job writer, Topic topic) {
        return topic.jobId() == writer.firstCopyId()
                ? writer.definition().removedStages().stream()
                        .anyMatch(stage -> stage.outputTopicId() == topic.info().id())
                : metadata.listPredecessors(writer).stream().anyMatch(job -> job.id() == topic.jobId())
                        && writer.spec().formerWindows().stream()
                                .anyMatch(former -> former.window()
                                        .outputTopic()
                                        .equals(topic.info().name()));
    }

    /** The state in which the job is stopped or about to stop; null if its successor is to run. */
    private static @Nullable JobState findStopState(Job job) {
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending != null && pending.stopState() != null) {
            return pending.stopState();
        }
        return job.needsSlots() || job.state() == JobState.FINISHED ? null : JobState.SUSPENDED;
    }

    private Succession replaceJob(Job job, long startMs, String cause, long timeMs) {
        String name = SuccessorNames.findUnusedName(
                job.spec().name(),
                SuccessorNames.readNumber(job.spec().name()) + 1,
                candidate -> metadata.findJob(candidate) != null);
        Map<String, String> topicNames = new TreeMap<>();
        String inputTopic = job.spec().source().topic();
        long watermark = JobSwitches.findSettingsStartMs(
                job, metadata.findNewestCopy(job).findCommittedEpoch().watermark());
        SuccessorStart start = new SuccessorStart(metadata, job);
        JobDefinition old = start.planDefinition(startMs);
        Map<String, Integer> unfinishedStageIds = FormerStages.listRemovals(old.spec(), startMs).stream()
                .map(FormerWindow::window)
                .collect(Collectors.toMap(JobSpec.Window::outputTopic, JobSpec.Window::stageId));
        // A topic that was removed before the start gets no further row, and its corrections keep its name.
        Set<String> removedTopics = old.spec().formerWindows().stream()
                .map(former -> former.window().outputTopic())
                .filter(topic -> job.spec().findWindow(topic) == null && !unfinishedStageIds.containsKey(topic))
                .collect(Collectors.toSet());
        JobSpec renamed = old.spec()
                .replaceNames(
                        name,
                        topic -> topic.equals(inputTopic) || removedTopics.contains(topic)
                                ? newTopicNames.getOrDefault(topic, topic)
                                : topicNames.containsKey(topic)
                                        ? topicNames.get(topic)
                                        : chooseTopicName(topic, SuccessorNames.readNumber(name), topicNames));
        newTopicNames.putAll(topicNames);
        JobSpec spec = RowTimes.adoptRowTimes(
                metadata, metadata.findTopic(renamed.source().topic()), inheritSettings(renamed, watermark, timeMs));
        if (start.replaysBackfill()) {
            Decoding decoding = spec.source().decoding();
            long endMs = spec.source().topic().equals(inputTopic)
                    ? requireNonNullElse(decoding.updates().replayedBackfillEndMs(), Watermarks.MIN)
                    : start.findBackfillInputEndMs(startMs);
            if (endMs != Watermarks.MIN || InputRange.findUnknownBackfillEndMs(job) == Watermarks.MIN) {
                spec = spec.replaceDecoding(
                        decoding.replaceUpdates(decoding.updates().replaceReplayedBackfillEnd(endMs)));
            }
        }
        Succession succession =
                new Succession(job.spec().name(), name, cause, topicNames, startMs, findRowsEndMs(job, timeMs));

        long jobId = metadata.getNextJobId();
        JobDefinition definition = JobDefinitions.defineRemovedTopics(
                transaction,
                jobId,
                JobDefinitions.defineJob(transaction, jobId, spec, startMs, stageId -> old.findStage(stageId) != null)
                        .replaceStages(stage -> inheritCorrections(stage, old)),
                Set.copyOf(unfinishedStageIds.values()));
        topicNames.forEach(this::copySettings);
        deletionsByJobId.put(
                jobId,
                estimateDeletedThroughMs(
                        metadata.getTopic(definition.inputTopicId()).info()));
        boolean isBackfill = spec.source().mode() == JobSpec.Mode.BACKFILL;
        // Another input topic has other offsets.
        boolean inheritsEndOffsets = spec.source().topic().equals(inputTopic)
                && (isBackfill || spec.source().decoding().updates().liveFromMs() != null);
        // A continuation suspends the expiry from the submission on, which must precede the records after the end
        // offsets.
        long submittedAtMs = isBackfill && inheritsEndOffsets ? job.submittedAtMs() : timeMs;
        transaction.addChange(new Change.DefineJob(jobId, definition, submittedAtMs));
        transaction.addChange(new Change.FenceJob(jobId, null));
        if (inheritsEndOffsets) {
            transaction.addChange(new Change.InheritCheckpoints(
                    jobId, metadata.findNewestCopy(job).id()));
        }
        // A finished job has given up its position in the slot order.
        long orderId = job.state().hasEnded() ? jobId : job.lineage().orderId();
        transaction.addChange(new Change.PutLineage(jobId, new Job.Lineage(orderId, succession, null)));
        if (spec.replicas() > 1) {
            transaction.addChange(new Change.AddCopy(jobId));
        }
        JobTransitions.stopJob(
                transaction,
                metadata.getJob(jobId),
                findStopState(job) == null ? JobState.WAITING_FOR_SLOTS : JobState.SUSPENDED,
                "replaces job " + job.spec().name());

        transaction.addChange(new Change.PutLineage(
                job.id(), new Job.Lineage(job.lineage().orderId(), job.lineage().predecessor(), succession)));
        if (!job.state().hasEnded()) {
            JobTransitions.stopJob(transaction, job, JobState.CANCELED, cause + "; job " + name + " continues");
            // Stops a worker that has not heard of the end.
            transaction.addChange(new Change.FenceJob(job.id(), null));
        }
        return succession;
    }

    /** A late record from the start on also corrects the earlier rows, which only the old topics have. */
    private static JobDefinition.Stage inheritCorrections(JobDefinition.Stage stage, JobDefinition predecessor) {
        JobDefinition.Stage old = requireNonNull(predecessor.findStage(stage.stageId()));
        return stage.replaceCorrectionsStart(old.correctionsStart());
    }

    private String chooseTopicName(String topic, int minNumber, Map<String, String> chosenNames) {
        String name = SuccessorNames.findUnusedName(
                topic,
                minNumber,
                candidate -> metadata.findTopic(candidate) != null || chosenNames.containsValue(candidate));
        chosenNames.put(topic, name);
        return name;
    }

    /** Keeps the former settings and the registry's answers, so that equal input gives equal rows in the overlap. */
    private static JobSpec inheritSettings(JobSpec renamed, long watermark, long timeMs) {
        JobSpec spec = renamed.completeSwitch(watermark, timeMs, 0);
        Decoding old = spec.source().decoding();
        SchemaRegistry registry = old.registry();
        return spec.replaceDecoding(new Decoding(
                false,
                old.formerSchemas(),
                registry == null ? null : new SchemaRegistry(registry.url(), registry.writerSchemas(), Map.of()),
                old.updates(),
                old.readsOutput(),
                Decoding.CURRENT.rules().replaceVersion8Start(old.rules().version8FromMs())));
    }

    /** The rows of a running job follow the log's clock, those of a backfill or of its continuation may be ahead of it. */
    private long findRowsEndMs(Job job, long timeMs) {
        return job.spec().source().mode() == JobSpec.Mode.BACKFILL
                ? Watermarks.MAX
                : Math.max(
                        timeMs,
                        metadata.findNewestCopy(job).findCommittedEpoch().watermark());
    }

    private void copySettings(String oldName, String newName) {
        Topic old = metadata.findTopic(oldName);
        Topic topic = metadata.findTopic(newName);
        if (old != null && topic != null) {
            TopicInfo info = topic.info();
            transaction.addChange(new Change.PutTopic(topic.replaceInfo(new TopicInfo(
                    info.id(),
                    newName,
                    TopicKind.OUTPUT,
                    info.partitionCount(),
                    info.shardIds(),
                    old.info().retentionMs(),
                    old.info().retentionBytes(),
                    old.info().partitionRetentionBytes(),
                    info.rowTopics()))));
        }
    }
}
