package dev.gangway.operators.format.decoder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job that counts by {@code card} and {@code terminal} reads a record of its first schema. */
class AddedFieldsDecoderTest {
    private static String createSchema(String fields) {
        return ("{'type':'record','name':'Sale','fields':[{'name':'id','type':'long'}" + fields + "]}")
                .replace('\'', '"');
    }

    private static String formatField(String name) {
        return ",{'name':'" + name + "','type':'long'}";
    }

    private static String formatField(String name, long defaultValue) {
        return formatField(name).replace("}", ",'default':" + defaultValue + "}");
    }

    /** Returns the two keys. Every field of the datum is 1. {@code versions} has the fields of the job's schemas. */
    private static List<String> decodeKeys(String writerFields, String... versions) {
        byte[] datum = new byte
                [AvroSchemas.parseSchema(createSchema(writerFields)).getFields().size()];
        Arrays.fill(datum, (byte) 2);
        return decodeKeys("terminal", datum, writerFields, versions);
    }

    private static List<String> decodeKeys(String secondKey, byte[] datum, String writerFields, String... versions) {
        Decoding decoding = Decoding.createDecoding("http://registry");
        for (int index = 0; index < versions.length - 1; index++) {
            decoding = decoding.addFormerSchema(new Decoding.FormerSchema(createSchema(versions[index]), index + 1, 0));
        }
        JobSpec base = SourceJobs.createAppendTimeJob(createSchema(versions[versions.length - 1]));
        JobSpec.Window terminals =
                new JobSpec.Window(2, secondKey, List.of(1L), List.of("count"), 1, JobSpec.Emit.ON_EVENT, "terminals");
        JobSpec job = base.replaceStages(
                        "job", base.deduplicate(), List.of(base.windows().get(0), terminals))
                .replaceDecoding(decoding);
        String writer = createSchema(writerFields);
        WriterSchemas schemas = new WriterSchemas();
        schemas.addEntries(List.of(new WriterSchema(1, Long.MIN_VALUE, Long.MIN_VALUE, writer)));
        byte[] value = SchemaPrefix.addPrefix(1, datum);

        DecodedEvent event = new EventDecoders(job, schemas).selectDecoder(0, 0).decodeValue(value, 0, value.length);
        return IntStream.range(0, 2)
                .mapToObj(event::getWindowKey)
                .map(key -> key.isMissing() ? "missing" : key.formatText())
                .toList();
    }

    @Test
    void existingStageKeepsTheDefaultOfTheFormerSchema() {
        assertThat(decodeKeys("", formatField("card", 5), formatField("card", 6) + formatField("terminal", 7)))
                .containsExactly("5", "7");
    }

    @Test
    void existingStageIgnoresALaterAlias() {
        String aliased = formatField("card", 5).replace("}", ",'aliases':['pan']}");
        assertThat(decodeKeys(formatField("pan"), formatField("card", 5), aliased + formatField("terminal", 7)))
                .containsExactly("5", "7");
    }

    @Test
    void addedStageKeepsTheDefaultOfTheSchemaThatAddedItsField() {
        String card = formatField("card");
        assertThat(decodeKeys(card, card, card + formatField("terminal", 7), card + formatField("terminal", 8)))
                .containsExactly("1", "7");
    }

    @Test
    void addedFieldIsReadAlthoughTheWriterLacksAnotherRequiredField() {
        String card = formatField("card");
        String both = card + formatField("terminal");
        assertThat(decodeKeys(both, card, both + formatField("amount"))).containsExactly("1", "1");
    }

    @Test
    void addedFieldWithoutADefaultIsMissingIfTheWriterLacksIt() {
        String card = formatField("card");
        assertThat(decodeKeys(card, card, card + formatField("terminal"))).containsExactly("1", "missing");
    }

    @Test
    void addedFieldMayHaveAnInvalidDefault() {
        String card = formatField("card");
        assertThat(decodeKeys(
                        card + formatField("terminal"),
                        card,
                        card + formatField("terminal").replace("}", ",'default':null}")))
                .containsExactly("1", "1");
    }

    @Test
    void addedNestedFieldIsReadAlthoughTheWriterLacksARequiredSibling() {
        String card = formatField("card");
        String nested =
                ",{'name':'terminal','type':['null',{'type':'record','name':'Terminal','fields':[{'name':'id','type':'long'}%s]}]}";
        assertThat(decodeKeys(
                        "terminal.id",
                        new byte[] {2, 4, 2, 6},
                        card + nested.formatted(""),
                        card,
                        card + nested.formatted(formatField("model"))))
                .containsExactly("2", "3");
    }

    @Test
    void addedNestedFieldHasTheDefaultOfItsRecord() {
        String card = formatField("card");
        String nested =
                ",{'name':'terminal','default':{'id':8,'model':9},'type':{'type':'record','name':'Terminal','fields':[{'name':'id','type':'long'}%s]}}";
        assertThat(decodeKeys(
                        "terminal.id", new byte[] {2, 4}, card, card, card + nested.formatted(formatField("model"))))
                .containsExactly("2", "8");
    }

    @Test
    void addedFieldMayBeNestedInItsOwnRecordAndHaveAnAlias() {
        String card = formatField("card");
        String parent = ",{'name':'%s','aliases':['origin'],'type':['null','Sale'],'default':null}";
        byte[] datum = {2, 4, 2, 6, 8, 0};
        assertThat(decodeKeys(
                        "parent.card",
                        datum,
                        card + parent.formatted("origin"),
                        card,
                        card + parent.formatted("parent")))
                .containsExactly("2", "4");
    }
}
