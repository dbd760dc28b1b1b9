package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.ShardBackup;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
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

/** A stock consumer keeps running while the only log node returns with an old directory. */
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
        try (KafkaConsumer<byte[], byte[]> consumer =
                cluster.getClients().createConsumer(Map.of("auto.offset.reset", "none"))) {
            List<TopicPartition> partitions = Stream.of(INPUT, UNIQUE)
                    .flatMap(topic -> consumer.partitionsFor(job.getTopic(topic)).stream())
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            sendAndConsumeEvents(job, EVENT_COUNT, consumer, locations);
            backup.saveShards();
            sendAndConsumeEvents(job, EVENT_COUNT, consumer, locations);
            job.waitForCommit();
            backup.restoreShards();
            consumer.poll(Duration.ofSeconds(1));

            sendAndConsumeEvents(job, 2 * EVENT_COUNT, consumer, locations);
        }

        assertThat(locations).hasSize(8 * EVENT_COUNT).doesNotHaveDuplicates();
        assertThat(job.readTopic(UNIQUE)).hasSize(3 * EVENT_COUNT);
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
