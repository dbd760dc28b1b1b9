package dev.gangway.localrun;

import dev.gangway.localrun.sort.RecordMerger;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.protocol.job.Watermarks;

/**
 * Cuts the sorted input of a key group at barriers: at the first step boundary after a fixed amount. It releases a larger
 * step in parts, since the records of one time are sorted by line, which is their canonical order.
 */
final class BarrierInput implements StageInput {
    private static final int BARRIER_BYTES = 64 << 10;

    private final RecordMerger input;
    private long barrierBytes;
    private long lastTime;

    BarrierInput(RecordMerger input) {
        this.input = input;
    }

    /** Returns false at the end of the input. */
    boolean startBarrier() {
        barrierBytes = 0;
        return input.hasRecord();
    }

    @Override
    public boolean releaseNext(ReleasedRecords released) {
        released.clearRecords();
        for (; input.hasRecord() && !released.isFull(); input.moveToNext()) {
            if (barrierBytes >= BARRIER_BYTES && getWatermark() > lastTime) {
                break;
            }
            lastTime = input.getTime();
            barrierBytes += input.getLength();
            released.addRecord(input.getArray(), input.getOffset(), input.getLength());
        }
        return released.getRecordCount() > 0;
    }

    /** The barrier's watermark, once all of its records are released. */
    long getWatermark() {
        return input.hasRecord() ? Watermarks.roundDownToStep(input.getTime()) : Watermarks.MAX;
    }
}
