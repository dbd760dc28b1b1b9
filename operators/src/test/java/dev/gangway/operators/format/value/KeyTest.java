package dev.gangway.operators.format.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTest {
    private static final String UUID_TEXT = "00112233-4455-6677-8899-aabbccddeeff";

    @Property(seed = "1")
    void integerEqualsItsDecimalString(@ForAll long value) {
        Key key = new Key().setString(Long.toString(value));
        assertThat(key.hasSameValue(new Key().setLong(value))).isTrue();
        assertThat(key.getLong()).isEqualTo(value);
        assertThat(key.formatText()).isEqualTo(Long.toString(value));
    }

    @Property(seed = "1")
    void varintRoundTripsAtAnyDistanceFromTheEndOfItsArray(@ForAll long value, @ForAll boolean padded) {
        int size = Bytes.getVarintSize(value);
        byte[] array = new byte[padded ? 20 : size];
        assertThat(Bytes.putVarint(array, 0, value)).isEqualTo(size);
        assertThat(new ByteReader().wrapArray(array, 0, size).readVarint()).isEqualTo(value);
        assertThatThrownBy(() -> new ByteReader().wrapArray(array, 0, size - 1).readVarint())
                .isInstanceOf(MalformedDataException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-",
                "-0",
                "042",
                "+42",
                "42 ",
                "9223372036854775808",
                "-9223372036854775809",
                "18446744073709551658",
                "caf\u00e9",
                "00112233-4455-6677-8899-AABBCCDDEEFF",
                "00112233-4455-6677-8899-aabbccddeefg"
            })
    void otherStringsStayStrings(String text) {
        Key key = new Key().setString(text);
        assertThat(key.getLength()).isEqualTo(1 + text.getBytes(UTF_8).length);
        assertThat(key.isInteger()).isFalse();
        assertThat(key.formatText()).isEqualTo(text);
    }

    @Test
    void uuidPacksIntoSixteenBytes() {
        Key key = new Key().setBytes(HexFormat.of().parseHex(UUID_TEXT.replace("-", "")), 0, 16);
        assertThat(key.hasSameValue(new Key().setString(UUID_TEXT))).isTrue();
        assertThat(key.formatText()).isEqualTo(UUID_TEXT);
    }

    @Test
    void everyLengthIsSelfDescribing() {
        for (int length = 0; length <= Key.MAX_CONTENT_BYTES; length++) {
            byte[] content = "k".repeat(length).getBytes(UTF_8);
            for (Key key :
                    new Key[] {new Key().setString(content, 0, length), new Key().setBytes(content, 0, length)}) {
                byte[] encoded = Arrays.copyOf(key.getBytes(), key.getLength());
                ByteWriter decoded = new ByteWriter(0);
                new Key().setEncoded(encoded, 0).writeContent(decoded);
                assertThat(decoded.toByteArray()).isEqualTo(content);
                assertThat(Key.computeHash(encoded, 0, encoded.length)).isEqualTo(key.computeHash());
            }
        }
        assertThatThrownBy(() -> new Key().setString("k".repeat(257))).hasMessageContaining("the limit is 256");
    }

    @Test
    void sequentialKeysSpreadOverKeyGroups() {
        int[] counts = new int[600];
        Key key = new Key();
        for (int value = 0; value < 600_000; value++) {
            counts[key.setLong(value).computeKeyGroup(counts.length)]++;
        }
        assertThat(Arrays.stream(counts).boxed()).allMatch(count -> count > 850 && count < 1150);
    }

    /** A changed hash would move keys to other output partitions and changelogs. */
    @Test
    void hashIsStable() {
        assertThat(new Key().setLong(42).computeHash()).isEqualTo(0xD5E2DEE76FA35E2DL);
        assertThat(new Key().setString(UUID_TEXT).computeHash()).isEqualTo(0xA6460C78455264C4L);
    }
}
