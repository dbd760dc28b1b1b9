package dev.gangway.worker.state;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * Connects a replica's {@link ColdTier} to the job's budget, and to the log for the member or follower that uses the replica now.
 *
 * <p>Invariant: it has no callback of a closed member or follower. That would keep their buffers and dropped replicas on the heap, in no account.
 */
final class TierConnection implements LogColdStore.Listener {
    private record Attachment(
            ChangelogFetcher fetcher, boolean isOwner, Runnable progressListener, Runnable deletionListener) {}

    private final VersionedKeyGroup replica;
    private final JobBudget budget;

    /** A window has none until it may spill. Ids always have one, since it must know whether a pass is under way. */
    private @Nullable ColdTier tier;

    private @Nullable Attachment attachment;

    /** Null until the replica may spill. */
    private @Nullable LogColdStore store;

    private @Nullable Runnable waitingTask;

    /** Null unless the replica is owned. */
    private JobBudget.@Nullable Usage usage;

    /** Whether the replica knows from which time it needs the changelog. */
    private boolean isLoaded;

    private boolean isMaintenanceScheduled;

    TierConnection(VersionedKeyGroup replica, JobBudget budget) {
        this.replica = replica;
        this.budget = budget;
        tier = replica.getState() instanceof DeferredState
                ? null
                : replica.getState().createColdTier();
    }

    @Nullable
    ColdTier getTier() {
        return tier;
    }

    JobBudget getBudget() {
        return budget;
    }

    boolean maySpill() {
        return store != null || budget.maySpill(replica.findHistoryMs());
    }

    void setOwned(boolean isOwned) {
        if (usage != null) {
            budget.replaceUsage(usage, JobBudget.Usage.NONE);
        }
        usage = isOwned ? JobBudget.Usage.NONE : null;
        reportUsage();
    }

    /** Follows each change of a value in {@link JobBudget.Usage}. */
    void reportUsage() {
        JobBudget.Usage former = usage;
        if (former != null) {
            usage = new JobBudget.Usage(
                    hasColdState(), isSpilling(), replica.getState().estimateIndexBytes());
            budget.replaceUsage(former, usage);
        }
    }

    private boolean hasColdState() {
        return tier != null && tier.hasColdState();
    }

    private boolean isSpilling() {
        return tier != null && store != null && store.isOpen() && tier.isSpilling();
    }

    /** Has no effect on the listeners if {@code fetcher} is attached already. */
    void attachFetcher(
            ChangelogFetcher fetcher, boolean isOwner, Runnable progressListener, Runnable deletionListener) {
        if (attachment == null || !attachment.fetcher.equals(fetcher)) {
            detachFetcher();
            attachment = new Attachment(fetcher, isOwner, progressListener, deletionListener);
            fetcher.attachedTiers.add(this);
        }
        isLoaded |= !maySpill() || replica.getStartPosition() == Watermarks.MIN;
        openStore(attachment);
    }

    private void openStore(Attachment current) {
        if (!maySpill() || (store != null && store.isOpen())) {
            return;
        }
        if (tier == null) {
            tier = replica.getState().createColdTier();
        }
        if (tier == null) {
            isLoaded = true;
            return;
        }
        store = new LogColdStore(current.fetcher, replica.getId(), current.isOwner, budget, this);
        tier.attachStore(store);
        if (isLoaded) {
            tier.skipLoad(replica.getStartPosition());
        } else {
            tier.loadState(replica.getStartPosition(), time -> {
                isLoaded = true;
                replica.markLoaded(time);
                maintainTier();
                onProgress();
            });
        }
    }

    /** Whether the replica may get more entries, or index those that it has. */
    boolean isReady() {
        return store == null || (isLoaded && !(isSpilling() && budget.isExhausted()));
    }

    /** At most one task waits. */
    void runWhenReady(Runnable task) {
        if (isReady()) {
            task.run();
        } else {
            waitingTask = task;
        }
    }

    /** The caller may be another job, whose attempt an exception of this one must not end. */
    void scheduleMaintenance() {
        Attachment current = attachment;
        if (current != null && !isMaintenanceScheduled && maySpill()) {
            isMaintenanceScheduled = true;
            current.fetcher.coldSlices.addSlice(() -> {
                if (current.equals(attachment) && current.fetcher.hasChangelog(replica.getId())) {
                    isMaintenanceScheduled = false;
                    openStore(current);
                    replica.repeatCommit();
                }
            });
        }
    }

    /** Starts the spilling that is due. */
    void maintainTier() {
        reportUsage();
        long maxHotBytes = budget.computeMaxHotBytes(hasColdState());
        if (tier != null && store != null && store.isOpen() && isLoaded) {
            tier.maintainTier(maxHotBytes);
            reportUsage();
        }
    }

    @Override
    public void onProgress() {
        reportUsage();
        budget.getRestorePermits().grantPermits();
        Runnable task = waitingTask;
        waitingTask = null;
        if (task != null) {
            runWhenReady(task);
        }
        if (attachment != null) {
            attachment.progressListener.run();
        }
    }

    @Override
    public void onDeletion() {
        if (attachment != null) {
            attachment.deletionListener.run();
        }
    }

    /** Closes the store, and drops the callbacks. It runs when the fetcher or the replica is closed. */
    void detachFetcher() {
        if (store != null) {
            store.close();
        }
        if (attachment != null) {
            attachment.fetcher.attachedTiers.remove(this);
        }
        attachment = null;
        waitingTask = null;
        isMaintenanceScheduled = false;
    }
}
