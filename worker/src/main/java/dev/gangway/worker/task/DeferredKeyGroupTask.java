package dev.gangway.worker.task;

import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * A key group with a {@link DeferredState}, which receives its input by way of the changelog.
 *
 * <p>A commit only needs the input to be appended. The state applies each batch at once if it keeps up. If it is slow
 * or still restoring, batches wait in a bounded queue, and those that overflow are read back from the log once
 * committed. So a lagging key group takes bounded memory and delays no other.
 *
 * <p>A barrier grants it work in proportion to the barrier's input and duration, however busy the member is. So its rows
 * lag only while it restores, or if they cost far more than their input, as after a gap in it. It then also gets the
 * loop's idle time.
 */
final class DeferredKeyGroupTask implements KeyGroupTask {
    /** A few milliseconds. A key group that keeps up gets it at each barrier, for a burst such as the end of a slide. */
    private static final int BURST_WORK = 1 << 16;

    private static final int SLICE_WORK = 1 << 13;

    /** An entry has at least 4 bytes. It is appended, added, written as a row, and expires once for each window size. */
    private static final int WORK_PER_INPUT_BYTE = 2;

    /** For the rows that need no input. All key groups of a member together get up to about a third of a core. */
    private static final long MEMBER_WORK_PER_MS = 4_000;

    /**
     * The longest duration for which a barrier grants work, unless the barrier interval is longer. No epoch commits during
     * a pass, so the work for an outage or for the end of a backfill would otherwise exceed the stall timeout.
     */
    private static final int MAX_GRANT_MS = 250;

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final KeyGroupProcessor processor;
    private final VersionedKeyGroup replica;
    private final DeferredState state;
    private final IntUnaryOperator workLimiter;
    private final PartitionWriter changelogWriter;
    private final PartitionWriter rows;
    private final Consumer<byte[]> batchObserver;
    private final long workPerMs;
    private final int maxGrantMs;
    private final boolean isBackfill;

    /** The state then only answers lookups. */
    private final boolean isRetired;

    /** Every entry from {@code queueStart}, which begins a step, up to {@code inputWatermark}. */
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

    private long maxBufferedBytes;
    private long queueStart;
    private long queuedBytes;
    private long inputWatermark;
    private long committedWatermark;
    private long committedPosition;
    private boolean fetching;

    /** What remains of the last barrier's work. */
    private long grantedWork;

    /** Whether a pass has exceeded {@code maxGrantMs} since the rows last kept up. */
    private boolean hasTruncatedGrant;

    /** Whether the last call of {@link #emitRows} could do nothing. */
    private boolean isEmissionIdle;

    /** Whether the last call of {@link #emitRows} found the rows at {@link #findLookupLimit}. */
    private boolean awaitsCommit;

    private long passTimeNs;
    /** The wall time between the last two passes. */
    private long passIntervalMs;

    /** The state has no row to write up to this watermark. */
    private long finishedWatermark = Watermarks.MIN;

    DeferredKeyGroupTask(
            TaskContext context,
            ChangelogFetcher changelog,
            Stage stage,
            KeyGroupProcessor processor,
            VersionedKeyGroup replica,
            DeferredState state,
            CorrectionScheduler corrections,
            long maxBufferedBytes) {
        this.context = context;
        this.changelog = changelog;
        this.processor = processor;
        this.replica = replica;
        this.state = state;
        LoopServices services = context.getServices();
        workLimiter = services.policy()
                .createWorkLimiter(
                        services.loop(),
                        replica.getId().stageId(),
                        replica.getId().keyGroup(),
                        context::scheduleDecoding);
        this.maxBufferedBytes = maxBufferedBytes;
        Deployment.Stage placement =
                context.getDeployment().findStage(replica.getId().stageId());
        long keyGroupCount = (long) placement.keyGroupOwners().length
                * context.getDeployment().listRunningWindows().size();
        workPerMs = 1 + MEMBER_WORK_PER_MS * context.getDeployment().members().size() / keyGroupCount;
        maxGrantMs = Math.max(MAX_GRANT_MS, context.getDeployment().barrierIntervalMs());
        isBackfill = context.getDeployment().spec().source().mode() == JobSpec.Mode.BACKFILL;
        isRetired = placement.isRetired();
        passTimeNs = services.loop().getNanoTime();
        Deployment.CommittedEpoch base = context.getDeployment().base();
        committedWatermark = base.watermark();
        committedPosition = state.getEmittedThrough();
        OutputAppender appender = context.getAppender();
        int keyGroup = replica.getId().keyGroup();
        changelogWriter = appender.createWriter(
                placement.changelogTopicId(), keyGroup, ChangelogBatches::cutRange, base.watermark(), Watermarks.MIN);
        rows = appender.createWriter(
                placement.outputTopicId(), keyGroup, stage.getRowCutter(), committedPosition, Watermarks.MIN);
        batchObserver = corrections.addKeyGroup(replica.getId(), state, changelogWriter::getDurableTime);
        queueStart = base.watermark();
        inputWatermark = base.watermark();
    }

    void setMaxBufferedBytes(long byteCount) {
        maxBufferedBytes = byteCount;
    }

    KeyGroupId getId() {
        return replica.getId();
    }

    DeferredState getState() {
        return state;
    }

    /**
     * Shortens the pass to {@code watermark} while rows remain from a truncated grant. A sparse backlog would otherwise be
     * copied into the changelog, which is released only behind the rows. The watermark still advances, so epochs commit
     * the rows' positions. In a live job it advances at least twice as fast as wall time, so other stages catch up.
     */
    long limitWatermark(long watermark) {
        boolean canEmitRows = !isEmissionIdle && finishedWatermark < replica.getAppliedThrough();
        if (!hasTruncatedGrant || !canEmitRows || watermark == Watermarks.MAX) {
            return watermark;
        }
        long durationMs = isBackfill ? 1 : Math.max(maxGrantMs, 2 * passIntervalMs);
        return Math.min(watermark, Watermarks.roundUpToStep(inputWatermark + durationMs));
    }

