package dev.gangway.cli.cluster;

import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.cli.tls.TlsOptions;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.CommonClientConfigs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster: exactly one of {@code --dir} and {@code --connect}. */
public final class ClusterTarget {
    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--connect",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "The HTTP addresses of any cluster's coordinators, instead of --dir.")
    private @Nullable List<Address> addresses;

    @Mixin
    private TlsOptions tlsOptions;

    public AdminClient createClient() throws IOException {
        List<Address> adminAddresses = listAdminAddresses();
        return new AdminClient(adminAddresses, AdminClient.DEFAULT_LEADER_TIMEOUT, createSslContext());
    }

    /** Null without TLS. */
    public @Nullable SSLContext createSslContext() throws IOException {
        TlsFiles tls = findTlsFiles();
        return tls == null ? null : tls.createClientContext();
    }

    /** The properties of a Kafka client of this cluster. */
    public Map<String, Object> createKafkaConfig(AdminClient client) throws IOException {
        TlsFiles tls = findTlsFiles();
        Map<String, Object> config = new HashMap<>(tls == null ? Map.of() : tls.createKafkaConfig());
        config.put(
                CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
                client.getClusterStatus().bootstrapServers());
        return config;
    }

    /** A local cluster has its own certificates, or none. */
    private @Nullable TlsFiles findTlsFiles() throws IOException {
        return directory == null
                ? tlsOptions.getFiles()
                : ClusterDirectory.openExisting(directory).findTlsFiles(Role.ADMIN);
    }

    ClusterReport createReport() throws IOException {
        if (directory != null && addresses == null) {
            return LocalCluster.openCluster(directory).createReport();
        }
        AdminClient client = createClient();
        var status = client.getClusterStatus();
        return new ClusterReport(
                status.bootstrapServers(),
                listAdminAddresses(),
                client.findLeader(),
                findTlsFiles() != null,
                List.of(),
                status,
                null);
    }

    private List<Address> listAdminAddresses() throws IOException {
        if (directory != null && addresses == null) {
            ClusterDirectory cluster = ClusterDirectory.openExisting(directory);
            // The ports of a stopped cluster may belong to another cluster.
            if (!new NodeProcesses(cluster).hasCoordinator()) {
                throw new AdminException(
                        AdminError.Kind.UNAVAILABLE,
                        "no coordinator is running; start the cluster with: gangway cluster start --dir " + directory);
            }
            return new ClusterLayout(cluster.readSettings()).listAdminAddresses();
        }
        if (directory == null && addresses != null) {
            return addresses;
        }
        throw CommandException.createUsageError("give exactly one of --dir and --connect");
    }
}
