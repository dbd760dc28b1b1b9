package dev.gangway.operators.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.HexFormat;
import org.apache.avro.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroValueReaderTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            "long"    | 09               | -5
            "boolean" | 01               | true
            "string"  | 046122           | "a\\""
            "double"  | 000000000000f83f | 1.5
            "float"   | 0000c07f         | "NaN"
            "bytes"   | 04abcd           | "abcd"
            {"type": "enum", "name": "E", "symbols": ["a", "b"]}                    | 02     | "b"
            {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2} | 04fb1e | -12.50
            {"type": "fixed", "name": "F", "size": 16} | 000102030405060708090a0b0c0d0e0f | "00010203-0405-0607-0809-0a0b0c0d0e0f"
            """)
    void writesAnIncludedFieldAsJson(String schema, String datumHex, String expectedJson) {
        byte[] datum = HexFormat.of().parseHex(datumHex);
        ByteWriter json = new ByteWriter(0);

        new AvroValueReader(new Schema.Parser().parse(schema)).writeJson(datum, 0, datum.length, json);

        assertThat(new String(json.toByteArray(), UTF_8)).isEqualTo(expectedJson);
    }
}
