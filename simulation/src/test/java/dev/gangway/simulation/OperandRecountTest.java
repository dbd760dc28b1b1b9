package dev.gangway.simulation;

import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobHistory;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine and the verifier agree on every pair of a type and a use, before and after a job gets the rules of cluster version 8. */
class OperandRecountTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long VERSION_8_FROM_MS = START_MS + 10_001;
    private static final int EVENT_COUNT = 400;
    private static final int MAX_STAGE_COUNT = 32;
    private static final String UUID_TEXT = "E621E1F8-C36C-495A-93FC-0C247A3E6E5F";
    private static final List<Object> TEXTS = List.of(
            UUID_TEXT,
            UUID_TEXT.toLowerCase(Locale.ROOT),
            "{" + UUID_TEXT.replace("-", "") + "}",
            "2134",
            "02134",
            "12.50",
            "E62",
            "",
            "true",
            "1772442000",
            "1970-01-02T03:00:00Z");
    private static final List<Object> INTEGERS =
            List.of(0L, 2134L, -7L, 1772442000L, 1772442000123L, 202603020900L, 20260302090000L, -315615600000L);

    /** The values of each Avro type. */
    private static final Map<String, List<Object>> VALUES_BY_TYPE = new TreeMap<>(Map.ofEntries(
            entry("'int'", List.of(0, 2134, -7, 20260302)),
            entry("'long'", INTEGERS),
            entry("'float'", List.of(12.5f, 2134f, 0.1f, Float.NaN)),
            entry("'double'", List.of(12.5, 2134.0, -0.0, 1772442000.5, 1772442000123.5, 1e300)),
            entry("'boolean'", List.of(true, false)),
            entry("'string'", TEXTS),
            entry("'bytes'", List.of(wrapBytes(8, 86), wrapBytes(0, 8, 86), wrapBytes())),
            entry("{'type': 'string', 'logicalType': 'uuid'}", TEXTS),
            entry("{'type': 'int', 'logicalType': 'date'}", List.of(20514, -1)),
            entry("{'type': 'int', 'logicalType': 'time-millis'}", List.of(2134, 20260302)),
            entry("{'type': 'long', 'logicalType': 'timestamp-millis'}", INTEGERS),
            entry("{'type': 'long', 'logicalType': 'timestamp-micros'}", INTEGERS),
            entry(
                    "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2}",
                    List.of(wrapBytes(4, 226), wrapBytes(0, 0, 4, 226), wrapBytes(255, 156), wrapBytes(3, 65, 152))),
            entry("{'type': 'enum', 'name': 'Symbol', 'symbols': ['E62', 'true']}", List.of("E62", "true")),
            entry("{'type': 'fixed', 'name': 'Pair', 'size': 2}", List.of(new byte[] {8, 86}, new byte[] {0, 0}))));

    private static final List<String> JSON_VALUES = Stream.of(
                    TEXTS.stream().map(text -> "\"" + text + "\""),
                    INTEGERS.stream().map(String::valueOf),
                    Stream.of("12.5", "2134.0", "1e3", "92233720368547758070", "true", "null", "[1]"))
            .flatMap(values -> values)
            .toList();

    /** Of the field a, which has the type under test. The string s and the long n are the other operands. */
    private static final List<String> OPERANDS = List.of(
            "a",
            "a + n",
            "a - 1",
            "a * 1000",
            "a / 1000",
            "a % 7",
            "ABS(a)",
            "FLOOR(a)",
            "ROUND(a, 1)",
            "NULLIF(a, n)",
            "HOUR(a)",
            "DAY(a * 1000)",
            "MONTH(a / 1000)",
            "HOUR(a + time)",
            "SUBSTRING(a, 1, 3)");

    private static final List<String> CONDITIONS = List.of(
            "a",
            "a IS NULL",
            "a = s",
            "a < s",
            "n >= a",
            "a = 2134",
            "a <> '2134'",
            "a = '" + UUID_TEXT + "'",
            "a IN ('E62', 'true')",
            "a BETWEEN 1 AND n",
            "a LIKE 'E6_%'",
            "a LIKE '2%'",
            "SUBSTRING(a, 1, 3) = s",
            "SUBSTRING(a, 1, 3) > 'E6'",
            "HOUR(a) < 12");

    /** The results p and q are the previous a and s. */
    private static final List<String> ROW_CONDITIONS = List.of(
            "a <> p_9ms",
            "a < p_9ms",
            "p_9ms <= a",
            "s = p_9ms",
            "a = q_9ms",
            "q_9ms < a",
            "a = SUBSTRING(q_9ms, 1, 5)",
            "SUBSTRING(a, 1, 3) <> SUBSTRING(p_9ms, 1, 3)",
            "p_9ms LIKE 'E6%' OR a IS NULL",
            "p_9ms LIKE '%6%'",
            "p_9ms OR a IS NULL",
            "SUBSTRING(p_9ms, 2) > 5",
            "SUBSTRING(p_9ms, 2) > n + 1",
            "HOUR(p_9ms) < 12",
            "HOUR(m_9ms * 1000) <> HOUR(n)",
            "DAY(m_9ms) > 1");

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    static Stream<String> listTypes() {
        return Stream.concat(Stream.of("json"), VALUES_BY_TYPE.keySet().stream());
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void verifierAgreesOnEveryUseOfAType(String type) throws Exception {
        Schema schema = writeSchema(type);
        List<String> rules =
                listRules().filter(rule -> isAccepted(schema, rule)).toList();
        assertThat(rules).hasSizeGreaterThan(type.equals("json") ? 150 : 2);

        for (int start = 0; start < rules.size(); start += MAX_STAGE_COUNT) {
            Path file = writeJob(schema, rules.subList(start, Math.min(rules.size(), start + MAX_STAGE_COUNT)));
            RecountResult result = Recount.checkRecords(readJob(file, VERSION_8_FROM_MS), runJob(file, schema, type));

            assertThat(result.isExact())
                    .as(() -> result.describeMismatches() + rules)
                    .isTrue();
        }
    }

    /** Each rule has other rows under the rules of version 8. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        {'type': 'string', 'logicalType': 'uuid'} | key: k, include: a, aggregates: [{name: p, function: previous, field: a}], having: a <> p_9ms
        json   | key: k, include: a, aggregates: [{name: p, function: previous, field: a}], having: a <> p_9ms
        'long' | key: HOUR(a) AS h
        """)
    void rulesChangeExactlyAtTheirAppendTime(String type, String rule) throws Exception {
        Schema schema = writeSchema(type);
        Path file = writeJob(schema, List.of(rule));
        List<LogRecord> log = runJob(file, schema, type);

        for (long fromMs = VERSION_8_FROM_MS - 1; fromMs <= VERSION_8_FROM_MS + 1; fromMs++) {
            assertThat(Recount.checkRecords(readJob(file, fromMs), log).isExact())
                    .isEqualTo(fromMs == VERSION_8_FROM_MS);
        }
    }

    @Test
    void substringOfOneUuidIsOneDistinctValueAcrossTheChangeOfRules() throws Exception {
        Schema schema = writeSchema("{'type': 'string', 'logicalType': 'uuid'}");
        Path file = writeJob(
                schema,
                List.of(
                        "key: k, aggregates: [{name: v, function: count_distinct, field: SUBSTRING(a FROM 1 FOR 8)}], having: v_9ms > 1"));
        GenericRecord event = new GenericRecordBuilder(schema)
                .set("time", START_MS)
                .set("k", 1L)
                .set("s", "")
                .set("n", 0L)
                .set("a", UUID_TEXT)
                .build();
        List<byte[]> group = List.of(BackfillLog.encodeAvro(event));

        List<LogRecord> log = BackfillLog.runJob(
                JobFileParser.parseJobFile(file).replaceVersion8Start(VERSION_8_FROM_MS),
                List.of(group, group),
                VERSION_8_FROM_MS - 1);

        KnownIssue.expectFailure(
                "uuid-substring-upgrade",
                "alerts",
                () -> assertThat(log).as("alerts").noneMatch(row -> row.topic().equals("rows-0")));
    }

    private static Stream<String> listRules() {
        String previous = "key: k, include: [a, s, n], aggregates: [{name: p, function: previous, field: a},"
                + " {name: q, function: previous, field: s}, {name: m, function: max, field: n, where: s < 'A'}], having: \"%s\"";
        return Stream.of(
                        Stream.of("key: a", "key: [k, a]", "key: k, include: a"),
                        OPERANDS.stream().skip(1).map("key: \"%s AS v\""::formatted),
                        Stream.of(
                                        "count_distinct",
                                        "previous",
                                        "previous, scale: 2",
                                        "sum, scale: 2",
                                        "min, scale: 1",
                                        "max, scale: 0",
                                        "avg, scale: 2",
                                        "stddev, scale: 2")
                                .flatMap(function -> OPERANDS.stream()
                                        .map(operand -> "key: k, aggregates: [{name: v, function: %s, field: \"%s\"}]"
                                                .formatted(function, operand))),
                        CONDITIONS.stream().map("key: k, where: \"%s\""::formatted),
                        CONDITIONS.stream().map("key: k, include: [a, s, n], having: \"%s\""::formatted),
                        ROW_CONDITIONS.stream().map(previous::formatted),
                        Stream.of("s = p_9ms", "p_9ms LIKE 'E%' OR a IS NULL", "SUBSTRING(s, 1, 3) <> p_9ms")
                                .map(previous.replace("field: a", "field: SUBSTRING(a FROM 1 FOR 3)")::formatted))
                .flatMap(rules -> rules);
    }

    private boolean isAccepted(@Nullable Schema schema, String rule) {
        try {
            JobFileParser.parseJobFile(writeJob(schema, List.of(rule)));
            return true;
        } catch (JobFileException | IOException refusal) {
            assertThat(refusal).isInstanceOf(JobFileException.class);
            return false;
        }
    }

    /** Returns null for JSON. */
    private @Nullable Schema writeSchema(String type) throws IOException {
        if (type.equals("json")) {
            return null;
        }
        String text = """
                {'type': 'record', 'name': 'Event', 'fields': [{'name': 'time', 'type': 'long'}, {'name': 'k', 'type': 'long'},
                  {'name': 's', 'type': 'string'}, {'name': 'n', 'type': 'long'}, {'name': 'a', 'type': ['null', %s]}]}""".formatted(type).replace('\'', '"');
        Files.writeString(directory.resolve("event.avsc"), text);
        return new Schema.Parser().parse(text);
    }

    private Path writeJob(@Nullable Schema schema, List<String> rules) throws IOException {
        return Files.writeString(
                directory.resolve("job.yaml"),
                "name: job\nmax_parallelism: 1\nsource: {topic: input, event_time: time, mode: backfill, %s}\nwindows:\n"
                                .formatted(schema == null ? "format: json" : "schema: event.avsc")
                        + IntStream.range(0, rules.size())
                                .mapToObj(index -> "  - {%s, sizes: [9ms], slide: 1ms, output: rows-%d}\n"
                                        .formatted(rules.get(index), index))
                                .collect(Collectors.joining()));
    }

    private static Job readJob(Path file, long version8FromMs) throws IOException {
        return JobReader.readJob(file, null)
                .replaceHistory(new JobHistory(List.of(), List.of(), Long.MIN_VALUE, false, version8FromMs, List.of()));
    }

    /** The event times of the two append times overlap. */
    private List<LogRecord> runJob(Path file, @Nullable Schema schema, String type) throws JobFileException {
        Supplier<List<byte[]>> group =
                () -> Stream.generate(() -> schema == null ? generateJson() : generateAvro(schema, type))
                        .limit(EVENT_COUNT / 2)
                        .toList();
        return BackfillLog.runJob(
                JobFileParser.parseJobFile(file).replaceVersion8Start(VERSION_8_FROM_MS),
                List.of(group.get(), group.get()),
                VERSION_8_FROM_MS - 1);
    }

    private byte[] generateJson() {
        return "{\"time\": %d, \"k\": 1, \"s\": \"%s\", \"n\": %s, \"a\": %s}"
                .formatted(
                        START_MS + random.nextInt(EVENT_COUNT),
                        chooseElement(random, TEXTS),
                        chooseElement(random, INTEGERS),
                        chooseElement(random, JSON_VALUES))
                .getBytes(UTF_8);
    }

    private byte[] generateAvro(Schema schema, String type) {
        Schema valueType = schema.getField("a").schema().getTypes().get(1);
        Object value = chooseElement(random, VALUES_BY_TYPE.get(type));
        GenericRecord event = new GenericData.Record(schema);
        event.put("time", START_MS + random.nextInt(EVENT_COUNT));
        event.put("k", 1L);
        event.put("s", chooseElement(random, TEXTS));
        event.put("n", chooseElement(random, INTEGERS));
        event.put(
                "a",
                random.nextInt(10) == 0
                        ? null
                        : switch (valueType.getType()) {
                            case ENUM -> new GenericData.EnumSymbol(valueType, value);
                            case FIXED -> new GenericData.Fixed(valueType, (byte[]) value);
                            default -> value;
                        });
        return BackfillLog.encodeAvro(event);
    }

    private static ByteBuffer wrapBytes(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.length);
        Arrays.stream(values).forEach(value -> bytes.put((byte) value));
        return bytes.flip();
    }
}
