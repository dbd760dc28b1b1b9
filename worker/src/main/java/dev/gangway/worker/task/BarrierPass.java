package dev.gangway.worker.task;

/**
 * One pass over the key groups of a round, up to the newest barrier at the start of the pass. Barriers that arrive
 * meanwhile share the next pass, so a busy member does fewer and larger ones.
 */
final class BarrierPass {
    static final int FINISHED = -1;

    private final int keyGroupCount;
    private long watermark;
    private long targetWatermark;
    private long newestBarrier;
    private int nextIndex;

    BarrierPass(int keyGroupCount, long watermark) {
        this.keyGroupCount = keyGroupCount;
        this.watermark = watermark;
        targetWatermark = watermark;
        newestBarrier = watermark;
    }

    void addBarrier(long barrierWatermark) {
        newestBarrier = barrierWatermark;
    }

    boolean hasWork() {
        return newestBarrier > watermark;
    }

    /** Returns the index of the next key group to advance to the target, or {@link #FINISHED} once after the last. */
    int takeNextIndex() {
        if (nextIndex == 0) {
            targetWatermark = newestBarrier;
        }
        if (nextIndex < keyGroupCount) {
            return nextIndex++;
        }
        nextIndex = 0;
        watermark = targetWatermark;
        return FINISHED;
    }

    long getTargetWatermark() {
        return targetWatermark;
    }

    /** The target of the last finished pass. */
    long getWatermark() {
        return watermark;
    }
}
