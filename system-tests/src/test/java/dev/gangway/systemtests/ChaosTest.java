package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.testsupport.TestPorts;
import org.junit.jupiter.api.Test;

class ChaosTest {
    /** The first five rounds have each pattern once, the last being a fault on every node. */
    @Test
    void shortRunEndsWithAnExactRecount() throws Exception {
        Command.Result result = Command.runGangway(
                "chaos --faults=20 --seed=1 --rate=1000 --epoch-interval-ms=50",
                // A busy host delays client threads by over 100 ms, which no log can see. The faults delay records by
                // seconds.
                "--max-out-of-orderness-ms=250",
                "--jvm-option=" + Command.JVM_OPTION,
                "--base-port=" + TestPorts.getBasePort());

        assertThat(result.requireExitCode(0).stdout())
                .contains("whole cluster", "deleted its files")
                .containsPattern(Command.PASSING_VERDICT_PATTERN);
    }
}
