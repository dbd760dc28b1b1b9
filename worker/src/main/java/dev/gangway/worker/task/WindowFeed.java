package dev.gangway.worker.task;

import static dev.gangway.worker.state.KeyGroupReplica.getTimestamp;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.window.WindowInput;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.WindowReplica;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Carries one window key group's input to its state, by way of the changelog.
 *
 * <p>An epoch only needs the input to be appended. The state applies each batch at once if it keeps up. If it is slow
 * or still restoring, batches wait in a bounded queue, and those that overflow are read back from the log once
 * committed. So a lagging key group takes bounded memory and delays no other.
 */
final class WindowFeed {

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final WindowReplica replica;
    private final WindowInput input;
    private final BatchSink changelogBatches;
    private final BatchSink rows;
    private final long maxBufferedBytes;

    /** Every batch with a timestamp in ({@code queueStart}, {@code inputWatermark}]. */
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

    private long queueStart;
    private long queuedBytes;
    private long inputWatermark;
    private Barrier committed;
    private long committedPosition;
    private boolean fetching;

    /** The state has no row to write up to this watermark. */
    private long finishedWatermark;

    WindowFeed(TaskContext context, ChangelogFetcher changelog, WindowReplica replica, LongSupplier currentEpoch) {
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
        BatchSink logSink = context.getAppender().createSink(stage.changelogTopicId(), currentEpoch);
        changelogBatches = (partition, batch, offset, length) -> {
            logSink.writeBatch(partition, batch, offset, length);
            queue.add(Arrays.copyOfRange(batch, offset, offset + length));
            queuedBytes += length;
            context.getMemory().addBytes(length);
        };
        rows = context.getAppender().createSink(stage.outputTopicId(), currentEpoch);
        Deployment.CommittedEpoch base = context.getDeployment().base();
        committed = new Barrier(base.epoch(), base.watermark());
        committedPosition = replica.getState().getEmittedThrough();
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
        input.advanceWatermark(watermark, changelogBatches);
        inputWatermark = watermark;
    }

    /** Whether {@link #emitRows} could do anything now. */
    boolean hasWork() {
        return finishedWatermark < replica.getAppliedThrough()
                || (!fetching && replica.getAppliedThrough() < inputWatermark);
    }

    void emitRows(int maxWork) {
        applyBatches();
        long watermark = replica.getAppliedThrough();
        // The first batch of a restore may begin below the start position, so the state must not advance before it.
        if (finishedWatermark < watermark && replica.getState().emitRows(watermark, maxWork, rows)) {
            finishedWatermark = watermark;
        }
    }

    boolean isRestoring() {
        return replica.getAppliedThrough() < queueStart;
    }

    void markCommitted(Barrier barrier, long position) {
        committed = barrier;
        committedPosition = position;
        replica.markCommitted(barrier.watermark(), position);
        while (queuedBytes > maxBufferedBytes && getTimestamp(queue.element()) <= barrier.watermark()) {
            queueStart = getTimestamp(removeBatch());
        }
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
                replica.applyBatch(removeBatch());
            }
        }
    }

    private void fetchBatches() {
        fetching = true;
        long watermark = committed.watermark();
        changelog.fetchBatches(replica, committed.epoch(), watermark, result -> {
            fetching = false;
            if (result == ChangelogFetcher.Result.COMPLETE) {
                replica.markApplied(watermark);
            } else if (result == ChangelogFetcher.Result.DELETED) {
                context.failForDeletedChangelog(replica.getId());
            }
            replica.markCommitted(committed.watermark(), committedPosition);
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
