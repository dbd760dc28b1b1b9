package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.testsupport.ClientPrograms;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long-lived admin clients change the same topics and groups in turns, with no error. */
class AdminClientsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    @Test
    void javaClientsTakeTurns() throws Exception {
        List<String> names = List.of("first", "second");
        List<NewTopic> topics =
                names.stream().map(name -> new NewTopic(name, 1, (short) 1)).toList();
        TopicPartition partition = new TopicPartition("first", 0);
        try (Admin even = cluster.getClients().createAdmin();
                Admin odd = cluster.getClients().createAdmin()) {
            odd.createTopics(topics).all().get();
            for (int turn = 0; turn < 4; turn++) {
                Admin admin = turn % 2 == 0 ? even : odd;
                Admin other = turn % 2 == 0 ? odd : even;
                admin.deleteTopics(names).all().get();
                admin.createTopics(topics).all().get();
                admin.alterConsumerGroupOffsets("group", Map.of(partition, new OffsetAndMetadata(2)))
                        .all()
                        .get();
                other.alterConsumerGroupOffsets("group", Map.of(partition, new OffsetAndMetadata(1)))
                        .all()
                        .get();
                assertThat(admin.listConsumerGroupOffsets("group")
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .get(partition)
                                .offset())
                        .isEqualTo(1);
                admin.deleteConsumerGroups(List.of("group")).all().get();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"aiokafka", "kafka-python", "confluent-kafka"})
    void pythonClientsTakeTurns(String library) throws Exception {
        Command.runProgram(
                        ClientPrograms.requirePythonClients(),
                        "system-tests/src/test/python/check_admin_clients.py",
                        library,
                        cluster.getClients().bootstrapServers())
                .requireExitCode(0);
    }
}
