package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.CARD_COUNTS;
import static dev.gangway.systemtests.support.TestJob.EXCEPTIONS;
import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.CountRow;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.verifier.recount.RecountResult;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sparse, mistimed and malformed input, and requests that the log does not support. */
class RecordClassesTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=1 --slots=16 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @Test
    void emptyPartitionsDelayNoRowBeforeOrAfterARestart() throws Exception {
        TestJob job = cluster.createJob("sparse", 4).submitJob();
        List<CountRow> expectedRows = new ArrayList<>();
        for (long cardId = 1; cardId <= 2; cardId++) {
            if (cardId == 2) {
                cluster.killNode("worker-0");
                cluster.startNode("worker-0");
            }
            long timeMs = Event.getUpcomingTimeMs();
            try (EventProducer producer = job.createProducer()) {
                for (int count = 1; count <= 3; count++) {
                    producer.sendValue(0, new Event(10 * cardId + count, cardId, timeMs + count).encodeAvro());
                    expectedRows.add(new CountRow(cardId, timeMs + count + 1, count, count));
                }
            }
            job.waitForCommit(timeMs + 3);
            assertThat(job.readCountRows(CARD_COUNTS)).containsExactlyInAnyOrderElementsOf(expectedRows);
        }
    }

    @Test
    void fastProducerClockMovesNoWatermark() throws Exception {
        TestJob job = cluster.createJob("fast-clock", 1).submitJob();
        long timeMs = Event.getUpcomingTimeMs();
        Event tomorrow = new Event(1, 1, timeMs + Duration.ofDays(1).toMillis());
        Event soon = new Event(2, 2, timeMs + 5000);
        job.sendEvents(new Event(0, 0, timeMs), tomorrow, soon);
        long laterMs = Event.getUpcomingTimeMs();
        job.sendEvents(LongStream.range(3, 13)
                .mapToObj(id -> new Event(id, id, laterMs))
                .toArray(Event[]::new));

        try (var consumer =
                cluster.getClients().createConsumer(Map.of("group.id", "g", "auto.offset.reset", "earliest"))) {
            consumer.subscribe(List.of(job.getTopic(CARD_COUNTS)));
            Waiting.waitUntil(
                    () -> StreamSupport.stream(
                                    consumer.poll(Duration.ofMillis(100)).spliterator(), false)
                            .map(record -> new String(record.key(), UTF_8))
                            .toList(),
                    keys -> keys.contains("2"));
            assertThat(System.currentTimeMillis()).isGreaterThan(soon.eventTimeMs());
        }
        assertThat(job.verifyOutput().exceptionCounts()).isEqualTo(Map.of("future", 1L));
        assertThat(job.readJsonRows(EXCEPTIONS).get(0).path("event_id").asText())
                .isEqualTo(tomorrow.formatId());
        assertThat(job.readCountRows(CARD_COUNTS)).hasSize(12).contains(new CountRow(2, soon.eventTimeMs() + 1, 1, 1));
    }

    @Test
    void partitionWithOnlyMalformedRecordsHoldsNothing() throws Exception {
        TestJob job = cluster.createJob("malformed-partition", 2).submitJob();
        try (EventProducer producer = job.createProducer()) {
            producer.repeatTask(50, () -> producer.sendValue(1, new byte[] {1, 2, 3}));
            long timeMs = Event.getUpcomingTimeMs();
            producer.sendValue(0, new Event(1, 7, timeMs).encodeAvro());
            job.waitForCommit(timeMs);
            assertThat(job.readCountRows(CARD_COUNTS)).containsExactly(new CountRow(7, timeMs + 1, 1, 1));
        }
        RecountResult result = job.verifyOutput();
        assertThat(result.exceptionCounts())
                .isEqualTo(Map.of("malformed", result.recordCounts().get(job.getTopic(INPUT)) - 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"json", "avro"})
    void eachMalformedValueOfABatchIsReportedOnce(String format) throws Exception {
        TestJob job = cluster.createJob("mixed-" + format, 1)
                .setField("/source/format", format)
                .submitJob();
        Function<Event, byte[]> encoder = format.equals("avro")
                ? Event::encodeAvro
                : event -> event.formatJson().getBytes(UTF_8);
        long timeMs = Event.getUpcomingTimeMs();
        Event template = new Event(99, 7, timeMs);
        byte[] valid = encoder.apply(template);
        List<byte[]> malformedValues = Arrays.asList(
                Arrays.copyOf(valid, valid.length - 2),
                template.formatJson().replace("0063", "\u00ff\u00fe").getBytes(ISO_8859_1),
                null,
                new byte[0],
                template.formatJson().replace("event_id", "id").getBytes(UTF_8),
                ByteBuffer.allocate(2 * valid.length).put(valid).put(valid).array());
        try (EventProducer producer = job.createProducer()) {
            for (int index = 0; index < malformedValues.size(); index++) {
                producer.sendValue(0, encoder.apply(new Event(index, 7, timeMs + index)));
                producer.sendValue(0, malformedValues.get(index));
            }
        }

        assertThat(job.waitForCommit(timeMs + 6).path("attempt").asInt()).isEqualTo(1);
        assertThat(job.readJsonRows(EXCEPTIONS))
                .allMatch(row -> row.path("reason").asText().equals("malformed"))
                .map(row -> row.path("partition") + ":" + row.path("offset"))
                .containsExactlyInAnyOrder("0:1", "0:3", "0:5", "0:7", "0:9", "0:11");
        assertThat(job.verifyCommittedOutput().recordCounts()).containsEntry(job.getTopic(CARD_COUNTS), 6L);
    }

    @Test
    void unusableValueGetsAnExceptionAndAbsentFieldIsInTheStatus() throws Exception {
        TestJob job = cluster.createJob("unusable", 2)
                .setField("/source/format", "json")
                .setField("/windows/0/where", "price > 100 OR prize > 100")
                .submitJob();
        long timeMs = sendPrices(job, 0, "250", "\"YbI=\"");

        assertThat(job.waitForCommit(timeMs + 2).path("absent_fields")).hasToString("[\"prize\"]");
        assertThat(job.readJsonRows(EXCEPTIONS))
                .map(row -> row.path("offset") + " " + row.path("detail").asText())
                .containsExactly("1 field price: a condition expected a number");

        // The new attempt reads no value of price, which remains present.
        cluster.killNode("worker-0");
        cluster.startNode("worker-0");
        assertThat(job.waitForCommit(sendPrices(job, 2, "null") + 1).path("absent_fields"))
                .hasToString("[\"prize\"]");
        assertThat(job.waitForCommit(sendPrices(job, 3, "1, \"prize\": 1") + 1).path("absent_fields"))
                .isEmpty();
        assertThat(job.verifyOutput().recordCounts()).containsEntry(job.getTopic(CARD_COUNTS), 1L);
    }

    /** Returns the time of the first event. */
    private static long sendPrices(TestJob job, int firstId, String... prices) throws Exception {
        long timeMs = Event.getUpcomingTimeMs();
        try (EventProducer producer = job.createProducer()) {
            for (int index = 0; index < prices.length; index++) {
                String json = new Event(firstId + index, 7, timeMs + index).formatJson();
                producer.sendValue(
                        0,
                        json.replace("}", ", \"price\": " + prices[index] + "}").getBytes(UTF_8));
            }
        }
        return timeMs;
    }

    @Test
    void timeInAnotherUnitGetsAHint() throws Exception {
        TestJob job = cluster.createJob("units", 1).submitJob();
        long nowMs = System.currentTimeMillis();
        long[] times = {nowMs / 1000, nowMs * 1000, 0, -1, Long.MIN_VALUE, Long.MAX_VALUE, nowMs};
        job.sendEvents(IntStream.range(0, times.length)
                .mapToObj(id -> new Event(id, 7, times[id]))
                .toArray(Event[]::new));

        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(1);
        List<JsonNode> rows = job.readJsonRows(EXCEPTIONS).stream()
                .sorted(Comparator.comparing(row -> row.path("offset").asLong()))
                .limit(6)
                .toList();
        assertThat(rows)
                .map(row -> row.path("reason").asText())
                .containsExactly("expired", "future", "expired", "expired", "expired", "future");
        assertThat(rows).allMatch(row -> row.path("detail").asText().contains("epoch milliseconds"));
        assertThat(rows.get(0).path("detail").asText()).contains("like seconds", "mode: backfill");
        assertThat(rows.get(1).path("detail").asText()).contains("like microseconds");
    }

    @Test
    void unsupportedRequestsGetAKafkaError() throws Exception {
        TestJob job = cluster.createJob("refusals", 1).submitJob();
        KafkaClients clients = cluster.getClients();
        try (Admin admin = clients.createAdmin();
                var transactional = clients.createProducer(Map.of("transactional.id", "t"));
                var producer = clients.createProducer(Map.of())) {
            assertThatThrownBy(() -> admin.createPartitions(Map.of(job.getTopic(INPUT), NewPartitions.increaseTo(2)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(InvalidPartitionsException.class);
            assertThatThrownBy(transactional::initTransactions).hasMessageContaining("does not support transactions");
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>(job.getTopic(UNIQUE), new byte[1]))
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
        assertThat(job.readTopic(UNIQUE)).isEmpty();
    }

    @Test
    void cardIdAppearsOnlyInResultRows() throws Exception {
        long cardId = 4_929_111_122_223_333L;
        TestJob job = cluster.createJob("sentinel", 1)
                .setField("/source/format", "json")
                .submitJob();
        long nowMs = System.currentTimeMillis();
        String valid = new Event(1, cardId, nowMs).formatJson();
        List<String> values = List.of(
                valid,
                new Event(2, cardId, nowMs - 10_000).formatJson(),
                new Event(3, cardId, 0).formatJson(),
                new Event(4, cardId, Long.MAX_VALUE).formatJson(),
                valid.replace(cardId + ",", cardId + "x,"),
                new Event(5, cardId, nowMs).formatJson().replace(cardId + ",", cardId + ".5,"),
                valid.replace(cardId + ",", "x" + cardId + ","),
                valid.replace(nowMs + "}", "\"" + cardId + "z\"}"),
                valid.substring(0, valid.indexOf(", \"merchant_id")));
        try (EventProducer producer = job.createProducer()) {
            producer.sendValue(0, valid.getBytes(UTF_8));
        }
        // Old events in a topic's first batch would be a backlog, and on time.
        job.waitForCommit();
        try (EventProducer producer = job.createProducer()) {
            values.stream().skip(1).forEach(value -> producer.sendValue(0, value.getBytes(UTF_8)));
        }
        job.waitForCommit();
        assertThat(job.readJsonRows(CARD_COUNTS).toString()).contains(String.valueOf(cardId));
        assertThat(job.readJsonRows(EXCEPTIONS)).hasSizeGreaterThanOrEqualTo(values.size() - 1);

        Path invalidFile = Files.writeString(cluster.getDirectory().resolve("invalid.jsonl"), values.get(6));
        List<String> texts = new ArrayList<>(List.of(
                job.readJsonRows(EXCEPTIONS).toString(),
                job.getStatus().toString(),
                cluster.runCommand("topic produce", job.getTopic(INPUT), "--input=" + invalidFile)
                        .requireExitCode(2)
                        .stderr(),
                cluster.runCommand("topic consume", job.getTopic(INPUT))
                        .requireExitCode(1)
                        .stderr(),
                Command.runGangway("job run", job.writeFile(), "--input=" + invalidFile)
                        .requireExitCode(2)
                        .stderr()));
        String address = cluster.queryJson("cluster status").path("connect").asText();
        for (String path : List.of("/", "/metrics", "/dashboard.json?job=" + job.getName())) {
            try (InputStream page =
                    URI.create("http://" + address + path).toURL().openStream()) {
                texts.add(new String(page.readAllBytes(), UTF_8));
            }
        }
        texts.addAll(cluster.readLogs().values());
        assertThat(texts).allSatisfy(text -> assertThat(text).isNotEmpty().doesNotContain(String.valueOf(cardId)));
    }
}
