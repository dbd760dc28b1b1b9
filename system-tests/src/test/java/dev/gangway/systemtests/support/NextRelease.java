package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A second build, compiled from changed copies of the sources. It supports one more cluster version, and differs in two
 * messages and two stored records. A topic deletion stands for a feature that needs a new stored field.
 */
public final class NextRelease {
    private static final String SINCE = "@dev.gangway.protocol.wire.Since(8)";

    private record Edit(String module, String file, String text, String replacement) {}

    private static final List<Edit> EDITS = List.of(
            new Edit("protocol", "wire/VersionRange", "(FIRST_VERSION, FIRST_VERSION)", "(FIRST_VERSION, 8)"),
            new Edit(
                    "protocol",
                    "control/CoordinatorMessage",
                    "record Start(long attempt) implements CoordinatorMessage {}",
                    "record Start(long attempt, " + SINCE + " int unused) implements CoordinatorMessage {"
                            + " public Start(long attempt) { this(attempt, 0); } }"),
            new Edit(
                    "protocol",
                    "control/CoordinatorMessage",
                    "incarnationsByLogNodeId)",
                    "incarnationsByLogNodeId, " + SINCE + " boolean finalized)"),
            new Edit(
                    "coordinator",
                    "metadata/Change",
                    "record DeleteTopic(int topicId) implements Change {",
                    "record DeleteTopic(int topicId, " + SINCE + " boolean audited) implements Change {"
                            + " public DeleteTopic(int topicId) { this(topicId, true); }"),
            new Edit(
                    "coordinator",
                    "metadata/Change",
                    "record RecordLeader(String nodeId, long timeMs) implements Change {",
                    "record RecordLeader(String nodeId, long timeMs, " + SINCE + " String unused) implements Change {"
                            + " public RecordLeader(String nodeId, long timeMs) { this(nodeId, timeMs, null); }"),
            new Edit(
                    "coordinator",
                    "shard/TopologyPublisher",
                    "LogNodeRecord::incarnation))",
                    "LogNodeRecord::incarnation)), store.getCommitted().getClusterVersion() == 8"));

    private final Path homeDirectory;

    /** Requires that {@code bin/gangway} has run in the checkout. */
    public NextRelease(Path directory) throws IOException {
        homeDirectory = Files.createDirectory(directory.resolve("home"));
        TestCluster.copyDirectory(Command.HOME_DIRECTORY.resolve("bin"), homeDirectory);
        TestCluster.copyDirectory(Command.HOME_DIRECTORY.resolve("conf"), homeDirectory);
        Path libraryDirectory = homeDirectory.resolve("lib");
        Command.runProgram("cp", "-rL", "target/launcher/current/lib", libraryDirectory.toString())
                .requireExitCode(0);
        Path classDirectory = directory.resolve("classes");
        List<String> compiler = new ArrayList<>(List.of(
                "javac", "-proc:none", "-parameters", "-cp", libraryDirectory + "/*", "-d", classDirectory.toString()));
        for (Edit edit : EDITS) {
            Path source = directory.resolve(Path.of(edit.file + ".java").getFileName());
            if (!Files.exists(source)) {
                Files.copy(
                        Command.HOME_DIRECTORY.resolve(
                                "%1$s/src/main/java/dev/gangway/%1$s/%2$s.java".formatted(edit.module, edit.file)),
                        source);
                compiler.add(source.toString());
            }
            assertThat(Files.readString(source)).containsOnlyOnce(edit.text);
            Files.writeString(source, Files.readString(source).replace(edit.text, edit.replacement));
        }
        Command.runProgram(compiler.toArray(String[]::new)).requireExitCode(0);
        for (String module : List.of("protocol", "coordinator")) {
            try (Stream<Path> jars = Files.list(libraryDirectory)) {
                Path jar = jars.filter(path -> path.getFileName().toString().startsWith("gangway-" + module + "-"))
                        .findFirst()
                        .orElseThrow();
                Command.runProgram(
                                "jar", "uf", jar.toString(), "-C", classDirectory.toString(), "dev/gangway/" + module)
                        .requireExitCode(0);
            }
        }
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
