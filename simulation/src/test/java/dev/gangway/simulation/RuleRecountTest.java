package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine and the verifier read one job file independently, and must agree on unusual values of every type. */
class RuleRecountTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final Schema SCHEMA = new Schema.Parser().parse("""
            {"type": "record", "name": "Event", "fields": [
              {"name": "header", "type": {"type": "record", "name": "Header", "fields": [
                {"name": "id", "type": "long"}, {"name": "time", "type": "long"}]}},
              {"name": "card", "type": "long"},
              {"name": "shop", "type": ["null", {"type": "record", "name": "Shop", "fields": [
                {"name": "name", "type": ["string", "null"]},
                {"name": "terminal", "type": {"type": "fixed", "name": "Terminal", "size": 16}},
                {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["web", "store"]}}]}]},
              {"name": "amount", "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 30, "scale": 2}]},
              {"name": "score", "type": "double"},
              {"name": "rate", "type": "float"},
              {"name": "points", "type": "string"},
              {"name": "declined", "type": "boolean"}]}""");
    private static final String JOB = """
            name: job
            max_parallelism: 3
            source: {topic: input, format: FORMAT, schema: event.avsc, event_time: header.time, mode: backfill}
            deduplicate: {key: header.id, retention: 1h, output: unique}
            windows:
              - key: [card, shop.name, shop.kind]
                sizes: [50ms, 200ms]
                slide: 10ms
                where: NOT declined OR score BETWEEN 0.1 AND 0.9 AND shop.kind IN ('web')
                output: composite
              - key: shop.terminal
                sizes: [100ms, 20ms]
                slide: 20ms
                emit: every_window
                aggregates:
                  - {name: spent, function: sum, field: amount, scale: 2}
                  - {name: low, function: min, field: amount, scale: 2, where: declined}
                  - {name: score, function: max, field: score, scale: 3}
                  - {name: rate, function: sum, field: rate, scale: 1, where: rate * 10 <> points}
                  - {name: points, function: min, field: points}
                  - {name: shops, function: count_distinct, field: shop.name}
                  - {name: unnamed, function: count, where: shop.name IS NULL}
                having: spent_100ms <> 0 OR low_20ms IS NULL AND -count_20ms < -1
                output: aggregates
              - key: card
                sizes: [30ms]
                slide: 5ms
                aggregates: [{name: terminals, function: count_distinct, field: shop.terminal}]
                include: [amount, shop.name, shop.kind, score, declined]
                output: events
              - {key: shop.kind, sizes: [30ms], slide: 30ms, include: declined, output: repeats}
              - {key: shop.name, sizes: [30ms], slide: 1ms, output: nested}
              - key: shop.name
                sizes: [30ms]
                slide: 1ms
                where: points > 1 AND rate > 0 OR points AND declined OR points * amount IS NULL AND card > 3
                output: unusable
              - key:
                  - SUBSTRING(shop.name, 2, 250) AS suffix
                  - FLOOR(amount / points) % 3 AS bucket
                sizes: [100ms]
                slide: 1ms
                where: shop.name LIKE '%x_' OR shop.name NOT LIKE '_!"%' ESCAPE '!' OR amount LIKE '1%'
                aggregates:
                  - {name: ratio, function: sum, field: "ROUND(score / (card - 2), 2)", scale: 2}
                  - {name: rest, function: max, field: "ABS(amount % NULLIF(rate, points))", scale: 1}
                  - {name: hours, function: count_distinct, field: HOUR(amount * 3600000) + DAY(amount * 1e9) * MONTH(amount)}
                  - {name: digits, function: count_distinct, field: SUBSTRING(amount * 100 FROM 2)}
                having: ratio_100ms / count_100ms <> 0.1
                output: computed
              - {key: amount * 100 + card AS cents, sizes: [30ms], slide: 1ms, output: cents}
              - {key: SUBSTRING(points FROM 1 FOR 1) AS digit, sizes: [30ms], slide: 1ms, output: digits}
              - key: card
                sizes: [20ms, 5ms]
                slide: 1ms
                aggregates:
                  - {name: mean, function: avg, field: amount, scale: 2, exclude_current: true}
                  - {name: spread, function: stddev, field: amount, scale: 2, exclude_current: true}
                  - {name: small, function: stddev, field: rate, scale: 2}
                  - {name: others, function: count, exclude_current: true}
                  - {name: gap, function: time_since_previous, where: declined}
                  - {name: name, function: previous, field: shop.name}
                  - {name: terminal, function: previous, field: shop.terminal}
                  - {name: rate, function: previous, field: rate, scale: 2}
                  - {name: hour, function: previous, field: HOUR(amount * 1000000)}
                include: [amount, shop.name, shop.terminal, score, declined]
                having: >
                  amount > mean_20ms + 0.5 * spread_20ms OR shop.name <> name_5ms AND gap_20ms < 4
                  OR declined AND score / NULLIF(small_20ms, 0) > 1
                output: outliers
            """;

    /** The parts may be absent, empty or too long together, and have several spellings. */
    private static final String COMPOSITE_ID_JOB = """
            name: job
            max_parallelism: 3
            source: {topic: input, format: FORMAT, schema: event.avsc, event_time: header.time, mode: backfill}
            deduplicate: {key: [shop.name, card, shop.terminal, points], retention: 100ms, output: unique}
            windows: [{key: shop.kind, sizes: [30ms], slide: 1ms, output: kinds}]
            """;

    private final Random random = new Random(1);
    private final List<LogRecord> log = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"avro", "json"})
    void verifierAcceptsTheRowsAndNoChangedOne(String format) throws Exception {
        Files.writeString(directory.resolve("event.avsc"), SCHEMA.toString());
        Path file = Files.writeString(directory.resolve("job.yaml"), JOB.replace("FORMAT", format));
        runJob(JobFileParser.parseJobFile(file), format.equals("avro") ? this::generateAvro : this::generateJson);
        Job job = JobReader.readJob(file, null);

        RecountResult result = Recount.checkRecords(job, log);

        assertThat(result.isExact()).as(result::describeMismatches).isTrue();
        assertThat(job.listRowTopics())
                .allMatch(topic ->
                        log.stream().filter(row -> row.topic().equals(topic)).count() > 100);
        assertThat(log)
                .anyMatch(row -> new String(row.value(), UTF_8).contains("\"invalid_value\""))
                .anyMatch(row -> new String(row.value(), UTF_8).contains("points: a condition expected true or false"))
                .anyMatch(row -> new String(row.value(), UTF_8).contains("key has more than 256 bytes"));
        for (String topic : List.of("composite", "aggregates", "events", "repeats", job.exceptionsTopic())) {
            LogRecord last = log.stream()
                    .filter(row -> row.topic().equals(topic))
                    .reduce((first, next) -> next)
                    .orElseThrow();
            byte[] changed = last.value().clone();
            changed[changed.length - (changed[0] == '{' ? 2 : 1)] ^= 1;
            assertThat(isExactWith(job, last, List.of())).as(topic).isFalse();
            assertThat(isExactWith(job, last, List.of(last, copyRow(last, 1, last.value()))))
                    .as(topic)
                    .isFalse();
            assertThat(isExactWith(job, last, List.of(copyRow(last, 0, changed))))
                    .as(topic)
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"avro", "json"})
    void verifierAgreesOnCompositeIds(String format) throws Exception {
        Files.writeString(directory.resolve("event.avsc"), SCHEMA.toString());
        Path file = Files.writeString(directory.resolve("job.yaml"), COMPOSITE_ID_JOB.replace("FORMAT", format));
        runJob(JobFileParser.parseJobFile(file), format.equals("avro") ? this::generateAvro : this::generateJson);

        RecountResult result = Recount.checkRecords(JobReader.readJob(file, null), log);

        assertThat(result.isExact()).as(result::describeMismatches).isTrue();
        long malformedCount = log.stream()
                .filter(row -> new String(row.value(), UTF_8).contains("\"malformed\""))
                .count();
        assertThat(log.stream().filter(row -> row.topic().equals("unique")).count())
                .isBetween(100L, 2_980 - malformedCount);
        assertThat(log)
                .anyMatch(row -> new String(row.value(), UTF_8).contains("field points: value is empty"))
                .anyMatch(row -> new String(row.value(), UTF_8).contains("points: key has more than 256 bytes"));
    }

    private boolean isExactWith(Job job, LogRecord row, List<LogRecord> replacements) {
        return Recount.checkRecords(
                        job,
                        Stream.concat(log.stream().filter(other -> !other.equals(row)), replacements.stream())
                                .toList())
                .isExact();
    }

    private static LogRecord copyRow(LogRecord row, int offsetDelta, byte[] value) {
        return new LogRecord(
                row.topic(), row.partition(), row.offset() + offsetDelta, row.timestampMs(), row.key(), value);
    }

    private void runJob(JobSpec spec, Supplier<byte[]> values) {
        log.addAll(BackfillLog.runJob(
                spec, List.of(Stream.generate(values).limit(3000).toList()), START_MS + 10_000));
    }

    private byte[] generateJson() {
        String shop = "{\"name\": %s, \"terminal\": %s, \"kind\": %s}"
                .formatted(
                        chooseValue(
                                "\"a\"",
                                "\"\\u0061\"",
                                "\"b\\\"\"",
                                "7",
                                "\"7\"",
                                "1.5",
                                "null",
                                '"' + createLongName() + '"'),
                        chooseValue("1", "2", "3", "4", "\"t\""),
                        chooseValue("\"web\"", "\"store\"", "\"web\"", "true"));
        String members = chooseValue(
                "\"shop\": " + shop,
                "\"shop\": " + shop,
                "\"shop\": " + shop + ", \"shop\": {\"kind\": \"web\"}",
                "\"shop.name\": \"top\", \"shop\": " + shop,
                "\"shop\": [" + shop + "]");
        return "{\"header\": {\"time\": %d, \"id\": %d}, \"card\": %d, %s, \"amount\": %s, \"score\": %s, \"rate\": %s, \"points\": %s, \"declined\": %s}"
                .formatted(
                        START_MS + random.nextInt(1500),
                        random.nextInt(10_000),
                        random.nextInt(5),
                        members,
                        chooseValue(
                                "1.5",
                                "\"-2.25\"",
                                "1e2",
                                "0.001",
                                "92233720368547758.07",
                                "92233720368547758.08",
                                "null",
                                "{}",
                                "1e9999"),
                        chooseValue("0.9", "0.1", "0.9001", "\"x\"", "-0.0"),
                        chooseValue("0.5", "1.10", "2"),
                        chooseValue("5", "\"11\"", "\"\"", "-9223372036854775808", "true"),
                        chooseValue("true", "false", "\"true\"", "null", "1"))
                .getBytes(UTF_8);
    }

    private byte[] generateAvro() {
        GenericRecord event = new GenericData.Record(SCHEMA);
        GenericRecord header = new GenericData.Record(SCHEMA.getField("header").schema());
        header.put("id", random.nextLong(10_000));
        header.put("time", START_MS + random.nextInt(1500));
        Schema shopType = SCHEMA.getField("shop").schema().getTypes().get(1);
        GenericRecord shop = new GenericData.Record(shopType);
        shop.put("name", chooseValue("a", "b\"", "7", "", null, createLongName()));
        shop.put(
                "terminal",
                new GenericData.Fixed(
                        shopType.getField("terminal").schema(),
                        Arrays.copyOf(new byte[] {(byte) random.nextInt(5)}, 16)));
        shop.put("kind", new GenericData.EnumSymbol(shopType.getField("kind").schema(), chooseValue("web", "store")));
        String amount = chooseValue("150", "-225", "-128", "128", "9223372036854775807", "9223372036854775808", null);
        event.put("header", header);
        event.put("card", random.nextLong(5));
        event.put("shop", random.nextInt(8) == 0 ? null : shop);
        event.put("amount", amount == null ? null : ByteBuffer.wrap(new BigInteger(amount).toByteArray()));
        event.put("score", chooseValue(0.9, 0.1, 0.1 + 0.2, Double.NaN, -0.0, 1e300));
        event.put("rate", chooseValue(0.5f, 1.1f, 0.25f, Float.POSITIVE_INFINITY));
        event.put("points", chooseValue("5", "11", "", "x", "-3"));
        event.put("declined", random.nextBoolean());
        return BackfillLog.encodeAvro(event);
    }

    /** Its length is around the limits of a composite key and of a single one. */
    private String createLongName() {
        return "x".repeat(244 + random.nextInt(15));
    }

    @SafeVarargs
    private <T> T chooseValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
