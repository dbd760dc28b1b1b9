package dev.gangway.operators.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.pipeline.Jobs;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowRouterTest {
    private final List<Long> eventCounts = new ArrayList<>();

    @Test
    void hotKeyIsOneEntryPerStepAmongOtherKeys() {
        WindowRouter router = createRouter(WindowRules.NONE);
        Key key = new Key();
        for (int index = 0; index < 8000; index++) {
            long time = index / 2 % 200;
            key.setLong(index % 2 == 0 ? 0 : index);
            router.routeEvent(key.getBytes(), 0, key.getLength(), time, time);
        }
        router.flushCounts();

        assertThat(eventCounts).filteredOn(count -> count == 1).hasSize(4000);
        assertThat(eventCounts).filteredOn(count -> count == 200).hasSize(200 / Watermarks.STEP_MS);
    }

    @Test
    void hotKeyWithAggregatesIsOneEntryPerStepAndDistinctValue() {
        List<WindowRules.Aggregate> aggregates = List.of(
                new WindowRules.Aggregate("sum", WindowRules.Function.SUM, "amount", null, null),
                new WindowRules.Aggregate("regions", WindowRules.Function.COUNT_DISTINCT, "region", null, null));
        WindowRouter router = createRouter(new WindowRules(List.of(), null, aggregates, null, List.of()));
        ByteWriter tuple = new ByteWriter(0);
        for (int index = 0; index < 20_000; index++) {
            tuple.clear();
            tuple.reserveBytes(Key.TUPLE_HEADER_BYTES);
            new Key().setString("hot").writeEncoding(tuple);
            new Key().setLong(index % 2).writeEncoding(tuple);
            tuple.writeLong(index);
            Key.putTupleHeader(tuple.getArray(), 0, tuple.getLength());
            router.routeEvent(tuple.getArray(), 0, tuple.getLength(), index % 200, index % 200);
        }
        router.flushCounts();

        assertThat(eventCounts).hasSize(2 * 200 / Watermarks.STEP_MS).containsOnly(500L);
    }

    private WindowRouter createRouter(WindowRules rules) {
        JobSpec.Window window =
                Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 100, 1000L).replaceRules(rules);
        return new WindowRouter(Jobs.createJob(4, 1000, window), window, this::readRun, true);
    }

    private void readRun(int stageId, int keyGroup, byte[] record, int offset, int length) {
        long baseTime = Bytes.getLong(record, offset);
        StateEntry entry = new StateEntry();
        for (int position = offset + WindowRouter.ENTRIES_OFFSET; position < offset + length; ) {
            position = entry.decodeEntry(record, position, baseTime);
            assertThat(Watermarks.roundDownToStep(entry.getTime())).isEqualTo(Watermarks.roundDownToStep(baseTime));
            eventCounts.add(Increments.getOnTimeCount(entry.getValue()));
        }
    }
}
