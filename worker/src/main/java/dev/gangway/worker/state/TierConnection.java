package dev.gangway.worker.state;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/** Connects a replica's {@link ColdTier}, if it has one, to the log, for the member or follower that uses the replica now. */
final class TierConnection implements LogColdStore.Listener {
    private final VersionedKeyGroup replica;
    private final SpillBudget budget;

    /** Null while the history is short. An update may lengthen it. */
    private @Nullable ColdTier tier;

    private @Nullable LogColdStore store;
    private Runnable progressListener = () -> {};
    private Runnable deletionListener = () -> {};
    private @Nullable Runnable waitingTask;

    /** Whether the replica knows from which time it needs the changelog. */
    private boolean isLoaded;

    TierConnection(VersionedKeyGroup replica, SpillBudget budget) {
        this.replica = replica;
        this.budget = budget;
    }

    @Nullable
    ColdTier getTier() {
        return tier;
    }

    /** Has no effect if {@code fetcher} is attached already. */
    void attachFetcher(
            ChangelogFetcher fetcher, boolean isOwner, Runnable newProgressListener, Runnable newDeletionListener) {
        if (tier == null && budget.maySpill(replica.getState())) {
            tier = replica.getState().createColdTier();
        }
        isLoaded |= tier == null || replica.getStartPosition() == Watermarks.MIN;
        if (tier == null || (store != null && store.usesFetcher(fetcher))) {
            return;
        }
        close();
        progressListener = newProgressListener;
        deletionListener = newDeletionListener;
        waitingTask = null;
        store = new LogColdStore(fetcher, replica.getId(), isOwner, this);
        tier.attachStore(store);
        if (!isLoaded) {
            tier.loadState(replica.getStartPosition(), time -> {
                isLoaded = true;
                replica.markApplied(time);
                onProgress();
            });
        }
    }

    /** Whether the replica may get more entries. */
    boolean isReady() {
        return tier == null || (isLoaded && !(tier.isSpilling() && budget.isExhausted()));
    }

    /** At most one task waits. */
    void runWhenReady(Runnable task) {
        if (isReady()) {
            task.run();
        } else {
            waitingTask = task;
        }
    }

    void handleCommit() {
        if (tier != null && isLoaded) {
            tier.maintainTier(budget.computeMaxHotBytes(tier));
        }
    }

    @Override
    public void onProgress() {
        Runnable task = waitingTask;
        waitingTask = null;
        if (task != null) {
            runWhenReady(task);
        }
        progressListener.run();
    }

    @Override
    public void onDeletion() {
        deletionListener.run();
    }

    void close() {
        if (store != null) {
            store.close();
        }
    }
}
