package dev.gangway.operators.plan;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.deduplicate.DeduplicateEdge;
import dev.gangway.operators.deduplicate.DeduplicateStage;
import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventRouter;
import dev.gangway.operators.exception.ExceptionStage;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.window.WindowEdges;
import dev.gangway.operators.window.WindowStage;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The topology of a job: its keyed stages, the edges between them, and the shuffle rounds that carry those. This is the
 * only class that knows how the stages of a {@link JobSpec} connect.
 *
 * <p>The source sends into round 0. A stage sends to the stages of the next round through the shuffle. It may also send
 * to its own key group of a later stage of its round, which has the same owner.
 */
public final class JobPlan {
    private final JobSpec job;
    private final List<JobSpec.Window> runningWindows;
    private final List<List<Stage>> rounds;

    private JobPlan(JobSpec job, List<JobSpec.Window> runningWindows, List<List<Stage>> rounds) {
        this.runningWindows = runningWindows;
        this.job = job;
        this.rounds = rounds;
    }

    public static JobPlan compileJob(JobSpec job) {
        return compileJob(job, job.windows());
    }

    /** A window of {@code job} that is not in {@code runningWindows} has no stage, but has its exception rows. */
    public static JobPlan compileJob(JobSpec job, List<JobSpec.Window> runningWindows) {
        List<Stage> windows = runningWindows.stream()
                .<Stage>map(window -> new WindowStage(job, window))
                .toList();
        Stage exceptions = new ExceptionStage();
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        if (deduplicate == null) {
            return new JobPlan(
                    job,
                    runningWindows,
                    List.of(Stream.concat(windows.stream(), Stream.of(exceptions))
                            .toList()));
        }
        List<Stage> firstRound = List.of(
                new DeduplicateStage(deduplicate, context -> new WindowEdges(job, runningWindows, context)),
                exceptions);
        return new JobPlan(job, runningWindows, windows.isEmpty() ? List.of(firstRound) : List.of(firstRound, windows));
    }

    public int getKeyGroupCount() {
        return job.maxParallelism();
    }

    /** For each shuffle round, the stages that receive its records, in the order in which they advance. */
    public List<List<Stage>> getRounds() {
        return rounds;
    }

    /** All stages, each after those that send to it. */
    public List<Stage> listStages() {
        return rounds.stream().flatMap(List::stream).toList();
    }

    public Stage findStage(int stageId) {
        return listStages().stream()
                .filter(stage -> stage.getStageId() == stageId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("job=" + job.name() + " has no stageId=" + stageId));
    }

    /** Returns the outgoing edges of one member's source. {@code router} sends into round 0. */
    public EventRouter createSourceEdges(RecordRouter router) {
        EventEdge edge = job.deduplicate() == null
                ? new WindowEdges(job, runningWindows, new OperatorContext(router, new StepCounts(), true))
                : new DeduplicateEdge(job.maxParallelism(), router);
        return new EventRouter(job, WindowEdges.createProjections(job), edge, router);
    }
}
