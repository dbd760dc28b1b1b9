package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroSchemasTest {
    private static final String COUNTRY = "{'type':'enum','name':'Country','symbols':['DE','FR']}";
    private static final String TIMES = "{'name':'id','type':'long'},"
            + "{'name':'ms','type':{'type':'long','logicalType':'timestamp-millis'}},"
            + "{'name':'us','type':['null',{'type':'long','logicalType':'timestamp-micros'}]}";

    @TempDir
    Path directory;

    private static Schema parseRecord(String fields) {
        return AvroSchemas.parseSchema(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'));
    }

    private JobSpec parseJob(String fields, String window) throws Exception {
        Files.writeString(directory.resolve("input.avsc"), parseRecord(fields).toString());
        return JobFileParser.parseJobFile(Files.writeString(
                directory.resolve("job.yaml"),
                "{name: job, source: {topic: input, schema: input.avsc}, windows: [{sizes: [10s], slide: 1s, output: counts, "
                        + window + "}]}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'record','name':'N','fields':[{'name':'next','type':['null','N']},{'name':'v','type':%s}]}",
                "['null','string',%s]",
                "{'type':'array','items':{'type':'map','values':%s}}"
            })
    void comparesUnitsAtEveryDepth(String type) {
        String field = "{'name':'a','type':" + type + "}";
        String decimal = field.formatted("{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}");
        String time = field.formatted("{'type':'long','logicalType':'local-timestamp-millis'}");

        assertThat(AvroSchemas.isExtension(parseRecord(decimal), parseRecord(decimal.replace("9", "8"))))
                .isTrue();
        assertThat(AvroSchemas.isExtension(parseRecord(decimal), parseRecord(decimal.replace("2", "4"))))
                .isFalse();
        assertThat(AvroSchemas.isExtension(parseRecord(time), parseRecord(time.replace("millis", "micros"))))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "['null',%s]", "{'type':'array','items':%s}", "{'type':'map','values':%s}"})
    void acceptsAnObjectAsAReference(String type) {
        String fields = "{'name':'a','type':" + COUNTRY + "},{'name':'b','type':" + type + "}";

        assertThat(parseRecord(fields.formatted("{'type':'Country'}")))
                .isEqualTo(parseRecord(fields.formatted("'Country'")));
    }

    @Test
    void rowSchemaRefersToATypeWithoutANamespaceOnlyOutsideANamespace() throws Exception {
        JobSpec job =
                parseJob("{'name':'a','type':" + COUNTRY + "},{'name':'b','type':'Country'}", "key: a, include: b");

        assertThat(RowLayout.createLayout(job, job.windows().get(0))
                        .buildAvroSchema()
                        .toString())
                .doesNotContain("namespace");
    }

    @ParameterizedTest
    @ValueSource(strings = {"us < ms", "us - ms > 5", "us BETWEEN 0 AND ms + 5", "5 + ms = us - 1"})
    void refusesAConditionThatMixesUnitsOfTime(String condition) {
        assertThatThrownBy(() -> parseJob(TIMES, "key: id, where: " + condition))
                .hasMessageContainingAll("millis", "micros", "multiply");
    }

    /** Every pair of types of time, in every kind of condition. One field is nested and nullable. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "where: a = n.b",
                "where: NOT (id > 0 AND a >= n.b)",
                "where: -a + n.b > 0",
                "aggregates: [{name: c, function: count, where: a <> n.b}]",
                "aggregates: [{name: lo, function: min, field: a}, {name: hi, function: max, field: n.b}], having: hi_10s - lo_10s > 5"
            })
    void refusesExactlyThePairsOfTimesWithDifferentUnits(String rule) throws Exception {
        List<String> types = List.of(
                "int date",
                "int time-millis",
                "long time-micros",
                "long timestamp-millis",
                "long timestamp-micros",
                "long timestamp-nanos",
                "long local-timestamp-millis",
                "long local-timestamp-micros",
                "long local-timestamp-nanos");
        for (String first : types) {
            for (String second : types) {
                String fields = ("{'name':'id','type':'long'},{'name':'a','type':{'type':'%s','logicalType':'%s'}},"
                                + "{'name':'n','type':{'type':'record','name':'N','fields':[{'name':'b','type':['null',{'type':'%s','logicalType':'%s'}]}]}}")
                        .formatted((Object[]) (first + " " + second).split(" "));
                if (first.replaceAll(".*-", "").equals(second.replaceAll(".*-", ""))) {
                    parseJob(fields, "key: id, " + rule);
                } else {
                    assertThatThrownBy(() -> parseJob(fields, "key: id, " + rule), "%s and %s", first, second)
                            .hasMessageContaining("multiply");
                }
            }
        }
    }

    @Test
    void acceptsAConditionThatConvertsAUnitOfTime() throws Exception {
        assertThat(parseJob(TIMES, "key: id, where: us - ms * 1000 > 5").windows())
                .hasSize(1);
    }

    @Test
    void appendsFieldsToARecordWithAnInvalidDefault() {
        String fields = "{'name':'id','type':'long'},{'name':'card','type':'string','default':null}";
        Schema longer = parseRecord(fields + ",{'name':'terminal','type':'long','default':0}");
        assertThat(AvroSchemas.appendFields(parseRecord(fields), longer)).hasToString(longer.toString());
    }
}
