package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.partition.ProducerTable.Verdict;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static final int ORDINAL_COUNT = 8;
    private static final int BATCH_COUNT = 5;

    private final ProducerTable table = new ProducerTable();

    private static ByteBuf createBatch(long producerId, int sequence) {
        return TestBatches.createBatch(producerId, 0, sequence, 1, 0, 0, 0);
    }

    private void runProducer(long producerId, long timeMs) {
        for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
            ByteBuf batch = createBatch(producerId, sequence);
            for (int ordinal = 0; ordinal < ORDINAL_COUNT; ordinal++) {
                table.addBatch(new StoredBatch(ordinal, 0, 100, sequence, sequence + 1, timeMs), batch, 0);
            }
        }
    }

    private Verdict checkSequence(long producerId, int sequence) {
        return table.checkSequence(0, createBatch(producerId, sequence), 0).verdict();
    }

    @Test
    void snapshotDoesNotGrowWithProducersThatHaveEnded() {
        for (int producerId = 1; producerId <= 6_250; producerId++) {
            runProducer(producerId, producerId * 5_000L);
        }

        ByteBuf snapshot = Unpooled.buffer();
        table.writeTo(snapshot);
        assertThat(snapshot.readableBytes()).isLessThan(200_000);
        assertThat(checkSequence(1, BATCH_COUNT)).isEqualTo(Verdict.NEXT);
        assertThat(checkSequence(6_250 - 100, 0)).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void recognizesRetriesOfManyProducersAfterLongOutage() {
        for (int producerId = 1; producerId <= 1_000; producerId++) {
            runProducer(producerId, producerId);
        }

        runProducer(1_001, Duration.ofHours(5).toMillis());

        assertThat(checkSequence(1, BATCH_COUNT - 1)).isEqualTo(Verdict.DUPLICATE);
    }
}
