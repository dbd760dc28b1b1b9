package dev.gangway.benchmarks;

import dev.gangway.benchmarks.Workload.Option;
import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.state.KeyGroupState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A copy of each key group of a member, for {@link Option#STANDBY} and {@link Option#PRELOAD}. */
final class ChangelogCopies {
    private static final long PASS_INTERVAL_MS = 500;

    private record Copy(KeyGroupState state, List<byte[]> newBatches) {}

    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final Workload workload;
    private final boolean standby;
    /** Indexed by stage id and key group; empty without either option. */
    private final Copy[][] copies;

    private long nextPassMs;

    ChangelogCopies(Workload workload) {
        this.workload = workload;
        standby = workload.hasOption(Option.STANDBY);
        JobSpec job = workload.createJob();
        int stageCount = standby || workload.hasOption(Option.PRELOAD)
                ? 1 + job.windows().size()
                : 0;
        copies = new Copy[stageCount][job.maxParallelism()];
        for (int stageId = 0; stageId < stageCount; stageId++) {
            for (int keyGroup = 0; keyGroup < job.maxParallelism(); keyGroup++) {
                KeyGroupState state = stageId == JobSpec.DEDUPLICATE_STAGE_ID
                        ? new DeduplicateKeyGroup(job, keyGroup, memory)
                        : new WindowKeyGroup(job, job.windows().get(stageId - 1), keyGroup, Watermarks.MIN, memory);
                copies[stageId][keyGroup] = new Copy(state, new ArrayList<>());
            }
        }
    }

    void addBatch(int stageId, int keyGroup, byte[] batch, int offset, int length) {
        if (copies.length > 0) {
            copies[stageId][keyGroup].newBatches.add(Arrays.copyOfRange(batch, offset, offset + length));
        }
    }

    void followChangelogs(long clockMs) {
        if (copies.length > 0 && clockMs >= nextPassMs) {
            nextPassMs = clockMs + PASS_INTERVAL_MS;
            CpuTimer.measureSection(
                    "copies", () -> Stream.of(copies).flatMap(Stream::of).forEach(this::followChangelog));
        }
    }

    String describeSizes() {
        StringBuilder text = new StringBuilder();
        for (int stageId = 0; stageId < copies.length; stageId++) {
            KeyGroupState[] states = Stream.of(copies[stageId]).map(Copy::state).toArray(KeyGroupState[]::new);
            text.append("copy of stage %d: %.1f; ".formatted(stageId, workload.computeBytesPerEvent(states)));
        }
        return text.toString();
    }

    private void followChangelog(Copy copy) {
        if (copy.newBatches.isEmpty()) {
            return;
        }
        for (byte[] batch : copy.newBatches) {
            copy.state.storeChangelog(batch, 0, batch.length);
        }
        long watermark = ChangelogReplay.getTimestamp(copy.newBatches.get(copy.newBatches.size() - 1));
        copy.newBatches.clear();
        if (copy.state instanceof WindowKeyGroup window) {
            window.followAsCopy(watermark, standby ? 0 : Integer.MAX_VALUE);
        } else if (!standby) {
            ((DeduplicateKeyGroup) copy.state).extendIndex(Long.MAX_VALUE);
        }
        copy.state.releaseUndoHistory(watermark);
    }
}
