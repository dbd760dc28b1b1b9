package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.EXCEPTIONS;
import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention of ids and of topics, on a log node with a small disk. As with {@code noexec}, no library loads from the temporary directory. */
class RetentionTest {
    private static final long DISK_LIMIT_BYTES = 16 << 20;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster(
            "--workers=1 --slots=8 --log-nodes=1 --coordinators=1" + " --epoch-interval-ms=50 --log-disk-limit="
                    + (DISK_LIMIT_BYTES >> 20) + "m --jvm-option=-Djava.io.tmpdir=/dev/null");

    @Test
    void memoryAndDiskLevelOff() throws Exception {
        long retentionMs = 2000;
        int periodCount = 4;
        int eventsPerPeriod = 30_000;
        TestJob job = createJobWithShortWindows("steady")
                .setField("/deduplicate/retention", retentionMs + "ms")
                .setField("/deduplicate/output_retention_bytes", "1MiB")
                .setField("/windows/0/output_retention_bytes", "256KiB")
                .setField("/windows/1/output_retention_bytes", "256KiB")
                .submitJob();
        cluster.runSuccessfully("topic alter --retention-bytes=1MiB", job.getTopic(INPUT));
        Event original = new Event(-1, 1, Event.getUpcomingTimeMs());
        job.sendEvents(original, new Event(-1, 1, original.eventTimeMs() + retentionMs));
        job.waitForCommit(original.eventTimeMs() + retentionMs);
        assertThat(job.readTopic(UNIQUE)).hasSize(1);

        try (EventProducer producer = job.createProducer()) {
            for (long period = 0; period < periodCount; period++) {
                long startMs = Event.getUpcomingTimeMs() - retentionMs / 2;
                for (long index = 0; index < eventsPerPeriod; index++) {
                    long id = period * eventsPerPeriod + index;
                    producer.sendEvent(new Event(id, id, startMs + index * retentionMs / eventsPerPeriod));
                }
                JsonNode metrics = job.waitForCommit(startMs + retentionMs).path("metrics");
                assertThat(metrics.path("retained_id_count").asLong(Long.MAX_VALUE))
                        .isLessThanOrEqualTo(2L * eventsPerPeriod);
                assertThat(measureLogBytes()).isLessThanOrEqualTo(DISK_LIMIT_BYTES);
            }
        }
        // A period takes at least 1.5 retentions. State that outlived two more periods would accumulate threefold.
        long maxReleaseWatermarkMs = System.currentTimeMillis() + 3 * retentionMs;
        assertThat(cluster.getClients().sumStartOffsets(job.getTopic(UNIQUE))).isPositive();
        JsonNode status = Waiting.waitUntil(
                job::getStatus,
                polled -> getStateBytes(polled) == 0
                        || polled.path("committed_watermark").asLong() > maxReleaseWatermarkMs);
        assertThat(getStateBytes(status)).as("state_bytes of %s", status).isZero();

        job.sendEvents(original);
        job.waitForCommit();
        assertThat(job.readJsonRows(EXCEPTIONS))
                .filteredOn(row -> row.path("event_id").asText().equals(original.formatId()))
                .map(row -> row.path("reason").asText())
                .containsExactly("expired");
    }

    @Test
    void suspendedJobPinsItsInputBeyondTheTopicsRetention() throws Exception {
        TestJob job = cluster.createJob("pinning", 2).submitJob();
        String topic = job.getTopic(INPUT);
        cluster.runSuccessfully("topic alter --retention=1s", topic);
        job.suspendJob();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(400);
            Thread.sleep(5000);
        }
        assertThat(cluster.getClients().sumStartOffsets(topic)).isZero();
        assertThat(cluster.queryJson("topic describe", topic).path("pinned_by").toString())
                .contains(job.getName());

