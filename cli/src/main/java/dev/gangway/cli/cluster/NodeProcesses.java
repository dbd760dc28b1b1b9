package dev.gangway.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.cli.node.NodeConfigFile;
import dev.gangway.cli.node.NodeMain;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.runtime.file.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Starts and finds the JVMs of a local cluster. There are no pid files: a JVM's first argument names its cluster
 * directory and node, so a reused pid or a zombie is never mistaken for a node.
 */
final class NodeProcesses {
    private static final int MAX_REPORTED_LOG_BYTES = 4000;
    private static final String PENDING_SIGNALS_PREFIX = "ShdPnd:";
    private static final int SIGKILL = 9;

    /**
     * Runs a command at a low priority on the CPUs in {@code $0}. Linux weighs sessions against each other where
     * autogroups are on, and threads otherwise, so this lowers both. The command also runs if it cannot be pinned.
     */
    private static final String OVERSUBSCRIBED_SCRIPT =
            "{ echo 10 >/proc/self/autogroup; taskset -pc \"$0\" $$ >/dev/null; } 2>/dev/null; exec nice -n 5 \"$@\"";

    private final ClusterDirectory directory;
    private final String markerPrefix;

    /** A process that this command started, and the size of its log file before that. */
    record StartedNode(NodeConfig config, Process process, Path logFile, long logOffset) {
        /** If the process has exited, fails with the end of what it logged. */
        void requireRunning() {
            if (process.isAlive()) {
                return;
            }
            try (InputStream input = Files.newInputStream(logFile)) {
                input.skipNBytes(Math.max(logOffset, Files.size(logFile) - MAX_REPORTED_LOG_BYTES));
                String log = new String(input.readNBytes(MAX_REPORTED_LOG_BYTES), UTF_8).strip();
                throw CommandException.createFailure(
                        config.id() + " exited with code " + process.exitValue() + "; " + logFile + " says:\n" + log);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }

    NodeProcesses(ClusterDirectory directory) {
        this.directory = directory;
        markerPrefix = "-Dgangway.node=" + directory.getRoot() + "/";
    }

    /** The running and paused nodes by id. */
    Map<String, ProcessHandle> findProcesses() {
        Map<String, ProcessHandle> processes = new HashMap<>();
        ProcessHandle.allProcesses()
                .forEach(process -> findNodeId(process).ifPresent(id -> processes.put(id, process)));
        return processes;
    }

    /** Whether a node has been sent SIGKILL but is still listed, because the kernel has not scheduled its exit. */
    boolean hasKilledProcess() {
        return findProcesses().values().stream().anyMatch(NodeProcesses::isKillPending);
    }

    boolean hasCoordinator() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> findNodeId(process).stream())
                .anyMatch(id -> id.startsWith(ClusterLayout.formatRole(NodeRole.COORDINATOR)));
    }

    /** The process gets its own session and none of the caller's streams, so it outlives the caller's terminal. */
    StartedNode startProcess(NodeConfig config, List<String> jvmOptions, boolean oversubscribed) throws IOException {
        Path configFile = directory.getConfigFile(config.id());
        Path logFile = directory.getLogFile(config.id());
        PrivateFiles.createDirectories(configFile.resolveSibling(""));
        PrivateFiles.createDirectories(logFile.resolveSibling(""));
        PrivateFiles.createDirectories(directory.getDataDirectory(config.id()));
        NodeConfigFile.writeConfig(configFile, config);

        List<String> command = new ArrayList<>(List.of("setsid"));
        if (oversubscribed) {
            String cpuList = CpuAffinity.readOwnAffinity().chooseCpuList(ClusterLayout.parseNodeIndex(config.id()));
            command.addAll(List.of("sh", "-c", OVERSUBSCRIBED_SCRIPT, cpuList));
        }
        command.addAll(List.of(Installation.getJavaExecutable().toString(), markerPrefix + config.id()));
        command.addAll(Installation.listNodeJvmOptions(config.role(), oversubscribed));
        command.add("-Djava.io.tmpdir=" + prepareTemporaryDirectory(config.id()));
        command.addAll(jvmOptions);
        command.addAll(List.of(NodeMain.class.getName(), configFile.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.getRoot().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        // ProcessHandle reports no arguments for a command line over 4 KiB, so the class path stays out of it.
        builder.environment().put("CLASSPATH", Installation.getClassPath());
        long logOffset = logFile.toFile().length();
        return new StartedNode(config, builder.start(), logFile, logOffset);
    }

    /** Codecs extract their native libraries there, and a killed node cannot delete them. */
    private Path prepareTemporaryDirectory(String nodeId) throws IOException {
        Path temporaryDirectory = directory.getTemporaryDirectory(nodeId);
        PrivateFiles.createDirectories(temporaryDirectory);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(temporaryDirectory, Files::isRegularFile)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        return temporaryDirectory;
    }

    private static boolean isKillPending(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith(PENDING_SIGNALS_PREFIX))
                    .map(line -> new BigInteger(
                            line.substring(PENDING_SIGNALS_PREFIX.length()).strip(), 16))
                    .anyMatch(signalMask -> signalMask.testBit(SIGKILL - 1));
        } catch (IOException error) {
            // The process has exited.
            return false;
        }
    }

    private Optional<String> findNodeId(ProcessHandle process) {
        return process.info()
                .arguments()
                .filter(arguments -> arguments.length > 0 && arguments[0].startsWith(markerPrefix))
                .map(arguments -> arguments[0].substring(markerPrefix.length()))
                .filter(id -> !id.contains("/"));
    }
}
