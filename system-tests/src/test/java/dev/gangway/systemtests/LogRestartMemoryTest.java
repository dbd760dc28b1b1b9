package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A log node starts again with the memory in which it ran. */
class LogRestartMemoryTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1 --log-heap=256m");

    private static final int RECORD_COUNT = 30;

    @Test
    void restartsWithManyShards() throws Exception {
        List<String> topics =
                IntStream.range(0, 48).mapToObj(index -> "topic-" + index).toList();
        try (var producer = CLUSTER.getClients().createProducer(Map.of())) {
            for (String topic : topics) {
                CLUSTER.getClients().createTopic(topic, 1);
                for (int index = 0; index < RECORD_COUNT; index++) {
                    var unused = producer.send(new ProducerRecord<>(topic, new byte[500_000]));
                }
            }
        }
        CLUSTER.stopCluster();

        CLUSTER.startCluster("");

        assertThat(topics).allMatch(topic -> CLUSTER.getClients().sumEndOffsets(topic) == RECORD_COUNT);
    }
}