    @Override
    public void advanceWatermark(long watermark) {
        boolean lagging = state.getEmittedThrough() < inputWatermark;
        long nowNs = context.getServices().loop().getNanoTime();
        passIntervalMs = TimeUnit.NANOSECONDS.toMillis(nowNs - passTimeNs);
        passTimeNs = nowNs;
        long durationMs = watermark - inputWatermark;
        hasTruncatedGrant = durationMs > maxGrantMs || (hasTruncatedGrant && lagging);
        grantedWork = (isBackfill && hasTruncatedGrant ? maxGrantMs : Math.min(durationMs, maxGrantMs)) * workPerMs;
        processor.advanceWatermark(watermark, this::queueBatch, rows);
        changelogWriter.sealRange(watermark);
        inputWatermark = watermark;
        emitRows(lagging ? SLICE_WORK : BURST_WORK);
    }

    /** Does a slice of the work that the last barrier has granted. Returns false if none is left. */
    boolean continueBarrier() {
        grantedWork -= SLICE_WORK;
        long workLimit = state.countWork() + SLICE_WORK;
        boolean hasAdvanced = grantedWork > 0 && emitRows(SLICE_WORK);
        // A slice cannot stop inside a window end, which may have many more keys than SLICE_WORK.
        grantedWork -= Math.max(0, state.countWork() - workLimit);
        return hasAdvanced;
    }

    /** Continues between barriers. Returns false if it could do nothing. */
    boolean emitLaggingRows() {
        return emitRows(SLICE_WORK);
    }

    @Override
    public long getDurableTime() {
        return changelogWriter.getDurableTime();
    }

    @Override
    public long getVisibleTime() {
        return state.getEmittedThrough() < inputWatermark ? Watermarks.MAX : rows.getDurableTime();
    }

    long getDurableRowTime() {
        return rows.getDurableTime();
    }

    /** Whether {@link #emitRows} could do anything now. */
    private boolean hasWork() {
        if (state.isWaiting() || !replica.acceptsEntries()) {
            return false;
        }
        return finishedWatermark < replica.getAppliedThrough()
                || (!fetching && replica.getAppliedThrough() < inputWatermark);
    }

    private boolean emitRows(int maxWork) {
        long limit = findLookupLimit();
        awaitsCommit = limit < inputWatermark && limit <= state.getEmittedThrough();
        int work = !awaitsCommit && hasWork() ? workLimiter.applyAsInt(maxWork) : 0;
        isEmissionIdle = work == 0;
        if (isEmissionIdle) {
            return false;
        }
        applyBatches();
        long watermark = Math.min(limit, replica.getAppliedThrough());
        if (finishedWatermark < watermark
                && (isRetired ? state.followAsCopy(watermark, work) : state.emitRows(watermark, work, rows))) {
            finishedWatermark = watermark;
        }
        rows.sealRange(state.getEmittedThrough());
        return true;
    }

    /** The rows of a backlog would run far ahead of the commits, and no lookup could read that state. */
    private long findLookupLimit() {
        return committedWatermark > Watermarks.MIN
                        && !isBackfill
                        && context.getServices().scheduler().expectsLookups()
                        && context.expectsCommits()
                ? Math.min(Watermarks.MAX, committedWatermark + LookupRoute.MAX_LEAD_MS)
                : Watermarks.MAX;
    }

    private boolean isRestoring() {
        return replica.getAppliedThrough() < queueStart;
    }

    @Override
    public void markCommitted(long watermark, Map<KeyGroupId, Long> rowPositions) {
        long position = rowPositions.getOrDefault(replica.getId(), watermark);
        committedWatermark = watermark;
        committedPosition = position;
        replica.markCommitted(watermark, position);
        if (awaitsCommit) {
            context.schedulePoll();
        }
        while (queuedBytes > maxBufferedBytes && findStepEnd(queue.element()) <= watermark) {
            queueStart = findStepEnd(removeBatch());
        }
    }

    private void queueBatch(int keyGroup, byte[] batch, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(batch, offset, offset + length);
        changelogWriter.addBatch(copy);
        batchObserver.accept(copy);
        queue.add(copy);
        queuedBytes += length;
        grantedWork += (long) WORK_PER_INPUT_BYTE * length;
        context.getMemory().addBytes(length);
    }

    /** The log may have another attempt's batches, which sum a step differently. So the two meet only between steps. */
    private static long findStepEnd(byte[] batch) {
        return Watermarks.roundUpToStep(ChangelogBatches.getTimestamp(batch));
    }

    private void applyBatches() {
        // Entries that a finished state still counts as pending wait for the watermark, so they must not stop this
        // loop.
        while (!fetching
                && (finishedWatermark == replica.getAppliedThrough() || state.getPendingBytes() < maxBufferedBytes)) {
            if (isRestoring()) {
                fetchBatches();
            } else if (queue.isEmpty()) {
                replica.markApplied(inputWatermark);
                return;
            } else {
                byte[] batch;
                do {
                    batch = removeBatch();
                    replica.applyBatch(batch);
                } while (ChangelogBatches.isContinued(batch));
                replica.markApplied(findStepEnd(batch));
            }
        }
    }

    private void fetchBatches() {
        fetching = true;
        long watermark = queueStart;
        changelog.fetchBatches(replica, watermark, maxBufferedBytes, result -> {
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
