package dev.gangway.log.kafka.fetch;

import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;

/** Handles Fetch, and wakes the long polls whose shards have changed. Every fetch is a full one, without a session. */
public final class FetchHandler {
    private static final long MAX_WAIT_MS = 30_000;

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;
    private final BacklogPacer pacer;
    private final Set<PendingFetch> pendingFetches = new LinkedHashSet<>();
    private final Set<Integer> changedShardIds = new LinkedHashSet<>();

    public FetchHandler(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
        pacer = new BacklogPacer(loop, service::getAppendBytesPerSecond);
    }

    public void handleFetch(KafkaRequest<FetchRequestData> request) {
        PendingFetch fetch = new PendingFetch(request, service, views, pacer, loop, pendingFetches::remove);
        pendingFetches.add(fetch);
        long waitMs = request.getBody().minBytes() <= 0
                ? 0
                : Math.min(request.getBody().maxWaitMs(), MAX_WAIT_MS);
        fetch.start(TimeUnit.MILLISECONDS.toNanos(waitMs));
    }

    /** The fetches run in a task of their own, so that one response covers all shards of a commit. */
    public void onShardChanged(int shardId) {
        if (pendingFetches.isEmpty()) {
            return;
        }
        if (changedShardIds.isEmpty()) {
            loop.executeTask(this::wakeFetches);
        }
        changedShardIds.add(shardId);
    }

    private void wakeFetches() {
        List<Integer> shardIds = List.copyOf(changedShardIds);
        changedShardIds.clear();
        for (PendingFetch fetch : List.copyOf(pendingFetches)) {
            if (views.isCurrent(fetch.getView())) {
                fetch.onShardsChanged(shardIds);
            } else {
                // The client may have partitions to add to its next request, since this node may now lead them.
                fetch.stopWaiting();
            }
        }
    }
}
