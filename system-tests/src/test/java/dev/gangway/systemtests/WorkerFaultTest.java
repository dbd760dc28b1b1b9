package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.systemtests.support.CountRow;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.verifier.kafka.TopicReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Workers that die, pause or are drained. Epochs are so short that several are uncommitted at almost any time. */
class WorkerFaultTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=3 --slots=4 --log-nodes=1 --coordinators=1 --epoch-interval-ms=5");

    @Test
    void pausedReaderMakesNoRecordLate() throws Exception {
        TestJob job = cluster.createJob("paused-reader", 2)
                .setField("/parallelism", 3)
                .setField("/source/max_out_of_orderness", "2s")
                .submitJob();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(1000);
            job.waitForCommit();
            // The holder is unknown until a worker's first metrics report, up to a second after the first commit.
            String reader = Waiting.waitUntil(
                    () -> job.getStatus().at("/watermark_holder/worker").asText(), workerId -> !workerId.isEmpty());
            cluster.sendSignal("STOP", reader);
            Thread.sleep(5000);
            cluster.sendSignal("CONT", reader);
            job.waitForCommit();
        }
        assertThat(job.verifyOutput().exceptionCounts()).isEmpty();
    }

    /**
     * The log's pause leaves the last epochs in every worker's state, and their output on its way. The killed worker
     * never reports them as prepared, so they cannot commit. A pause between two epochs leaves nothing to undo, so another
     * job follows it. The output of every job is checked.
     */
    @Test
    void uncommittedOutputIsDiscardedAndSurvivorsUndoItsIds() throws Exception {
        for (int round = 1; !verifyKillDuringLogPause("uncommitted-" + round); round++) {
            assertThat(round).as("rounds without uncommitted state").isLessThan(3);
            cluster.runSuccessfully("job cancel", "uncommitted-" + round);
            cluster.startNode("worker-1");
            waitForAllSlots();
        }
    }

    @Test
    void consumerThatAppliesCorrectionsAcrossAKillHasThePlainCounts() throws Exception {
        TestJob job =
                cluster.createJob("corrected", 2).setField("/parallelism", 3).submitJob();
        List<Event> events = new ArrayList<>();
        Map<List<Long>, Long> counts = new HashMap<>();
        Map<List<Long>, JsonNode> corrections = new HashMap<>();
        try (EventProducer producer = job.createProducer();
                KafkaConsumer<byte[], byte[]> consumer = cluster.getClients()
                        .createConsumer(Map.of("group.id", "corrected", "auto.offset.reset", "earliest"))) {
            consumer.subscribe(List.of(job.getTopic(TestJob.CARD_COUNTS), "corrected-corrections"));
            for (int id = 0; id < 400; id++) {
                // Every fourth event is 20 s old, which is beyond any hold of the watermark.
                events.add(new Event(id, id % 3, System.currentTimeMillis() - (id % 4 == 0 ? 20_000 : 0)));
                producer.sendEvent(events.get(id));
                if (id == 250) {
                    cluster.killNode("worker-1");
                }
                Thread.sleep(10);
                applyRecords(consumer.poll(Duration.ZERO), counts, corrections);
            }
            job.waitForCommit(System.currentTimeMillis() + 1_000);
            Waiting.waitUntil(
                    () -> {
                        applyRecords(consumer.poll(Duration.ofMillis(100)), counts, corrections);
                        return !consumer.assignment().isEmpty()
                                && consumer.endOffsets(consumer.assignment()).entrySet().stream()
                                        .allMatch(end -> consumer.position(end.getKey()) == end.getValue());
                    },
                    hasReadAll -> hasReadAll);
        }

        Map<List<Long>, Long> plainCounts = new HashMap<>();
        for (Event event : events) {
            long count = events.stream()
                    .filter(other -> other.cardId() == event.cardId())
                    .filter(other -> other.eventTimeMs() <= event.eventTimeMs()
                            && other.eventTimeMs() > event.eventTimeMs() - 60_000)
                    .count();
            plainCounts.put(List.of(event.cardId(), event.eventTimeMs() + 1), count);
        }
        assertThat(counts).isNotEqualTo(plainCounts);
        corrections.forEach((identity, correction) -> counts.compute(
                identity,
                (unused, count) -> correction.get("deleted").asBoolean()
                        ? null
                        : correction.get("count_60s").asLong()));
        assertThat(counts).isEqualTo(plainCounts);
        assertThat(job.getStatus().path("attempt").asInt()).isGreaterThan(1);
        assertThat(job.verifyCommittedOutput().uncorrectedCount()).isZero();
    }

    /** A correction may arrive before its row, so the latest one of each card and window end is kept apart. */
    private static void applyRecords(
            ConsumerRecords<byte[], byte[]> records,
            Map<List<Long>, Long> counts,
            Map<List<Long>, JsonNode> corrections)
            throws IOException {
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.topic().endsWith(TestJob.CARD_COUNTS)) {
                CountRow row = CountRow.decodeAvro(TopicReader.convertRecord(record));
                counts.put(List.of(row.key(), row.windowEnd()), row.largeWindowCount());
                continue;
            }
            JsonNode correction = new ObjectMapper().readTree(record.value());
            if (correction.get("topic").asText().endsWith(TestJob.CARD_COUNTS)) {
                corrections.put(
                        List.of(
                                correction.get("card_id").asLong(),
                                correction.get("window_end").asLong()),
                        correction);
            }
        }
    }

    /** Returns whether a surviving worker had state to undo. */
    private boolean verifyKillDuringLogPause(String jobName) throws Exception {
        int idCount = 10_000;
        TestJob job = cluster.createJob(jobName, 3).setField("/parallelism", 3).submitJob();
        long startMs = Event.getUpcomingTimeMs();
        Event[] events = LongStream.range(0, idCount)
                .mapToObj(id -> new Event(id, id % 100, startMs + id / 4))
                .toArray(Event[]::new);
        job.sendEvents(events);
        Waiting.sleepUntil(startMs + 1000);
        cluster.sendSignal("STOP", "log-0");
        Thread.sleep(200);
        cluster.killNode("worker-1");
        cluster.sendSignal("CONT", "log-0");
        job.sendEvents(
                IntStream.range(0, 100).mapToObj(index -> events[100 * index]).toArray(Event[]::new));

        assertThat(job.waitForCommit(Math.max(events[idCount - 1].eventTimeMs(), System.currentTimeMillis()))
                        .path("attempt")
                        .asInt())
                .isGreaterThan(1);
        boolean hasUndoneState = cluster.readLogs().values().stream()
                .anyMatch(log -> log.contains("Undoing uncommitted state of job=" + jobName));
        job.verifyOutput();
        for (String isolationLevel : List.of("read_uncommitted", "read_committed")) {
            assertThat(cluster.getClients().readTopics(List.of(job.getTopic(UNIQUE)), isolationLevel))
                    .hasSize(idCount);
        }
        return hasUndoneState;
    }

    @Test
    void restartOnFewerWorkersRestoresEachPartitionsWatermark() throws Exception {
        TestJob job =
                cluster.createJob("backlog", 3).setField("/parallelism", 3).submitJob();
        job.suspendJob();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(400);
            for (long id = 1; id <= 100_000; id++) {
                producer.sendValue(0, new Event(-id, id % 1000, System.currentTimeMillis() - id % 100).encodeAvro());
                Thread.sleep(id % 40 == 0 ? 1 : 0);
            }
            job.resumeJob();
            cluster.killNode("worker-2");
            job.waitForState("RUNNING", 8);
        }
        job.verifyOutput();
    }

    @Test
    void drainedWorkerStopsWithoutARestart() throws Exception {
        TestJob job = cluster.createJob("drained", 2).submitJob();
        String workerId = job.getStatus().at("/workers/0").asText();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(1000);
            cluster.runSuccessfully("node drain", workerId);
            long attempt = job.waitForState("RUNNING", 8).path("attempt").asLong();
            cluster.killNode(workerId);
            assertThat(job.waitForCommit().path("attempt").asLong()).isEqualTo(attempt);
        }
        job.verifyOutput();
        cluster.startNode(workerId);
        cluster.runSuccessfully("node undrain", workerId);
    }

    /** A worker that was lost repeatedly is excluded for a while. */
    @BeforeEach
    void waitForAllSlots() {
        Waiting.waitUntil(
                () -> cluster.queryJson("cluster status"),
                status -> status.path("free_slots").asInt() == 12);
    }
}
