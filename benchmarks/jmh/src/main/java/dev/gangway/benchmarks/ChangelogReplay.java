package dev.gangway.benchmarks;

import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.state.KeyGroupState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;

/** Restores key group 0 of each stage of a member from its changelog, as a worker does after a crash. */
public final class ChangelogReplay {
    private static final int FETCH_BYTES = 1 << 20;

    private ChangelogReplay() {}

    public static void restoreKeyGroups(Workload workload, BenchmarkMember member) {
        JobSpec job = workload.createJob();
        CpuTimer.countEvents(workload.getHistoryMs() * workload.eventsPerMs() / workload.keyGroupCount());
        CpuTimer.measureSection("deduplicate", () -> {
            DeduplicateKeyGroup group = new DeduplicateKeyGroup(job, 0, MemoryAccount.createUnlimited());
            for (byte[] batch : listBatches(member, JobSpec.DEDUPLICATE_STAGE_ID, group.getHistoryMs())) {
                group.applyChangelog(batch, 0, batch.length);
            }
            group.buildIndex();
        });
        for (JobSpec.Window window : job.windows()) {
            CpuTimer.measureSection(window.keyField(), () -> restoreWindow(job, window, member));
        }
    }

    /** Times only what a standby has left to its promotion. */
    public static void promoteStandbys(Workload workload, BenchmarkMember member) {
        JobSpec job = workload.createJob();
        CpuTimer.countEvents(workload.getHistoryMs() * workload.eventsPerMs() / workload.keyGroupCount());
        DeduplicateKeyGroup ids = new DeduplicateKeyGroup(job, 0, MemoryAccount.createUnlimited());
        storeBatches(member, JobSpec.DEDUPLICATE_STAGE_ID, ids);
        CpuTimer.measureSection("deduplicate", ids::buildIndex);
        for (JobSpec.Window window : job.windows()) {
            WindowKeyGroup group = new WindowKeyGroup(job, window, 0, Watermarks.MIN, MemoryAccount.createUnlimited());
            storeBatches(member, window.stageId(), group);
            CpuTimer.measureSection(
                    window.keyField(), () -> group.followAsCopy(member.getWatermark(), Integer.MAX_VALUE));
        }
    }

    private static void storeBatches(BenchmarkMember member, int stageId, KeyGroupState state) {
        for (byte[] batch : listBatches(member, stageId, state.getHistoryMs())) {
            state.storeChangelog(batch, 0, batch.length);
        }
    }

    private static void restoreWindow(JobSpec job, JobSpec.Window window, BenchmarkMember member) {
        WindowKeyGroup group = new WindowKeyGroup(job, window, 0, Watermarks.MIN, MemoryAccount.createUnlimited());
        group.skipThrough(member.getWatermark());
        int fetchedBytes = 0;
        for (byte[] batch : listBatches(member, window.stageId(), group.getHistoryMs())) {
            group.applyChangelog(batch, 0, batch.length);
            fetchedBytes += batch.length;
            if (fetchedBytes >= FETCH_BYTES) {
                countEntries(group, getTimestamp(batch));
                fetchedBytes = 0;
            }
        }
        countEntries(group, member.getWatermark());
    }

    private static void countEntries(WindowKeyGroup group, long watermark) {
        while (!group.emitRows(watermark, BenchmarkMember.MAX_WORK, (keyGroup, batch, offset, length) -> {})) {
            // Each call does a bounded amount of work.
        }
    }

    private static List<byte[]> listBatches(BenchmarkMember member, int stageId, long historyMs) {
        return member.getChangelog(stageId).stream()
                .filter(batch -> getTimestamp(batch) > member.getWatermark() - historyMs)
                .toList();
    }

    static long getTimestamp(byte[] batch) {
        return ByteBuffer.wrap(batch).getLong(RecordBatches.MAX_TIMESTAMP_OFFSET);
    }
}
