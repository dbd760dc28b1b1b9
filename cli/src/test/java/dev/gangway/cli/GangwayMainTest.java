package dev.gangway.cli;

import static dev.gangway.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.protocol.admin.AdminJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class GangwayMainTest {
    @TempDir
    Path directory;

    static Stream<String> listCommandNames() {
        return listCommands(GangwayMain.createCommandLine())
                .map(command -> command.getCommandSpec().qualifiedName());
    }

    @ParameterizedTest
    @MethodSource("listCommandNames")
    void everyCommandHasHelpWithAnExampleThatParses(String name) {
        CommandResult result = runCommand(splitArguments(name + " --help"));
        assertThat(result.exitCode()).isZero();
        String example = result.stdout().split("Example:", 2)[1].strip();
        assertThat(example).startsWith(name);
        assertThat(GangwayMain.createCommandLine()
                        .parseArgs(splitArguments(example))
                        .errors())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            job                                             | 2 | Missing required subcommand
            job sumbit                                      | 2 | submit
            job list                                        | 2 | exactly one of --dir and --connect
            job list --connect localhost                    | 2 | HOST:PORT
            job status --dir DIR name                       | 1 | holds no cluster
            job validate DIR/missing.yaml                   | 2 | missing.yaml
            job validate DIR/missing.yaml --keys 5          | 2 | needs --rate
            job validate DIR/missing.yaml --rate 0          | 2 | --rate=0
            cluster stop --dir DIR                          | 1 | holds no cluster
            cluster start --dir DIR --workers 0             | 2 | --workers=0 must be from 1 to
            cluster start --dir DIR --base-port 65000       | 2 | --base-port=65000
            cluster start --dir DIR --worker-heap 512       | 2 | must be at least 96MiB
            topic create --dir DIR name                     | 2 | --partitions
            topic alter --dir DIR name --retention soon     | 2 | --retention
            node abandon --dir DIR log-0                    | 2 | --accept-data-loss
            node run --config DIR/missing.yaml              | 2 | no such file
            """)
    void userErrorHasAnExitCodeAndNoStackTrace(String command, int expectedExitCode, String expectedMessage) {
        CommandResult result = runCommand(splitArguments("gangway " + command.replace("DIR", directory.toString())));
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.stderr()).contains(expectedMessage).doesNotContain("Exception");
        assertThat(result.stdout()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void validateNamesTheNeededSlots() {
        assertThat(runCommand("job", "validate", "../examples/card-velocity.yaml")
                        .stdout())
                .contains("600 slots");
    }

    /** 7 days have 2.4 billion ids. The totals depend on the keys, and the log on the events. */
    @Test
    void validateEstimatesTheState() throws IOException {
        JsonNode stages = estimateStages(4_000);
        assertThat(stages.at("/0/min_memory_bytes").asLong()).isBetween(3 * 2_419_200_000L, 4 * 2_419_200_000L);
        assertThat(stages.at("/1/min_memory_bytes").asLong()).isBetween(100 * 500_000_000L, 200 * 500_000_000L);

        JsonNode faster = estimateStages(40_000);
        assertThat(faster.at("/1/min_memory_bytes").asDouble())
                .isCloseTo(stages.at("/1/min_memory_bytes").asDouble(), withinPercentage(1));
        assertThat(faster.at("/1/log_bytes").asLong())
                .isGreaterThan(2 * stages.at("/1/log_bytes").asLong());
    }

    private static JsonNode estimateStages(int rate) throws IOException {
        String command = "gangway job validate ../examples/card-month.yaml --json --keys 500000000 --rate " + rate;
        return AdminJson.createMapper()
                .readTree(runCommand(splitArguments(command)).stdout())
                .at("/estimate/stages");
    }

    @Test
    void unknownClusterFormatIsRefusedBeforeAnyWrite() throws IOException {
        Path settingsFile = Files.writeString(directory.resolve("cluster.json"), "{\"format_version\": 2}");
        CommandResult result = runCommand("cluster", "start", "--dir", directory.toString());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("format_version=2");
        assertThat(directory.toFile().listFiles()).containsExactly(settingsFile.toFile());
    }

    private static Stream<CommandLine> listCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(GangwayMainTest::listCommands));
    }

    /** Drops the program's name. */
    private static String[] splitArguments(String commandLine) {
        return Arrays.stream(commandLine.split("\\s+")).skip(1).toArray(String[]::new);
    }
}
