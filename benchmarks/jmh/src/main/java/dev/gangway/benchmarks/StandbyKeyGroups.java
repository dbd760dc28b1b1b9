package dev.gangway.benchmarks;

import dev.gangway.benchmarks.Workload.Option;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A copy of each key group of a member, for {@link Option#STANDBY} and {@link Option#PRELOAD}. */
final class StandbyKeyGroups {
    private static final long PASS_INTERVAL_MS = 500;

    private record Copy(KeyGroupState state, List<byte[]> newBatches) {}

    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final Workload workload;
    private final boolean standby;
    /** Indexed by key group; empty without either option. */
    private final Map<Stage, List<Copy>> copies = new LinkedHashMap<>();

    private long nextPassMs;

    StandbyKeyGroups(Workload workload, JobPlan plan) {
        this.workload = workload;
        standby = workload.hasOption(Option.STANDBY);
        for (Stage stage : standby || workload.hasOption(Option.PRELOAD) ? plan.listStages() : List.<Stage>of()) {
            for (int keyGroup = 0; keyGroup < plan.getKeyGroupCount(); keyGroup++) {
                KeyGroupState state = stage.createState(keyGroup, Watermarks.MIN, memory);
                if (state != null) {
                    copies.computeIfAbsent(stage, unused -> new ArrayList<>()).add(new Copy(state, new ArrayList<>()));
                }
            }
        }
    }

    void addBatch(Stage stage, int keyGroup, byte[] batch, int offset, int length) {
        if (!copies.isEmpty()) {
            copies.get(stage).get(keyGroup).newBatches.add(Arrays.copyOfRange(batch, offset, offset + length));
        }
    }

    void followChangelogs(long clockMs) {
        if (!copies.isEmpty() && clockMs >= nextPassMs) {
            nextPassMs = clockMs + PASS_INTERVAL_MS;
            CpuTimer.measureSection(
                    "copies", () -> copies.values().forEach(groups -> groups.forEach(this::followChangelog)));
        }
    }

    String describeSizes() {
        StringBuilder text = new StringBuilder();
        copies.forEach((stage, groups) -> text.append("copy of stage %d: %.1f; "
                .formatted(
                        stage.getStageId(),
                        workload.computeBytesPerEvent(
                                groups.stream().map(Copy::state).toList()))));
        return text.toString();
    }

    private void followChangelog(Copy copy) {
        if (copy.newBatches.isEmpty()) {
            return;
        }
        for (byte[] batch : copy.newBatches) {
            copy.state.storeChangelog(batch, 0, batch.length);
        }
        long watermark = ChangelogBatches.getTimestamp(copy.newBatches.get(copy.newBatches.size() - 1));
        copy.newBatches.clear();
        copy.state.followAsCopy(watermark, standby ? 0 : Integer.MAX_VALUE);
        copy.state.releaseUndoHistory(watermark);
    }
}
