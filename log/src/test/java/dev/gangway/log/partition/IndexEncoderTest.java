package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexEncoderTest {
    @Test
    void encodesLargeIndexInSeveralTasks() {
        int[] batchCounts = {20_000, 0, 1, 4_095, 4_096, 3};
        Simulator simulator = new Simulator(1);
        SegmentIndex segment = new SegmentIndex(0, 0, new PartitionBounds());
        for (int ordinal = 0; ordinal < batchCounts.length; ordinal++) {
            for (int offset = 0; offset < batchCounts[ordinal]; offset++) {
                segment.addBatch(new StoredBatch(ordinal, 100L * offset, 100, offset, offset + 1, offset));
            }
        }
        List<ByteBuf> files = new ArrayList<>();

        IndexEncoder.encodeFile(simulator.addHost("log").start().createEnvironment(), segment, files::add);

        assertThat(files).isEmpty();
        simulator.runUntil(() -> !files.isEmpty(), Duration.ofSeconds(1));
        ByteBuf file = files.get(0).skipBytes(files.get(0).getInt(0));
        for (int ordinal = 0; ordinal < batchCounts.length; ordinal++) {
            if (batchCounts[ordinal] > 0) {
                ByteBuf stored = file.slice();
                BatchRun run = BatchRun.readFrom(file, ordinal, batchCounts[ordinal]);
                for (int offset = 0; offset < batchCounts[ordinal]; offset++) {
                    assertThat(run.getBatch(offset))
                            .isEqualTo(new StoredBatch(ordinal, 100L * offset, 100, offset, offset + 1, offset));
                    assertThat(new long[] {stored.readLong(), stored.readLong(), stored.readLong(), stored.readLong()})
                            .containsExactly(100L * offset, 100L << Integer.SIZE | 1, offset + 1, offset);
                }
            }
        }
        assertThat(file.readableBytes()).isZero();
        file.release();
    }
}
