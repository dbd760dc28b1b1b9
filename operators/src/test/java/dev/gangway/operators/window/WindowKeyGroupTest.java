package dev.gangway.operators.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.pipeline.Jobs;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowKeyGroupTest {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();

    @Test
    void formerOwnerAsStandbyKeepsOnlyTheBatchesOfOneWindow() {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 1000L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN, memory);
        for (long time = 0; time < 2000; time += 10) {
            writeBatch(time, (keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length));
            group.followAsCopy(time + 1, Integer.MAX_VALUE);
            group.releaseUndoHistory(time + 1);
        }
        long ownerBytes = group.getMemory().getUsedBytes();

        for (long time = 2000; time < 6000; time += 10) {
            writeBatch(time, (keyGroup, batch, offset, length) -> group.storeChangelog(batch, offset, length));
            group.followAsCopy(time + 1, 0);
            group.releaseUndoHistory(time + 1);
        }

        assertThat(group.getMemory().getUsedBytes()).isLessThan(ownerBytes / 4);
    }

    @Test
    void threadKeepsNoReferenceToTheSink() {
        WeakReference<List<byte[]>> rows = emitIntoNewList();

        System.gc();

        assertThat(rows.get()).isNull();
    }

    private WeakReference<List<byte[]>> emitIntoNewList() {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 1000L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN, memory);
        writeBatch(0, (keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length));
        List<byte[]> rows = new ArrayList<>();
        group.emitRows(10, Integer.MAX_VALUE, BatchSink.collectInto(rows));
        assertThat(rows).isNotEmpty();
        return new WeakReference<>(rows);
    }

    /** 100 new keys at {@code time}. */
    private static void writeBatch(long time, BatchSink changelog) {
        Key key = new Key();
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(changelog, 0);
        for (int index = 0; index < 100; index++) {
            writer.appendEntry(time, 0, key.setLong(100 * time + index).getBytes(), 0, key.getLength());
        }
        writer.finishBatch();
    }

    @Test
    void lateEventsOfAHotKeyTakeMemoryPerSlideAndNotPerEvent() {
        long bytesAtLowRate = measureLateEventBytes(10);

        assertThat(measureLateEventBytes(1000)).isLessThan(bytesAtLowRate + 32 * 1024);
    }

    /** The memory after 2 s of one key's events, each 3 to 3.02 s late. */
    private long measureLateEventBytes(int eventsPerMs) {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 10_000L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN, memory);
        Key key = new Key().setLong(7);
        ChangelogWriter writer = new ChangelogWriter();
        StringBuilder rows = new StringBuilder();
        for (long time = 0; time < 2000; time++) {
            writer.start((keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length), 0);
            for (int index = 0; index < eventsPerMs; index++) {
                writer.appendEntry(time, Increments.encodeLate(3000 + index % 20), key.getBytes(), 0, key.getLength());
            }
            writer.finishBatch();
            group.emitRows(
                    time + 1,
                    Integer.MAX_VALUE,
                    (keyGroup, batch, offset, length) -> rows.append(new String(batch, offset, length, UTF_8)));
            group.releaseUndoHistory(time + 1);
        }
        assertThat(rows).contains("\"window_end\":2000,\"count_0\":" + 2000 * eventsPerMs + "}");
        return group.getMemory().getUsedBytes();
    }

    @Test
    void batchOfFormat6IsCounted() {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 10, 10L, 20L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN, memory);
        // Version 1 without flags; baseTime 1000; (+0, key 7); (+3, 151 events, key 7); (+4, 14 ms late, key 7).
        byte[] value = HexFormat.of().parseHex("01" + "e803000000000000" + "00010e" + "07ac02010e" + "091d010e");
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start((keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length), 0, 1005);
        writer.appendRow(null, value, 0, value.length);
        writer.finishBatch();

        StringBuilder rows = new StringBuilder();
        group.emitRows(
                1010, 100, (keyGroup, batch, offset, length) -> rows.append(new String(batch, offset, length, UTF_8)));

        assertThat(rows).contains("{\"key\":7,\"window_end\":1010,\"count_0\":152,\"count_1\":153}");
    }

    @Test
    void countsExceed32Bits() {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 10, 10L, 20L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN, memory);
        Key key = new Key().setLong(7);
        long increment = (3_000_000_000L - 1) << 1;
        ChangelogWriter writer = new ChangelogWriter();
        writer.start((keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length), 0);
        writer.appendEntry(0, increment, key.getBytes(), 0, key.getLength());
        writer.appendEntry(10, increment, key.getBytes(), 0, key.getLength());
        writer.finishBatch();

        StringBuilder rows = new StringBuilder();
        group.emitRows(
                20, 100, (keyGroup, batch, offset, length) -> rows.append(new String(batch, offset, length, UTF_8)));
        assertThat(rows).contains("{\"key\":7,\"window_end\":20,\"count_0\":3000000000,\"count_1\":6000000000}");
    }
}
