package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.CollectingSink.Result;
import dev.gangway.protocol.log.BatchDecompressor;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedInputTest {
    private static final long NOW = 1_800_000_000_000L;

    private static ByteBuf createBatch(String codec, int recordCount) {
        return createBatch(
                codec,
                LongStream.range(0, recordCount)
                        .mapToObj(id -> InputBatches.encodeEvent(id, NOW))
                        .toList());
    }

    private static ByteBuf createBatch(String codec, List<byte[]> values) {
        return InputBatches.createBatch(0, NOW, 1, Compression.of(codec).build(), values);
    }

    private static List<Result> readBatch(ByteBuf batch) {
        CollectingSink sink = new CollectingSink();
        new SourceOperator(SourceJobs.createJsonJob(), sink)
                .startReader(0, 0, 0)
                .readBatches(batch, List.of(), NOW);
        return sink.results;
    }

    private static byte[] getRecords(ByteBuf batch) {
        return ByteBufUtil.getBytes(
                batch, RecordBatches.HEADER_BYTES, batch.writerIndex() - RecordBatches.HEADER_BYTES);
    }

    private static ByteBuf replaceRecords(ByteBuf batch, byte[] records) {
        ByteBuf result = Unpooled.buffer()
                .writeBytes(batch, 0, RecordBatches.HEADER_BYTES)
                .writeBytes(records);
        return result.setInt(RecordBatches.LENGTH_OFFSET, result.writerIndex() - RecordBatches.LENGTH_PREFIX_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
    void readsJavaProducerBatches(String codec) {
        for (int recordCount : new int[] {1, 5000}) {
            assertThat(readBatch(createBatch(codec, recordCount)))
                    .hasSize(recordCount)
                    .isEqualTo(readBatch(createBatch("none", recordCount)));
        }
    }

    /** The resources are batches that kcat 1.7.1 (librdkafka 2.0.2) produced from the same 50 events. */
    @ParameterizedTest
    @CsvSource({"gzip, 1", "snappy, 2", "lz4, 3", "zstd, 4"})
    void readsLibrdkafkaBatches(String codec, int codecId) throws IOException {
        try (InputStream resource = getClass().getResourceAsStream("librdkafka-" + codec + ".batch")) {
            ByteBuf batch = InputBatches.stampBatch(Unpooled.wrappedBuffer(resource.readAllBytes()), 0, NOW);
            assertThat(batch.getShort(RecordBatches.ATTRIBUTES_OFFSET) & RecordBatches.COMPRESSION_MASK)
                    .isEqualTo(codecId);
            assertThat(readBatch(batch)).isEqualTo(readBatch(createBatch("none", 50)));
        }
    }

    @Test
    void readsLz4WithOptionalFields() throws IOException {
        ByteBuf plain = createBatch("none", 5000);
        byte[] records = getRecords(plain);
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        try (OutputStream lz4 = new LZ4FrameOutputStream(
                frame,
                LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB,
                records.length,
                FLG.Bits.BLOCK_INDEPENDENCE,
                FLG.Bits.BLOCK_CHECKSUM,
                FLG.Bits.CONTENT_SIZE,
                FLG.Bits.CONTENT_CHECKSUM)) {
            lz4.write(records);
        }

        assertThat(readBatch(replaceRecords(createBatch("lz4", 5000), frame.toByteArray())))
                .isEqualTo(readBatch(plain));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void yieldsOneResultPerOffsetForCorruptBatches(String codec) {
        Random random = new Random(1);
        ByteBuf batch = createBatch(codec, 8);
        for (int trial = 0; trial < 400; trial++) {
            byte[] records = getRecords(batch);
            records[random.nextInt(records.length)] = (byte) random.nextInt();
            int length = trial % 4 == 0 ? random.nextInt(records.length) : records.length;
            assertThat(readBatch(replaceRecords(batch, Arrays.copyOf(records, length))))
                    .extracting(Result::offset)
                    .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "lz4", "zstd"})
    void refusesOversizedBatch(String codec) {
        int recordCount = BatchDecompressor.MAX_DECOMPRESSED_BYTES / 1_000_000 + 1;
        assertThat(readBatch(createBatch(codec, Collections.nCopies(recordCount, new byte[1_000_000]))))
                .hasSize(recordCount)
                .allSatisfy(result -> assertThat(result.detail()).contains("decompressed size exceeds"));
    }

    @Test
    void refusesOversizedValue() {
        assertThat(readBatch(createBatch("zstd", List.of(new byte[RecordClassifier.MAX_VALUE_BYTES + 1]))))
                .singleElement()
                .satisfies(result -> assertThat(result.detail()).contains("the limit is 1048576"));
    }
}
