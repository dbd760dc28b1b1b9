package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.TestCluster;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A log node starts again with the memory in which it ran. */
class LogRestartMemoryTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1 --log-heap=256m");

    @Test
    void restartsWithManyShards() throws Exception {
        storeAndRestart("large", 32, 1, 20, 500_000);
    }

    @Test
    void restartsAfterManySmallBatches() throws Exception {
        storeAndRestart("small", 4, 200, 2_000, 1);
    }

    /** Each record is a batch. */
    private static void storeAndRestart(
            String prefix, int topicCount, int partitionCount, int recordsPerPartition, int valueBytes)
            throws Exception {
        try (var producer = CLUSTER.getClients().createProducer(Map.of("batch.size", 0, "linger.ms", 0))) {
            for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
                CLUSTER.getClients().createTopic(prefix + topicIndex, partitionCount);
                for (int index = 0; index < partitionCount * recordsPerPartition; index++) {
                    var unused = producer.send(new ProducerRecord<>(
                            prefix + topicIndex, index % partitionCount, null, new byte[valueBytes]));
                }
            }
        }
        CLUSTER.stopCluster();

        CLUSTER.startCluster("");

        for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
            assertThat(CLUSTER.getClients().sumEndOffsets(prefix + topicIndex))
                    .isEqualTo((long) partitionCount * recordsPerPartition);
        }
    }
}
