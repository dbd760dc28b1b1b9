package dev.gangway.worker.task;

import dev.gangway.operators.state.PendingRecords;
import dev.gangway.protocol.job.CanonicalPosition;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The passes over the key groups of a round. Barriers that arrive during a pass share the next one, so a busy member
 * does fewer and larger passes. But a pass stops short of the newest barrier at about {@code maxBytes} of input. So
 * neither its duration nor the size of its ranges depends on a backlog.
 */
final class BarrierPass {
    static final int FINISHED = -1;

    /** A key group's part of a pass is not interrupted. This much takes a few milliseconds. */
    private static final long MAX_SLICE_BYTES = 512 << 10;

    /** Window entries are so small that a byte of them causes several times the rows of a byte of events. */
    private static final int WINDOW_DIVISOR = 4;

    /** The first passes of an attempt are smaller, since all rows wait for them. */
    private static final int FIRST_PASS_DIVISOR = 16;

    private final List<PendingRecords> inputs;
    private final int keyGroupCount;
    private final LongUnaryOperator watermarkLimiter;
    private final ColdIdGate coldIds;
    private final long maxKeyGroupBytes;
    private long keyGroupBytes;
    private CanonicalPosition position;
    private CanonicalPosition target;
    private CanonicalPosition newestBarrier;
    private boolean isStarted;
    private int nextIndex;
    private long runningNs;

    BarrierPass(
            List<PendingRecords> inputs,
            long watermark,
            long maxBytes,
            boolean hasWindows,
            LongUnaryOperator watermarkLimiter,
            ColdIdGate coldIds) {
        this.coldIds = coldIds;
        this.watermarkLimiter = watermarkLimiter;
        this.inputs = inputs;
        keyGroupCount =
                inputs.stream().mapToInt(PendingRecords::getKeyGroupCount).sum();
        position = CanonicalPosition.atTime(watermark);
        maxKeyGroupBytes =
                Math.min(MAX_SLICE_BYTES, maxBytes / Math.max(1, keyGroupCount)) / (hasWindows ? WINDOW_DIVISOR : 1);
        keyGroupBytes = maxKeyGroupBytes / FIRST_PASS_DIVISOR + 1;
        target = position;
        newestBarrier = position;
    }

    void addBarrier(CanonicalPosition barrier) {
        newestBarrier = barrier;
    }

    /** Starts a pass if one is due. Returns whether {@link #takeNextIndex} may be called. */
    boolean prepareSlice() {
        if (!isStarted && newestBarrier.isAfter(position) && coldIds.mayStartPass()) {
            startPass();
        }
        return isStarted && coldIds.areLookupsFinished();
    }

    /** Whether a barrier has arrived that no pass has finished, and no read of cold ids is awaited. */
    boolean isDue() {
        return newestBarrier.isAfter(position) && !awaitsColdIds();
    }

    boolean awaitsColdIds() {
        return isStarted ? !coldIds.areLookupsFinished() : !coldIds.mayStartPass();
    }

    /** Returns the index of the next key group to advance to the target, or {@link #FINISHED} once after the last. */
    int takeNextIndex() {
        if (nextIndex < keyGroupCount) {
            return nextIndex++;
        }
        nextIndex = 0;
        isStarted = false;
        position = target;
        coldIds.finishPass();
        return FINISHED;
    }

    /** Returns the time that the loop has spent in the current pass. It includes no wait between slices. */
    long addRunningTime(long sliceNs) {
        runningNs += sliceNs;
        return runningNs;
    }

    CanonicalPosition getTarget() {
        return target;
    }

    /** The target of the last finished pass. */
    long getWatermark() {
        return position.getWatermark();
    }

    private void startPass() {
        long limit = newestBarrier.getWatermark();
        for (PendingRecords input : inputs) {
            limit = input.limitWatermark(limit, keyGroupBytes * input.getKeyGroupCount());
        }
        limit = watermarkLimiter.applyAsLong(limit);
        target = limit < newestBarrier.getWatermark() ? CanonicalPosition.atTime(limit) : newestBarrier;
        keyGroupBytes = Math.min(maxKeyGroupBytes, 2 * keyGroupBytes);
        runningNs = 0;
        isStarted = true;
        coldIds.startPass(position.getWatermark(), target);
    }
}
