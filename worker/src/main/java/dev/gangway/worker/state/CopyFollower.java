package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.log.LogClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of key groups up to date with their committed changelogs, for a planned move or as standbys. It reads one
 * key group at a time. On a loop with tasks it asks for small responses and pauses after each, so that they keep their latency.
 */
public final class CopyFollower {
    /** Bounds what a copy lacks when it takes over. */
    private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Loading takes at most a third of the time of a loop with tasks. */
    private static final int PAUSE_FACTOR = 2;

    private final EventLoop loop;
    private final ReplicaStore store;
    private final ChangelogFetcher changelog;
    private final List<KeyGroupId> ids;
    private final Policy policy;
    private EventLoop.@Nullable Timer timer;
    private int nextIndex;

    /** What distinguishes the kinds of copies. */
    public interface Policy {
        /** Returns the copy to update now, or null to skip the key group in this pass. */
        @Nullable
        KeyGroupReplica openCopy(KeyGroupId id);

        /** Whether the copies only store their entries. Otherwise they are ready to take over at once. */
        boolean isStandby();

        /** Whether tasks run on the loop. */
        boolean sharesLoop();

        /** Runs when each key group has reached the end of its changelog or was skipped. */
        void onPassEnd();
    }

    public CopyFollower(
            EventLoop loop,
            LogClient log,
            ReplicaStore store,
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
        timer = loop.schedule(PASS_INTERVAL_NS / ids.size(), this::fetchBatches);
    }

    public void close() {
        changelog.close();
        if (timer != null) {
            timer.cancel();
        }
    }

    private void fetchBatches() {
        KeyGroupReplica replica = policy.openCopy(ids.get(nextIndex));
        if (replica == null) {
            moveToNextKeyGroup();
            return;
        }
        changelog.fetchCopyBatches(replica, policy.sharesLoop(), batches -> {
            long startNs = loop.getNanoTime();
            batches.batches().forEach(batch -> replica.addBatch(batch, policy.isStandby()));
            ChangelogFetcher.Result result = batches.result();
            // The first batch may begin below the start position, so a copy must not advance before it.
            if (!batches.batches().isEmpty()) {
                replica.followAppliedBatches(policy.isStandby());
            }
            if (result == ChangelogFetcher.Result.PARTIAL) {
                long workNs = loop.getNanoTime() - startNs;
                timer = loop.schedule(policy.sharesLoop() ? PAUSE_FACTOR * workNs : 0, this::fetchBatches);
                return;
            }
            if (result == ChangelogFetcher.Result.DELETED) {
                store.dropCopy(replica.getId());
            }
            moveToNextKeyGroup();
        });
    }

    private void moveToNextKeyGroup() {
        nextIndex = (nextIndex + 1) % ids.size();
        start();
        if (nextIndex == 0) {
            policy.onPassEnd();
        }
    }
}
