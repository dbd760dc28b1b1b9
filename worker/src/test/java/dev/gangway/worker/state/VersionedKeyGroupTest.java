package dev.gangway.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowStage;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionedKeyGroupTest {
    static final JobSpec JOB = new JobSpec(
            "job",
            1,
            1,
            1,
            new SourceBuilder("input", JobSpec.Format.JSON)
                    .setEventTimeField("time")
                    .setMaxOutOfOrdernessMs(50)
                    .setMaxClockSkewMs(1_000)
                    .setFailoverTimeoutMs(45_000)
                    .buildSource(),
            null,
            List.of(new JobSpec.Window(
                    1, "key", List.of(500L), List.of("count"), 100, JobSpec.Emit.ON_EVENT, "counts")),
            "exceptions");

    static VersionedKeyGroup createReplica(MemoryAccount memory) {
        return new VersionedKeyGroup(
                new KeyGroupId(1, 0),
                new WindowStage(JOB, JOB.windows().get(0)).createState(0, Watermarks.MIN, memory),
                1,
                Watermarks.MIN,
                new JobBudget(new SpillBudget(SpillPolicy.DEFAULT, memory)));
    }

    /** 10,000 distinct keys in the history take about 70 KB as batches, and 500 KB with their counts. */
    @ParameterizedTest
    @CsvSource({"1000000, 40000, 150000", "40000, 300000, 1000000"})
    void copyCountsItsEntriesOnlyIfItIsTooLargeToStoreThem(long maxStoredBytes, long minBytes, long maxBytes) {
        MemoryAccount memory = MemoryAccount.createUnlimited().createChild();
        VersionedKeyGroup replica = createReplica(memory);
        replica.startAt(0);
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(
                (partition, batch, offset, length) -> replica.followBatches(
                        List.of(Arrays.copyOfRange(batch, offset, offset + length)), maxStoredBytes),
                0);
        Key key = new Key();

        for (long index = 0; index < 40_000; index++) {
            writer.appendEntry(index / 20, 0, key.setLong(index).getBytes(), 0, key.getLength());
            if (index % 200 == 199) {
                writer.finishBatch();
            }
        }

        assertThat(memory.getUsedBytes()).isBetween(minBytes, maxBytes);
    }

    @Test
    void copyCountsItsStoredEntriesInSmallSlices() {
        VersionedKeyGroup replica =
                createReplica(MemoryAccount.createUnlimited().createChild());
        replica.startAt(0);
        List<byte[]> batches = new ArrayList<>();
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(
                (partition, batch, offset, length) -> batches.add(Arrays.copyOfRange(batch, offset, offset + length)),
                0);
        Key key = new Key();
        for (long index = 0; index < 10_000; index++) {
            writer.appendEntry(index / 20, 0, key.setLong(index).getBytes(), 0, key.getLength());
        }
        writer.finishBatch();
        DeferredState state = (DeferredState) replica.getState();

        replica.followBatches(batches, 0);
        assertThat(state.countWork()).isBetween(1L, 4_000L);

        while (replica.hasCopyWork()) {
            long previousWork = state.countWork();
            replica.continueCopyWork();
            assertThat(state.countWork() - previousWork).as("two slides").isLessThanOrEqualTo(4_000);
        }
        assertThat(state.countWork()).isEqualTo(10_000);
    }

    @Test
    void preloadCannotContinueFromAnEarlierEmitPosition() {
        VersionedKeyGroup replica = createReplica(MemoryAccount.createUnlimited());
        replica.startAt(2_000);
        var base = new Deployment.CommittedEpoch(1, 10, 2_000, List.of(), List.of());

        assertThat(replica.undoTo(base, 1_700)).isFalse();
        assertThat(replica.undoTo(base, 2_000)).isTrue();
    }
}
