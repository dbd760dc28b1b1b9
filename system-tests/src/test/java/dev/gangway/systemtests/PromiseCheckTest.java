package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.testsupport.TestPorts;
import org.junit.jupiter.api.Test;

class PromiseCheckTest {
    @Test
    void rowsCorrectionsAndLookupsOfSpilledStateSurviveEmptyDisks() throws Exception {
        Command.Result result = Command.runProgram(
                "tools/promise-check/run", "--busy-host", "--base-port", "" + TestPorts.getBasePort(), "short");

        assertThat(result.requireExitCode(0).stdout())
                .contains(
                        " 0 violations  count rows equal the recount",
                        " 0 violations  each correction changes its row's current value",
                        " 0 violations  a lookup equals the recount at its window_end",
                        " 0 violations  long state leaves memory");
    }
}
