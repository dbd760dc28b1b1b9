package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Commands in a shell's pipes and redirections. */
class TopicStreamsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    private static final String RECORDS = "seq -f '{\"id\":%g}' 50000";

    @Test
    void producesFromAPipeThatIsNamedAsAFile() throws Exception {
        CLUSTER.getClients().createTopic("piped", 1);

        runShell("gangway topic produce piped --format json --input <(" + RECORDS + ")")
                .requireExitCode(0);

        assertThat(CLUSTER.getClients().sumEndOffsets("piped")).isEqualTo(50_000);
    }

    @Test
    void failedWriteFailsTheCommandUnlessItsReaderHasLeft() throws Exception {
        CLUSTER.getClients().createTopic("full", 1);
        runShell(RECORDS + " | gangway topic produce full --format json").requireExitCode(0);

        for (String command : new String[] {"topic consume full --format json", "topic list"}) {
            assertThat(runShell("gangway " + command + " > /dev/full")
                            .requireExitCode(1)
                            .stderr())
                    .contains("cannot write to stdout: No space left on device");
        }
        assertThat(runShell("gangway topic consume full --format json --follow | head -n 1")
                        .requireExitCode(0)
                        .stdout())
                .isEqualTo("{\"id\":1}\n");
    }

    @Test
    void fileWithAnOversizedLineAppendsNothing(@TempDir Path directory) throws Exception {
        CLUSTER.getClients().createTopic("oversized", 1);
        Path file =
                Files.writeString(directory.resolve("input.jsonl"), "{}\n{\"text\":\"" + "x".repeat(1 << 20) + "\"}\n");

        Command.Result result = CLUSTER.runCommand("topic produce oversized --format json", "--input", file);

        assertThat(result.requireExitCode(2).stderr()).contains("line 2: the value of");
        assertThat(CLUSTER.getClients().sumEndOffsets("oversized")).isZero();
    }

    private static Command.Result runShell(String script) throws IOException {
        return Command.runProgram(
                "bash",
                "-c",
                "set -o pipefail; gangway() { bin/gangway \"$@\" --dir=\"$0\"; }; " + script,
                CLUSTER.getDirectory().toString());
    }
}
