package dev.gangway.cli;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of a command that ran in the test's JVM. */
record CommandResult(int exitCode, String stdout, String stderr) {
    static CommandResult runCommand(String... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = GangwayMain.createCommandLine(arguments)
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }
}
