package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.testsupport.ClientPrograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PythonClientsTest {
    @ParameterizedTest
    @ValueSource(strings = {"aiokafka", "kafka-python", "confluent-kafka"})
    void producesConsumesInAGroupAndAdministers(String library, @TempDir Path outputDirectory) throws Exception {
        try (EndpointFixture fixture = new EndpointFixture()) {
            fixture.cluster.addTopic("events", TopicKind.INPUT, 1, 1000);
            Path outputFile = outputDirectory.resolve("output");
            Process process = new ProcessBuilder(
                            ClientPrograms.requirePythonClients(),
                            "src/test/python/check_client.py",
                            library,
                            fixture.getBootstrapServers())
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            try {
                boolean succeeded = process.waitFor(40, TimeUnit.SECONDS) && process.exitValue() == 0;
                assertThat(succeeded).as(Files.readString(outputFile)).isTrue();
            } finally {
                process.destroyForcibly();
            }
        }
    }
}
