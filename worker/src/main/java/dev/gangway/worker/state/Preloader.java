package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.log.LogClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows the committed changelog of key groups that this data loop may own in a later attempt. */
public final class Preloader {
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final ReplicaStore state;
    private final Deployment deployment;
    private final ChangelogFetcher changelog;
    private final Runnable caughtUpListener;
    private final ArrayDeque<KeyGroupReplica> pendingReplicas = new ArrayDeque<>();
    private final List<KeyGroupReplica> replicas;
    private EventLoop.@Nullable Timer timer;
    private boolean caughtUp;

    /** {@code caughtUpListener} runs once, when every key group has reached the end of its changelog. */
    public Preloader(
            EventLoop loop,
            LogClient log,
            ReplicaStore state,
            Deployment deployment,
            List<KeyGroupId> ids,
            Runnable caughtUpListener) {
        this.loop = loop;
        this.state = state;
        this.deployment = deployment;
        this.caughtUpListener = caughtUpListener;
        changelog = new ChangelogFetcher(log, deployment);
        replicas = new ArrayList<>(state.preloadReplicas(deployment, ids));
    }

    /** Reads one key group at a time, so that the loop's own tasks keep their latency. */
    public void startPass() {
        pendingReplicas.addAll(replicas);
        fetchNextBatches();
    }

    public void close() {
        changelog.close();
        if (timer != null) {
            timer.cancel();
        }
    }

    private void fetchNextBatches() {
        KeyGroupReplica replica = pendingReplicas.peek();
        if (replica == null) {
            timer = loop.schedule(POLL_INTERVAL_NS, this::startPass);
            if (!caughtUp) {
                caughtUp = true;
                caughtUpListener.run();
            }
            return;
        }
        changelog.fetchBatches(replica, deployment.base().epoch(), Watermarks.MAX, result -> {
            replica.followAppliedBatches();
            if (result != ChangelogFetcher.Result.PARTIAL) {
                pendingReplicas.remove();
            }
            if (result == ChangelogFetcher.Result.DELETED) {
                // The next owner restores this key group from its committed position.
                replicas.remove(replica);
                state.dropReplica(replica.getId());
            }
            fetchNextBatches();
        });
    }
}
