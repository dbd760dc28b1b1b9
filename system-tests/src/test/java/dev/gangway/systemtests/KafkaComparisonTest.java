package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.AdminScript;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.testsupport.TestPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Sends the same admin requests to Apache Kafka and to Gangway, and compares every field of the responses. */
class KafkaComparisonTest {
    /** Patterns of the differences that docs/kafka-clients.md lists. */
    private static final List<String> DELIBERATE_DIFFERENCES = List.of(
            ".*/errorMessage: null instead of (|present)",
            ".*/configs/(size|[^/]+/[^/]+(/size)?: null instead).*",
            ".*/configs/[^/]+/readOnly: true instead of false",
            ".*/message.timestamp.type/value: LogAppendTime .*",
            "create-defaults/.*/retention.ms/(value|configSource): .*",
            "create-replication/.*",
            "create-validate/topics/d/topicId: .*",
            ".*[aA]uthorizedOperations: .*",
            ".*/leaderEpoch: .*");

    @RegisterExtension
    static final TestCluster cluster = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    @Test
    void responsesDifferOnlyAsDocumented(@TempDir Path directory) throws Exception {
        try (KafkaBroker kafka = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Map<String, String> actual =
                    AdminScript.recordResponses(cluster.getClients().bootstrapServers());
            Map<String, String> expected = AdminScript.recordResponses(kafka.getPlaintextAddress());

            TreeSet<String> paths = new TreeSet<>(expected.keySet());
            paths.addAll(actual.keySet());
            List<String> differences = paths.stream()
                    .filter(path -> !Objects.equals(expected.get(path), actual.get(path)))
                    .map(path -> path + ": " + actual.get(path) + " instead of " + expected.get(path))
                    .toList();
            assertThat(differences)
                    .filteredOn(difference -> DELIBERATE_DIFFERENCES.stream().noneMatch(difference::matches))
                    .isEmpty();
            assertThat(DELIBERATE_DIFFERENCES)
                    .allMatch(pattern -> differences.stream().anyMatch(difference -> difference.matches(pattern)));
        }
    }
}
