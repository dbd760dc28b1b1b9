package dev.gangway.worker.task;

import dev.gangway.worker.state.KeyGroupId;
import java.util.Map;

/** Connects one key group of a stage to its replica and to its partitions in the log. */
sealed interface KeyGroupTask permits DirectKeyGroupTask, DeferredKeyGroupTask, RetiredKeyGroupTask {
    /** Processes the records below {@code watermark}, and seals the ranges that a commit there needs. */
    void advanceWatermark(long watermark);

    /** The log has synced everything that a commit below the returned time needs. */
    long getDurableTime();

    /** The log has synced the rows below the returned time. It is unbounded while the key group lags. */
    long getVisibleTime();

    /** {@code rowPositions} has the key groups whose committed rows are behind {@code watermark}. */
    void markCommitted(long watermark, Map<KeyGroupId, Long> rowPositions);
}
