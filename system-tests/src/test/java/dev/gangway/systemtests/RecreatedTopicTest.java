package dev.gangway.systemtests;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.ClientPrograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RecreatedTopicTest {
    /** kcat reads its input in blocks of 1 KiB. */
    private static final String LINE = "x".repeat(1_023) + "\n";

    private static final int LINE_COUNT = 100;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    @Test
    void idempotentLibrdkafkaProducerContinues(@TempDir Path directory) throws Exception {
        ClientPrograms.requireProgram("kcat");
        KafkaClients clients = cluster.getClients();
        Path input = Files.writeString(directory.resolve("input"), LINE.repeat(LINE_COUNT));
        clients.createTopic("events", 1);
        try (Command kcat = new Command(List.of(
                "sh",
                "-c",
                "tail -n +1 -f \"$0\" | kcat -P -b \"$1\" -t events -X enable.idempotence=true",
                input.toString(),
                clients.bootstrapServers()))) {
            Waiting.waitUntil(() -> clients.sumEndOffsets("events"), endOffset -> endOffset == LINE_COUNT);
            try (var admin = clients.createAdmin()) {
                admin.deleteTopics(List.of("events")).all().get();
            }
            clients.createTopic("events", 1);

            Files.writeString(input, LINE.repeat(2 * LINE_COUNT), StandardOpenOption.APPEND);

            Waiting.waitUntil(() -> clients.sumEndOffsets("events"), endOffset -> endOffset == 2 * LINE_COUNT);
            kcat.requireRunning();
        }
    }
}
