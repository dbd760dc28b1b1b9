package dev.gangway.benchmarks;

import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Objects;

/** Restores key group 0 of each stage of a member from its changelog, as a worker does after a crash. */
public final class ChangelogReplay {
    private static final int FETCH_BYTES = 1 << 20;

    private ChangelogReplay() {}

    public static void restoreKeyGroups(Workload workload, BenchmarkMember member) {
        CpuTimer.countEvents(workload.getHistoryMs() * workload.eventsPerMs() / workload.keyGroupCount());
        for (Stage stage : member.getChangelogs().keySet()) {
            CpuTimer.measureSection(member.describeStage(stage), () -> restoreState(stage, member));
        }
    }

    /** Times only what a standby has left to its promotion. */
    public static void promoteStandbys(Workload workload, BenchmarkMember member) {
        CpuTimer.countEvents(workload.getHistoryMs() * workload.eventsPerMs() / workload.keyGroupCount());
        for (Stage stage : member.getChangelogs().keySet()) {
            KeyGroupState state = createState(stage);
            listBatches(member, stage, state).forEach(batch -> state.storeChangelog(batch, 0, batch.length));
            CpuTimer.measureSection(
                    member.describeStage(stage), () -> finishRestore(state, member));
        }
    }

    private static void restoreState(Stage stage, BenchmarkMember member) {
        KeyGroupState state = createState(stage);
        int fetchedBytes = 0;
        for (byte[] batch : listBatches(member, stage, state)) {
            state.applyChangelog(batch, 0, batch.length);
            fetchedBytes += batch.length;
            if (fetchedBytes >= FETCH_BYTES && state instanceof DeferredState) {
                state.followAsCopy(ChangelogBatches.getTimestamp(batch), Integer.MAX_VALUE);
                fetchedBytes = 0;
            }
        }
        finishRestore(state, member);
    }

    private static void finishRestore(KeyGroupState state, BenchmarkMember member) {
        state.completeIndex();
        state.followAsCopy(member.getWatermark(), Integer.MAX_VALUE);
    }

    private static KeyGroupState createState(Stage stage) {
        return Objects.requireNonNull(stage.createState(0, Watermarks.MIN, MemoryAccount.createUnlimited()));
    }

    private static List<byte[]> listBatches(BenchmarkMember member, Stage stage, KeyGroupState state) {
        return member.getChangelogs().get(stage).stream()
                .filter(batch -> ChangelogBatches.getTimestamp(batch) > member.getWatermark() - state.getHistoryMs())
                .toList();
    }
}
