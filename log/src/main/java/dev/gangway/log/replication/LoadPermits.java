package dev.gangway.log.replication;

import dev.gangway.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Lets a few replicas of a node load at a time, because each holds its last write in direct memory: about 10 MiB. */
final class LoadPermits {
    private static final int PERMIT_COUNT = 8;

    private final EventLoop loop;
    private final Set<Integer> loadingShardIds = new HashSet<>();
    private final Map<Integer, Runnable> waitingLoads = new LinkedHashMap<>();

    LoadPermits(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code load}, possibly inside the call, unless the permit is released first. */
    void acquirePermit(int shardId, Runnable load) {
        waitingLoads.put(shardId, load);
        startLoads();
    }

    /** Does nothing if the shard has not asked for a permit. */
    void releasePermit(int shardId) {
        waitingLoads.remove(shardId);
        if (loadingShardIds.remove(shardId) && !waitingLoads.isEmpty()) {
            loop.executeTask(this::startLoads);
        }
    }

    private void startLoads() {
        while (loadingShardIds.size() < PERMIT_COUNT && !waitingLoads.isEmpty()) {
            Map.Entry<Integer, Runnable> next =
                    waitingLoads.entrySet().iterator().next();
            waitingLoads.remove(next.getKey());
            loadingShardIds.add(next.getKey());
            next.getValue().run();
        }
    }
}
