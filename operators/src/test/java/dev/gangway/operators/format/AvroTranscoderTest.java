package dev.gangway.operators.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.job.AvroSchemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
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
class AvroTranscoderTest {
    private static Schema parseRecord(String fields) {
        return AvroSchemas.parseSchema(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'));
    }

    private static byte[] encodeDatum(Schema schema, Object value) throws IOException {
        ByteArrayOutputStream datum = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema).write(value, EncoderFactory.get().directBinaryEncoder(datum, null));
        return datum.toByteArray();
    }

    private static Object decodeDatum(Schema writer, Schema reader, byte[] datum) throws IOException {
        return new GenericDatumReader<>(writer, reader, new GenericData().setFastReaderEnabled(false))
                .read(null, DecoderFactory.get().binaryDecoder(datum, null));
    }

    private static byte[] convertDatum(Schema writer, Schema reader, byte[] datum, String... requiredFields) {
        ByteWriter output = new ByteWriter(0);
        new AvroTranscoder(writer, reader, List.of(requiredFields)).convertDatum(datum, 0, datum.length, output);
        return output.toByteArray();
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
            """)
    void namesTheFieldThatDoesNotResolve(String writerField, String readerField, String expectedDetail) {
        assertThatThrownBy(() -> convertDatum(parseRecord(writerField), parseRecord(readerField), new byte[] {2}, "a"))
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
}
