package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.ShardBackup;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The only log node returns with an old directory. A stock consumer keeps running, and the job gets a successor. */
class AcceptedLossTest {
    private static final int EVENT_COUNT = 200;

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=1 --slots=8 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @Test
    void runningConsumerReadsEveryLaterRecordAndRow(@TempDir Path directory) throws Exception {
        TestJob job = cluster.createJob("lossy", 2)
                .setField("/source/reconnect_timeout", "2s")
                .submitJob();
        ShardBackup backup = new ShardBackup(cluster, directory.resolve("shards"));
        List<String> locations = new ArrayList<>();
        int overlapCount;
        try (KafkaConsumer<byte[], byte[]> consumer =
                cluster.getClients().createConsumer(Map.of("auto.offset.reset", "none"))) {
            List<TopicPartition> partitions = listPartitions(job, consumer);
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            sendAndConsumeEvents(job, EVENT_COUNT, consumer, locations);
            backup.saveShards();
            sendAndConsumeEvents(job, EVENT_COUNT, consumer, locations);
            job.waitForCommit();
            backup.restoreShards();
            consumer.poll(Duration.ofSeconds(1));
            checkReport(job);
            job.switchToSuccessor();
            consumer.assign(listPartitions(job, consumer));
            consumer.seekToBeginning(consumer.assignment().stream()
                    .filter(partition -> partition.topic().equals(job.getTopic(UNIQUE)))
                    .toList());
            // The successor starts before the loss, so it may write rows of the old topic again.
            job.waitForCommit();
            overlapCount = job.readTopic(UNIQUE).size();
            consumeRecords(overlapCount, consumer, locations);

            sendAndConsumeEvents(job, 2 * EVENT_COUNT, consumer, locations);
        }

        assertThat(locations).hasSize(8 * EVENT_COUNT + overlapCount).doesNotHaveDuplicates();
        assertThat(job.readTopic(UNIQUE)).hasSize(2 * EVENT_COUNT + overlapCount);

        assertThat(cluster.runSuccessfully("job update --dry-run", job.writeFile()))
                .contains("No changes");
        Path statusFile = Files.writeString(
                directory.resolve("status.json"), job.getStatus().toString());
        assertThat(cluster.runSuccessfully("verify --mode=recount", job.writeFile(), "--job-status=" + statusFile))
                .contains("EXACT");
    }

    private static void checkReport(TestJob job) throws IOException {
        JsonNode succession = cluster.queryJson("cluster status").at("/last_data_loss/successions/0");
        assertThat(succession.path("topics").path(job.getTopic(UNIQUE)).asText())
                .isEqualTo(job.getTopic(UNIQUE) + ".successor-1");
        assertThat(succession.path("overlap_from_ms").asLong())
                .isLessThan(succession.path("overlap_until_ms").asLong());
        assertThat(job.getStatus().path("successor")).isEqualTo(succession);
        assertThat(cluster.runSuccessfully("job status", "lossy.successor-1"))
                .contains("Job lossy.successor-1 replaces lossy", "may be in both");
    }

    private static List<TopicPartition> listPartitions(TestJob job, KafkaConsumer<byte[], byte[]> consumer) {
        return Stream.of(INPUT, UNIQUE)
                .flatMap(topic -> consumer.partitionsFor(job.getTopic(topic)).stream())
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
    }

    /** Each event is one input record and one unique row. */
    private static void sendAndConsumeEvents(
            TestJob job, int eventCount, KafkaConsumer<byte[], byte[]> consumer, List<String> locations)
            throws InterruptedException {
        int expectedCount = locations.size() + 2 * eventCount;
        try (EventProducer producer = job.createProducer()) {
            for (long id = expectedCount; id < expectedCount + eventCount; id++) {
                producer.sendEvent(new Event(id, id, System.currentTimeMillis()));
            }
        }
        consumeRecords(2 * eventCount, consumer, locations);
    }

    private static void consumeRecords(int count, KafkaConsumer<byte[], byte[]> consumer, List<String> locations) {
        int expectedCount = locations.size() + count;
        Waiting.waitUntil(
                () -> {
                    consumer.poll(Duration.ofMillis(100))
                            .forEach(record ->
                                    locations.add(record.topic() + "/" + record.partition() + "@" + record.offset()));
                    return locations.size();
                },
                recordCount -> recordCount >= expectedCount);
    }
}
