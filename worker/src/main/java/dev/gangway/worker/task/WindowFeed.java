package dev.gangway.worker.task;

import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.window.WindowInput;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.WindowReplica;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Carries one window key group's input to its state, by way of the changelog.
 *
 * <p>A commit only needs the input to be appended. The state applies each batch at once if it keeps up. If it is slow
 * or still restoring, batches wait in a bounded queue, and those that overflow are read back from the log once
 * committed. So a lagging key group takes bounded memory and delays no other.
 */
final class WindowFeed {

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final WindowReplica replica;
    private final WindowInput input;
    private final PartitionWriter changelogWriter;
    private final PartitionWriter rows;
    private final long maxBufferedBytes;

    /** Every entry from {@code queueStart}, which begins a step, up to {@code inputWatermark}. */
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

    private long queueStart;
    private long queuedBytes;
    private long inputWatermark;
    private long committedWatermark;
    private long committedPosition;
    private boolean fetching;

    /** The state has no row to write up to this watermark. */
    private long finishedWatermark;

    WindowFeed(TaskContext context, ChangelogFetcher changelog, WindowReplica replica) {
        this.context = context;
        this.changelog = changelog;
        this.replica = replica;
        maxBufferedBytes = new MemberBudget(
                        context.getServices().memoryLimitBytes(),
                        context.getDeployment().members().size())
                .computeKeyGroupQueueBytes();
        input = new WindowInput(replica.getWindow(), replica.getId().keyGroup(), context.getMemory());
        Deployment.Stage stage =
                context.getDeployment().findStage(replica.getId().stageId());
        Deployment.CommittedEpoch base = context.getDeployment().base();
        committedWatermark = base.watermark();
        committedPosition = replica.getState().getEmittedThrough();
        OutputAppender appender = context.getAppender();
        int keyGroup = replica.getId().keyGroup();
        changelogWriter = appender.createWriter(
                stage.changelogTopicId(), keyGroup, ChangelogBatches::cutRange, base.watermark(), Watermarks.MIN);
        rows = appender.createWriter(
                stage.outputTopicId(), keyGroup, RowCutter.COUNTS, committedPosition, Watermarks.MIN);
        finishedWatermark = Math.min(committedPosition, replica.getAppliedThrough());
        queueStart = base.watermark();
        inputWatermark = base.watermark();
    }

    WindowReplica getReplica() {
        return replica;
    }

    void acceptRecord(byte[] record, int offset, int length) {
        input.acceptRecord(record, offset, length);
    }

    /** Appends the records below {@code watermark} to the changelog. */
    void appendInput(long watermark) {
        input.advanceWatermark(watermark, this::queueBatch);
        changelogWriter.sealRange(watermark);
        inputWatermark = watermark;
    }

    long getDurableInputTime() {
        return changelogWriter.getDurableTime();
    }

    long getDurableRowTime() {
        return rows.getDurableTime();
    }

    /** Whether {@link #emitRows} could do anything now. */
    boolean hasWork() {
        return finishedWatermark < replica.getAppliedThrough()
                || (!fetching && replica.getAppliedThrough() < inputWatermark);
    }

    void emitRows(int maxWork) {
        applyBatches();
        long watermark = replica.getAppliedThrough();

        if (finishedWatermark < watermark && replica.getState().emitRows(watermark, maxWork, rows)) {
            finishedWatermark = watermark;
        }
        rows.sealRange(replica.getState().getEmittedThrough());
    }

    boolean isRestoring() {
        return replica.getAppliedThrough() < queueStart;
    }

    void markCommitted(long watermark, long position) {
        committedWatermark = watermark;
        committedPosition = position;
        replica.markCommitted(watermark, position);
        while (queuedBytes > maxBufferedBytes && findStepEnd(queue.element()) <= watermark) {
            queueStart = findStepEnd(removeBatch());
        }
    }

    private void queueBatch(int keyGroup, byte[] batch, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(batch, offset, offset + length);
        changelogWriter.addBatch(copy);
        queue.add(copy);
        queuedBytes += length;
        context.getMemory().addBytes(length);
    }

    /** The log may have another attempt's batches, which sum a step differently. So the two meet only between steps. */
    private static long findStepEnd(byte[] batch) {
        return Watermarks.roundUpToStep(ChangelogBatches.getTimestamp(batch));
    }

    private void applyBatches() {
        // Entries that a finished state still counts as pending wait for the watermark, so they must not stop the feed.
        while (!fetching
                && (finishedWatermark == replica.getAppliedThrough()
                        || replica.getState().getPendingBytes() < maxBufferedBytes)) {
            if (isRestoring()) {
                fetchBatches();
            } else if (queue.isEmpty()) {
                replica.markApplied(inputWatermark);
                return;
            } else {
                byte[] batch = removeBatch();
                replica.applyBatch(batch);
                replica.markApplied(findStepEnd(batch));
            }
        }
    }

    private void fetchBatches() {
        fetching = true;
        long watermark = queueStart;
        changelog.fetchBatches(replica, watermark, result -> {
            fetching = false;
            if (result == ChangelogFetcher.Result.COMPLETE) {
                replica.markApplied(watermark);
            } else if (result == ChangelogFetcher.Result.DELETED) {
                context.failForDeletedChangelog(replica.getId());
            }
            replica.markCommitted(committedWatermark, committedPosition);
            context.schedulePoll();
        });
    }

    private byte[] removeBatch() {
        byte[] batch = queue.remove();
        queuedBytes -= batch.length;
        context.getMemory().addBytes(-batch.length);
        return batch;
    }
}
