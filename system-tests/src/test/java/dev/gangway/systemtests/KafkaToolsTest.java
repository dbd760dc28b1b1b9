package dev.gangway.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Apache Kafka's command-line tools against a cluster. */
class KafkaToolsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    private static final String GROUP_TOOL = "consumer.group.ConsumerGroupCommand";

    @Test
    void administersTopicsAndGroups() throws Exception {
        runTool("TopicCommand", "--create --topic events --partitions 1");
        assertThat(runTool("TopicCommand", "--describe --topic events")).contains("PartitionCount: 1");
        try (var producer = CLUSTER.getClients().createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("events", "first".getBytes(UTF_8)))
                    .get();
        }
        assertThat(runTool(
                        "consumer.ConsoleConsumer", "--topic events --group fraud --from-beginning --max-messages 1"))
                .contains("first");
        assertThat(runTool("GetOffsetShell", "--topic events --time max-timestamp"))
                .contains("events:0:0");
        assertThat(runTool(GROUP_TOOL, "--list").strip()).isEqualTo("fraud");
        assertThat(runTool(GROUP_TOOL, "--describe --group fraud")).containsPattern("fraud +events +0 +1 +1 +0");
        assertThat(runTool(GROUP_TOOL, "--delete --group fraud")).contains("was successful");
        try (Admin admin = CLUSTER.getClients().createAdmin()) {
            assertThat(admin.listGroups().all().get()).isEmpty();
        }
    }

    private static String runTool(String className, String arguments) throws IOException {
        String servers = " --bootstrap-server " + CLUSTER.getClients().bootstrapServers();
        return KafkaBroker.runTool("org.apache.kafka.tools." + className, (arguments + servers).split(" "));
    }
}
