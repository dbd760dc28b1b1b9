package dev.gangway.log.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.testsupport.ClientPrograms;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.CompressionType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka against the endpoint. Skipped unless kcat is on the PATH. */
class KcatTest {
    private static final String LINES =
            IntStream.range(0, 5000).mapToObj(index -> "line " + index + "\n").collect(Collectors.joining());

    @TempDir
    Path outputDirectory;

    private EndpointFixture fixture;

    @BeforeAll
    static void requireKcat() {
        ClientPrograms.requireProgram("kcat");
    }

    @BeforeEach
    void startEndpoints() throws IOException {
        fixture = new EndpointFixture();
        fixture.cluster.addTopic("events", TopicKind.INPUT, 1, 1000);
        fixture.cluster.addTopic("counts", TopicKind.OUTPUT, 1, 1000);
    }

    @AfterEach
    void stopEndpoints() {
        fixture.close();
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void producesAndConsumesWithoutFallingBackToNoCompression(CompressionType codec) throws Exception {
        runKcat(0, LINES, "-P -t events -X enable.idempotence=true -X linger.ms=100 -z " + codec.name);
        assertThat(fixture.cluster.getStoredCodecIds()).contains((int) codec.id);
        assertThat(runKcat(0, "", "-C -t events -e -q -X fetch.wait.max.ms=10")).isEqualTo(LINES);
    }

    /** Told that the broker is Kafka 0.9, librdkafka sends Produce version 1 with magic 0. */
    @ParameterizedTest
    @EnumSource(names = {"NONE", "GZIP", "SNAPPY", "LZ4"})
    void producesMessageSets(CompressionType codec) throws Exception {
        runKcat(
                0,
                LINES,
                "-P -t events -X api.version.request=false -X broker.version.fallback=0.9.0 -X linger.ms=100 -z "
                        + codec.name);

        assertThat(fixture.cluster.getStoredCodecIds()).contains((int) codec.id);
        assertThat(runKcat(0, "", "-C -t events -e -q -X fetch.wait.max.ms=10")).isEqualTo(LINES);
    }

    @Test
    void resumesItsGroupAfterTheLeaderFails() throws Exception {
        String consume = "-G group -e -q -X auto.offset.reset=earliest -X fetch.wait.max.ms=10 events";
        runKcat(0, LINES, "-P -t events");
        assertThat(runKcat(0, "", consume)).isEqualTo(LINES);
        runKcat(0, "next\n", "-P -t events -X acks=0");
        // With acks=0, kcat may exit before the node has read the record.
        assertThat(runKcat(0, "", "-C -t events -o 5000 -c 1 -q -X fetch.wait.max.ms=10"))
                .isEqualTo("next\n");
        fixture.stopNode(0);
        // If the first bootstrap server refuses before librdkafka has added the others, kcat exits unless it has -E.
        assertThat(runKcat(0, "", "-E " + consume)).endsWith("next\n").doesNotContain("line");
    }

    /** Node 0 serves the group and the partition, so no other node has a request in which to report its silence. */
    @ParameterizedTest
    @ValueSource(strings = {"", " -X group.instance.id=instance"})
    @Timeout(120)
    void repeatsNoRecordAfterItsOnlyNodeFallsSilent(String memberOptions) throws Exception {
        String output = consumeThroughPause(findGroupOfNode(0) + memberOptions);

        assertThat(output).containsOnlyOnce("record=first").contains("record=second");
        assertThat(output).as("the client's own timer moves it").contains("session timed out");
    }

    @Test
    @Timeout(120)
    void restartedStaticMemberIsNotFencedByItsOwnFormerId() throws Exception {
        String groupOptions = findGroupOfNode(0) + " -X group.instance.id=instance";
        runKcat(0, "", "-G " + groupOptions + " -e -X fetch.wait.max.ms=10 events");

        String output = consumeThroughPause(groupOptions);

        assertThat(output).doesNotContain("fenced");
        // Its last commit could be a paused predecessor's, so it does not count, and no record is skipped.
        assertThat(output.lines().filter(line -> line.contains("record=")))
                .containsExactly("record=first", "record=first");
    }

    /** Returns the output of a consumer of two records. Node 0 is paused after the first. */
    private String consumeThroughPause(String groupOptions) throws Exception {
        runKcat(0, "first\n", "-P -t events");
        Path outputFile = outputDirectory.resolve("consumer");
        Process consumer = startKcat(
                outputFile,
                "-G " + groupOptions + " -E -u -c 2 -f record=%s\\n -X auto.offset.reset=earliest"
                        + " -X auto.commit.interval.ms=600000 -X session.timeout.ms=3000 -X heartbeat.interval.ms=300"
                        + " -X socket.timeout.ms=6000 -X socket.connection.setup.timeout.ms=2000"
                        + " -X api.version.request.timeout.ms=2000 -X fetch.wait.max.ms=100 events");
        try {
            while (consumer.isAlive() && !Files.readString(outputFile).contains("record=first")) {
                Thread.sleep(10);
            }
            fixture.pauseNode(0);
            runKcat(0, "second\n", "-P -t events -b " + fixture.getAddress(1));
            assertThat(consumer.waitFor(50, TimeUnit.SECONDS)).isTrue();
        } finally {
            consumer.destroyForcibly();
        }
        return Files.readString(outputFile);
    }

    private String findGroupOfNode(int brokerId) throws Exception {
        try (Admin admin = fixture.createAdmin()) {
            for (int index = 0; ; index++) {
                String groupId = "group-" + index;
                admin.alterConsumerGroupOffsets(
                                groupId, Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(0)))
                        .all()
                        .get();
                if (admin.describeConsumerGroups(List.of(groupId))
                                .all()
                                .get()
                                .get(groupId)
                                .coordinator()
                                .id()
                        == brokerId) {
                    return groupId;
                }
            }
        }
    }

    @Test
    void reportsRefusals() throws Exception {
        assertThat(runKcat(1, "a\n", "-P -t counts")).contains("Policy violation");
        assertThat(runKcat(1, "a\n", "-P -t events -X transactional.id=test"))
                .contains("does not support transactions");
    }

    private Process startKcat(Path outputFile, String arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("kcat", "-b", fixture.getBootstrapServers()));
        command.addAll(List.of(arguments.split(" ")));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }

    private String runKcat(int expectedExitCode, String input, String arguments) throws Exception {
        Path outputFile = outputDirectory.resolve("output");
        Process process = startKcat(outputFile, arguments);
        try {
            try (OutputStream stream = process.getOutputStream()) {
                stream.write(input.getBytes(UTF_8));
            }
            assertThat(process.waitFor(30, TimeUnit.SECONDS)).as(arguments).isTrue();
            String output = Files.readString(outputFile);
            assertThat(process.exitValue()).as(output).isEqualTo(expectedExitCode);
            return output;
        } finally {
            process.destroyForcibly();
        }
    }
}
