package dev.gangway.coordinator.lifecycle;

import static dev.gangway.coordinator.metadata.JobDefinition.MAX_FORMER_WINDOW_COUNT;
import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.JobDefinition.Stage;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds the changes by which a definition of a window stage ends. Each definition is immutable, and defines a range of window
 * ends. A stage whose last definition has ended is a <b>former stage</b>:
 *
 * <ol>
 *   <li>It writes its rows up to that end. Only one in a bootstrap has any left after the switch.
 *   <li>It is <b>retired</b>: it drops its state, unless that has one of the {@link LookupWindows}, and leaves its topic to the next stage.
 *       It still writes corrections.
 *   <li>It is deleted when no late record can change its rows any more.
 * </ol>
 */
public final class FormerStages {
    private FormerStages() {}

    /** The definition of {@code job}, in which the running definitions that it lacks end at {@code watermark}. */
    public static JobDefinition endDefinitions(Job job, List<Job> bootstraps, long watermark) {
        JobDefinition running = job.findRunningDefinition();
        JobDefinition next = job.definition();
        List<FormerWindow> formerWindows = new ArrayList<>(next.spec().formerWindows());
        List<Stage> stages = new ArrayList<>(next.stages());
        for (JobSpec.Window window : running.spec().windows()) {
            Stage stage = requireNonNull(running.findStage(window.stageId()));
            JobSpec.Window update = next.spec().findWindow(window.stageId());
            if (update == null && isReplacedWithoutRows(job, bootstraps, stage, window)) {
                formerWindows.removeAll(next.spec().listFormerWindows(stage.stageId()));
            } else if (!window.equals(update)) {
                // A job that has started again has the rows up to its start.
                long endMs = stage.bootstrapping() ? watermark : Math.max(watermark, running.startMs());
                long startMs = formerWindows.stream()
                        .filter(former -> former.window().outputTopic().equals(window.outputTopic()))
                        .mapToLong(FormerWindow::endMs)
                        .reduce(running.findRowsStartMs(stage), Math::max);
                formerWindows.add(new FormerWindow(window, startMs, endMs, update == null));
                if (update == null) {
                    stages.add(stage);
                }
            }
        }
        return next.replaceStageLists(
                next.spec().replaceFormerWindows(List.copyOf(formerWindows)),
                List.copyOf(stages),
                next.removedStages());
    }

    /**
     * The definition of {@code job} for a successor that starts at {@code startMs}. Each former stage is retired. One that another
     * has replaced ends there at the latest, and the last one of a removed topic keeps its end. The result has those whose rows the
     * successor writes or a late record from then on can correct, also if {@code job} has released them.
     *
     * @param topicExists whether a topic of the given name exists
     */
    public static JobDefinition retireForSuccessor(
            Job job, List<Job> bootstraps, long watermark, long startMs, Predicate<String> topicExists) {
        JobDefinition ended = endDefinitions(job, bootstraps, watermark);
        List<FormerWindow> formerWindows = new ArrayList<>();
        for (FormerWindow former : ended.spec().formerWindows()) {
            JobSpec.Window window = former.window();
            if (job.spec().findWindow(window.stageId()) != null
                    || (topicExists.test(window.outputTopic())
                            && canComputeRemovedStage(ended.spec(), window.stageId(), startMs))) {
                // The stage also takes over the range of those that it has replaced.
                boolean isFirst =
                        ended.spec().listFormerWindows(window.stageId()).indexOf(former) == 0;
                formerWindows.add(isFirst ? former.replaceStart(Math.min(former.startMs(), startMs)) : former);
            } else {
                formerWindows.add(former.limitEnd(startMs));
            }
        }
        JobDefinition retired = retireStages(
                ended.replaceSpec(ended.spec().replaceFormerWindows(List.copyOf(formerWindows))), stage -> true);
        List<Stage> stages = new ArrayList<>(retired.stages());
        for (FormerWindow former : formerWindows) {
            JobSpec.Window window = former.window();
            if (former.endsStage()
                    && retired.findStage(window.stageId()) == null
                    && retired.spec().findUndeclaredField(window) == null) {
                long firstRowMs = retired.spec()
                        .listFormerWindows(window.stageId())
                        .get(0)
                        .startMs();
                stages.add(new Stage(
                        window.stageId(),
                        Deployment.NO_TOPIC,
                        Deployment.NO_TOPIC,
                        window.findWindowStart(firstRowMs),
                        window.computeHistoryMs(),
                        false));
            }
        }
        stages.removeIf(stage -> retired.isFormerStage(stage)
                && findEndMs(retired, stage) <= startMs
                && !(definesRows(retired, stage)
                        && retired.spec().findCorrectableMs(retired.findWindow(stage.stageId()), startMs)
                                < findEndMs(retired, stage)));
        return retired.replaceStageLists(retired.spec(), List.copyOf(stages), List.of());
    }

