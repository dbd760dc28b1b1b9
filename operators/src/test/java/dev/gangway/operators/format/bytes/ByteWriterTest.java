package dev.gangway.operators.format.bytes;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.common.utils.ByteUtils;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
    @Test
    void decimalsEqualThoseOfTheJdk() {
        for (long value : listValues()) {
            ByteWriter output = new ByteWriter(0);
            output.writeDecimal(value);
            assertThat(new String(output.toByteArray(), US_ASCII)).isEqualTo(Long.toString(value));
        }
    }

    @Test
    void scaledDecimalsEqualThoseOfTheJdk() {
        int scale = 0;
        for (long value : listValues()) {
            scale = (scale + 1) % 19;
            ByteWriter output = new ByteWriter(0);
            output.writeDecimal(value, scale);
            assertThat(new String(output.toByteArray(), US_ASCII))
                    .isEqualTo(BigDecimal.valueOf(value, scale).toPlainString());
        }
    }

    @Test
    void varintsEqualThoseOfKafka() {
        for (long value : listValues()) {
            ByteWriter output = new ByteWriter(0);
            output.writeZigzag(value);
            ByteBuffer expected = ByteBuffer.allocate(Bytes.MAX_VARINT_BYTES);
            ByteUtils.writeVarlong(value, expected);
            assertThat(output.toByteArray()).isEqualTo(Arrays.copyOf(expected.array(), expected.position()));
        }
    }

    @Test
    void lengthPrefixGrowsAndShrinks() {
        LengthPrefix prefix = new LengthPrefix();
        for (int length : new int[] {0, 63, 64, 64, 1, 8192, 8191, 8192, 0}) {
            byte[] content = new byte[length];
            new Random(length).nextBytes(content);
            ByteWriter output = new ByteWriter(0);
            prefix.beginContent(output);
            output.writeBytes(content);
            prefix.endContent(output);
            ByteBuffer actual = ByteBuffer.wrap(output.toByteArray());
            assertThat(ByteUtils.readVarint(actual)).isEqualTo(length);
            assertThat(actual).isEqualTo(ByteBuffer.wrap(content));
        }
    }

    /** The neighbors of all powers of 2 and 10, every value of a 4-digit lane, and random values of every size. */
    private static long[] listValues() {
        Random random = new Random(1);
        LongStream powers = LongStream.concat(
                LongStream.range(0, 64).map(exponent -> 1L << exponent),
                LongStream.iterate(1, power -> 10 * power).limit(19));
        return LongStream.concat(
                        powers.flatMap(power -> LongStream.of(power - 1, power, power + 1)),
                        LongStream.range(0, 10_000)
                                .flatMap(lane -> LongStream.of(lane * 10_001, random.nextLong() >>> lane)))
                .flatMap(value -> LongStream.of(value, -value))
                .toArray();
    }
}
