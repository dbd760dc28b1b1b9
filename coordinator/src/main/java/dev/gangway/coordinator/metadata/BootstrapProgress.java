package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far the bootstraps of a job have computed its stages. */
public final class BootstrapProgress {
    private BootstrapProgress() {}

    /** The one of {@code bootstraps} that computes {@code stage}. A stage that is added during a bootstrap waits for the next one. */
    public static @Nullable Job findBootstrap(List<Job> bootstraps, JobDefinition.Stage stage) {
        return bootstraps.stream()
                .filter(bootstrap -> bootstrap.definition().findStage(stage.stageId()) != null)
                .findFirst()
                .orElse(null);
    }

    /** The watermark up to which {@code bootstraps} have committed the rows of {@code stage}, or {@link Watermarks#MIN}. */
    public static long findBootstrappedWatermark(List<Job> bootstraps, JobDefinition.Stage stage) {
        Job bootstrap = findBootstrap(bootstraps, stage);
        return bootstrap != null ? bootstrap.findEmittedWatermark() : Watermarks.MIN;
    }

    /** Returns at most {@code watermark}, and less if a stage that {@code bootstraps} or later ones compute lacks rows up to it. */
    public static long limitToBootstrappedRows(Job job, long watermark, List<Job> bootstraps) {
        long limit = watermark;
        for (JobDefinition version : List.of(job.definition(), job.findRunningDefinition())) {
            for (JobDefinition.Stage stage : version.listBootstrappingStages()) {
                long startMs = version.findWindow(stage.stageId()).findRowTime(stage.historyStart());
                limit = Math.min(limit, Math.max(startMs, findBootstrappedWatermark(bootstraps, stage)));
            }
        }
        return limit;
    }

    /** A bootstrap stops at the first end of a former stage that still writes rows; {@link Watermarks#MAX} without one, and for any other job. */
    public static long findEndWatermark(Job job) {
        JobDefinition definition = job.definition();
        return definition.parentId() == 0
                ? Watermarks.MAX
                : definition.stages().stream()
                        .filter(stage -> !stage.isRetired())
                        .flatMap(stage -> Stream.ofNullable(job.spec().findStageEnd(stage.stageId())))
                        .mapToLong(FormerWindow::endMs)
                        .reduce(Watermarks.MAX, Math::min);
    }
}
