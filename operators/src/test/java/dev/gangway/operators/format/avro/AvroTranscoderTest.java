package dev.gangway.operators.format.avro;

import static dev.gangway.operators.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.protocol.job.AvroSchemas;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@link AvroTranscoder} with the schema resolution of Avro's own library. */
public class AvroTranscoderTest {
    private static Schema parseRecord(String fields) {
        return AvroSchemas.parseSchema(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'));
    }

    private static byte[] encodeDatum(Schema schema, Object value) throws IOException {
        ByteArrayOutputStream datum = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema).write(value, EncoderFactory.get().directBinaryEncoder(datum, null));
        return datum.toByteArray();
    }

    private static Object decodeDatum(Schema writer, Schema reader, byte[] datum) throws IOException {
        // With an array as its input, Avro 1.12 refuses promoted elements whose new size would exceed the array.
        InputStream input = new BufferedInputStream(new ByteArrayInputStream(datum));
        return new GenericDatumReader<>(writer, reader, new GenericData().setFastReaderEnabled(false))
                .read(null, DecoderFactory.get().binaryDecoder(input, null));
    }

    private static byte[] convertDatum(Schema writer, Schema reader, byte[] datum, String... requiredFields) {
        ByteWriter output = new ByteWriter(0);
        new AvroTranscoder(writer, reader, List.of(requiredFields), AvroMatcher.CURRENT)
                .convertDatum(datum, 0, datum.length, output);
        return output.toByteArray();
    }

    @Test
    void memoryIsLinearInTheSizeOfARecursiveSchema() {
        Schema schema = parseRecord(IntStream.range(0, 2_000)
                .mapToObj(index -> "{'name':'f" + index + "','type':['null','R']}")
                .collect(Collectors.joining(",")));

        long allocatedBytes = measureAllocatedBytes(
                () -> assertThat(convertDatum(schema, schema, new byte[2_000])).hasSize(2_000));

        assertThat(allocatedBytes).isLessThan(64 << 20);
    }

    @Test
    void readsTheDeepestDatumWithinTheLimits() {
        Schema writer = parseRecord("{'name':'a','type':'long'},{'name':'children','type':"
                + "{'type':'array','items':".repeat(450) + "'R'" + "}".repeat(451));
        Schema projection = parseRecord("{'name':'a','type':'long'}");
        byte[] datum = encodeNestedDatum(199, 450);

        assertThat(convertDatum(writer, writer, datum)).isEqualTo(datum);
        assertThat(convertDatum(writer, projection, datum)).containsExactly(2);
        assertThatThrownBy(() -> convertDatum(writer, projection, encodeNestedDatum(200, 450)))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("field children: records are nested more than 200 deep");
    }

    /** Each record has a long, and the next record inside {@code arrayDepth} arrays. */
    public static byte[] encodeNestedDatum(int recordDepth, int arrayDepth) {
        int prefixLength = (1 + arrayDepth) * recordDepth + 1;
        byte[] datum = new byte[prefixLength + arrayDepth * recordDepth + 1];
        Arrays.fill(datum, 0, prefixLength, (byte) 2);
        return datum;
    }

    @Test
    void formerRulesDistinguishFieldsWhoseRecordsHaveOneNameByAlias() {
        Schema writer = parseRecord("""
                {'name':'x','type':{'type':'record','name':'X','fields':[{'name':'v','type':'float'}]}},
                {'name':'y','type':{'type':'record','name':'Y','fields':[{'name':'v','type':'long'}]}},
                {'name':'z','type':'Y'}""");
        Schema reader = parseRecord(
                "{'name':'z','type':{'type':'record','name':'Y','aliases':['X'],'fields':[{'name':'v','type':'long'}]}}");
        ByteWriter output = new ByteWriter(0);

        new AvroTranscoder(Schema.applyAliases(writer, reader), reader, List.of(), AvroMatcher.FORMER)
                .convertDatum(new byte[] {0, 0, 0, 0, 2, 4}, 0, 6, output);

        assertThat(output.toByteArray()).containsExactly(4);
    }

