package dev.gangway.log.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.log.BatchDecompressor;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchValidatorTest {
    private final BatchValidator validator = new BatchValidator();

    /** The checksum is recomputed after each mutation, so only the structural checks can refuse the batch. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsOnlyBatchesThatTheJavaConsumerCanRead(CompressionType codec) {
        Random random = new Random(1);
        Header[] headers = {new RecordHeader("name", new byte[2])};
        ByteBuf valid = createBatch(
                codec,
                IntStream.range(0, 5)
                        .mapToObj(index -> new SimpleRecord(index, null, new byte[index], headers))
                        .toArray(SimpleRecord[]::new));
        int acceptedCount = 0;
        int roundCount = Integer.getInteger("fuzzRounds", 3000);
        for (int round = 0; round < roundCount; round++) {
            ByteBuf batch = valid.copy();
            for (int count = random.nextInt(3); count > 0; count--) {
                batch.setByte(random.nextInt(RecordBatches.ATTRIBUTES_OFFSET, batch.readableBytes()), random.nextInt());
            }
            batch.writerIndex(batch.writerIndex() - (random.nextInt(10) == 0 ? random.nextInt(10) : 0));
            if (isAccepted(sealBatch(batch))) {
                acceptedCount++;
                List<Long> offsets = new ArrayList<>();
                MemoryRecords.readableRecords(batch.nioBuffer())
                        .records()
                        .forEach(record -> offsets.add(record.offset()));
                assertThat(offsets).containsExactly(0L, 1L, 2L, 3L, 4L);
            }
        }
        assertThat(acceptedCount).isBetween(roundCount / 4, roundCount * 3 / 4);
    }

    @Test
    void refusesAWrongChecksum() {
        ByteBuf batch = createBatch(CompressionType.NONE, new SimpleRecord(new byte[10]));
        batch.setByte(batch.writerIndex() - 2, 1);
        assertThatThrownBy(() -> validator.validateBatch(batch)).isInstanceOf(CorruptRecordException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0x10, 0x20, RecordBatches.ALL_PARTITIONS_FLAG})
    void refusesFlagsThatAProducerMustNotSet(int flag) {
        ByteBuf batch = createBatch(CompressionType.NONE, new SimpleRecord(new byte[10]));
        sealBatch(batch.setShort(RecordBatches.ATTRIBUTES_OFFSET, flag));
        assertThatThrownBy(() -> validator.validateBatch(batch)).isInstanceOf(InvalidRecordException.class);
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void refusesABatchAboveTheSizeLimits(CompressionType codec) {
        ByteBuf batch = createBatch(codec, new SimpleRecord(new byte[BatchDecompressor.MAX_DECOMPRESSED_BYTES]));
        assertThatThrownBy(() -> validator.validateBatch(batch)).isInstanceOf(RecordTooLargeException.class);
    }

    @Test
    void refusesASnappyBlockThatDeclaresTwoGigabytes() {
        ByteBuf batch = createBatch(CompressionType.SNAPPY, new SimpleRecord(new byte[10]));
        batch.writerIndex(RecordBatches.HEADER_BYTES).writeInt(0xf0ffffff).writeByte(0x07);
        assertThatThrownBy(() -> validator.validateBatch(sealBatch(batch))).isInstanceOf(RecordTooLargeException.class);
    }

    @Test
    void limitsTheDecompressionOfOneRequest() {
        ByteBuf batch = createBatch(CompressionType.ZSTD, new SimpleRecord(new byte[7 << 20]));
        assertThatThrownBy(() -> IntStream.range(0, 10).forEach(index -> validator.validateBatch(batch)))
                .isInstanceOf(RetriableException.class);
        assertThat(isAccepted(batch)).isTrue();
    }

    private boolean isAccepted(ByteBuf batch) {
        validator.beginRequest();
        try {
            validator.validateBatch(batch);
            return true;
        } catch (ApiException e) {
            return false;
        }
    }

    private static ByteBuf createBatch(CompressionType codec, SimpleRecord... records) {
        return Unpooled.copiedBuffer(
                MemoryRecords.withRecords(Compression.of(codec).build(), records)
                        .buffer());
    }

    private static ByteBuf sealBatch(ByteBuf batch) {
        batch.setInt(RecordBatches.LENGTH_OFFSET, batch.readableBytes() - RecordBatches.LENGTH_PREFIX_BYTES);
        return batch.setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(batch, 0));
    }
}
