package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the periods in which a job reads as fast as the log can serve it, so that healthy log nodes have queues.
 *
 * <p>Such a job is far behind the clock, and either catches up, or is stopped and about to. A job that a slow log node
 * delays does neither, and is not far behind before that node is found.
 */
final class BacklogDetector {
    private static final long CHECK_INTERVAL_MS = 1_000;
    private static final long MIN_LAG_MS = 2_000;
    private static final long MIN_CATCH_UP_ADVANCE_MS = 3 * CHECK_INTERVAL_MS / 2;

    /** Covers the period over which delays are judged, and the interval in which a stopped job resumes. */
    private static final long HOLD_MS = 3_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private Map<Long, Long> watermarksByJobId = new HashMap<>();
    private long backlogEndMs;

    BacklogDetector(LeaderClock clock, MetadataStore store) {
        this.clock = clock;
        this.store = store;
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::sampleWatermarks);
    }

    boolean hasRecentBacklog() {
        return clock.getTimeMs() < backlogEndMs;
    }

    private void sampleWatermarks() {
        Map<Long, Long> watermarks = new HashMap<>();
        for (Job job : store.getCommitted().getCopies()) {
            if (job.state().holdsSlots()) {
                long watermark = job.committed().watermark();
                watermarks.put(job.id(), watermark);
                if (hasBacklog(job, watermark, watermarksByJobId.getOrDefault(job.id(), watermark))) {
                    backlogEndMs = clock.getTimeMs() + HOLD_MS;
                }
            }
        }
        watermarksByJobId = watermarks;
    }

    private boolean hasBacklog(Job job, long watermark, long previousWatermark) {
        return watermark < clock.getWallClockMs() - job.spec().source().maxOutOfOrdernessMs() - MIN_LAG_MS
                && (watermark == previousWatermark || watermark >= previousWatermark + MIN_CATCH_UP_ADVANCE_MS);
    }
}
