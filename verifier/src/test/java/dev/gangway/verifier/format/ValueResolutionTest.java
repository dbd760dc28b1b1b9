package dev.gangway.verifier.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ValueResolutionTest {
    private static final String ID = "{'name':'id','type':'long'}";
    private static final String SALE = createRecord("Sale", ID);
    private static final String REFUND = createRecord("Refund", ID);
    private static final String MICROS = "{'type':'long','logicalType':'timestamp-micros'}";
    private static final String DATE = "{'type':'int','logicalType':'date'}";

    /** {@code value} is in Avro's JSON encoding. {@code expected} is null if it does not resolve. */
    record Resolution(String writer, String value, String reader, List<String> requiredPaths, String expected) {}

    static Stream<Resolution> listResolutions() {
        String union = "[" + SALE + "," + REFUND + "]";
        String aliasedSale = SALE.replace("'fields'", "'aliases':['Refund'],'fields'");
        String aliasedId = createRecord("Sale", "{'name':'key','aliases':['id'],'type':'long'}");
        String withoutId = createRecord("Event", "{'name':'sale','type':" + createRecord("Sale", "") + "}");
        String withDefault = withoutId.replace("[]", "[{'name':'id','type':'long','default':7}]");
        String writerEnum = "{'type':'enum','name':'Kind','symbols':['A','B']}";
        String readerEnum = "{'type':'enum','name':'Kind','symbols':['A'],'default':'A'}";
        String decimal = "{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}";
        return Stream.of(
                new Resolution(
                        "{'type':'array','items':'int'}",
                        "[1,2]",
                        "{'type':'array','items':'double'}",
                        List.of(),
                        "[1.0, 2.0]"),
                new Resolution(
                        "{'type':'map','values':'int'}",
                        "{'a':1}",
                        "{'type':'map','values':'float'}",
                        List.of(),
                        "{'a': 1.0}"),
                new Resolution("'long'", "1", "'int'", List.of(), null),
                new Resolution("'int'", "1", "['double','int']", List.of(), "1"),
                new Resolution("'bytes'", "'ab'", "'string'", List.of(), "'ab'"),
                new Resolution(union, "{'Sale':{'id':1}}", SALE, List.of("id"), "{'id': 1}"),
                new Resolution(union, "{'Refund':{'id':1}}", SALE, List.of("id"), null),
                new Resolution(union, "{'Refund':{'id':1}}", aliasedSale, List.of("id"), "{'id': 1}"),
                new Resolution("['null'," + REFUND + "]", "{'Refund':{'id':1}}", SALE, List.of("id"), "{'id': 1}"),
                new Resolution(SALE, "{'id':1}", aliasedId, List.of("key"), "{'key': 1}"),
                new Resolution(withoutId, "{'sale':{}}", withDefault, List.of(), "{'sale': {'id': 7}}"),
                new Resolution(withoutId, "{'sale':{}}", withDefault, List.of("sale.id"), null),
                new Resolution(writerEnum, "'B'", readerEnum, List.of(), "'A'"),
                new Resolution(writerEnum, "'B'", readerEnum, List.of(""), null),
                new Resolution(MICROS, "5", MICROS, List.of(""), "5"),
                new Resolution(MICROS, "5", "'long'", List.of(), null),
                new Resolution(MICROS, "5", MICROS.replace("timestamp", "local-timestamp"), List.of(), null),
                new Resolution(DATE, "5", "'long'", List.of(), "5"),
                new Resolution(DATE, "5", "'long'", List.of(""), null),
                new Resolution(decimal, "'a'", decimal.replace(":2", ":4"), List.of(), null));
    }

    @ParameterizedTest
    @MethodSource("listResolutions")
    void resolvesAsDocumented(Resolution resolution) throws IOException {
        Schema writer = parseSchema(resolution.writer());
        Schema reader = parseSchema(resolution.reader());
        Object value = new GenericDatumReader<>(writer)
                .read(
                        null,
                        DecoderFactory.get()
                                .jsonDecoder(writer, resolution.value().replace('\'', '"')));

        if (resolution.expected() == null) {
            assertThatIOException()
                    .isThrownBy(() -> ValueResolution.resolveValue(value, writer, reader, resolution.requiredPaths()));
            return;
        }
        Object actual = ValueResolution.resolveValue(value, writer, reader, resolution.requiredPaths());
        assertThat(GenericData.get().validate(reader, actual)).isTrue();
        assertThat(GenericData.get().toString(actual).replace('"', '\'')).isEqualTo(resolution.expected());
    }

    private static String createRecord(String name, String fields) {
        return "{'type':'record','name':'" + name + "','fields':[" + fields + "]}";
    }

    private static Schema parseSchema(String text) {
        return new Schema.Parser().parse(text.replace('\'', '"'));
    }
}
