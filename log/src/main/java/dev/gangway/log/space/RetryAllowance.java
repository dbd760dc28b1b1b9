package dev.gangway.log.space;

import java.util.concurrent.TimeUnit;

/**
 * Lets a node's leaders append to a topic in small steps while it is refused only for what its running jobs will write.
 *
 * <p>A refusal holds the watermark, and so keeps the input unprocessed that causes the refusal. That ends once the producers
 * need less than one step. The steps shrink, and add up to a 16th of the available space.
 */
final class RetryAllowance {
    private static final long STEP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long STEP_DURATION_NS = STEP_INTERVAL_NS / 2;

    private long stepStartNs;
    private long stepCount;
    private long remainingBytes;
    private boolean isStepOpen;

    RetryAllowance(long nowNs) {
        stepStartNs = nowNs;
    }

    /** Starts a step if one is due. A step also ends by time, since a follower appends nothing itself. */
    long computeRemainingBytes(long availableBytes, long nowNs) {
        if (nowNs - stepStartNs >= STEP_INTERVAL_NS) {
            stepStartNs = nowNs;
            stepCount++;
            isStepOpen = true;
            remainingBytes = availableBytes / (2 * (stepCount + 7) * (stepCount + 8));
        } else if (nowNs - stepStartNs >= STEP_DURATION_NS) {
            isStepOpen = false;
            remainingBytes = 0;
        }
        return remainingBytes;
    }

    /** During a step, counts a request if it fits, and refuses it and all later ones otherwise. A backlog would exceed a step many times before the next report. Between steps, the replicas' reports decide. */
    boolean admitBytes(long byteCount) {
        if (!isStepOpen) {
            return true;
        }
        boolean fits = byteCount <= remainingBytes;
        remainingBytes = fits ? remainingBytes - byteCount : 0;
        return fits;
    }
}
