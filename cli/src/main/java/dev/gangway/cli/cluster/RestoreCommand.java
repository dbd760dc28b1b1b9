package dev.gangway.cli.cluster;

import static dev.gangway.cli.command.Help.EXAMPLE;
import static java.util.Objects.requireNonNull;

import dev.gangway.cli.command.Output;
import dev.gangway.cli.node.NodeConfig;
import dev.gangway.cli.node.NodeConfigFile;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.coordinator.consensus.MetadataBackup;
import dev.gangway.log.storage.MetadataExcerptFile;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code cluster restore}. */
@Command(
        name = "restore",
        description = {
            "Give the data directories of a restored cold copy a new cluster id, so that the cluster refuses the history that it replaces.",
            "With BACKUP, write a metadata backup into the empty data directories of stopped coordinators instead."
        },
        footer = EXAMPLE + "cluster restore --config /etc/gangway/node.yaml")
final class RestoreCommand implements Callable<Void> {
    @Option(names = "--dir", paramLabel = "DIR", description = "Every node of this local cluster.")
    private @Nullable Path root;

    @Option(names = "--config", paramLabel = "FILE", description = "The node with this node file.")
    private @Nullable Path configFile;

    @Option(
            names = "--cluster-id",
            paramLabel = "UUID",
            description =
                    "The id that the first node's restore has printed. With BACKUP, the log nodes' id, if the coordinators' addresses or the id have changed since.")
    private @Nullable UUID clusterId;

    @Parameters(paramLabel = "BACKUP", arity = "0..1", description = "A file from `cluster backup`.")
    private @Nullable Path backupFile;

    @Mixin
    private Output output;

    @Override
    public @Nullable Void call() throws IOException, InterruptedException {
        if ((root == null) == (configFile == null)) {
            throw CommandException.createUsageError("give exactly one of --dir and --config");
        }
        if (backupFile == null) {
            restoreColdCopy(
                    Objects.requireNonNullElseGet(clusterId, UUID::randomUUID).toString());
        } else {
            restoreBackup(backupFile);
        }
        return null;
    }

    private void restoreBackup(Path file) throws IOException {
        List<Path> directories = listDataDirectories(NodeRole.COORDINATOR);
        if (directories.isEmpty()) {
            throw CommandException.createUsageError("--config=" + configFile + " is not a coordinator's file");
        }
        MetadataBackup.restoreBackup(file, directories);
        if (clusterId != null) {
            for (Path directory : directories) {
                MetadataBackup.assignClusterId(directory, clusterId.toString());
            }
        }
        output.printResult(
                Map.of("data_dirs", directories.stream().map(Path::toString).toList()),
                () -> "Restored the metadata. Start the coordinators; `cluster status` says if the log is newer.");
    }

    private void restoreColdCopy(String newId) throws IOException, InterruptedException {
        if (root != null && LocalCluster.openCluster(root).hasRunningNode()) {
            throw CommandException.createFailure("the cluster is running; run `cluster stop` first");
        }
        List<String> directories = new ArrayList<>();
        for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.LOG)) {
            for (Path directory : listDataDirectories(role)) {
                if (Files.isDirectory(directory)
                        && (role == NodeRole.LOG
                                ? assignLogDirectory(directory, newId)
                                : MetadataBackup.assignClusterId(directory, newId))) {
                    directories.add(directory.toString());
                }
            }
        }
        if (directories.isEmpty()) {
            throw CommandException.createFailure(
                    Objects.requireNonNullElse(root, configFile)
                            + " names no data directory of a coordinator or log node that has data; put the cold copy back first");
        }
        output.printResult(
                Map.of("cluster_id", newId, "data_dirs", directories),
                () -> "Restored as cluster " + newId + "."
                        + (root == null
                                ? " Restore every other coordinator and log node of the copy with --cluster-id " + newId
                                        + "."
                                : "")
                        + " After the start, take a new metadata backup.");
    }

    private static boolean assignLogDirectory(Path directory, String newId) throws IOException, InterruptedException {
        try (NettyRuntime runtime = new NettyRuntime()) {
            EventLoop loop = runtime.createEnvironment("restore", 0).loop();
            Disk disk = runtime.openDisk(directory, loop);
            return CompletableFuture.completedFuture(disk)
                    .thenComposeAsync(opened -> MetadataExcerptFile.assignClusterId(opened, newId), loop::executeTask)
                    .get();
        } catch (ExecutionException error) {
            throw new IOException("cannot restore " + directory + ": " + error.getCause(), error);
        }
    }

    private List<Path> listDataDirectories(NodeRole role) throws IOException {
        if (configFile == null) {
            return LocalCluster.openCluster(requireNonNull(root)).listDataDirectories(role);
        }
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        return config.role() != role
                ? List.of()
                : List.of(configFile
                        .toAbsolutePath()
                        .resolveSibling(requireNonNull(config.dataDir()))
                        .normalize());
    }
}
