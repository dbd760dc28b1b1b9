package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardGrowthTest {
    private static final int PARTITIONS_PER_TOPIC = 1_365;

    /** A job with 32 stages and 4,096 key groups has 44,000 partitions in each shard of three log nodes. */
    @ParameterizedTest
    @ValueSource(ints = {4_400, 44_000})
    void firstBatchOfAPartitionAllocatesAConstantAmount(int partitionCount) {
        ByteBuf snapshot = Entries.allocateEntry(UnpooledByteBufAllocator.DEFAULT, EntryType.SEGMENT_START, 0);
        new ShardState().writeSnapshot(snapshot);
        Entries.sealEntry(snapshot, 0, 1, 0);
        ByteBuf batches = Entries.allocateEntry(UnpooledByteBufAllocator.DEFAULT, EntryType.INPUT_BATCHES, 0);
        for (int index = 0; index < partitionCount; index++) {
            batches.writeInt(1 + index / PARTITIONS_PER_TOPIC)
                    .writeInt(index % PARTITIONS_PER_TOPIC)
                    .writeBytes(TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0));
        }
        Entries.sealEntry(batches, snapshot.readableBytes(), 1, 0);
        ShardState state = new ShardState();
        ShardIndex index = new ShardIndex();
        index.applyEffect(state.applyEntry(snapshot));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        index.applyEffect(state.applyEntry(batches));

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / partitionCount)
                .isLessThan(2_000);
        assertThat(index.getEndOffset(state.getPartitions().findOrdinal(3, 7))).isEqualTo(1);
        snapshot.release();
        batches.release();
    }
}