    /** Whether the former stage is the last one of a removed topic, and a bootstrap can write its rows from {@code startMs} on. */
    private static boolean canComputeRemovedStage(JobSpec spec, int stageId, long startMs) {
        FormerWindow end = spec.findStageEnd(stageId);
        return end != null
                && listRemovals(spec, startMs).contains(end)
                && end.endMs() < Watermarks.MAX
                && spec.findUndeclaredField(end.window()) == null;
    }

    /** The last definition of each topic that an update has removed after {@code timeMs}. */
    public static List<FormerWindow> listRemovals(JobSpec spec, long timeMs) {
        Map<String, FormerWindow> lastDefinitions = new TreeMap<>();
        spec.formerWindows()
                .forEach(former -> lastDefinitions.put(former.window().outputTopic(), former));
        return lastDefinitions.values().stream()
                .filter(former -> former.endMs() > timeMs
                        && spec.findWindow(former.window().outputTopic()) == null)
                .toList();
    }

    /**
     * The end of the rows that a successor of {@code predecessor} cannot correct from {@code startMs} on, because their definition is no
     * longer stored or reads a field that the schema has lost; or {@link Watermarks#MIN}.
     */
    public static long findUndefinedRowsEndMs(JobSpec predecessor, long startMs) {
        List<FormerWindow> formerWindows = predecessor.formerWindows();
        // Every definition that was removed from the list has ended before the 64th newest.
        return Stream.concat(
                        formerWindows.size() < MAX_FORMER_WINDOW_COUNT
                                ? Stream.empty()
                                : Stream.of(formerWindows.get(formerWindows.size() - MAX_FORMER_WINDOW_COUNT)),
                        formerWindows.stream()
                                .filter(former -> predecessor.findUndeclaredField(former.window()) != null))
                .map(former -> former.limitEnd(startMs))
                .filter(former -> predecessor.findCorrectableMs(former.window(), startMs) < former.endMs())
                .mapToLong(FormerWindow::endMs)
                .reduce(Watermarks.MIN, Math::max);
    }

    private static boolean definesRows(JobDefinition definition, Stage former) {
        return definition.findWindow(former.stageId()).findRowTime(former.correctionsStart())
                < findEndMs(definition, former);
    }

    /** The next stage of the topic then writes its range. */
    private static boolean isReplacedWithoutRows(Job job, List<Job> bootstraps, Stage stage, JobSpec.Window window) {
        return stage.bootstrapping()
                && BootstrapProgress.findBootstrap(bootstraps, stage) == null
                && !mayHaveFormerRows(job.definition(), stage)
                && job.spec().findWindow(window.outputTopic()) != null;
    }

    /** Whether a rebuild may have deleted a bootstrap that had written rows of {@code stage}. Only cluster version 8 records that. */
    private static boolean mayHaveFormerRows(JobDefinition definition, Stage stage) {
        return stage.formerRows() != null
                || (definition.rebuilt()
                        && definition.spec().source().decoding().rules().version8FromMs() == null);
    }

    /**
     * Records which bootstrapping stages of {@code definition} may have rows from {@code deletedBootstraps} or from earlier ones.
     * Requires cluster version 8.
     */
    public static JobDefinition recordBootstrappedRows(JobDefinition definition, List<Job> deletedBootstraps) {
        return definition.replaceStages(stage -> {
            Job bootstrap = BootstrapProgress.findBootstrap(deletedBootstraps, stage);
            boolean mayHaveRows = bootstrap != null && StageBootstraps.mayHaveRows(bootstrap);
            return stage.bootstrapping()
                            && !awaitsFormerStage(definition, stage)
                            && (mayHaveRows || mayHaveFormerRows(definition, stage))
                    ? stage.replaceFormerRows(
                            new JobDefinition.FormerRows(definition.findRowsStartMs(stage), Watermarks.MIN))
                    : stage;
        });
    }

