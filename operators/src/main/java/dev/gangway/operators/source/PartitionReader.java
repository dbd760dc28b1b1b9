package dev.gangway.operators.source;

import dev.gangway.operators.StartCheck;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.WatermarkHold;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans one input partition, and keeps its watermark and replay points.
 *
 * <p>While the member's unreleased input fits its budget, the scan pushes every record. Otherwise it <b>defers</b> them:
 * it only summarizes their range of offsets, and a {@link RangeReader} pushes them when the job's watermark comes near.
 * So the scan can always go on to where the partition's watermark advances, and the backlog stays in the log.
 */
public final class PartitionReader extends PartitionCursor {
    private static final long REPLAY_POINT_INTERVAL_MS = 50;
    private static final long REPLAY_POINT_INTERVAL_BYTES = 256 << 10;

    private final ReplayPoints replayPoints;
    private final DeferredRanges deferred;
    private @Nullable RangeReader rangeReader;
    private long replayPointClockMs;
    private long bytesSinceReplayPoint;
    private double compressionRatio = 1;

    /** Of the pushed and the deferred records. */
    private long maxEffectiveTime = Long.MIN_VALUE;

    PartitionReader(SourceOperator source, PartitionState state) {
        super(source, state);
        replayPoints = new ReplayPoints(state.createCheckpoint());
        deferred = new DeferredRanges(source.computeRangeBytes());
        replayPointClockMs = state.clockMs;
    }

    @Override
    int readBatch(InputBatch batch) {
        RecordFilter filter = source.filter;
        source.batchReader.requireSchemas(batch);
        DeferredRange range = source.isOverBudget() ? deferred.startBatch(state) : null;
        filter.startScan(state.committedWatermark, range);
        long watermark = state.getPartitionWatermark();
        boolean hasLiveWatermark = state.hasLiveWatermark(state.nextOffset);
        int decodedBytes = source.batchReader.readBatch(batch, state);
        if (hasLiveWatermark) {
            checkStart(batch.getAppendTimeMs(), watermark, filter.minTime);
        }
        int batchBytes = batch.getSize();
        if (range != null) {
            deferred.finishBatch(range, state.nextOffset, batchBytes);
        }
        maxEffectiveTime = Math.max(maxEffectiveTime, filter.maxTime);
        compressionRatio = (double) decodedBytes / batchBytes;
        bytesSinceReplayPoint += decodedBytes;
        return decodedBytes;
    }

    /** A record within {@code max_out_of_orderness} of its append time is on time by any watermark. */
    private void checkStart(long appendTimeMs, long watermark, long minEffectiveTime) {
        StartCheck check = source.getStartCheck();
        if (appendTimeMs >= state.watermark.getUncheckedFromMs()
                && minEffectiveTime <= source.outOfOrderness.subtractFrom(appendTimeMs)) {
            check.markAmbiguous();
        }
        check.observeBatch(appendTimeMs, watermark, minEffectiveTime);
    }

    @Override
    void onLogEvents() {
        // A job pins only offsets, so retention may delete these events while a replay still needs the next batch.
        addReplayPoint();
    }

    @Override
    void onProgress() {
        if (state.clockMs - replayPointClockMs >= REPLAY_POINT_INTERVAL_MS
                || bytesSinceReplayPoint >= REPLAY_POINT_INTERVAL_BYTES
                || state.isFinished()) {
            addReplayPoint();
        }
    }

    private void addReplayPoint() {
        replayPoints.addPoint(state.createCheckpoint(), maxEffectiveTime);
        replayPointClockMs = state.clockMs;
        bytesSinceReplayPoint = 0;
    }

    @Override
    public boolean isAtEnd() {
        return state.isFinished();
    }

    /**
     * No record that is scanned from now on has a smaller effective time. It is at least the committed watermark, and
     * {@link Watermarks#MAX} once a backfill reader has reached its end offset.
     */
    public long getScanWatermark() {
        return state.isFinished() ? Watermarks.MAX : Math.max(state.committedWatermark, state.getPartitionWatermark());
    }

    /** Every record of the partition with a smaller effective time has been pushed or committed. It never decreases. */
    public long getWatermark() {
        return getPushedPosition().time();
    }

    /** Like {@link #getWatermark}, in canonical order. */
    public CanonicalPosition getPushedPosition() {
        return deferred.findMinPosition().min(CanonicalPosition.atTime(getScanWatermark()));
    }

    /**
     * The cursor that pushes the deferred records before {@code limit} and {@code scanWatermark}, or null if there are none. It stays the same
     * until it is at its end.
     *
     * @param scanWatermark the smallest {@link #getScanWatermark()} of the member's partitions
     */
    public @Nullable RangeReader findRangeReader(CanonicalPosition limit, long scanWatermark) {
        if (rangeReader != null && !rangeReader.isAtEnd()) {
            return rangeReader;
        }
        rangeReader = null;
        CanonicalPosition scanned = CanonicalPosition.atTime(scanWatermark);
        CanonicalPosition due = limit.min(scanned);
        if (due.isAfter(deferred.findMinPosition())) {
            List<DeferredRange> ranges = deferred.takeDueRanges(due);
            // Unsorted ranges are all due at once, so each read takes as much of them as the budget allows. Above
            // scanWatermark the histogram is incomplete.
            CanonicalPosition end = due.max(scanned.min(source.findBudgetLimit()));
            PartitionState start = source.restoreState(ranges.get(0).start, state.committedWatermark);
            rangeReader = new RangeReader(source, start, deferred, ranges, end);
        }
        return rangeReader;
    }

    /** Of the scanned records; {@link Long#MIN_VALUE} if there is none. */
    public long getMaxEffectiveTime() {
        return maxEffectiveTime;
    }

    /** The scanned records that are not yet pushed. */
    public long getDeferredCount() {
        return deferred.getRecordCount();
    }

    /** The decompressed size of the last scanned batch, divided by its size in the log. */
    public double getCompressionRatio() {
        return compressionRatio;
    }

    /** What keeps the watermark furthest behind the log's clock, if anything does. */
    public @Nullable WatermarkHold describeHold() {
        return state.watermark.describeHold();
    }

    /**
     * The newest replay point before which every effective time is below {@code jobWatermark}, which must not decrease
     * between calls.
     */
    public SourceCheckpoint takeCheckpoint(long jobWatermark) {
        // The checkpoint pins the input, and a deferred range is read again from its start.
        return replayPoints.takeCheckpoint(jobWatermark, deferred.getFirstOffset());
    }
}
