package dev.gangway.worker.state;

import java.util.List;

/**
 * One job's part of a {@link SpillBudget}. Its owned key groups reserve the memory for restores, runs and snapshots here.
 *
 * <p>Waits form no cycle: barriers and restores wait for runs, and a run waits only for earlier runs of the same job. A snapshot
 * waits for earlier ones and for a commit, and only the rows of its key group wait for it.
 */
final class JobBudget {
    /** Once the jobs spill, the ids and entries of their key groups take this part of the limit. */
    private static final int HOT_DIVISOR = 8;

    /** The runs that are being written take this part of the limit. */
    private static final int RUN_DIVISOR = 8;

    /** The responses that restores have requested and not applied take this part of the limit. */
    private static final int RESTORE_DIVISOR = 16;

    /** The chunks of the snapshots that are being written take this part of the limit. */
    private static final int SNAPSHOT_DIVISOR = 16;

    /** A few large requests, since a response has at least one batch however small the request is. */
    private static final int MIN_RESTORE_REQUEST_COUNT = 2;

    /** The assumed number of key groups on a loop that owns none yet. */
    private static final int PRELOADED_COUNT = 32;

    private final SpillBudget loop;
    private List<TierConnection> ownedTiers = List.of();
    private ByteSemaphore restorePermits;
    private ByteSemaphore runPermits;
    private ByteSemaphore snapshotPermits;

    /** Whether the pressure has ever been critical. */
    private boolean spillsShortHistories;

    /** The number of owned tiers that may spill, that have cold state, and that are spilling. */
    private int spillableCount;

    private int coldCount;
    private int spillingCount;

    /** What one owned tier adds to the totals. */
    record Usage(boolean hasColdState, boolean isSpilling, long indexBytes) {
        static final Usage NONE = new Usage(false, false, 0);
    }

    JobBudget(SpillBudget loop) {
        this.loop = loop;
        restorePermits = createRestorePermits();
        runPermits = createRunPermits();
        snapshotPermits = createSnapshotPermits();
    }

    private ByteSemaphore createRestorePermits() {
        return new ByteSemaphore(() -> computeShareBytes(RESTORE_DIVISOR), () -> spillingCount > 0 && isExhausted());
    }

    private ByteSemaphore createRunPermits() {
        return new ByteSemaphore(() -> computeShareBytes(RUN_DIVISOR), () -> false);
    }

    private ByteSemaphore createSnapshotPermits() {
        return new ByteSemaphore(this::computeMaxSnapshotBytes, () -> false);
    }

    /** Begins or ends an attempt, which drops the reservations of the previous one. */
    void setOwnedTiers(List<TierConnection> tiers) {
        loop.removeJob(this);
        List.of(restorePermits, runPermits, snapshotPermits).forEach(ByteSemaphore::cancelRequests);
        restorePermits = createRestorePermits();
        runPermits = createRunPermits();
        snapshotPermits = createSnapshotPermits();
        ownedTiers.forEach(tier -> tier.setOwned(false));
        ownedTiers = tiers;
        tiers.forEach(tier -> tier.setOwned(true));
        countSpillableTiers();
        if (!tiers.isEmpty()) {
            loop.addJob(this);
        }
    }

    private void countSpillableTiers() {
        spillableCount =
                (int) ownedTiers.stream().filter(TierConnection::maySpill).count();
    }

    void replaceUsage(Usage former, Usage current) {
        coldCount += Boolean.compare(current.hasColdState, former.hasColdState);
        spillingCount += Boolean.compare(current.isSpilling, former.isSpilling);
        loop.addIndexBytes(current.indexBytes - former.indexBytes);
    }

    void handlePressure(SpillBudget.Pressure pressure) {
        if (pressure == SpillBudget.Pressure.CRITICAL && !spillsShortHistories) {
            spillsShortHistories = true;
            countSpillableTiers();
        }
        ownedTiers.forEach(TierConnection::scheduleMaintenance);
    }

    boolean maySpill(long historyMs) {
        return spillsShortHistories || historyMs >= loop.policy.minHistoryMs();
    }

    /** When one owned key group spills, all do, so that a restart replays little of any. */
    long computeMaxHotBytes(boolean hasColdState) {
        if (loop.checkPressure() == SpillBudget.Pressure.NONE && !hasColdState && coldCount == 0) {
            return Long.MAX_VALUE;
        }
        long hotBytes = Math.min(loop.policy.maxHotBytes(), computeShareBytes(HOT_DIVISOR));
        return hotBytes / (spillableCount == 0 ? PRELOADED_COUNT : spillableCount);
    }

    boolean isExhausted() {
        return loop.isExhausted();
    }

    /** The largest response that a restore may request. */
    long computeMaxFetchBytes() {
        return 1 + computeShareBytes(RESTORE_DIVISOR) / MIN_RESTORE_REQUEST_COUNT;
    }

    /** Grants none while the loop's memory is exhausted and a run of this job will free some. */
    ByteSemaphore getRestorePermits() {
        return restorePermits;
    }

    ByteSemaphore getRunPermits() {
        return runPermits;
    }

    ByteSemaphore getSnapshotPermits() {
        return snapshotPermits;
    }

    long computeMaxSnapshotBytes() {
        return 1 + computeShareBytes(SNAPSHOT_DIVISOR);
    }

    private long computeShareBytes(int divisor) {
        return loop.divideAmongJobs(loop.getLimitBytes() / divisor);
    }
}
