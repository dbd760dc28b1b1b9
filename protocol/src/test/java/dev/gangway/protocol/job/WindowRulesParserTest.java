package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowRulesParserTest {
    private static final Path SCHEMA = Path.of("../examples/payment.avsc").toAbsolutePath();

    @TempDir
    Path directory;

    @Test
    void rowLayoutHasEveryRule() throws Exception {
        JobSpec job = parseWindow("""
                key: [card_id, merchant.country], where: amount > 1, having: spent_10s > 2 * count_10s,
                aggregates: [{name: spent, function: sum, field: amount}, {name: top, function: max, field: card_id}],
                include: merchant.id""");

        assertThat(RowLayout.createLayout(job, job.windows().get(0))
                        .buildAvroSchema()
                        .getFields())
                .extracting(field -> field.name() + " " + field.schema())
                .containsExactly(
                        "card_id \"long\"",
                        "merchant_country \"string\"",
                        "window_end \"long\"",
                        "count_10s \"long\"",
                        "spent_10s {\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":38,\"scale\":2}",
                        "top_10s [\"null\",\"long\"]",
                        "merchant_id [\"null\",\"long\"]");
    }

    @Test
    void computedKeyHasItsNameAndTheTypeOfItsExpression() throws Exception {
        JobSpec job = parseWindow("key: ['SUBSTRING(card_id, 1, 6) AS bin', HOUR(card_id) as hour, '`status`']");

        assertThat(RowLayout.createLayout(job, job.windows().get(0)).keyFields())
                .extracting(field -> field.name() + " "
                        + Objects.requireNonNull(field.schema()).getType())
                .containsExactly("bin STRING", "hour LONG", "status ENUM");
        assertThat(job.listInputFields()).containsExactly("status", "card_id");
    }

    @Test
    void listOfOneKeyFieldIsThePlainStage() throws Exception {
        assertThat(parseWindow("key: [card_id]")).isEqualTo(parseWindow("key: card_id"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            key: []                                            | windows[0].key: expected at least one entry
            key: [card_id, card_id]                            | 'card_id' is the name of another field
            key: merchant.contry                               | did you mean 'country'
            key: card_id.x                                     | only a record has nested fields
            key: [card_id, merchant]                           | 'merchant' has the type
            key: card_id, where: status == 1                   | windows[0].where: invalid syntax after column
            key: card_id, where: amount > 1 2                  | unexpected '2'
            key: card_id, where: status = "declined"           | write a string in single quotes
            key: card_id, where: status = 'decline'            | did you mean 'declined'
            key: card_id, where: status = declined             | the schema has no field 'declined'
            key: card_id, where: status > 1                    | expected a number, but 'status' has the type
            key: card_id, where: amount = 'high'               | expected a number; found 'high'
            key: card_id, where: amount = NULL                 | use IS NULL
            key: card_id, where: amount / 0 > 1                | division by zero
            key: card_id, where: amount DIV 2 > 1              | 'amount DIV 2' is not supported
            key: card_id, where: card_id / 10 % 2 = 1          | write FLOOR(a / b) % c
            key: card_id, where: status ILIKE 'a%'             | is not supported
            key: card_id, where: status LIKE merchant.country  | expected a 'string' of up to 256
            key: card_id, where: status LIKE 'a!' ESCAPE '!'   | ends with its escape character
            key: card_id, where: ABS(DISTINCT amount) > 1      | is not supported
            key: card_id, where: SUBSTRING(status FROM 0) = '' | expected an integer from 1
            key: card_id, having: 1 / (count_10s - 1) > 1      | write NULLIF((count_10s - 1), 0)
            key: card_id % 10                                  | as in: card_id % 10 AS name
            key: card_id / 10 AS bucket                        | write FLOOR(a / b)
            key: 1 + 1 AS two                                  | reads no field
            key: [card_id, card_id % 2 AS card_id]             | 'card_id' is the name of another field
            key: [SUBSTRING(card_id, 1, 6) AS bin]             | needs YAML quotes
            key: card_id, aggregates: [{name: a, function: sum, field: amount * 2}] | aggregates[0].scale: missing
            key: card_id, where: random() > 0.5                | 'random()' is not supported
            key: card_id, where: amount > 1e9999               | has too many digits
            key: card_id, having: count_60s > 5                | the row has no count or aggregate 'count_60s'
            key: card_id, include: card_id                     | windows[0].include: 'card_id' is the name of another
            key: card_id, include: merchant                    | expected a field with one scalar type
            key: card_id, include: amount, emit: every_window  | requires emit: on_event
            key: card_id, aggregates: [{name: count, function: count}]              | 'count_10s' is the name of another
            key: card_id, aggregates: [{name: a, function: median}]                 | unknown value 'median'
            key: card_id, aggregates: [{name: a, function: time_since_previous}]    | requires slide: 1ms
            key: card_id, having: avg(amount) > 5                                   | belongs in aggregates
            key: card_id, where: ROUND(amount, 1) > 5                               | needs quotes inside {...}
            key: card_id, having: amount > 5                                        | must be listed in include
            key: card_id, aggregates: [{name: a, function: sum}]                    | aggregates[0].field: missing
            key: card_id, aggregates: [{name: a, function: sum, field: status}]     | expected a number or a string
            key: card_id, aggregates: [{name: a, function: count, field: amount}]   | count takes no field
            key: card_id, aggregates: [{name: a, function: min, field: amount, scale: 19}] | expected 0 to 18
            """)
    void refusesInvalidRules(String window, String expectedMessage) {
        assertThatThrownBy(() -> parseWindow(window))
                .isInstanceOf(JobFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesDeepNesting() {
        String condition = "(".repeat(2000) + "amount > 1" + ")".repeat(2000);
        assertThatThrownBy(() -> parseWindow("key: card_id, where: " + condition))
                .hasMessageContaining("nested too deeply");
    }

    private JobSpec parseWindow(String fields) throws Exception {
        return JobFileParser.parseJobFile(Files.writeString(
                directory.resolve("job.yaml"),
                "{name: job, source: {topic: payments, schema: '%s'}, windows: [{sizes: [10s], slide: 1s, output: rows, %s}]}"
                        .formatted(SCHEMA, fields)));
    }
}