        job.resumeJob();
        job.waitForCommit();
        assertEveryEventIsEmitted(job);
        Waiting.waitUntil(job::getStatus, status -> getStateBytes(status) > 0);
        Waiting.waitUntil(() -> cluster.getClients().sumStartOffsets(topic), deletedCount -> deletedCount > 0);
    }

    @Test
    void fullDiskRefusesProducersUntilTheJobHasCaughtUp() throws Exception {
        TestJob job = createJobWithShortWindows("full-disk")
                .setField("/deduplicate/retention", "1s")
                .setField("/source/max_out_of_orderness", "1s")
                .submitJob();
        job.suspendJob();
        Queue<Exception> refusals = new ConcurrentLinkedQueue<>();
        try (var producer = cluster.getClients().createProducer(Map.of("enable.idempotence", false, "retries", 0))) {
            for (long id = 0; refusals.isEmpty(); id++) {
                assertThat(id).as("events accepted").isLessThan(DISK_LIMIT_BYTES / 16);
                byte[] value = new Event(id, 1, System.currentTimeMillis()).encodeAvro();
                var unused = producer.send(
                        new ProducerRecord<>(job.getTopic(INPUT), value),
                        (metadata, failure) -> Optional.ofNullable(failure).ifPresent(refusals::add));
                if (id % 200 == 0) {
                    producer.flush();
                }
            }
        }
        assertThat(refusals).hasOnlyElementsOfType(KafkaStorageException.class);
        assertThat(cluster.getClients().sumStartOffsets(job.getTopic(INPUT))).isZero();

        job.resumeJob();
        job.waitForCommit();
        job.sendEvents(new Event(-1, 1, Event.getUpcomingTimeMs()));
        JsonNode status = job.waitForCommit(Event.getUpcomingTimeMs());
        assertThat(cluster.getClients().sumEndOffsets(job.getTopic(UNIQUE))
                        + status.at("/metrics/expired_count").asLong())
                .isEqualTo(cluster.getClients().sumEndOffsets(job.getTopic(INPUT)));
    }

    @Test
    void expiredUniqueRowsLeaveTheDiskWhileTheOtherOutputsStay() throws Exception {
        TestJob job = createJobWithShortWindows("erased").submitJob();
        Event event = new Event(7, 1, Event.getUpcomingTimeMs());
        job.sendEvents(event);
        job.waitForCommit(event.eventTimeMs() + 1);
        job.suspendJob();
        cluster.runSuccessfully("job cancel", job.getName());
        cluster.runSuccessfully("topic delete", job.getTopic(INPUT));
        assertThat(isStored(event.encodeAvro())).isTrue();

        cluster.runSuccessfully("topic alter --retention=1s", job.getTopic(UNIQUE));

        Waiting.waitUntil(() -> isStored(event.encodeAvro()), stored -> !stored);
        assertThat(cluster.getClients().sumStartOffsets(job.getTopic(UNIQUE))).isOne();
        assertThat(job.readCountRows(TestJob.CARD_COUNTS)).hasSize(1);
    }

    private static boolean isStored(byte[] value) throws IOException {
        Path dataDirectory = Path.of(cluster.queryJson("cluster status").findParents("role").stream()
                .filter(node -> node.path("role").asText().equals("log"))
                .findFirst()
                .orElseThrow()
                .path("data_dir")
                .asText());
        String text = new String(value, StandardCharsets.ISO_8859_1);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException | UncheckedIOException e) {
            // A file was deleted during the walk.
            return isStored(value);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"zstd", "snappy"})
    void compressedInputNeedsNoTemporaryDirectory(String codec) throws Exception {
        TestJob job = createJobWithShortWindows(codec).submitJob();
        Event event = new Event(1, 1, Event.getUpcomingTimeMs());
        try (var producer = cluster.getClients().createProducer(Map.of("compression.type", codec))) {
            producer.send(new ProducerRecord<>(job.getTopic(INPUT), event.encodeAvro()))
                    .get();
        }
        job.waitForCommit();
        assertEveryEventIsEmitted(job);
    }

    /** Frees the disk for the next test. */
    @AfterEach
    void deleteTopics() throws Exception {
        for (JsonNode job : cluster.queryJson("job list")) {
            if (!job.path("state").asText().equals("CANCELED")) {
                cluster.runSuccessfully("job cancel", job.path("name").asText());
            }
        }
        try (Admin admin = cluster.getClients().createAdmin()) {
            admin.deleteTopics(admin.listTopics().names().get()).all().get();
        }
    }

    private static TestJob createJobWithShortWindows(String name) throws Exception {
        return cluster.createJob(name, 2)
                .setField("/windows/0/sizes", "[1s, 2s]")
                .setField("/windows/1/sizes", "[1s, 2s]");
    }

    private static void assertEveryEventIsEmitted(TestJob job) {
        assertThat(cluster.getClients().sumEndOffsets(job.getTopic(UNIQUE)))
                .isPositive()
                .isEqualTo(cluster.getClients().sumEndOffsets(job.getTopic(INPUT)));
    }

    /** Returns -1 if the job has no tasks. */
    private static long getStateBytes(JsonNode status) {
        return status.at("/metrics/state_bytes").asLong(-1);
    }

    private static long measureLogBytes() throws IOException {
        return cluster.queryJson("cluster status").findValues("size_bytes").stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }
}
