package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.JobDefinition.Stage;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains {@link Stage#lookupWindowEnd}. A lookup reads the last window that has ended, and the definition of that window's row
 * answers it. So a replaced stage keeps its state until the first window of its replacement ends.
 */
public final class LookupWindows {
    private static final String RECLAIM_REASON = "dropping the state of a replaced stage to free memory";

    private LookupWindows() {}

    /** Whether {@code stage} is retired, and still answers lookups. */
    public static boolean keepsState(Stage stage) {
        return stage.isRetired() && stage.lookupWindowEnd() != null;
    }

    /** The retired stage that answers the lookups of {@code topic}, if there is one. */
    public static @Nullable Stage findFormerStage(JobDefinition definition, String topic) {
        return definition.stages().stream()
                .filter(stage -> keepsState(stage)
                        && definition.findWindow(stage.stageId()).outputTopic().equals(topic))
                .reduce((first, second) -> second)
                .orElse(null);
    }

    /** Removes the lookup window of {@code stage} if it starts before {@code completeFromMs}. */
    static Stage limitToInput(JobDefinition definition, Stage stage, long completeFromMs) {
        Long windowEnd = stage.lookupWindowEnd();
        return windowEnd != null
                        && windowEnd - definition.findWindow(stage.stageId()).computeHistoryMs() < completeFromMs
                ? stage.replaceLookupWindowEnd(null)
                : stage;
    }

    /** Returns {@code next}, in which each stage that the switch of {@code job} has replaced keeps the window that it answers for. */
    static JobDefinition keepReplacedStates(Metadata metadata, Job job, JobDefinition next) {
        JobDefinition running = job.findRunningDefinition();
        return next.replaceStages(stage -> {
            Stage old = running.findStage(stage.stageId());
            FormerWindow end = next.spec().findStageEnd(stage.stageId());
            if (!metadata.servesLookups() || old == null || end == null || old.isRetired() || old.bootstrapping()) {
                return stage;
            }
            JobSpec.Window window = end.window();
            long windowEnd = Watermarks.roundDown(end.endMs(), window.slideMs());
            boolean hasWindow = windowEnd > window.findRowTime(old.historyStart())
                    || Long.valueOf(windowEnd).equals(old.lookupWindowEnd());
            return hasWindow && next.needsLookupWindow(window) && next.spec().findWindow(window.outputTopic()) != null
                    ? stage.replaceLookupWindowEnd(windowEnd)
                    : stage;
        });
    }

    /** The retired stages whose state no lookup needs any more. A failure ends them all. */
    public static List<Stage> listExpiredStages(Job job, List<Job> bootstraps) {
        boolean hasFailed =
                Stream.concat(Stream.of(job), bootstraps.stream()).anyMatch(other -> other.state() == JobState.FAILED);
        return job.definition().stages().stream()
                .filter(stage -> {
                    Long windowEnd = stage.lookupWindowEnd();
                    if (windowEnd == null || !stage.isRetired()) {
                        return false;
                    }
                    JobSpec.Window window = job.definition().findWindow(stage.stageId());
                    return hasFailed
                            || job.spec().findWindow(window.outputTopic()) == null
                            || job.findCommittedEpoch().watermark() >= windowEnd + window.slideMs();
                })
                .toList();
    }

    /** The jobs that keep state only for lookups on the worker {@code nodeId}, or on any worker if that is null. */
    public static List<Job> listJobsWithKeptState(Metadata metadata, @Nullable String nodeId) {
        return metadata.getJobs().stream()
                .filter(job -> job.findRunningDefinition().stages().stream().anyMatch(LookupWindows::keepsState))
                .filter(job -> metadata.listCopies(job).stream()
                        .flatMap(copy -> Stream.ofNullable(copy.findActiveGroup()))
                        .anyMatch(group ->
                                nodeId == null || group.countTasksByWorker().containsKey(nodeId)))
                .toList();
    }

    /**
     * Drops the state that {@code jobs} keep for lookups, also during a switch, and restarts them and {@code failedJob}, which has
     * exceeded the memory limit.
     */
    public static void reclaimMemory(Transaction transaction, List<Job> jobs, Job failedJob, long timeMs) {
        for (Job job : jobs) {
            transaction.addChange(new Change.DefineJob(job.id(), removeKeptStates(job.definition()), timeMs));
            Fence.Switch pending = job.fence().pendingSwitch();
            if (pending != null) {
                transaction.addChange(new Change.UpdateFence(
                        job.id(),
                        job.fence().endWatermark(),
                        pending.replaceDefinition(removeKeptStates(pending.definition()))));
            }
            if (job.id() != failedJob.firstCopyId()) {
                JobSwitches.restartCopies(transaction, job, RECLAIM_REASON);
            }
        }
        JobSwitches.restartCopies(transaction, failedJob, RECLAIM_REASON);
    }

    private static JobDefinition removeKeptStates(JobDefinition definition) {
        return definition.replaceStages(stage -> keepsState(stage) ? stage.replaceLookupWindowEnd(null) : stage);
    }

    /** Drops the state of {@code expiredStages}. No row changes, so the attempts that restart need no fence. */
    public static void releaseStates(Transaction transaction, Job job, List<Stage> expiredStages, long timeMs) {
        transaction.addChange(new Change.DefineJob(
                job.id(),
                job.definition()
                        .replaceStages(
                                stage -> expiredStages.contains(stage) ? stage.replaceLookupWindowEnd(null) : stage),
                timeMs));
        // One restart serves both steps.
        FormerStages.deleteObsoleteStages(transaction, transaction.getMetadata().getJob(job.id()), timeMs);
        JobSwitches.restartCopies(transaction, job, "releasing a former stage");
        StageBootstraps.updateBootstraps(transaction, job, timeMs);
    }
}
