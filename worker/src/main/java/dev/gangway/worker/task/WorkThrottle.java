package dev.gangway.worker.task;

import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.state.KeyGroupId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies {@link Experiments#slowKeyGroup()}. */
final class WorkThrottle {
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Experiments.@Nullable SlowKeyGroup slowKeyGroup;
    private long lastGrantNs;

    WorkThrottle(LoopServices services) {
        loop = services.loop();
        slowKeyGroup = services.experiments().slowKeyGroup();
        lastGrantNs = loop.getNanoTime();
    }

    /** Returns how much of {@code maxWork} the key group may do now. */
    int acquireWork(KeyGroupId id, int maxWork) {
        if (slowKeyGroup == null
                || slowKeyGroup.stageId() != id.stageId()
                || slowKeyGroup.keyGroup() != id.keyGroup()) {
            return maxWork;
        }
        long elapsedNs = loop.getNanoTime() - lastGrantNs;
        int work = (int) Math.min(maxWork, elapsedNs * 1e-9 * slowKeyGroup.workPerSecond());
        if (elapsedNs < MIN_INTERVAL_NS || work == 0) {
            return 0;
        }
        lastGrantNs += elapsedNs;
        return work;
    }
}
