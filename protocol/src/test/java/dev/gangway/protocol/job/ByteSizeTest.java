package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSizeTest {
    @ParameterizedTest
    @CsvSource({"100, 100", "1k, 1024", "512MiB, 536870912", "1.5 GB, 1610612736", "2t, 2199023255552"})
    void parsesUnitsAndItsOwnText(String text, long expectedBytes) {
        ByteSize size = ByteSize.parseSize(text);
        assertThat(size.bytes()).isEqualTo(expectedBytes);
        assertThat(ByteSize.parseSize(size.toString())).isEqualTo(size);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "-1g", "1x", "GiB", "9999999999TiB"})
    void refusesInvalidSizes(String text) {
        assertThatThrownBy(() -> ByteSize.parseSize(text)).hasMessageContaining("size=" + text);
    }
}
