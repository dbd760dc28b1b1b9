package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows which committed epochs the output shards show to consumers, and so each job's visible watermark. */
final class OutputVisibility {
    private static final int MAX_TRACKED_EPOCHS = 256;

    private final MetadataStore store;
    private final ShardHealth health;
    /** By job id, the emitted watermark of each committed epoch that has not been published. */
    private final Map<Long, NavigableMap<Long, Long>> watermarksByEpoch = new HashMap<>();

    OutputVisibility(MetadataStore store, ShardHealth health) {
        this.store = store;
        this.health = health;
    }

    /** Returns the change that advances the job's visible watermark, if it has advanced. */
    Change.@Nullable PublishWatermark findPublication(long jobId) {
        Job job = store.getCommitted().findJob(jobId);
        Job proposed = store.getProposed().findJob(jobId);
        if (job == null
                || proposed == null
                || job.findEmittedWatermark() <= proposed.progress().visibleWatermark()) {
            watermarksByEpoch.remove(jobId);
            return null;
        }
        NavigableMap<Long, Long> watermarks = watermarksByEpoch.computeIfAbsent(jobId, id -> new TreeMap<>());
        if (watermarks.size() >= MAX_TRACKED_EPOCHS) {
            watermarks.pollLastEntry();
        }
        watermarks.put(job.committed().epoch(), job.findEmittedWatermark());
        Map.Entry<Long, Long> visible = watermarks.floorEntry(findVisibleEpoch(job));
        if (visible == null) {
            return null;
        }
        long watermark = visible.getValue();
        watermarks.headMap(visible.getKey(), true).clear();
        return watermark > proposed.progress().visibleWatermark()
                ? new Change.PublishWatermark(jobId, watermark)
                : null;
    }

    void removeDeletedJobs() {
        watermarksByEpoch.keySet().removeIf(jobId -> store.getCommitted().findJob(jobId) == null);
    }

    private long findVisibleEpoch(Job job) {
        long visibleEpoch = Long.MAX_VALUE;
        for (int shardId : job.definition().outputShardIds()) {
            ShardInfo shard = store.getCommitted().findShard(shardId);
            if (shard != null) {
                ShardReport report = health.findServingReport(shard);
                visibleEpoch = Math.min(visibleEpoch, report == null ? 0 : report.visibleEpoch());
            }
        }
        return visibleEpoch;
    }
}
