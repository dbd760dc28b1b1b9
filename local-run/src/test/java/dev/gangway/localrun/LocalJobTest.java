package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs inputs of many chunks, which take the parallel and the spilling paths. */
class LocalJobTest {
    private static final String JOB = """
            name: payments
            source: {topic: payments, format: json, event_time: time}
            deduplicate: {key: id, retention: 5s, output: unique}
            windows:
              - {key: card, sizes: [1s, 6s], slide: 1ms, output: cards}
              - key: [card, shop]
                sizes: [4s]
                slide: 2s
                emit: every_window
                aggregates: [{name: top, function: max, field: amount}, {name: amounts, function: count_distinct, field: amount}]
                output: pairs
            """;
    private static final int ROW_COUNT = 6000;
    private static final int ONE_CHUNK_BYTES = 4 << 20;
    private static final int SMALL_CHUNK_BYTES = 4 << 10;
    private static final long LARGE_MEMORY_BYTES = 1L << 30;

    /** Merges three runs at a time, and fits no key group. */
    private static final long SMALL_MEMORY_BYTES = 800 << 10;

    @TempDir
    Path directory;

    @TempDir
    Path temporaryDirectory;

    /** The lines of stdout, and then the warnings. */
    private List<String> runJob(String job, byte[] input, int threadCount, int chunkBytes, long memoryBytes)
            throws IOException, JobFileException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        List<String> warnings = LocalJob.runJob(
                JobFileParser.parseJobFile(Files.writeString(directory.resolve("job.yaml"), job)),
                Files.write(directory.resolve("input"), input),
                new RunResources(temporaryDirectory, threadCount, chunkBytes, memoryBytes),
                lines -> output.write(lines.getArray(), 0, lines.getLength()));
        return Stream.concat(output.toString(UTF_8).lines(), warnings.stream()).toList();
    }

    /** In random order around time 0, with restamped copies, a hot card, absent keys and invalid amounts. */
    private static List<String> generateRows(String rowFormat) {
        Random random = new Random(1);
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> rowFormat.formatted(
                        random.nextInt(ROW_COUNT),
                        random.nextBoolean() ? 0 : random.nextInt(300),
                        random.nextInt(50) == 0 ? "null" : "\"é" + random.nextInt(3) + '"',
                        random.nextInt(50) == 0 ? "0.5" : Integer.toString(random.nextInt(9)),
                        random.nextInt(4000) * 10 - 10_000,
                        "x".repeat(index % 1000 == 0 ? 20_000 : 1)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static List<String> generateCsvLines() {
        List<String> lines = generateRows("%d,%d,%s,%s,%d,%s");
        lines.add(0, "id,card,shop,amount,time,note");
        return lines;
    }

    @Test
    void givesNoIdOrEventTimeItsDefault() throws Exception {
        Files.writeString(directory.resolve("event.avsc"), """
                {"type": "record", "name": "Event", "fields": [
                  {"name": "header", "default": {"id": 0}, "type":
                    {"type": "record", "name": "Header", "fields": [{"name": "id", "type": "long", "default": 0}]}},
                  {"name": "card", "type": "long", "default": 9}, {"name": "time", "type": "long", "default": 0}]}
                """);
        String job = """
                name: job
                source: {topic: input, schema: event.avsc, event_time: time}
                deduplicate: {key: header.id, retention: 1h, output: unique}
                windows: [{key: card, sizes: [10s], slide: 10s, output: counts}]
                """;
        byte[] input = """
                {"header": {"id": 1}, "time": 1772442000000}
                {"header": {}, "card": 7, "time": 1772442000000}
                {"card": 7, "time": 1772442000000}
                {"header": {"id": 2}, "card": 7}
                """.getBytes(UTF_8);

        List<String> rows = runJob(job, input, 1, ONE_CHUNK_BYTES, LARGE_MEMORY_BYTES);

        assertThat(rows)
                .filteredOn(row -> row.contains("\"unique\""))
                .singleElement()
                .asString()
                .contains("\"card\":9");
        assertThat(String.join("\n", rows))
                .contains("field header.id is missing", "field header is missing", "field time is missing");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void outputDependsOnNeitherThreadsNorMemory(boolean isCsv, boolean deduplicates) throws Exception {
        List<String> lines = isCsv
                ? generateCsvLines()
                : generateRows("{\"id\":%d, \"card\":%d, \"shop\":%s, \"amount\":%s, \"time\":%d, \"note\":\"%s\"}");
        for (int index = 700; !isCsv && index < lines.size(); index += 700) {
            lines.set(index, "{\"id\": " + index);
        }
        byte[] input = String.join("\r\n", lines).getBytes(UTF_8);
        String job = deduplicates ? JOB : JOB.replaceFirst("deduplicate.*", "");

        List<String> rows = runJob(job, input, 3, SMALL_CHUNK_BYTES, LARGE_MEMORY_BYTES);
        List<String> expected = runJob(job, input, 1, ONE_CHUNK_BYTES, LARGE_MEMORY_BYTES);
        assertThat(rows).hasSizeGreaterThan(ROW_COUNT).anyMatch(row -> row.contains("missing_key"));
        assertThat(rows.stream().sorted().toList())
                .isEqualTo(expected.stream().sorted().toList());
        assertThat(listTopicsAndTimes(rows)).isEqualTo(listTopicsAndTimes(expected));
        assertThat(runJob(job, input, 1, SMALL_CHUNK_BYTES, SMALL_MEMORY_BYTES)).isEqualTo(rows);
        assertThat(runJob(job, input, 2, SMALL_CHUNK_BYTES, 20 << 20)).isEqualTo(rows);
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    /** For a malformed row, the line takes the place of the time. */
    private static List<String> listTopicsAndTimes(List<String> rows) {
        Pattern time = Pattern.compile("(\"window_end\"|\"time\"|malformed.*\"offset\"):-?\\d+");
        return rows.stream()
                .map(row -> row.substring(0, 16)
                        + time.matcher(row).results().map(MatchResult::group).toList())
                .toList();
    }

    /** {@code first} replaces line 3000, and {@code second} line 5000. The character ÿ stands for an invalid byte. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,1,a,1,soon,n   | 1,1,a,1,1,n,n  | line 3000: field time: expected epoch
            1,1,ÿ,1,1,n      | 1,1,a,1,soon,n | invalid UTF-8 in or after line 3000
            1,9999.0,a,1,1,n | 1,9999,a,1,1,n | line 5000: field card: the number is that of line 3000 in another spelling
            1,0.0,a,1,1,n    | 1,1,a,1,soon,n | line 3000: field card: the number is that of line
            1,1,a,1,soon,n   | 1,+0,a,1,1,n   | line 3000: field time: expected epoch
            1,1,"a"b,1,1     | 1,1,"a,1,1     | line 3000: invalid CSV
            """)
    void reportsTheFirstErrorOfAnyChunk(String first, String second, String expected) throws IOException {
        List<String> lines = generateCsvLines();
        lines.set(2999, first);
        lines.set(4999, second);
        byte[] input = String.join("\n", lines).replace("é", "e").getBytes(ISO_8859_1);
        assertThatThrownBy(() -> runJob(JOB, input, 3, SMALL_CHUNK_BYTES, SMALL_MEMORY_BYTES))
                .isInstanceOf(InputFileException.class)
                .hasMessageStartingWith(expected);
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    /** The input of the one millisecond is released in several parts. */
    @Test
    void firstLineOfAnIdIsCanonicalAmongEqualTimes() throws Exception {
        String input = IntStream.range(0, 20_000)
                .mapToObj(index -> index % 10_000 + ",1,1," + index / 10_000 + ",5")
                .collect(Collectors.joining("\n", "id,card,shop,amount,time\n", ""));
        List<String> rows = runJob(JOB, input.getBytes(UTF_8), 1, ONE_CHUNK_BYTES, LARGE_MEMORY_BYTES);
        assertThat(rows.subList(0, 10_000)).allMatch(row -> row.contains("unique") && row.contains("\"amount\":0"));
        assertThat(rows.get(10_000)).endsWith("\"window_end\":6,\"count_1s\":10000,\"count_6s\":10000}");
    }

    @Test
    void onlyALargeInputNeedsTheTemporaryDirectory() throws Exception {
        byte[] input = String.join("\n", generateCsvLines()).getBytes(UTF_8);
        temporaryDirectory = temporaryDirectory.resolve("absent");
        assertThat(runJob(JOB, input, 2, ONE_CHUNK_BYTES, LARGE_MEMORY_BYTES)).isNotEmpty();
        byte[] oneRow = "id,card,shop,amount,time\n1,1,1,1,1".getBytes(UTF_8);
        assertThat(runJob(JOB.replace("slide: 2s", "slide: 1ms"), oneRow, 2, ONE_CHUNK_BYTES, SMALL_MEMORY_BYTES))
                .hasSize(4002);
        assertThatThrownBy(() -> runJob(JOB, input, 2, SMALL_CHUNK_BYTES, SMALL_MEMORY_BYTES))
                .hasMessageContaining("absent: no such directory; select another with --temp-dir");
    }

    @Test
    void uniqueRowKeepsItsTokensAndRenamesOnlyItsOwnTopic() throws Exception {
        String input = """
                {"id": 1, "time": 1, "topic" : "topic", "a b": ["topic", {"topic": 1e3}], "c": "\\" \\\\", "card": 1, "shop": 1}""";
        assertThat(runJob(JOB, input.getBytes(UTF_8), 1, ONE_CHUNK_BYTES, LARGE_MEMORY_BYTES)
                        .get(0))
                .isEqualTo("""
                {"topic":"unique","id":1,"time":1,"value_topic":"topic","a b":["topic",{"topic":1e3}],"c":"\\" \\\\","card":1,"shop":1}""");
    }
}
