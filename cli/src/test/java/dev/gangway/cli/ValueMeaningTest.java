package dev.gangway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The spelling and the format of a value change the result of no rule, unless the value is reported. */
class ValueMeaningTest {
    private static final int EVENT_COUNT = 200;
    private static final long START_MS = 1_772_409_600_000L;
    private static final String UUID_TYPE = "{\"type\": \"string\", \"logicalType\": \"uuid\"}";
    private static final List<String> UUIDS =
            List.of("e621e1f8-c36c-495a-93fc-0c247a3e6e5f", "0a0b0c0d-aaaa-4bbb-8ccc-00000000fff1");
    private static final String PREVIOUS = "key: card, aggregates: [{name: p, function: previous, field: a}], ";

    /** Each reads the fields a and b as text. VALUE and PREFIX stand for literals. */
    private static final List<String> TEXT_RULES = List.of(
            "key: a",
            "key: [card, a]",
            "key: ['SUBSTRING(a, 1, 10) AS part']",
            "key: card, aggregates: [{name: n, function: count_distinct, field: a}]",
            "key: card, aggregates: [{name: n, function: count_distinct, field: SUBSTRING(a FROM 3)}]",
            "key: card, where: a = 'VALUE'",
            "key: card, where: \"a NOT IN ('VALUE', 'other')\"",
            "key: card, where: a LIKE 'PREFIX%'",
            "key: card, where: a LIKE '%1'",
            "key: card, where: SUBSTRING(a FROM 1 FOR 3) = 'PREFIX'",
            "key: card, where: a = b",
            "key: card, where: a < b",
            PREVIOUS + "include: a, having: a <> p_1d",
            PREVIOUS + "include: a, having: a > p_1d",
            PREVIOUS.replace("field: a", "field: SUBSTRING(a FROM 1 FOR 3)")
                    + "include: a, having: p_1d = 'PREFIX' AND a IS NOT NULL",
            PREVIOUS + "include: b, having: b = p_1d",
            PREVIOUS + "include: a, having: SUBSTRING(a FROM 2) = SUBSTRING(p_1d FROM 2)",
            PREVIOUS + "include: a, having: a = 'VALUE' AND p_1d <> 'VALUE'");

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void avroUuidHasOneMeaningInEverySpelling() throws IOException {
        List<String> a = generateValues(UUIDS);
        List<String> b = generateValues(UUIDS);
        for (String rule : TEXT_RULES) {
            String upperCaseRule = bindLiterals(rule, UUIDS.get(0).toUpperCase(Locale.ROOT));
            List<String> expected = listRows(runRule(UUID_TYPE, bindLiterals(rule, UUIDS.get(0)), formatCsv(a, b)));
            String input = formatCsv(respellValues(a, this::respellUuid), respellValues(b, this::respellUuid));

            assertThat(listRows(runRule(UUID_TYPE, upperCaseRule, input)))
                    .as(rule)
                    .isEqualTo(expected);
        }
    }

