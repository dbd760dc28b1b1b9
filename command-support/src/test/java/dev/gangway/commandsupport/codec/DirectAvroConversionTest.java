package dev.gangway.commandsupport.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares {@link JsonAvroEncoder} and {@link AvroJsonPrinter} with {@link ValueCodec}, which converts through trees. */
class DirectAvroConversionTest {
    private static final List<String> TYPES = """
            'int'
            'long'
            'float'
            'double'
            'string'
            'boolean'
            'bytes'
            {'type':'long','logicalType':'timestamp-millis'}
            {'type':'long','logicalType':'timestamp-micros'}
            {'type':'int','logicalType':'date'}
            {'type':'bytes','logicalType':'decimal','precision':5,'scale':2}
            {'type':'bytes','logicalType':'decimal','precision':38,'scale':9}
            {'type':'fixed','name':'D','size':16,'logicalType':'decimal','precision':30,'scale':1}
            {'type':'fixed','name':'U','size':16,'logicalType':'uuid'}
            {'type':'enum','name':'E','symbols':['a','true']}
            {'type':'array','items':'long'}
            {'type':'map','values':['null','string']}
            {'type':'record','name':'N','fields':[{'name':'a','type':'long','default':3},{'name':'b','type':['null','N']}]}
            """.lines().toList();

    private static final List<String> SCALARS = List.of("""
            0 -0 -0.0 0.00 1 -7 007 +5 12.50 12.505 -0.05 999.99 1000 1e3 1.5E-7 .5 5. 0.1 0.30000000000000004 2147483648
            123456789012345.6 9007199254740993 -9223372036854775808 9223372036854775808 1e400 NaN -Infinity true TRUE false null a
            é \\u00e9 \\ud800 a\\tb\\" 00ff 6f1c2a9e-3b7d-4e15-9a42-0c8d5e7f1b01 6F1C2A9E-3B7D-4E15-9A42-0C8D5E7F1B01 2026-03-02
            2026-03-02T09:00:00.5Z 2026-03-02T23:59:59.9999Z 2026-03-02T24:00:00Z 2026-02-30T09:00:00Z 2026-03-02T09:60:00Z
            2026-03-02T09:00:00+01:00 2026-03-02T10:11:12+01:00 2026-03-02T09:00:00 1969-12-31T23:59:59.9995Z
            [] [1,2] [null] {} {"a":1} {"a":"x","b":null} {"b":{"a":2}} {"a":1,"a":2} {"c":1} {"\\u0061":5} {"a":1""".split("\\s+"));

    @Test
    void bytesTextAndErrorsAreEqual() throws IOException {
        List<String> members =
                new ArrayList<>(List.of("", ",\"v\":\"\"", ",\"v\":\" 1 \"", ",\"v\":{\"a\":9},\"v\":{}", "} {"));
        SCALARS.forEach(scalar -> members.addAll(List.of(",\"v\":" + scalar, ", \"v\" : \"" + scalar + "\" ")));
        Random random = new Random(1);
        for (int count = 0; count < 100; count++) {
            members.add(",\"v\":"
                    + BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(12))
                            .toPlainString());
        }
        for (String type : TYPES) {
            for (String fieldType : List.of(type, "['null'," + type + "]", "[" + type + ",'null']")) {
                String schema = ("{'type':'record','name':'R','fields':[{'name':'v','type':" + fieldType
                                + "},{'name':'k','type':'long'}]}")
                        .replace('\'', '"');
                assertThat(compareConversions(schema, members)).as(schema).isPositive();
            }
        }
    }

    @Test
    void sharedRecordsAreNotCompiledForEachPath() throws IOException {
        String type = "{'type':'record','name':'T0','fields':[{'name':'a','type':'long','default':3}]}";
        for (int index = 1; index <= 16; index++) {
            type =
                    "{'type':'record','name':'T%d','fields':[{'name':'a','type':['null',%s]},{'name':'b','type':['null','T%d']}]}"
                            .formatted(index, type, index - 1);
        }
        String schema = ("{'type':'record','name':'R','fields':[{'name':'v','type':" + type
                        + "},{'name':'k','type':'long'},{'name':'w','type':['null','T0']}]}")
                .replace('\'', '"');
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        JsonAvroEncoder encoder = new JsonAvroEncoder(schema, List.of("w.a"));

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(64 << 20);
        byte[] text = "{\"k\":1,\"v\":{},\"w\":{}}".getBytes(UTF_8);
        assertThatThrownBy(() -> encoder.encodeValue(text, 0, text.length))
                .hasMessageContaining("field w.a is missing");
        assertThat(compareConversions(schema, List.of(",\"v\":{\"a\":{},\"b\":{\"b\":{}}},\"w\":{}")))
                .isEqualTo(1);
    }

    /** Returns the number of valid values. */
    private static int compareConversions(String schema, List<String> members) throws IOException {
        ValueCodec codec = new ValueCodec(new TopicSchema(JobSpec.Format.AVRO, schema));
        JsonAvroEncoder encoder = new JsonAvroEncoder(schema, List.of());
        AvroJsonPrinter printer = new AvroJsonPrinter(AvroSchemas.parseSchema(schema), name -> name, 0);
        int validCount = 0;
        for (String member : members) {
            String json = "{\"k\":1,\"other\":[{}]" + member + "}";
            byte[] text = json.getBytes(UTF_8);
            byte[] expected;
            try {
                expected = codec.encodeValue(json);
            } catch (IllegalArgumentException error) {
                assertThatThrownBy(() -> encoder.encodeValue(text, 0, text.length), "%s %s", schema, json)
                        .hasMessage(error.getMessage());
                continue;
            }
            assertThat(encoder.encodeValue(text, 0, text.length).toByteArray())
                    .as("%s %s", schema, json)
                    .isEqualTo(expected);
            ByteWriter printed = new ByteWriter(0);
            printer.writeMembers(expected, 0, expected.length, printed);
            assertThat("{" + new String(printed.toByteArray(), UTF_8).substring(1) + "}")
                    .isEqualTo(codec.formatValue(expected));
            validCount++;
        }
        return validCount;
    }
}
