package dev.gangway.worker.state;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.log.LogClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of key groups up to date with their committed changelogs, for a planned move or as standbys. It reads
 * one key group at a time, and the log reads each response while the previous one is applied. It applies small slices,
 * so that the tasks on its loop keep their latency.
 */
public final class ChangelogFollower {
    private static final long SLICE_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Storing this much takes less than a slice. */
    private static final int STORE_BYTES = 32 << 10;

    private final EventLoop loop;
    private final KeyGroupStore store;
    private final ChangelogFetcher changelog;
    private final List<KeyGroupId> ids;
    private final Policy policy;

    /** The response that is being applied, and at most one more. */
    private final ArrayDeque<ChangelogFetcher.Batches> responses = new ArrayDeque<>();

    private EventLoop.@Nullable Timer timer;
    private int nextIndex;

    /** The copy whose cold tier the pass waits for. */
    private @Nullable VersionedKeyGroup loadingReplica;

    /** What distinguishes the kinds of copies. */
    public interface Policy {
        /** Returns the copy to update now, or null to skip the key group in this pass. */
        @Nullable
        VersionedKeyGroup openCopy(KeyGroupId id);

        /** The size below which the copy only stores its entries. A larger one is ready to take over at once. */
        long getMaxStoredBytes(VersionedKeyGroup copy);

        /** Copies get the entries below this watermark. */
        long getCommittedWatermark();

        /** Whether tasks run on the loop. */
        boolean sharesLoop();

        /** The time over which the reads of one pass are spread. It bounds what a copy lacks when it takes over. */
        long getPassIntervalNs();

        /** Runs when each key group has reached the end of its changelog or was skipped. */
        void onPassEnd();
    }

    public ChangelogFollower(
            EventLoop loop,
            LogClient log,
            KeyGroupStore store,
            Deployment deployment,
            List<KeyGroupId> ids,
            Policy policy) {
        this.loop = loop;
        this.store = store;
        this.ids = ids;
        this.policy = policy;
        changelog = new ChangelogFetcher(loop, log, deployment);
    }

    /** Requires at least one key group. */
    public void start() {

        timer = loop.scheduleTask(policy.getPassIntervalNs() / ids.size(), this::followKeyGroup);
    }

    public void close() {
        changelog.close();
        if (timer != null) {
            timer.cancel();
        }
    }

    private void followKeyGroup() {
        VersionedKeyGroup replica = policy.openCopy(ids.get(nextIndex));
        if (replica == null) {
            moveToNextKeyGroup();
        } else {
            replica.attachFetcher(changelog, false, () -> {}, () -> handleDeletion(replica));
            loadingReplica = replica;
            replica.runWhenReady(() -> {
                loadingReplica = null;
                fetchBatches(replica, replica.getAppliedThrough());
            });
        }
    }

    private void handleDeletion(VersionedKeyGroup replica) {
        store.dropCopy(replica.getId());
        if (replica.equals(loadingReplica)) {
            loadingReplica = null;
            moveToNextKeyGroup();
        }
    }

    private void fetchBatches(VersionedKeyGroup replica, long afterTimestamp) {
        changelog.fetchCopyBatches(
                replica.getId(), afterTimestamp, policy.getCommittedWatermark(), policy.sharesLoop(), response -> {
                    responses.add(response);
                    if (responses.size() == 1) {
                        beginResponse(replica);
                    }
                });
    }

    private void beginResponse(VersionedKeyGroup replica) {
        ChangelogFetcher.Batches response = responses.element();
        boolean continues = response.result() == ChangelogFetcher.Result.PARTIAL
                && replica.equals(policy.openCopy(replica.getId()));
        if (continues) {
            fetchBatches(replica, response.getLastTimestamp());
        }
        // The request is flushed before this timer runs.
        timer = loop.scheduleTask(
                0, () -> applySlice(replica, response.batches().iterator(), continues));
    }

    /** A copy takes at most half of the time of a loop with tasks; more raised their latency (journal/decisions/recovery.md). */
    private void applySlice(VersionedKeyGroup replica, Iterator<byte[]> batches, boolean continues) {
        if (!hasWork(replica, batches)) {
            endResponse(replica, continues);
            return;
        }
        long startNs = loop.getNanoTime();
        long workNs;
        do {
            if (replica.hasCopyWork()) {
                replica.continueCopyWork();
            } else {
                replica.followBatches(takeSteps(batches), policy.getMaxStoredBytes(replica));
            }
            workNs = loop.getNanoTime() - startNs;
        } while (workNs < SLICE_NS && hasWork(replica, batches));
        if (continues || hasWork(replica, batches)) {
            long pauseNs = policy.sharesLoop() ? workNs : 0;
            timer = loop.scheduleTask(pauseNs, () -> applySlice(replica, batches, continues));
        } else {
            endResponse(replica, false);
        }
    }

    private static boolean hasWork(VersionedKeyGroup replica, Iterator<byte[]> batches) {
        return batches.hasNext() || replica.hasCopyWork();
    }

    /** Returns the batches of whole steps, of about {@link #STORE_BYTES}. */
    private static List<byte[]> takeSteps(Iterator<byte[]> batches) {
        List<byte[]> taken = new ArrayList<>();
        int byteCount = 0;
        while (batches.hasNext()
                && (byteCount < STORE_BYTES || ChangelogBatches.isContinued(taken.get(taken.size() - 1)))) {
            byte[] batch = batches.next();
            taken.add(batch);
            byteCount += batch.length;
        }
        return taken;
    }

    private void endResponse(VersionedKeyGroup replica, boolean continues) {
        if (responses.remove().result() == ChangelogFetcher.Result.DELETED) {
            store.dropCopy(replica.getId());
        }
        if (!continues) {
            moveToNextKeyGroup();
        } else if (!responses.isEmpty()) {
            beginResponse(replica);
        }
    }

    private void moveToNextKeyGroup() {
        nextIndex = (nextIndex + 1) % ids.size();
        start();
        if (nextIndex == 0) {
            policy.onPassEnd();
        }
    }
}
