package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;

/** Computes what a job still needs of its input and its changelogs. */
public final class RetentionPins {
    /** Lets a reader that began at a slightly older commit finish. */
    static final long CHANGELOG_SLACK_MS = 5_000;

    private RetentionPins() {}

    /** A restore or preload of {@code job} may start from any watermark of at least {@code restoreWatermark}. An
     * added stage pins all retained input until one of {@code bootstraps} computes it, and so does a job or bootstrap that may have to read it again. */
    public static List<RetentionPin> computePins(Job job, List<Job> bootstraps, long restoreWatermark) {
        if (job.state().hasEnded()) {
            return List.of();
        }
        String name = job.spec().name();
        long[] offsets = new long[job.definition().inputPartitionCount()];
        // A job with a future start needs no input before its read-back begins.
        boolean mayReadAgain = job.checksStart()
                && (job.definition().parentId() != 0
                        || job.findCommittedEpoch().watermark()
                                >= job.definition().findReadFromMs());
        if (!mayReadAgain
                && job.listAllStages().stream()
                        .filter(JobDefinition.Stage::bootstrapping)
                        .allMatch(stage -> job.definition().parentId() != 0
                                || BootstrapProgress.findBootstrap(bootstraps, stage) != null)) {
            job.findCommittedEpoch()
                    .checkpoints()
                    .forEach(checkpoint -> offsets[checkpoint.partition()] = checkpoint.offset());
        }
        List<RetentionPin> pins = new ArrayList<>();
        pins.add(new RetentionPin(name, job.definition().inputTopicId(), offsets, Watermarks.MIN));
        for (JobDefinition.Stage stage : job.listAllStages()) {
            long historyStart = stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                    ? job.spec().buildRetention().subtractFrom(restoreWatermark)
                    : findOldestWindowEnd(job, stage, restoreWatermark) - stage.historyMs();
            long afterTimestampMs = historyStart - CHANGELOG_SLACK_MS;
            pins.add(new RetentionPin(name, stage.changelogTopicId(), new long[0], afterTimestampMs, restoreWatermark));
        }
        return pins;
    }

    /** The end of the oldest window that a correction or a lookup needs. Until a pending switch, the job's definition has the running one's {@code max_lateness} too. */
    private static long findOldestWindowEnd(Job job, JobDefinition.Stage stage, long watermark) {
        JobDefinition definition =
                job.definition().findStage(stage.stageId()) != null ? job.definition() : job.findRunningDefinition();
        JobSpec.Window window = definition.findWindow(stage.stageId());
        return Math.min(
                job.spec().findCorrectableMs(window, watermark),
                watermark - Math.floorMod(watermark, window.slideMs()) - window.computeMaxSnapshotAgeMs());
    }
}