    @Test
    void agreesWithAvroOnRandomDatums() throws IOException {
        Schema writer = parseRecord("""
                {'name':'a','type':'int'}, {'name':'b','type':'int'}, {'name':'c','type':'long'}, {'name':'d','type':'float'},
                {'name':'removed','type':{'type':'map','values':'string'}}, {'name':'old','type':'string'},
                {'name':'u','type':['int','null','string']}, {'name':'x','type':{'type':'fixed','name':'F','size':3}},
                {'name':'e','type':{'type':'enum','name':'E','symbols':['A','B','C']}},
                {'name':'m','type':{'type':'map','values':{'type':'array','items':'int'}}},
                {'name':'list','type':{'type':'record','name':'N','fields':[{'name':'next','type':['null','N']}, {'name':'v','type':'int'}]}}""");
        Schema reader = parseRecord("""
                {'name':'list','type':{'type':'record','name':'N','fields':[{'name':'v','type':'long'}, {'name':'next','type':['N','null']}]}},
                {'name':'d','type':'double'}, {'name':'added','type':'string','default':'none'}, {'name':'a','type':['null','long']},
                {'name':'b','type':'float'}, {'name':'c','type':'double'}, {'name':'new','aliases':['old'],'type':'bytes'},
                {'name':'e','type':{'type':'enum','name':'E','symbols':['C','A'],'default':'A'}},
                {'name':'m','type':{'type':'map','values':{'type':'array','items':'long'}}},
                {'name':'x','type':{'type':'fixed','name':'F','size':3}}, {'name':'u','type':['null','string','long']}""");
        for (Object value : new RandomData(writer, 300, 1L)) {
            byte[] datum = encodeDatum(writer, value);

            assertThat(decodeDatum(reader, reader, convertDatum(writer, reader, datum)))
                    .isEqualTo(decodeDatum(writer, reader, datum));
            for (int length : new int[] {datum.length / 2, datum.length - 1, datum.length + 1}) {
                assertThatThrownBy(() -> convertDatum(writer, reader, Arrays.copyOf(datum, length)))
                        .isInstanceOf(MalformedDataException.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'name':'a','type':'long'} | {'name':'a','type':'int'} | field a: the writer's long cannot be read as int
            {'name':'a','type':'long'} | {'name':'b','type':'long'} | field b: the writer's schema lacks it, and it has no default
            {'name':'b','type':'long'} | {'name':'a','type':'long','default':0} | field a: the writer's schema lacks it
            {'name':'a','type':{'type':'long','logicalType':'timestamp-micros'}} | {'name':'a','type':'long'} | field a: the writer's long (timestamp-micros) cannot be read as long
            {'name':'a','type':{'type':'int','logicalType':'date'}} | {'name':'a','type':'long'} | field a: the writer's int (date) cannot be read as long
            {'name':'a','type':{'type':'long','logicalType':'local-timestamp-micros'}} | {'name':'a','type':{'type':'long','logicalType':'local-timestamp-millis'}} | field a: the writer's long (local-timestamp-micros) cannot be read as long (local-timestamp-millis)
            {'name':'a','type':{'type':'int','logicalType':'time-millis'}} | {'name':'a','type':{'type':'long','logicalType':'time-micros'}} | field a: the writer's int (time-millis) cannot be read as long (time-micros)
            {'name':'a','type':'string'} | {'name':'a','type':{'type':'bytes','logicalType':'decimal','precision':9}} | field a: the writer's string cannot be read as bytes (decimal)
            {'name':'a','type':{'type':'enum','name':'E','symbols':['A','B']}} | {'name':'a','type':{'type':'enum','name':'E','symbols':['A'],'default':'A'}} | field a: the job's enum E lacks the symbol
            """)
    void namesTheFieldThatDoesNotResolve(String writerField, String readerField, String expectedDetail) {
        Schema reader = parseRecord(readerField);
        String[] requiredFields = reader.getField("a") == null ? new String[0] : new String[] {"a"};
        assertThatThrownBy(() -> convertDatum(parseRecord(writerField), reader, new byte[] {2}, requiredFields))
                .hasMessage(expectedDetail);
    }

    @Test
    void selectsTheBranchWithTheSameNameInAnotherNamespace() {
        String bank = "'fields':[{'name':'iban','type':'long'}]}";
        Schema writer = parseRecord("{'name':'a','type':{'type':'record','name':'v1.Bank'," + bank + "}");
        Schema reader = parseRecord(
                "{'name':'a','type':[{'type':'record','name':'v2.Card','fields':[{'name':'last4','type':'long','default':0}]},"
                        + "{'type':'record','name':'v2.Bank'," + bank + "]}");

        assertThat(convertDatum(writer, reader, new byte[] {14})).containsExactly(2, 14);
    }

    @Test
    void defaultsNoRequiredFieldInAnyBranchOfATopLevelUnion() {
        Schema reader = parseRecord("{'name':'a','type':'long','default':0}");
        Schema writer = Schema.createUnion(reader, Schema.createRecord("Other", null, null, false, List.of()));

        assertThat(convertDatum(writer, reader, new byte[] {0, 14}, "a")).containsExactly(14);
        assertThatThrownBy(() -> convertDatum(writer, reader, new byte[] {2}, "a"))
                .hasMessage("field a: the writer's schema lacks it");
    }

    @Test
    void limitsElementsWithoutBytes() {
        Schema schema = parseRecord("{'name':'a','type':{'type':'array','items':'null'}}");
        ByteWriter datum = new ByteWriter(16);
        datum.writeZigzag(Long.MAX_VALUE);

        assertThatThrownBy(() -> convertDatum(schema, schema, datum.toByteArray()))
                .hasMessageContaining("elements");
    }

    @Test
    void readsNoRecordOfAnotherNameFromAUnion() {
        String fields = "'fields':[{'name':'v','type':'long'}]}";
        String sale = "{'type':'record','name':'Sale'," + fields;
        String refund = "{'type':'record','name':'Refund'," + fields;
        Schema both = parseRecord("{'name':'a','type':[" + sale + "," + refund + "]}");
        Schema onlySale = parseRecord("{'name':'a','type':" + sale + "}");
        Schema onlyRefund = parseRecord("{'name':'a','type':" + refund + "}");
        Schema saleOrText = parseRecord("{'name':'a','type':[" + sale + ",'string']}");

        assertThat(convertDatum(both, onlySale, new byte[] {0, 14})).containsExactly(14);
        assertThatThrownBy(() -> convertDatum(both, onlySale, new byte[] {2, 14}))
                .hasMessage("field a: the writer's Refund cannot be read as Sale");
        assertThatThrownBy(() -> convertDatum(onlyRefund, saleOrText, new byte[] {14}))
                .isInstanceOf(MalformedDataException.class);
        // Here the name selects nothing.
        assertThat(convertDatum(onlyRefund, parseRecord("{'name':'a','type':['null'," + sale + "]}"), new byte[] {14}))
                .containsExactly(2, 14);
    }

    @Test
    void defaultsNoRequiredFieldInAnyBranchOfANestedUnion() {
        String header = "{'type':'record','name':'v2.Header','fields':[{'name':'id','type':'long','default':0}]}";
        Schema writer =
                parseRecord("{'name':'h','type':[" + header + ",{'type':'record','name':'v1.Header','fields':[]}]}");
        Schema reader = parseRecord("{'name':'h','type':" + header + "}");

        assertThat(convertDatum(writer, reader, new byte[] {0, 14}, "h.id")).containsExactly(14);
        assertThatThrownBy(() -> convertDatum(writer, reader, new byte[] {2}, "h.id"))
                .hasMessage("field h: the writer's schema lacks its field id");
        assertThat(convertDatum(writer, reader, new byte[] {2})).containsExactly(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'name':'old','type':'long'}, {'name':'a','type':'long'}
            {'name':'note','type':'long','default':null}, {'name':'old','type':'long'}
            """)
    void resolvesAnAliasInAnyWriterSchema(String writerFields) {
        Schema reader = parseRecord("{'name':'a','aliases':['old'],'type':'long'}");

        assertThat(convertDatum(parseRecord(writerFields), reader, new byte[] {2, 14}, "a"))
                .containsExactly(14);
    }

    @Test
    void agreesWithAvroOnRandomSchemaPairs() throws IOException {
        int resolvedCount = 0;
        int rejectedCount = 0;
        for (long seed = 0; seed < 1_500; seed++) {
            SchemaPairs.Pair pair = new SchemaPairs(seed).createRecords(0);
            for (Object value : new RandomData(pair.writer(), 4, seed)) {
                byte[] datum = encodeDatum(pair.writer(), value);
                Object expected;
                try {
                    expected = decodeDatum(pair.writer(), pair.reader(), datum);
                } catch (AvroTypeException e) {
                    rejectedCount++;
                    assertThatThrownBy(() -> convertDatum(pair.writer(), pair.reader(), datum), "seed=%d %s", seed, e)
                            .isInstanceOf(MalformedDataException.class);
                    continue;
                }
                resolvedCount++;
                Object actual =
                        decodeDatum(pair.reader(), pair.reader(), convertDatum(pair.writer(), pair.reader(), datum));
                assertThat(encodeDatum(pair.reader(), actual))
                        .as("seed=%d %s", seed, pair)
                        .isEqualTo(encodeDatum(pair.reader(), expected));
            }
        }
        assertThat(List.of(resolvedCount, rejectedCount)).allMatch(count -> count > 500);
    }
}
