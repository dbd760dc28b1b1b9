package dev.gangway.worker.state;

import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a {@link SpillPolicy} to the state of all jobs on one data loop. Each has an equal {@link JobBudget} of it.
 * The totals are always current, so a check takes constant time. See journal/decisions/loop-budget.md.
 */
public final class SpillBudget {
    /** Above this share of owned state, input and restores wait for spilling. */
    private static final double EXHAUSTED_SHARE = 0.65;

    /** Above this share of owned state, the stages with a short history spill too. */
    private static final double CRITICAL_SHARE = 0.7;

    /** If state and buffers together exceed this share, the state counts as exceeding every other. */
    private static final double MAX_REQUIRED_SHARE = 0.87;

    /** How scarce the loop's memory is, in ascending order. */
    enum Pressure {
        NONE,
        SPILLING,
        CRITICAL
    }

    final SpillPolicy policy;

    /** The replicas that running attempts own. */
    final MemoryAccount ownedMemory;

    /** The other replicas, which can be dropped. */
    final MemoryAccount copyMemory;

    private final MemoryAccount loopMemory;

    /** The jobs that own replicas. */
    private final List<JobBudget> jobs = new ArrayList<>();

    /** What the owned replicas will allocate to index their restored entries. */
    private long indexBytes;

    /** The pressure at the last {@link #checkPressure}. */
    private Pressure previousPressure = Pressure.NONE;

    public SpillBudget(SpillPolicy policy, MemoryAccount loopMemory) {
        this.policy = policy;
        this.loopMemory = loopMemory;
        ownedMemory = loopMemory.createChild();
        copyMemory = loopMemory.createChild();
    }

    /** The other jobs' shares shrink, which they learn at the next {@link #checkPressure}. */
    void addJob(JobBudget job) {
        jobs.add(job);
        previousPressure = Pressure.NONE;
    }

    void removeJob(JobBudget job) {
        jobs.remove(job);
    }

    void addIndexBytes(long byteCount) {
        indexBytes += byteCount;
    }

    long getLimitBytes() {
        return loopMemory.getLimitBytes();
    }

    /** One job's part of {@code byteCount}. */
    long divideAmongJobs(long byteCount) {
        return byteCount / Math.max(1, jobs.size());
    }

    /** Tells all jobs when the pressure has risen, since an idle or restored key group has no commit that would. */
    Pressure checkPressure() {
        Pressure pressure = exceedsShare(CRITICAL_SHARE)
                ? Pressure.CRITICAL
                : exceedsShare(policy.memoryShare()) ? Pressure.SPILLING : Pressure.NONE;
        boolean hasRisen = pressure.compareTo(previousPressure) > 0;
        previousPressure = pressure;
        if (hasRisen) {
            jobs.forEach(job -> job.handlePressure(pressure));
        }
        return pressure;
    }

    boolean isExhausted() {
        return exceedsShare(EXHAUSTED_SHARE);
    }

    private boolean exceedsShare(double share) {
        double limitBytes = (double) loopMemory.getLimitBytes();
        long requiredBytes = loopMemory.getUsedBytes() - copyMemory.getUsedBytes() + indexBytes;
        return (double) (ownedMemory.getUsedBytes() + indexBytes) > share * limitBytes
                || (double) requiredBytes > MAX_REQUIRED_SHARE * limitBytes;
    }
}
