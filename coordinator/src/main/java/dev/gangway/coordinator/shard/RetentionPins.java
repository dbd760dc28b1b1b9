package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Computes what a job still needs of its input and its changelogs. */
public final class RetentionPins {
    /** Lets a reader that began at a slightly older commit finish. */
    static final long CHANGELOG_SLACK_MS = 5_000;

    private RetentionPins() {}

    /** A restore or preload of {@code job} may start from any watermark of at least {@code restoreWatermark}. An
     * added stage pins all retained input until a bootstrap computes it, and so does a job or bootstrap that may have to read it again. */
    public static List<RetentionPin> computePins(Metadata metadata, Job job, long restoreWatermark) {
        if (job.state().hasEnded()) {
            return List.of();
        }
        List<Job> bootstraps = metadata.listBootstraps(job);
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
            copyCommittedOffsets(job, offsets);
        }
        boolean running =
                metadata.getClusterVersion() >= VersionRange.VERSION_8 && metadata.findActiveCopy(job) != null;
        long[] unprocessedOffsets =
                metadata.getClusterVersion() >= VersionRange.VERSION_8 ? findUnprocessedOffsets(job, running) : offsets;
        List<RetentionPin> pins = new ArrayList<>();
        pins.add(new RetentionPin(
                name,
                job.definition().inputTopicId(),
                offsets,
                Watermarks.MIN,
                Long.MAX_VALUE,
                null,
                running,
                Arrays.equals(unprocessedOffsets, offsets) ? null : unprocessedOffsets));
        for (JobDefinition.Stage stage : job.listAllStages()) {
            long afterTimestampMs = findPinnedTimestampMs(job, job.spec(), stage, restoreWatermark);
            long obsoleteThroughMs = findObsoleteThroughMs(metadata, job, stage, restoreWatermark);
            pins.add(new RetentionPin(
                    name,
                    stage.changelogTopicId(),
                    new long[0],
                    afterTimestampMs,
                    restoreWatermark,
                    obsoleteThroughMs > afterTimestampMs ? obsoleteThroughMs : null,
                    running,
                    null));
        }
        return pins;
    }

    /**
     * See {@link RetentionPin#unprocessedOffsets}. They must advance without the watermark's passing a start or a switch, since a
     * refusal for their space holds the watermark.
     */
    private static long[] findUnprocessedOffsets(Job job, boolean running) {
        long[] offsets = new long[job.definition().inputPartitionCount()];
        boolean precedesStart =
                job.findCommittedEpoch().watermark() < job.definition().startMs();
        // A read-back writes no rows. A job without tasks keeps its claim, since new input accumulates behind it.
        if (precedesStart && (running || job.definition().parentId() != 0)) {
            Arrays.fill(offsets, Long.MAX_VALUE);
        } else {
            copyCommittedOffsets(job, offsets);
        }
        return offsets;
    }

    private static void copyCommittedOffsets(Job job, long[] offsets) {
        job.findCommittedEpoch()
                .checkpoints()
                .forEach(checkpoint -> offsets[checkpoint.partition()] = checkpoint.offset());
    }

    /**
     * The changelog of {@code stage} is needed above this timestamp under the {@code settings}. Those of the job have the running
     * definition's values too, until a pending switch.
     */
    private static long findPinnedTimestampMs(Job job, JobSpec settings, JobDefinition.Stage stage, long watermark) {
        if (stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID) {
            return settings.buildRetention().subtractFrom(watermark) - CHANGELOG_SLACK_MS;
        }
        JobDefinition definition =
                job.definition().findStage(stage.stageId()) != null ? job.definition() : job.findRunningDefinition();
        JobSpec.Window window = definition.findWindow(stage.stageId());
        // The oldest window that a correction or a lookup needs.
        long windowEnd = Math.min(
                settings.findCorrectableMs(window, watermark),
                watermark - Math.floorMod(watermark, window.slideMs()) - window.computeMaxSnapshotAgeMs());
        return windowEnd - stage.historyMs() - CHANGELOG_SLACK_MS;
    }

    /** See {@link RetentionPin#obsoleteThroughMs}. It is {@link Long#MIN_VALUE} for a job that makes no progress by itself. */
    private static long findObsoleteThroughMs(Metadata metadata, Job job, JobDefinition.Stage stage, long watermark) {
        long parentId = job.definition().parentId();
        Job parent = parentId == 0 ? job : metadata.getJob(parentId);
        JobSpec.Source source = job.spec().source();
        if (metadata.getClusterVersion() < VersionRange.VERSION_8 || metadata.findActiveCopy(parent) == null) {
            return Long.MIN_VALUE;
        } else if (stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                ? parentId != 0
                        && job.definition().stages().stream()
                                .allMatch(other -> other.equals(stage) || isEnding(metadata, parent, other.stageId()))
                : isEnding(metadata, parent, stage.stageId())) {
            return Watermarks.MAX;
        }
        // The former values of a continued backfill are no update, and may last for as long as its largest window.
        UpdateHistory updates = source.decoding().updates();
        if (updates.liveFromMs() != null && watermark <= updates.liveFromMs()) {
            return Long.MIN_VALUE;
        }
        Corrections corrections = job.spec().corrections();
        JobSpec currentSettings = job.spec()
                .replaceUpdates(updates.replaceFormerValues(List.of(), List.of()))
                .replaceCorrections(corrections == null ? null : corrections.replaceFormerMaxLateness(List.of()));
        return findPinnedTimestampMs(job, currentSettings, stage, watermark);
    }

    /** Whether the changelog of the window stage will be deleted, and needs no further read-back before that. */
    private static boolean isEnding(Metadata metadata, Job parent, int stageId) {
        JobDefinition.Stage current = parent.definition().findStage(stageId);
        JobDefinition definition = current != null ? parent.definition() : parent.findRunningDefinition();
        JobDefinition.Stage stage = definition.findStage(stageId);
        if (stage == null || stage.isRetired()) {
            return true;
        } else if (!stage.bootstrapping()) {
            return current == null;
        }
        // The next bootstrap replaces the changelog of a deleted one.
        Job bootstrap = BootstrapProgress.findBootstrap(metadata.listBootstraps(parent), stage);
        return bootstrap == null
                || (bootstrap.state() == JobState.FAILED
                        && parent.spec()
                                        .findWindow(
                                                definition.findWindow(stageId).outputTopic())
                                == null);
    }
}
