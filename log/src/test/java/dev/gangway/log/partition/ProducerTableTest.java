package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.partition.ProducerTable.Verdict;
import dev.gangway.log.storage.Envelope;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTableTest {
    private static final int ORDINAL_COUNT = 8;
    private static final int BATCH_COUNT = 5;

    private ProducerTable table = new ProducerTable();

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
        assertThat(checkSequence(1, BATCH_COUNT)).isEqualTo(Verdict.EVICTED_PRODUCER);
        assertThat(checkSequence(6_250 - 100, 0)).isEqualTo(Verdict.DUPLICATE);
    }

    private void addBatch(long producerId, int ordinal, int sequence, long timeMs) {
        table.addBatch(
                new StoredBatch(ordinal, 0, 100, sequence, sequence + 1, timeMs), createBatch(producerId, sequence), 0);
    }

    private void reloadTable() {
        ByteBuf snapshot = Unpooled.buffer();
        table.writeTo(snapshot);
        table = ProducerTable.readFrom(snapshot, Envelope.FORMAT_VERSION);
    }

    @Test
    void recognizesRetriesOf600ProducersIn200Partitions() {
        for (int producerId = 1; producerId <= 600; producerId++) {
            for (int ordinal = 0; ordinal < 200; ordinal++) {
                addBatch(producerId, ordinal, 0, producerId);
            }
        }
        reloadTable();

        for (int producerId = 1; producerId <= 600; producerId++) {
            assertThat(checkSequence(producerId, 0)).isIn(Verdict.DUPLICATE, Verdict.OLD_DUPLICATE);
            assertThat(checkSequence(producerId, 1)).isEqualTo(Verdict.NEXT);
        }
    }

    @Test
    void fullTableRefusesNewProducersUntilAnotherCannotRetry() {
        long producerId = 1;
        while (checkSequence(producerId, 0) == Verdict.NEXT && producerId < 1_000_000) {
            addBatch(producerId++, 0, 0, 0);
        }
        assertThat(checkSequence(producerId, 0)).isEqualTo(Verdict.TABLE_FULL);
        assertThat(checkSequence(1, 0)).isEqualTo(Verdict.DUPLICATE);

        long laterMs = Duration.ofMinutes(11).toMillis();
        for (int count = 0; count < 10; count++) {
            table.evictAtCapacity(laterMs - ProducerTable.IDLE_TIMEOUT_MS);
            assertThat(checkSequence(producerId, 0)).isEqualTo(Verdict.NEXT);
            addBatch(producerId++, 0, 0, laterMs);
        }
    }

    /** Producer 1 is idle for 11 minutes, while another appends every 10 s. */
    @ParameterizedTest(name = "pairCount={0}")
    @ValueSource(ints = {1_024, 1_025})
    void retryOfAnIdleProducerIsADuplicate(int pairCount) throws Exception {
        for (int producerId = 1; producerId < pairCount; producerId++) {
            addBatch(producerId, 0, 0, 0);
        }
        for (int sequence = 0; sequence <= 66; sequence++) {
            addBatch(pairCount, 0, sequence, 10_000L * sequence);
        }

        KnownIssue.expectFailureIf(
                pairCount > 1_024,
                "A8",
                "but was: NEXT",
                () -> assertThat(checkSequence(1, 0)).isEqualTo(Verdict.DUPLICATE));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 4_096, 6_000})
    void remembersEveryEvictedProducer(int producerCount) {
        for (int producerId = 1; producerId <= producerCount; producerId++) {
            addBatch(producerId, 0, 0, producerId);
        }

        table.evictTimedOutProducers(producerCount + 1);

        assertThat(table.getSizeBytes()).isZero();
        assertThat(table.getFilterBytes()).isLessThanOrEqualTo(8L * producerCount);
        for (int pass = 0; pass < 2; pass++) {
            for (int producerId = 1; producerId <= producerCount; producerId++) {
                assertThat(checkSequence(producerId, 1)).isEqualTo(Verdict.EVICTED_PRODUCER);
            }
            assertThat(checkSequence(producerCount + 1, 1)).isEqualTo(Verdict.UNKNOWN_PRODUCER);
            reloadTable();
        }
    }

    @Test
    void recognizesRetriesAfterItHasReleasedTheOffsets() {
        runProducer(1, 0);
        long sizeBytes = table.getSizeBytes();

        table.releaseOffsets();
        reloadTable();

        assertThat(table.getSizeBytes()).isLessThan(sizeBytes / 3);
        assertThat(checkSequence(1, BATCH_COUNT - 1)).isEqualTo(Verdict.OLD_DUPLICATE);
        assertThat(checkSequence(1, BATCH_COUNT)).isEqualTo(Verdict.NEXT);
    }

    @Test
    void keepsTheOffsetsOfTheLastFiveBatchesHoweverManyPrecededThem() {
        for (int sequence = 0; sequence < 300; sequence++) {
            addBatch(1, 0, sequence, 0);
            for (int retried = Math.max(0, sequence - 5); retried <= sequence; retried++) {
                assertThat(table.checkSequence(0, createBatch(1, retried), 0).baseOffset())
                        .isEqualTo(retried > sequence - 5 ? retried : -1);
            }
        }
    }

    @Test
    void recognizesOldRetryOfProducerThatDidNotStartAtSequenceZero() {
        for (int sequence = 40; sequence < 50; sequence++) {
            addBatch(1, 0, sequence, 0);
        }
        reloadTable();

        assertThat(checkSequence(1, 40)).isEqualTo(Verdict.OLD_DUPLICATE);
        assertThat(checkSequence(1, 39)).isEqualTo(Verdict.OUT_OF_ORDER);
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
