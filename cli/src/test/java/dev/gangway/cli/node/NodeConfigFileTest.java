package dev.gangway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigFileTest {
    private static final String WORKER_CONFIG = """
            id: worker-a
            role: worker
            address: 127.0.0.1:7200
            slots: 4
            data_loops: 2
            memory_limit: 2GiB
            coordinators:
              first: 127.0.0.1:7000
            """;

    @TempDir
    Path directory;

    @Test
    void readsAFileWithByteOrderMarkAndCarriageReturnsAndWritesItBack() throws IOException {
        Path file = writeFile("\uFEFF" + WORKER_CONFIG.replace("\n", "\r\n"));
        NodeConfig config = NodeConfigFile.readConfig(file);
        assertThat(config.listAddresses()).extracting(Address::port).containsExactly(7200, 7201);
        assertThat(config.listControlAddresses()).containsExactly(new Address("127.0.0.1", 7001));
        assertThat(config.memoryLimit()).isEqualTo(new ByteSize(2 * ByteSize.GIB));
        NodeConfigFile.writeConfig(file, config);
        assertThat(NodeConfigFile.readConfig(file)).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            slots: 4       | slot: 4         | unknown field slot
            slots: 4       | slots: four     | line 4: slots=four is invalid
            slots: 4       | slots: 0        | slots=0 must be positive
            slots: 4       | ''              | slots is missing
            slots: 4       | id: again       | Duplicate field 'id'
            role: worker   | role: broker    | expected coordinator, log or worker
            role: worker   | role: log       | data_dir is missing
            data_loops: 2  | zone: a b       | zone=a b must match
            data_loops: 2  | disk_limit: 1g  | disk_limit does not apply
            data_loops: 2  | zone: ${UNSET_} | zone: environment variable UNSET_ is not set
            data_loops: 2  | kafka_address: a:1 | kafka_address does not apply
            data_loops: 2  | listen_address: a:0 | listen_address=a:0 must be a port
            2GiB           | plenty          | memory_limit: size=plenty
            127.0.0.1:7200 | 127.0.0.1       | must have the form HOST:PORT
            127.0.0.1:7200 | 127.0.0.1:65535 | first of 2 ports
            """)
    void namesTheInvalidField(String original, String replacement, String expectedMessage) throws IOException {
        Path file = writeFile(WORKER_CONFIG.replace(original, replacement));
        assertThatThrownBy(() -> NodeConfigFile.readConfig(file))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# only a comment\n", "id:\u00A0worker-a\n"})
    void explainsAFileWithoutFields(String content) throws IOException {
        Path file = writeFile(content);
        assertThatThrownBy(() -> NodeConfigFile.readConfig(file)).hasMessageContaining("the file has no fields");
    }

    @Test
    void readsTheZone() throws IOException {
        assertThat(NodeConfigFile.readConfig(writeFile(WORKER_CONFIG + "zone: eu-west-1a\n"))
                        .zone())
                .isEqualTo("eu-west-1a");
    }

    @Test
    void reportsASyntaxErrorOnOneLineWithItsLineNumber() throws IOException {
        Path file = writeFile(WORKER_CONFIG.replace("  first", "\tfirst"));
        assertThatThrownBy(() -> NodeConfigFile.readConfig(file))
                .hasMessageContaining("line 8: invalid YAML")
                .hasMessageNotContaining("\n");
    }

    @Test
    void loopbackCheckRefusesTheWildcardAddress() throws IOException {
        NodeConfig config =
                NodeConfigFile.readConfig(writeFile(WORKER_CONFIG.replace("127.0.0.1:7200", "0.0.0.0:7200")));
        assertThatThrownBy(() -> NodeMain.requireLoopback(config)).hasMessageContaining("--insecure");
    }

    @Test
    void loopbackCheckAppliesToTheListenAddress() throws IOException {
        NodeConfig config = NodeConfigFile.readConfig(writeFile(WORKER_CONFIG + "listen_address: 0.0.0.0:9200\n"));

        assertThat(config.listAddresses())
                .map(config::toBindAddress)
                .map(Address::toString)
                .containsExactly("0.0.0.0:9200", "0.0.0.0:9201");
        assertThatThrownBy(() -> NodeMain.requireLoopback(config)).hasMessageContaining("listen_address=0.0.0.0:9200");
    }

    @Test
    void expandsEnvironmentVariablesInValuesOfEveryType() throws IOException {
        NodeConfig expected = NodeConfigFile.readConfig(writeFile(WORKER_CONFIG));
        Path file = writeFile(WORKER_CONFIG
                        .replace("worker-a", "worker-${SUFFIX}")
                        .replace("127.0.0.1", "${HOST}")
                        .replace("slots: 4", "slots: ${SLOTS}")
                        .replace("2GiB", "${LIMIT}")
                + "# ${UNSET}\n");

        assertThat(NodeConfigFile.readConfig(
                        file, Map.of("SUFFIX", "a", "HOST", "127.0.0.1", "SLOTS", "4", "LIMIT", "2GiB")))
                .isEqualTo(expected);
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("node.yaml"), content);
    }
}
