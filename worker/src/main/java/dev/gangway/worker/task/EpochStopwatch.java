package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.runtime.EventLoop;

/** Times the steps of a member's uncommitted epochs. */
final class EpochStopwatch {
    private static final int RING_SIZE = 2 * CoordinatorMessage.CloseEpoch.MAX_UNCOMMITTED_EPOCHS;
    private static final int STEP_COUNT = EpochStep.values().length;

    private final EventLoop loop;
    private final long[] lastTimesNs = new long[RING_SIZE];
    private final int[][] durationsUs = new int[RING_SIZE][];

    EpochStopwatch(EventLoop loop) {
        this.loop = loop;
    }

    void startEpoch(long epoch) {
        lastTimesNs[Math.floorMod(epoch, RING_SIZE)] = loop.getNanoTime();
        durationsUs[Math.floorMod(epoch, RING_SIZE)] = new int[STEP_COUNT];
    }

    @SuppressWarnings("EnumOrdinal") // The wire form is an array in step order.
    void finishStep(long epoch, EpochStep step) {
        int slot = Math.floorMod(epoch, RING_SIZE);
        long nowNs = loop.getNanoTime();
        durationsUs[slot][step.ordinal()] = (int) Math.min(Integer.MAX_VALUE, (nowNs - lastTimesNs[slot]) / 1000);
        lastTimesNs[slot] = nowNs;
    }

    /** Steps that finish later still appear in the returned array. */
    int[] getDurationsUs(long epoch) {
        return durationsUs[Math.floorMod(epoch, RING_SIZE)];
    }
}
