package dev.gangway.log.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.CRC32;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageSetsTest {
    private static final SimpleRecord[] RECORDS = {
        new SimpleRecord(-1, new byte[] {1}, new byte[] {2, 3}),
        new SimpleRecord(-1, (byte[]) null),
        new SimpleRecord(-1, new byte[300])
    };

    private final BatchValidator validator = new BatchValidator();

    private static byte[] encodeMessages(byte magic, String codec, SimpleRecord... records) {
        return Utils.toArray(
                MemoryRecords.withRecords(magic, Compression.of(codec).build(), records)
                        .buffer());
    }

    private ByteBuf convertMessages(byte[] messageSet) {
        validator.beginRequest();
        ByteBuf batch = MessageSets.convertMessages(Unpooled.wrappedBuffer(messageSet), validator);
        validator.validateBatch(batch);
        return batch;
    }

    @ParameterizedTest
    @CsvSource({"0,none", "0,gzip", "0,snappy", "0,lz4", "1,none", "1,gzip", "1,snappy", "1,lz4"})
    void keepsKeysAndValues(byte magic, String codec) {
        ByteBuf batch = convertMessages(encodeMessages(magic, codec, RECORDS));

        assertThat(MemoryRecords.readableRecords(batch.nioBuffer()).records())
                .map(SimpleRecord::new)
                .containsExactly(RECORDS);
    }

    @Test
    void limitsTheDecompressedSize() {
        byte[] messageSet = encodeMessages((byte) 1, "gzip", new SimpleRecord(0, new byte[9 << 20]));

        assertThatThrownBy(() -> convertMessages(messageSet)).isInstanceOf(RecordTooLargeException.class);
    }

    /** The checksum is computed again, so the change reaches the parser. */
    @ParameterizedTest
    @CsvSource({"0,none", "1,none", "0,lz4", "1,gzip", "1,snappy"})
    void answersAnyChangedByteWithABatchOrAKafkaError(byte magic, String codec) {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int round = 0; round < 2_000; round++) {
            byte[] messageSet = encodeMessages(magic, codec, RECORDS[0]);
            messageSet[random.nextInt(messageSet.length)] = (byte) (random.nextInt(12) * random.nextInt(-1, 25));
            CRC32 checksum = new CRC32();
            checksum.update(messageSet, 16, messageSet.length - 16);
            ByteBuffer.wrap(messageSet).putInt(12, (int) checksum.getValue());

            Throwable failure = catchThrowable(() -> convertMessages(messageSet));

            if (failure != null) {
                assertThat(failure).isInstanceOf(ApiException.class);
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }
}