    /** Returns {@code started}, whose former definitions begin no earlier than their stages if those start later than in {@code old}. */
    static JobDefinition recordLateStarts(JobDefinition old, JobDefinition started) {
        return started.replaceSpec(started.spec()
                .replaceFormerWindows(started.spec().formerWindows().stream()
                        .map(former -> {
                            Stage stage = started.findStage(former.window().stageId());
                            return stage != null
                                            && stage.historyStart()
                                                    > requireNonNull(old.findStage(stage.stageId()))
                                                            .historyStart()
                                    ? former.replaceStart(Math.max(former.startMs(), started.findRowsStartMs(stage)))
                                    : former;
                        })
                        .toList()));
    }

    /** Whether an earlier stage of the same topic has rows left to write. */
    static boolean awaitsFormerStage(JobDefinition definition, Stage stage) {
        return definition.stages().stream()
                .anyMatch(other -> hasPendingRows(definition, other)
                        && other.outputTopicId() == stage.outputTopicId()
                        && other.stageId() < stage.stageId());
    }

    /** Whether the pending switch ends a stage that answers lookups. */
    public static boolean endsRunningStage(Job job) {
        return job.findRunningDefinition().listCurrentStages().stream()
                .anyMatch(stage -> !stage.bootstrapping() && job.definition().findStage(stage.stageId()) == null);
    }

    /** Whether {@code stage} is a former one that may have rows left to write. */
    public static boolean hasPendingRows(JobDefinition definition, Stage stage) {
        return definition.isFormerStage(stage) && !stage.isRetired();
    }

    /** The ids of the stages that an update of {@code job} has removed, and whose last rows {@code bootstrap} has yet to write. */
    public static List<Integer> listUnfinishedRemovals(Job job, Job bootstrap) {
        return bootstrap.spec().windows().stream()
                .filter(window -> job.spec().findWindow(window.outputTopic()) == null
                        && !requireNonNull(bootstrap.definition().findStage(window.stageId()))
                                .isRetired())
                .map(JobSpec.Window::stageId)
                .toList();
    }

    /** Retires the former stages that {@code hasAllRows}. What follows one in its topic starts at its end. */
    static JobDefinition retireStages(JobDefinition old, Predicate<Stage> hasAllRows) {
        JobDefinition definition = old;
        for (Stage former : old.stages()) {
            if (hasPendingRows(old, former) && hasAllRows.test(former)) {
                definition = retireStage(definition, former);
            }
        }
        return definition;
    }

    private static JobDefinition retireStage(JobDefinition definition, Stage former) {
        long endMs = findEndMs(definition, former);
        UnaryOperator<Stage> replacement = stage -> {
            if (stage.stageId() == former.stageId()) {
                return stage.replaceTopics(Deployment.NO_TOPIC, stage.changelogTopicId())
                        .replaceLookupWindowEnd(null);
            }
            return stage.outputTopicId() == former.outputTopicId() && stage.stageId() > former.stageId()
                    ? stage.limitStart(definition.findWindow(stage.stageId()).findWindowStart(endMs))
                    : stage;
        };
        return definition.replaceStageLists(
                definition.spec(),
                definition.stages().stream().map(replacement).toList(),
                definition.removedStages().stream()
                        .map(removed -> removed.outputTopicId() == former.outputTopicId()
                                ? removed.replaceHistoryStart(Math.max(
                                        removed.historyStart(), removed.window().findWindowStart(endMs)))
                                : removed)
                        .toList());
    }

    /** Retires the stages with which {@code bootstrap} has reached its end watermark, and lets it continue. */
    public static void retireBootstrappedStages(Transaction transaction, Job parent, Job bootstrap, long timeMs) {
        JobDefinition definition = retireStages(
                parent.definition(),
                stage -> bootstrap.definition().findStage(stage.stageId()) != null
                        && findEndMs(parent.definition(), stage) <= bootstrap.findRowWatermark());
        transaction.addChange(new Change.DefineJob(parent.id(), definition, timeMs));
        StageBootstraps.updateBootstraps(transaction, parent, timeMs);
    }

