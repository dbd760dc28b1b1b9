package dev.gangway.protocol.admin;

import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.job.WatermarkJump;
import dev.gangway.protocol.log.WatermarkHold;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One job. With two copies, {@code state}, {@code parallelism}, {@code stages} and {@code metrics} are those of a copy that
 * delivers the rows. The tasks, workers and restarts are those of both.
 *
 * @param reason why the job is in {@code state}; empty if it runs at its full parallelism
 * @param attempt 1 for the job's first task group, and one more for each restart
 * @param committedWatermark every row up to it is visible; {@code Watermarks.MIN} before the first commit
 * @param runningTasks 0 unless the whole group has been started
 * @param parallelism of the current group; 0 if there is none
 * @param startMs the effective time of the first rows, if {@code start_from} sets one
 * @param coverage the outputs whose rows are, or will be, missing or incomplete
 * @param corrections null for a job without a corrections topic
 * @param recentRestarts oldest first
 * @param incidents the job's delays, and the cluster's incidents since its submission
 * @param totals of the job's whole life, up to its committed watermark
 * @param absentFields the input fields that the job reads, and in which no record has had a value
 * @param metrics null unless the job has tasks
 * @param copies as many as {@code replicas}
 * @param predecessor how this job replaced another
 * @param successor how another job replaced this one
 * @param warnings what is wrong with the job besides a delay of its rows; the text before the first semicolon is a summary
 * @param correctionCount corrections written in the current attempt; null unless every member reports it
 * @param backfillRatio the last known {@link JobMetrics#backfillRatio} of an unfinished backfill, also while it has no tasks
 */
public record JobStatus(
        String name,
        Timeliness timeliness,
        JobState state,
        String reason,
        long attempt,
        long committedEpoch,
        long committedWatermark,
        int runningTasks,
        int parallelism,
        int requestedParallelism,
        int minParallelism,
        int maxParallelism,
        long submittedAtMs,
        @Nullable Long startMs,
        List<Coverage> coverage,
        History history,
        String inputTopic,
        List<Stage> stages,
        @Nullable Corrections corrections,
        List<String> workers,
        long restartCount,
        List<Restart> recentRestarts,
        List<Incident> incidents,
        RecordCounts totals,
        List<String> absentFields,
        @Nullable WatermarkHolder watermarkHolder,
        @Nullable JobMetrics metrics,
        List<Copy> copies,
        @Nullable Succession predecessor,
        @Nullable Succession successor,
        List<String> warnings,
        @Nullable Long correctionCount,
        @Nullable Double backfillRatio) {
    /** A coordinator of release 0.6.0 omits {@code warnings}. */
    public JobStatus {
        warnings = Objects.requireNonNullElse(warnings, List.of());
    }

    /**
     * One copy of the task group.
     *
     * @param current whether it runs, and is not behind the other copy
     * @param emittedWatermark every row up to it is known to this copy as durable
     * @param runningTasks 0 or {@code slotCount}
     */
    public record Copy(
            int index,
            JobState state,
            String reason,
            boolean current,
            long emittedWatermark,
            int slotCount,
            int runningTasks,
            int parallelism,
            List<String> workers,
            long restartCount) {}

    /**
     * What determines the rows besides the current job file.
     *
     * @param maxOutOfOrderness its values before updates, by append time
     * @param retention likewise, by effective time
     * @param liveFromMs where the rows of the backfill end that the job continues
     * @param readsOutput whether another job writes the input
     * @param rowsAfterMs by output topic: its current definition applies to the rows after this {@code window_end}
     * @param schema the Avro schema that the job reads, which may be its topic's; null for JSON
     * @param formerWindows the definitions of the window stages before their updates, oldest first
     * @param version8FromMs the first append time with the rules of cluster version 8; null if no input has them
     * @param inputJumps of the continued backfills whose rows the job reads; null without any
     */
    public record History(
            List<FormerValue> maxOutOfOrderness,
            List<FormerValue> retention,
            @Nullable Long liveFromMs,
            boolean readsOutput,
            Map<String, Long> rowsAfterMs,
            @Nullable String schema,
            List<FormerWindow> formerWindows,
            @Since(VersionRange.VERSION_8) @Nullable Long version8FromMs,
            @Since(VersionRange.VERSION_8) @Nullable List<WatermarkJump> inputJumps) {}

    /** A definition of the rows with a {@code window_end} after {@code afterMs} and up to {@code throughMs}, and of their corrections. */
    public record FormerWindow(long afterMs, long throughMs, WindowEntry window) {}

    /**
     * A limit of the rows of a job, or of one of its stages.
     *
     * @param outputTopic null for the whole job
     * @param untilMs the effective time or {@code window_end} up to which the limit applies
     */
    public record Coverage(@Nullable String outputTopic, long untilMs, String detail) {}

    /**
     * One keyed stage.
     *
     * @param kind {@code deduplicate} or {@code window}
     * @param rowCount rows written in the current attempt; null unless every member reports
     */
    public record Stage(
            int stageId,
            String kind,
            String keyField,
            @Nullable String outputTopic,
            @Nullable Long rowCount,
            @Nullable Double rowsPerSecond) {}

    /**
     * One restart of the task group.
     *
     * @param node the node that caused it, if any
     * @param planned false if a failure ended the attempt
     * @param stallMs from the last commit before the restart to the first one after it; null until then
     * @param phases null until the restart is complete
     */
    public record Restart(
            long timeMs,
            @Nullable String node,
            String cause,
            boolean planned,
            @Nullable Long stallMs,
            @Nullable RestartPhases phases) {
        public Restart(long timeMs, @Nullable String node, String cause, boolean planned) {
            this(timeMs, node, cause, planned, null, null);
        }

        public Restart withTimings(@Nullable Long newStallMs, @Nullable RestartPhases newPhases) {
            return new Restart(timeMs, node, cause, planned, newStallMs, newPhases);
        }
    }

    /**
     * The input partition with the smallest watermark.
     *
     * @param producerId the producer that holds its watermark, if one does
     * @param hold null if its watermark follows the log's clock
     */
    public record WatermarkHolder(
            int partition,
            long watermark,
            String worker,
            @Nullable Long producerId,
            @Nullable WatermarkHold hold) {}
}
