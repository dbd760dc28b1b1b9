package dev.gangway.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.cli.tls.TestCertificates;
import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of a local cluster: {@code cluster.json}, {@code bootstrap-servers} for scripts, and for each node
 * {@code config/ID.yaml}, {@code logs/ID.log}, {@code tmp/ID/} and {@code data/ID/}. The cluster uses TLS if {@code tls/} exists.
 */
final class ClusterDirectory {
    private static final int FORMAT_VERSION = 1;
    private static final String SETTINGS_FILE_NAME = "cluster.json";
    private static final String TLS_DIRECTORY_NAME = "tls";

    private final Path root;

    private record StoredSettings(int formatVersion, ClusterSettings settings) {}

    private ClusterDirectory(Path root) throws IOException {
        this.root = root.toRealPath();
    }

    static ClusterDirectory openExisting(Path root) throws IOException {
        if (!Files.isRegularFile(root.resolve(SETTINGS_FILE_NAME))) {
            throw CommandException.createFailure(
                    "--dir=" + root + " holds no cluster; create one with: gangway cluster start --dir " + root);
        }
        return new ClusterDirectory(root);
    }

    static ClusterDirectory openOrCreate(Path root) throws IOException {
        if (Files.exists(root) && !Files.isDirectory(root)) {
            throw CommandException.createUsageError("--dir=" + root + " is not a directory");
        }
        PrivateFiles.createDirectories(root);
        return new ClusterDirectory(root);
    }

    static boolean hasSettings(Path root) {
        return Files.exists(root.resolve(SETTINGS_FILE_NAME));
    }

    Path getRoot() {
        return root;
    }

    ClusterSettings readSettings() throws IOException {
        Path file = root.resolve(SETTINGS_FILE_NAME);
        ObjectMapper mapper = AdminJson.createMapper();
        try {
            JsonNode document = mapper.readTree(file.toFile());
            JsonNode version = document.path("format_version");
            if (version.asInt() != FORMAT_VERSION) {
                throw CommandException.createFailure(
                        file + ": format_version=" + version + " is not the supported " + FORMAT_VERSION);
            }
            return mapper.treeToValue(document.required("settings"), ClusterSettings.class);
        } catch (JsonProcessingException | IllegalArgumentException error) {
            throw CommandException.createFailure(file + " is corrupt: " + error.getMessage());
        }
    }

    void writeSettings(ClusterSettings settings) throws IOException {
        byte[] content = AdminJson.createMapper()
                .writerWithDefaultPrettyPrinter()
                .writeValueAsBytes(new StoredSettings(FORMAT_VERSION, settings));
        Path temporaryFile = root.resolve(SETTINGS_FILE_NAME + ".new");
        Files.deleteIfExists(temporaryFile);
        Files.write(temporaryFile, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        Files.move(temporaryFile, root.resolve(SETTINGS_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        Files.writeString(root.resolve("bootstrap-servers"), new ClusterLayout(settings).getBootstrapServers() + "\n");
    }

    /** Blocks until no other command is starting or stopping processes of this cluster. */
    Closeable acquireLock() throws IOException {
        FileChannel channel =
                FileChannel.open(root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Null unless the cluster uses TLS. */
    @Nullable
    TlsFiles findTlsFiles(Role role) {
        Path directory = root.resolve(TLS_DIRECTORY_NAME);
        return Files.exists(directory) ? TlsFiles.locateFiles(directory, role) : null;
    }

    /** Has no effect if the cluster already uses TLS. */
    void enableTls() throws IOException {
        try (Closeable lock = acquireLock()) {
            if (findTlsFiles(Role.NODE) != null) {
                return;
            }
            if (!new NodeProcesses(this).findProcesses().isEmpty()) {
                throw CommandException.createUsageError("the cluster is running without TLS; run `cluster stop` first");
            }
            TestCertificates.createFiles(root.resolve(TLS_DIRECTORY_NAME), List.of());
        }
    }

    /** Exists while {@code cluster restart} has drained the node. */
    Path getRestartMarkerFile(String nodeId) {
        return getRoot().resolve(nodeId + ".restarting");
    }

    Path getConfigFile(String nodeId) {
        return root.resolve("config").resolve(nodeId + ".yaml");
    }

    Path getLogFile(String nodeId) {
        return root.resolve("logs").resolve(nodeId + ".log");
    }

    Path getTemporaryDirectory(String nodeId) {
        return root.resolve("tmp").resolve(nodeId);
    }

    Path getDataDirectory(String nodeId) {
        return root.resolve("data").resolve(nodeId);
    }
}
