package dev.gangway.systemtests.support;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A second build that supports one more cluster version. See {@code system-tests/create-next-release}. */
public final class NextRelease {
    private final Path homeDirectory;

    public NextRelease(Path directory) throws IOException {
        homeDirectory = directory.resolve("home");
        Command.runProgram("system-tests/create-next-release", homeDirectory.toString())
                .requireExitCode(0);
    }

    /** Runs this build's launcher with the words of {@code command}. */
    public Command.Result runCommand(TestCluster cluster, String command) throws IOException {
        return Command.runProgram(Stream.of(
                        Stream.of(homeDirectory.resolve("bin/gangway").toString()),
                        Stream.of(command.split(" ")),
                        Stream.of("--dir=" + cluster.getDirectory()))
                .flatMap(words -> words)
                .toArray(String[]::new));
    }
}
