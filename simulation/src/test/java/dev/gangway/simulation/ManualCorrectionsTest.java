package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.testsupport.ClientPrograms;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's Python code turns a job's rows and corrections into the plain recount, in any order of arrival. */
class ManualCorrectionsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long SLIDE_MS = 1_000;
    private static final long SIZE_MS = 4_000;
    private static final String JOB_TEXT = """
            name: job
            parallelism: 1
            max_parallelism: 2
            source: {topic: events, format: json, event_time: time, max_out_of_orderness: 100ms}
            windows:
              - {key: card, sizes: [4s], slide: 1s, output: counts}
              - {key: card, sizes: [4s], slide: 1s, include: [id], output: events-with-counts}
              - {key: card, sizes: [4s], slide: 1s, include: [id, topic], having: topic > 0 AND count_4s > 2, output: alerts}
            """;

    private final CountingFixture fixture = new CountingFixture();
    private final List<Event> events = new ArrayList<>();

    @TempDir
    Path directory;

    /** The field {@code topic} has another name in a correction. */
    record Event(int id, int card, int topic, long time) {
        long findWindowEnd() {
            return (time / SLIDE_MS + 1) * SLIDE_MS;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rowsPlusCorrectionsEqualTheRecount(long seed) throws Exception {
        Random random = new Random(seed);
        fixture.submitJob(JobFileParser.parseJobFile(Files.writeString(directory.resolve("job.yaml"), JOB_TEXT)));
        for (int id = 0; id < 120; id++) {
            long ageMs = random.nextInt(3) == 0 ? random.nextInt(5_000) : 0;
            Event event = new Event(id, random.nextInt(4), random.nextInt(3), fixture.getTimeMs() - ageMs);
            events.add(event);
            fixture.appendValue(id % 2, JSON.writeValueAsBytes(event));
            fixture.base.simulator.runFor(Duration.ofMillis(random.nextInt(400)));
        }
        fixture.base.runForSeconds(5);
        fixture.stopSending("job");
        assertThat(fixture.readRows("job-corrections")).anyMatch(row -> row.contains("\"alerts\",\"deleted\":true"));

        Map<String, List<JsonNode>> rowsByTopic = applyRecords(interleaveTopics(random));

        List<String> expectedCounts =
                events.stream().map(this::formatCount).distinct().toList();
        assertThat(rowsByTopic.get("counts"))
                .map(ManualCorrectionsTest::formatCount)
                .containsExactlyInAnyOrderElementsOf(expectedCounts);
        assertThat(rowsByTopic.get("events-with-counts"))
                .map(ManualCorrectionsTest::formatCount)
                .hasSameElementsAs(expectedCounts);
        assertThat(rowsByTopic.get("events-with-counts"))
                .map(row -> row.path("id").asInt(-1))
                .containsAll(listOnTimeIds());
        assertThat(rowsByTopic.get("alerts"))
                .map(row -> formatCount(row) + " " + row.get("id") + " " + row.get("topic"))
                .containsExactlyInAnyOrderElementsOf(events.stream()
                        .filter(event -> event.topic() > 0 && countEvents(event) > 2)
                        .map(event -> formatCount(event) + " " + event.id() + " " + event.topic())
                        .toList());
    }

    private List<Integer> listOnTimeIds() throws IOException {
        List<Integer> ids = new ArrayList<>();
        for (byte[] value : fixture.readValues("events-with-counts")) {
            JsonNode row = JSON.readTree(value);
            if (events.get(row.get("id").asInt()).findWindowEnd()
                    == row.get("window_end").asLong()) {
                ids.add(row.get("id").asInt());
            }
        }
        return ids;
    }

    private long countEvents(Event last) {
        long windowEnd = last.findWindowEnd();
        return events.stream()
                .filter(event ->
                        event.card() == last.card() && event.time() < windowEnd && event.time() >= windowEnd - SIZE_MS)
                .count();
    }

    private String formatCount(Event event) {
        return event.card() + " " + event.findWindowEnd() + " " + countEvents(event);
    }

    private static String formatCount(JsonNode row) {
        return row.get("card") + " " + row.get("window_end") + " " + row.get("count_4s");
    }

    /** The input lines of the script. Each topic keeps its order. */
    private List<String> interleaveTopics(Random random) {
        List<Deque<LogRecord>> topics = new ArrayList<>();
        for (String topic : List.of("counts", "events-with-counts", "alerts", "job-corrections")) {
            topics.add(new ArrayDeque<>(fixture.readRecords(topic)));
        }
        List<String> lines = new ArrayList<>();
        while (!topics.isEmpty()) {
            LogRecord record = topics.get(random.nextInt(topics.size())).remove();
            lines.add("[%s, \"%s\", %s]"
                    .formatted(
                            record.topic().equals("job-corrections") ? "null" : '"' + record.topic() + '"',
                            new String(record.key(), UTF_8),
                            new String(record.value(), UTF_8)));
            topics.removeIf(Deque::isEmpty);
        }
        return lines;
    }

    private Map<String, List<JsonNode>> applyRecords(List<String> lines) throws Exception {
        Path recordsFile = Files.write(directory.resolve("records.jsonl"), lines);
        Process process = new ProcessBuilder(
                        ClientPrograms.requireProgram("python3"),
                        "src/test/python/apply_corrections.py",
                        "../docs/semantics.md",
                        recordsFile.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        Map<String, List<JsonNode>> rowsByTopic = new HashMap<>();
        for (String line : output.lines().toList()) {
            JsonNode entry = JSON.readTree(line);
            rowsByTopic
                    .computeIfAbsent(entry.get(0).asText(), topic -> new ArrayList<>())
                    .add(entry.get(2));
        }
        return rowsByTopic;
    }
}
