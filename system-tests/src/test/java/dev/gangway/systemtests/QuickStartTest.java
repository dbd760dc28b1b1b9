package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.testsupport.TestPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that a new user copies from the documentation. */
class QuickStartTest {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    @Test
    void demoVerifiesEveryRow() throws Exception {
        Command.Result result = Command.runGangway("demo", "--base-port=" + TestPorts.getBasePort());

        assertThat(result.requireExitCode(0).stdout())
                .contains("Killed worker-", "returns {\"merchant_id\":0,", "deleted its files")
                .containsPattern("lookup answers compared with the recount: [1-9]")
                .containsPattern(Command.PASSING_VERDICT_PATTERN);
    }

    /** Only the directory and the ports differ from the page. */
    @Test
    void everyCommandOfTheQuickStartSucceeds(@TempDir Path directory) throws Exception {
        String script = SHELL_BLOCK
                .matcher(Files.readString(Command.HOME_DIRECTORY.resolve("docs/quick-start.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining())
                .replace("/tmp/gangway", directory + "/cluster")
                .replace("cluster start ", "cluster start --base-port " + TestPorts.getBasePort() + " ");
        try {
            assertThat(Command.runProgram("bash", "-euo", "pipefail", "-c", script)
                            .requireExitCode(0)
                            .stdout())
                    .containsPattern("\"card_id\":7,.*\"count_60s\":1}\n.*\"card_id\":7,.*\"count_60s\":2}")
                    .containsPattern(Command.PASSING_VERDICT_PATTERN);
        } finally {
            Command.runGangway("cluster stop", "--dir=" + directory + "/cluster");
        }
    }
}