    @Test
    void refusesAUuidLiteralThatNoPreviousValueCanEqual() throws IOException {
        String rule = PREVIOUS + "having: p_1d = '" + UUIDS.get(0).toUpperCase(Locale.ROOT) + "'";

        assertThat(runRule(UUID_TYPE, rule, "").stderr()).contains("having", "in lower case with hyphens");
        assertThat(runRule(UUID_TYPE, rule.replace("field: a", "field: SUBSTRING(a FROM 1)"), "")
                        .stderr())
                .contains("having", "in lower case with hyphens");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "json", "avro"})
    void valueDiffersFromItsPreviousExactlyIfTheirKeysDiffer(String format) throws IOException {
        List<String> codes = generateValues(List.of(
                "2134",
                "02134",
                "10115",
                "SW1A 1AA",
                "-7",
                "TRUE",
                "17.10",
                "17.1",
                "1e3",
                "1000",
                "92233720368547758070"));
        String input = format.equals("json")
                ? formatJson(respellValues(
                        codes, code -> code.matches("-?[1-9][0-9]*") && random.nextBoolean() ? code : '"' + code + '"'))
                : formatCsv(codes, codes);
        List<Long> expectedEnds = IntStream.range(1, EVENT_COUNT)
                .filter(index -> !codes.get(index).equals(codes.get(index - 1)))
                .mapToObj(index -> START_MS + index + 1)
                .toList();

        for (String field : List.of("a", "b")) {
            String rule = PREVIOUS + "include: " + field + ", having: " + field + " <> p_1d";
            CommandResult result = runRule(format.equals("avro") ? "\"string\"" : null, rule, input);

            assertThat(result.stderr()).isEmpty();
            assertThat(listRows(result))
                    .map(row -> Long.parseLong(row.replaceFirst(".*\"window_end\":(\\d+).*", "$1")))
                    .isEqualTo(expectedEnds);
        }
    }

    /** A data frame writes every integer of a column with a missing value as 6011.0. */
    @Test
    void integersOfADataFrameGiveTheSameRowsOrAreRefused() throws IOException {
        List<String> a = generateValues(List.of("6011", "6012", "742", ""));
        List<String> b = generateValues(List.of("6011", "742"));
        for (String template : TEXT_RULES) {
            String rule = bindLiterals(template, "6011");
            List<String> expected = listRows(runRule(null, rule, formatCsv(a, b)));
            UnaryOperator<String> asFloat = code -> code.isEmpty() ? code : code + ".0";
            for (String input :
                    List.of(formatCsv(respellValues(a, asFloat), b), formatCsv(a, respellValues(b, asFloat)))) {
                CommandResult result = runRule(null, rule, input);

                if (result.exitCode() == 0) {
                    assertThat(listRows(result)).as(rule).isEqualTo(expected);
                } else {
                    assertThat(result.stderr())
                            .as(rule)
                            .containsPattern("field [ab]: .*(1001\\.0|another spelling|that is text)");
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"HOUR,csv", "DAY,json", "MONTH,avro", "HOUR,json"})
    void timeFunctionReportsEveryNumberInAnotherUnit(String function, String format) throws IOException {
        List<Long> timesMs = random.longs(EVENT_COUNT, 946_684_800_000L, 4_102_444_800_000L)
                .boxed()
                .toList();
        List<LongFunction<String>> otherUnits = List.of(
                timeMs -> Long.toString(timeMs / 86_400_000),
                timeMs -> Long.toString(timeMs / 1_000),
                timeMs -> timeMs + "000",
                timeMs -> timeMs + "000000",
                timeMs -> formatTime("yyyyMMdd", timeMs),
                timeMs -> formatTime("yyyyMMddHHmm", timeMs),
                timeMs -> formatTime("yyyyMMddHHmmss", timeMs));
        for (String operand : List.of("a", "a + 0")) {
            for (String rule : List.of("key: card, where: %s >= 0", "key: card, include: a, having: %s >= 0")) {
                String boundRule = rule.formatted(function + "(" + operand + ")");
                CommandResult valid = runTimes(format, boundRule, timesMs, Long::toString);
                assertThat(listRows(valid)).hasSize(EVENT_COUNT);
                assertThat(valid.stderr()).isEmpty();

                CommandResult result = runTimes(
                        format,
                        boundRule,
                        timesMs,
                        timeMs -> chooseValue(otherUnits).apply(timeMs));
                assertThat(result.stdout().lines())
                        .hasSize(EVENT_COUNT)
                        .allMatch(row -> row.contains("invalid_value") && row.contains("field a: "));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        {"type": "long", "logicalType": "timestamp-millis"} | a            | 3600000
        {"type": "int", "logicalType": "time-millis"}       | a            | 3600000
        {"type": "long", "logicalType": "timestamp-micros"} | a / 1000     | 3600000000
                                                            | a            | 1970-01-01T01:00:00Z
                                                            | a            | -315615600000
                                                            | a * 1000     | 1772413200
        """)
    void timeFunctionReadsATimeWhoseUnitIsKnown(String type, String operand, String value) throws IOException {
        String rule = "key: card, where: HOUR(" + operand + ") = 1";

        assertThat(listRows(runRule(type, rule, formatCsv(List.of(value), List.of(value)))))
                .hasSize(1);
    }

    /** No exception can describe a row, so the event is reported whose value may become the result. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        max                | HOUR(p_1d) < 6             | 1772413200000 | 1772413200
        previous, scale: 0 | DAY(p_1d * 1000) <> DAY(time) | 1772413200 | 1772413200000
        previous           | SUBSTRING(p_1d FROM 2) > 5 | x12           | xy
        previous           | p_1d AND time > 0          | true          | Y
        """)
    void reportsAValueThatHavingCannotUseAsAResult(String function, String having, String usable, String unusable)
            throws IOException {
        String rule = "key: card, aggregates: [{name: p, field: a, function: %s}], having: %s%s"
                .formatted(function, having, having.contains("time") ? ", include: time" : "");
        List<String> values = List.of(usable, "", unusable, usable);

        assertThat(runRule(null, rule, formatCsv(values, values)).stdout().lines())
                .filteredOn(row -> row.contains("invalid_value"))
                .singleElement()
                .asString()
                .contains("\"offset\":4", "field p_1d: a condition expected");
    }

    private CommandResult runTimes(String format, String rule, List<Long> timesMs, LongFunction<String> formatter)
            throws IOException {
        List<String> values = timesMs.stream().map(formatter::apply).toList();
        return runRule(
                format.equals("avro") ? "\"long\"" : null,
                rule,
                format.equals("json") ? formatJson(values) : formatCsv(values, values));
    }

    private static String formatTime(String pattern, long timeMs) {
        return DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
                .format(Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.UTC));
    }

    private String respellUuid(String uuid) {
        String text = random.nextBoolean() ? uuid : uuid.toUpperCase(Locale.ROOT);
        return chooseValue(List.of(text, text.replace("-", ""), "{" + text + "}", "urn:uuid:" + text));
    }

    private static String bindLiterals(String rule, String value) {
        return rule.replace("VALUE", value).replace("PREFIX", value.substring(0, 3));
    }

    private List<String> generateValues(List<String> choices) {
        return Stream.generate(() -> chooseValue(choices)).limit(EVENT_COUNT).toList();
    }

    private <T> T chooseValue(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> respellValues(List<String> values, UnaryOperator<String> spelling) {
        return values.stream().map(spelling).toList();
    }

    private static String formatCsv(List<String> a, List<String> b) {
        return IntStream.range(0, a.size())
                .mapToObj(index -> (START_MS + index) + ",1," + a.get(index) + "," + b.get(index) + "\n")
                .collect(Collectors.joining("", "time,card,a,b\n", ""));
    }

    /** The fields a and b are equal. */
    private static String formatJson(List<String> literals) {
        return IntStream.range(0, literals.size())
                .mapToObj(index -> "{\"time\": %d, \"card\": 1, \"a\": %s, \"b\": %2$s}\n"
                        .formatted(START_MS + index, literals.get(index)))
                .collect(Collectors.joining());
    }

    /** {@code type} is the Avro type of the fields a and b, or null for a JSON job. */
    private CommandResult runRule(String type, String rule, String input) throws IOException {
        Files.writeString(directory.resolve("event.avsc"), """
                {"type": "record", "name": "Event", "fields": [{"name": "time", "type": "long"},
                  {"name": "card", "type": "long"}, {"name": "a", "type": %s}, {"name": "b", "type": %1$s}]}""".formatted(type));
        Path job = Files.writeString(directory.resolve("job.yaml"), """
                name: job
                source: {topic: input, event_time: time, %s}
                windows: [{%s, sizes: [1d], slide: 1ms, output: rows}]
                """.formatted(
                        type == null ? "format: json" : "schema: event.avsc", rule));
        Path file = Files.writeString(directory.resolve("input.txt"), input);
        return CommandResult.runCommand("job", "run", job.toString(), "--input", file.toString());
    }

    /** Leaves out an included field, which a row has as its event spells it. */
    private static List<String> listRows(CommandResult result) {
        List<String> rows = result.stdout()
                .lines()
                .filter(row -> row.startsWith("{\"topic\":\"rows\""))
                .map(row -> row.replaceFirst("(_1d\":[^,]*),\"[ab]\":.*", "$1"))
                .toList();
        assertThat(rows).as(result.stderr()).isNotEmpty();
        return rows;
    }
}
