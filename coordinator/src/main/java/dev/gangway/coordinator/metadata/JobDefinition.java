package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's specification and the topics and shards that were created for it.
 *
 * @param stages deduplication first, then the windows in the order of {@code spec}, then the former stages that still write rows or corrections
 * @param lastStageId the largest stage id that the job has ever used
 * @param startMs the effective time of the first rows. {@link Watermarks#MIN} for a job that starts with the earliest
 *     input, or that an earlier release stored
 * @param parentId the job whose added stages this one bootstraps, or 0
 * @param removedStages whose output topics an update may continue
 * @param rebuilt whether the job has lost its state, and has started again at {@code startMs}
 * @param formerRowsMayDiffer whether {@link InputRange#mayDiffer} was true before the job started again
 * @param checksAllInput whether the read-back is {@link ReadBack#ALL}, and no member has found that input ambiguous too. The job
 *     does not start again for this check, so it is not {@link Job#checksStart}
 */
public record JobDefinition(
        JobSpec spec,
        int inputTopicId,
        int inputPartitionCount,
        int exceptionsTopicId,
        List<Stage> stages,
        int lastStageId,
        List<Integer> outputShardIds,
        List<Integer> changelogShardIds,
        long startMs,
        long parentId,
        List<RemovedStage> removedStages,
        boolean rebuilt,
        ReadBack readBack,
        @Since(VersionRange.VERSION_8) boolean formerRowsMayDiffer,
        @Since(VersionRange.VERSION_8) boolean checksAllInput) {

    /** The status lists this many former definitions, and any earlier ones that corrections or the types of row fields still need. */
    public static final int MAX_FORMER_WINDOW_COUNT = 64;

    /** A stage with no longer a slide than this answers lookups only from its first row on. */
    private static final long MAX_LOOKUP_PAUSE_MS = 1_000;

    /** How much input before {@code startMs} the job reads. */
    public enum ReadBack {
        /** As release 0.4.0 did: a fixed duration, without a check. */
        UNCHECKED,
        /** A fixed duration, unless the job finds that input ambiguous. */
        CHECKED,
        /** All retained input, because the fixed duration was ambiguous. */
        ALL,
        /** The job has passed its start, but a bootstrap has needed all input, of which retention had deleted some. */
        INCOMPLETE
    }

    /**
     * One keyed stage.
     *
     * @param outputTopicId {@link Deployment#NO_TOPIC} for deduplication without unique rows, and for a {@linkplain #isRetired retired} stage
     * @param historyStart as in {@link Deployment.Stage}, or {@link #NEXT_SWITCH}
     * @param correctionsStart as in {@link Deployment.Stage}
     * @param historyMs how far behind the watermark a restore of a window stage reads the changelog
     * @param bootstrapping whether the job's own attempts leave the stage out, because its bootstrap has not caught up
     * @param formerRows null unless the job has started again after this stage may have written rows, in a cluster of version 8
     * @param requestedStartMs the time of its first row if no input had been missing. Null unless an update has added the stage with a
     *     new topic, in a cluster of version 8
     * @param lookupWindowEnd as in {@link Deployment.Stage}
     */
    public record Stage(
            int stageId,
            int outputTopicId,
            int changelogTopicId,
            long historyStart,
            long correctionsStart,
            long historyMs,
            boolean bootstrapping,
            @Since(VersionRange.VERSION_8) @Nullable FormerRows formerRows,
            @Since(VersionRange.VERSION_8) @Nullable Long requestedStartMs,
            @Since(VersionRange.VERSION_8) @Nullable Long lookupWindowEnd) {
        /** The history starts at the watermark at which the pending switch ends. */
        public static final long NEXT_SWITCH = Watermarks.MAX;

        /** A stage that corrects the windows that it emits. */
        public Stage(
                int stageId,
                int outputTopicId,
                int changelogTopicId,
                long historyStart,
                long historyMs,
                boolean bootstrapping) {
            this(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    historyStart,
                    historyMs,
                    bootstrapping,
                    null,
                    null,
                    null);
        }

        public Stage replaceHistory(long newHistoryStart, boolean newBootstrapping) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    newHistoryStart,
                    correctsEarlierRows() && newHistoryStart != NEXT_SWITCH ? correctionsStart : newHistoryStart,
                    historyMs,
                    newBootstrapping,
                    formerRows,
                    requestedStartMs,
                    newHistoryStart == NEXT_SWITCH ? null : lookupWindowEnd);
        }

        /** The result corrects at least the windows that it emits. */
        public Stage replaceCorrectionsStart(long newCorrectionsStart) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    Math.min(historyStart, newCorrectionsStart),
                    historyMs,
                    bootstrapping,
                    formerRows,
                    requestedStartMs,
                    lookupWindowEnd);
        }

        /** Whether this is a former window stage that has all of its rows, and only writes their corrections. */
        @JsonIgnore
        public boolean isRetired() {
            return outputTopicId == Deployment.NO_TOPIC && stageId != JobSpec.DEDUPLICATE_STAGE_ID;
        }

        public Stage replaceTopics(int newOutputTopicId, int newChangelogTopicId) {
            return new Stage(
                    stageId,
                    newOutputTopicId,
                    newChangelogTopicId,
                    historyStart,
                    correctionsStart,
                    historyMs,
                    bootstrapping,
                    formerRows,
                    requestedStartMs,
                    lookupWindowEnd);
        }

        /** The result emits and corrects no window that starts before {@code minStart}. */
        public Stage limitStart(long minStart) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    Math.max(historyStart, minStart),
                    Math.max(correctionsStart, minStart),
                    historyMs,
                    bootstrapping,
                    formerRows,
                    requestedStartMs,
                    lookupWindowEnd);
        }

        public Stage replaceFormerRows(@Nullable FormerRows newFormerRows) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    correctionsStart,
                    historyMs,
                    bootstrapping,
                    newFormerRows,
                    requestedStartMs,
                    lookupWindowEnd);
        }

        public Stage replaceRequestedStart(long newRequestedStartMs) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    correctionsStart,
                    historyMs,
                    bootstrapping,
                    formerRows,
                    newRequestedStartMs,
                    lookupWindowEnd);
        }

        public Stage replaceLookupWindowEnd(@Nullable Long newLookupWindowEnd) {
            return new Stage(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    correctionsStart,
                    historyMs,
                    bootstrapping,
                    formerRows,
                    requestedStartMs,
                    newLookupWindowEnd);
        }

        /** Whether the stage has started again, and corrects rows that it has emitted before. */
        public boolean correctsEarlierRows() {
            return correctionsStart < historyStart;
        }
    }

    /**
     * The rows that a stage had written when its job started again.
     *
     * @param startMs the time of the first that it defines
     * @param incompleteUntilMs those below this time may be incomplete; {@link Watermarks#MIN} if none is
     */
    public record FormerRows(long startMs, long incompleteUntilMs) {}

    /** The output topic may lack the rows of windows that start at or after {@code historyStart}. */
    public record RemovedStage(JobSpec.Window window, int outputTopicId, long historyStart) {
        public RemovedStage replaceHistoryStart(long newHistoryStart) {
            return new RemovedStage(window, outputTopicId, newHistoryStart);
        }
    }

    public @Nullable Stage findStage(int stageId) {
        return stages.stream()
                .filter(stage -> stage.stageId() == stageId)
                .findFirst()
                .orElse(null);
    }

    /** The last definition of the stage. */
    public JobSpec.Window findWindow(int stageId) {
        JobSpec.Window window = spec.findWindow(stageId);
        return window != null
                ? window
                : requireNonNull(spec.findStageEnd(stageId)).window();
    }

    /** Null for deduplication. */
    public JobSpec.@Nullable Window findWindow(Stage stage) {
        return stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID ? null : findWindow(stage.stageId());
    }

    /** The time of the first row that {@code stage} defines. If the job has started again before cluster version 8, it may be later. */
    public long findRowsStartMs(Stage stage) {
        JobSpec.Window window = findWindow(stage);
        return stage.formerRows() != null
                ? stage.formerRows().startMs()
                : window == null ? startMs : window.findRowTime(stage.correctionsStart());
    }

    /** Whether an update has replaced or removed {@code stage}. */
    public boolean isFormerStage(Stage stage) {
        return spec.findStageEnd(stage.stageId()) != null;
    }

    /** The stages of the job file. Only they take slots. */
    public List<Stage> listCurrentStages() {
        return stages.stream().filter(stage -> !isFormerStage(stage)).toList();
    }

    /**
     * Has a window for each stage that the job's tasks run or report exceptions for. Before a pending switch of release 0.5.0,
     * stages above {@code lastStageId} are neither.
     */
    public JobSpec buildTaskSpec() {
        List<JobSpec.Window> windows = stages.stream()
                .filter(stage -> stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID && stage.stageId() <= lastStageId)
                .filter(stage -> spec.findWindow(stage.stageId()) != null || !stage.bootstrapping())
                .map(stage -> findWindow(stage.stageId()))
                .toList();
        return spec.replaceStages(spec.name(), spec.deduplicate(), windows)
                .replaceFormerWindows(spec.formerWindows().stream()
                        .filter(former -> findStage(former.window().stageId()) != null)
                        .toList());
    }

    /** Topic ids ascend, and every release creates the exceptions topic as the last one of a submission. */
    public boolean isSubmittedTopic(int outputTopicId) {
        return outputTopicId < exceptionsTopicId;
    }

    /** The changelog topic of each stage, by stage id. */
    public Map<Integer, Integer> mapChangelogIds() {
        return stages.stream().collect(Collectors.toMap(Stage::stageId, Stage::changelogTopicId));
    }

    public List<Stage> listBootstrappingStages() {
        return stages.stream().filter(Stage::bootstrapping).toList();
    }

    /** The shards that the job writes. */
    public List<Integer> listShardIds() {
        return Stream.concat(outputShardIds.stream(), changelogShardIds.stream())
                .toList();
    }

    /** The append time from which the job reads. */
    public long findReadFromMs() {
        if (readBack == ReadBack.ALL) {
            return JobSpec.Source.EARLIEST;
        }
        if (startMs != Watermarks.MIN) {
            return stages.stream()
                    .flatMapToLong(stage ->
                            streamEarlierResultTimes(stage).map(timeMs -> findReadFromMs(findWindow(stage), timeMs)))
                    .reduce(findReadFromMs(startMs), Math::min);
        }
        return parentId == 0 ? spec.source().startFromMs() : JobSpec.Source.EARLIEST;
    }

    /** The times of the first correction and the first lookup of {@code stage}, where those precede its rows. */
    private LongStream streamEarlierResultTimes(Stage stage) {
        return LongStream.concat(
                stage.correctsEarlierRows() ? LongStream.of(findFirstCorrectableMs(stage)) : LongStream.empty(),
                Stream.ofNullable(stage.lookupWindowEnd()).mapToLong(windowEnd -> windowEnd - 1));
    }

    /** The append time from which the job would read for its rows from {@code timeMs} on. */
    public long findReadFromMs(long timeMs) {
        return buildTaskSpec().windows().stream()
                .mapToLong(window -> findReadFromMs(window, timeMs))
                .reduce(findReadFromMs(null, timeMs), Math::min);
    }

    /**
     * The append time of the first input that the results of {@code window} from {@code timeMs} on need; with null, that the
     * unique rows need. A row, its corrections and a lookup of its window have the time {@code window_end - 1}. The result never
     * decreases with {@code timeMs}. Every read range derives from it.
     */
    public long findReadFromMs(JobSpec.@Nullable Window window, long timeMs) {
        long effectiveTime = spec.findOldestIdMs(window == null ? timeMs : timeMs - window.computeHistoryMs());
        if (readBack != ReadBack.UNCHECKED) {
            // The ids of the first retention are uncertain, and the check needs their copies in the second.
            effectiveTime = Math.min(effectiveTime, spec.findOldestIdMs(spec.findOldestIdMs(timeMs)));
        }
        return effectiveTime - spec.source().maxClockSkewMs() - findWatermarkHistoryMs();
    }

    /** The inverse of {@link #findReadFromMs(JobSpec.Window, long)}: the time of the first result that needs no input up to {@code missingThroughMs}. */
    public long findFirstExactRowMs(JobSpec.@Nullable Window window, long missingThroughMs) {
        return missingThroughMs == Watermarks.MIN
                ? Watermarks.MIN
                : Watermarks.findFirstTime(
                        missingThroughMs, Watermarks.MAX, timeMs -> findReadFromMs(window, timeMs) > missingThroughMs);
    }

    /** The start of the first window of {@code stage} that needs no input up to {@code missingThroughMs}. */
    public long findCompleteFromMs(Stage stage, long missingThroughMs) {
        JobSpec.Window window = findWindow(stage.stageId());
        return window.findWindowStart(findFirstExactRowMs(window, missingThroughMs));
    }

    /** The time of the earliest row of {@code stage} that a late record from {@code startMs} on can correct. */
    private long findFirstCorrectableMs(Stage stage) {
        JobSpec.Window window = findWindow(stage.stageId());
        return Math.max(window.findRowTime(stage.correctionsStart()), spec.findCorrectableMs(window, startMs));
    }

    /** Excludes from corrections the earlier windows that need input up to {@code missingThroughMs}. */
    public JobDefinition limitCorrections(long missingThroughMs) {
        return replaceStages(stage -> stage.correctsEarlierRows()
                        && findFirstCorrectableMs(stage) < findFirstExactRowMs(findWindow(stage), missingThroughMs)
                ? stage.replaceCorrectionsStart(findCompleteFromMs(stage, missingThroughMs))
                : stage);
    }

    /** A job must find the same records late as one that ran all along, so it first reads what the watermark remembers. */
    public long findWatermarkHistoryMs() {
        return readBack == ReadBack.UNCHECKED && parentId == 0 && !rebuilt
                ? 0
                : spec.source().computeWatermarkHistoryMs();
    }

    /** Whether members check the read-back, and this definition records no failure of that check. */
    public boolean hasPassingCheck() {
        return readBack == ReadBack.CHECKED || checksAllInput;
    }

    /** As in {@link Deployment.Bounds}. */
    public long findCheckFromMs() {
        return checksAllInput ? replaceReadBack(ReadBack.CHECKED).findReadFromMs() : 0;
    }

    /** As in {@link Deployment.Bounds}. */
    public long findCheckUntilMs() {
        return hasPassingCheck() ? Math.max(Watermarks.MIN, Watermarks.roundDownToStep(startMs)) : Watermarks.MIN;
    }

    public JobDefinition replaceReadBack(ReadBack newReadBack) {
        return replaceStart(startMs, newReadBack);
    }

    /** The result reads all retained input. From cluster version 8 on, it checks that input too. */
    public JobDefinition extendReadBack(int clusterVersion) {
        return replaceStart(startMs, ReadBack.ALL, clusterVersion >= VersionRange.VERSION_8);
    }

    JobDefinition replaceStart(long newStartMs, ReadBack newReadBack) {
        return replaceStart(newStartMs, newReadBack, false);
    }

    private JobDefinition replaceStart(long newStartMs, ReadBack newReadBack, boolean newChecksAllInput) {
        return new JobDefinition(
                spec,
                inputTopicId,
                inputPartitionCount,
                exceptionsTopicId,
                stages,
                lastStageId,
                outputShardIds,
                changelogShardIds,
                newStartMs,
                parentId,
                removedStages,
                rebuilt,
                newReadBack,
                formerRowsMayDiffer,
                newChecksAllInput);
    }

    JobDefinition replaceFormerRowsMayDiffer(boolean newFormerRowsMayDiffer) {
        return new JobDefinition(
                spec,
                inputTopicId,
                inputPartitionCount,
                exceptionsTopicId,
                stages,
                lastStageId,
                outputShardIds,
                changelogShardIds,
                startMs,
                parentId,
                removedStages,
                rebuilt,
                readBack,
                newFormerRowsMayDiffer,
                checksAllInput);
    }

    public JobDefinition replaceSpec(JobSpec newSpec) {
        return replaceStageLists(newSpec, stages, removedStages);
    }

    public JobDefinition replaceStages(UnaryOperator<Stage> replacement) {
        return replaceStages(spec, replacement);
    }

    public JobDefinition replaceStages(JobSpec newSpec, UnaryOperator<Stage> replacement) {
        return replaceStageLists(newSpec, stages.stream().map(replacement).toList(), removedStages);
    }

    public JobDefinition replaceStageLists(
            JobSpec newSpec, List<Stage> newStages, List<RemovedStage> newRemovedStages) {
        return new JobDefinition(
                newSpec,
                inputTopicId,
                inputPartitionCount,
                exceptionsTopicId,
                newStages,
                lastStageId,
                outputShardIds,
                changelogShardIds,
                startMs,
                parentId,
                newRemovedStages,
                rebuilt,
                readBack,
                formerRowsMayDiffer,
                checksAllInput);
    }

    /** The stages of a successor, without their topics. It writes the rows from {@code timeMs} on, and corrects the earlier ones too. */
    public JobDefinition continueInSuccessor(long timeMs) {
        return restartAt(timeMs, mapChangelogIds())
                .replaceFormerRowsMayDiffer(false)
                .replaceStages(stage -> {
                    JobSpec.Window window = findWindow(stage);
                    long historyStart = window == null ? Watermarks.MIN : window.findWindowStart(timeMs);
                    return new Stage(
                                    stage.stageId(),
                                    Deployment.NO_TOPIC,
                                    Deployment.NO_TOPIC,
                                    historyStart,
                                    stage.historyMs(),
                                    false)
                            .replaceCorrectionsStart(stage.correctionsStart());
                });
    }

    /**
     * Starts again with the rows from {@code timeMs} on, and with the changelogs in {@code changelogIdsByStageId}. A stage
     * that is being bootstrapped may still lack earlier rows, so it keeps its own start.
     */
    public JobDefinition restartAt(long timeMs, Map<Integer, Integer> changelogIdsByStageId) {
        List<Stage> newStages = stages.stream()
                .map(stage -> new Stage(
                        stage.stageId(),
                        stage.outputTopicId(),
                        requireNonNull(changelogIdsByStageId.get(stage.stageId())),
                        stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID || stage.bootstrapping()
                                ? stage.historyStart()
                                : Math.max(
                                        stage.historyStart(),
                                        findWindow(stage.stageId()).findWindowStart(timeMs)),
                        stage.correctionsStart(),
                        stage.historyMs(),
                        stage.bootstrapping(),
                        stage.formerRows(),
                        stage.requestedStartMs(),
                        stage.lookupWindowEnd()))
                .toList();
        return new JobDefinition(
                        spec,
                        inputTopicId,
                        inputPartitionCount,
                        exceptionsTopicId,
                        newStages,
                        lastStageId,
                        outputShardIds,
                        changelogShardIds,
                        timeMs,
                        parentId,
                        removedStages,
                        true,
                        ReadBack.CHECKED,
                        formerRowsMayDiffer,
                        false)
                .addLookupWindows(stage -> !stage.bootstrapping());
    }

    /**
     * Lets each current stage that {@code isStarting} also compute the last window that ends before its first row, unless another
     * definition may have that window. Otherwise its lookups would be errors for up to one slide.
     */
    public JobDefinition addLookupWindows(Predicate<Stage> isStarting) {
        return replaceStages(stage -> {
            JobSpec.Window window = spec.findWindow(stage.stageId());
            if (window == null || !isStarting.test(stage)) {
                return stage;
            }
            long windowEnd = Watermarks.roundDown(window.findRowTime(stage.historyStart()), window.slideMs());
            boolean hasWindow = needsLookupWindow(window)
                    && stage.historyStart() != Watermarks.MIN
                    && stage.historyStart() != Stage.NEXT_SWITCH
                    && spec.formerWindows().stream()
                            .filter(former -> former.window().outputTopic().equals(window.outputTopic()))
                            .allMatch(former -> former.endMs() < windowEnd
                                    || former.window().sharesStateWith(window));
            return stage.replaceLookupWindowEnd(hasWindow ? windowEnd : null);
        });
    }

    /** Whether {@code window} may have a {@link Stage#lookupWindowEnd}. That requires cluster version 8. */
    public boolean needsLookupWindow(JobSpec.Window window) {
        return window.slideMs() > MAX_LOOKUP_PAUSE_MS
                && spec.source().mode() != JobSpec.Mode.BACKFILL
                && spec.source().decoding().rules().version8FromMs() != null;
    }
}