    /**
     * The former stages that will write nothing more. Removing a stage is the remedy for a failed bootstrap, so such a stage
     * ends where it has failed. One that is replaced waits, since its partitions would switch at different times.
     * A backfill keeps its former stages for the live job that may continue it.
     */
    public static List<Stage> listObsoleteStages(Job job, List<Job> bootstraps) {
        JobDefinition definition = job.definition();
        return definition.stages().stream()
                .filter(stage -> definition.isFormerStage(stage) && !LookupWindows.keepsState(stage))
                .filter(stage -> {
                    JobSpec.Window window = definition.findWindow(stage.stageId());
                    Job bootstrap = BootstrapProgress.findBootstrap(bootstraps, stage);
                    long watermark = stage.bootstrapping()
                            ? BootstrapProgress.findBootstrappedWatermark(bootstraps, stage)
                            : job.findEmittedWatermark();
                    long endMs = findEndMs(definition, stage);
                    return !definesRows(definition, stage)
                            || (bootstrap != null
                                    && bootstrap.state() == JobState.FAILED
                                    && job.spec().findWindow(window.outputTopic()) == null)
                            || (stage.isRetired() && !mayBeCorrected(job.spec(), window, endMs, watermark));
                })
                .toList();
    }

    private static boolean mayBeCorrected(JobSpec spec, JobSpec.Window window, long endMs, long watermark) {
        return spec.source().mode() == JobSpec.Mode.BACKFILL || spec.findCorrectableMs(window, watermark) < endMs;
    }

    /** Deletes the {@link #listObsoleteStages}. The caller restarts the attempts that run one, and updates the bootstraps. */
    static void deleteObsoleteStages(Transaction transaction, Job job, long timeMs) {
        List<Job> bootstraps = transaction.getMetadata().listBootstraps(job);
        List<Stage> obsoleteStages = listObsoleteStages(job, bootstraps);
        obsoleteStages.forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
        // The record of a removed topic keeps its start, since rows may be missing from there on.
        JobDefinition old = retireStages(job.definition(), obsoleteStages::contains);
        List<FormerWindow> formerWindows = new ArrayList<>(old.spec().formerWindows());
        List<Stage> stages = old.stages().stream()
                .filter(stage -> obsoleteStages.stream().noneMatch(other -> other.stageId() == stage.stageId()))
                .toList();
        long watermark = transaction.getMetadata().findCompleteWatermark(job);
        formerWindows
                .subList(0, Math.max(0, formerWindows.size() - MAX_FORMER_WINDOW_COUNT))
                .removeIf(former -> former.endsStage()
                        ? !RowSchemas.fixesFieldTypes(old.spec(), former)
                                && stages.stream()
                                        .noneMatch(stage -> stage.stageId()
                                                == former.window().stageId())
                        : !mayBeCorrected(old.spec(), former.window(), former.endMs(), watermark));
        transaction.addChange(new Change.DefineJob(
                job.id(),
                old.replaceStageLists(
                        old.spec().replaceFormerWindows(List.copyOf(formerWindows)),
                        stages,
                        job.definition().removedStages()),
                timeMs));
    }

    /** Deletes the {@link #listObsoleteStages} outside a switch. No row changes, so the attempts that restart need no fence. */
    public static void releaseStages(Transaction transaction, Job job, long timeMs) {
        boolean runsStage = listObsoleteStages(job, transaction.getMetadata().listBootstraps(job)).stream()
                .anyMatch(stage -> !stage.bootstrapping());
        deleteObsoleteStages(transaction, job, timeMs);
        if (runsStage) {
            JobSwitches.restartCopies(transaction, job, "releasing a former stage");
        }
        StageBootstraps.updateBootstraps(transaction, job, timeMs);
    }

    private static long findEndMs(JobDefinition definition, Stage former) {
        return requireNonNull(definition.spec().findStageEnd(former.stageId())).endMs();
    }
}
