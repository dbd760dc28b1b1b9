package dev.gangway.cli.cluster;

import dev.gangway.cli.command.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    public AdminClient createClient() throws IOException {
        return new AdminClient(listAdminAddresses());
    }

    ClusterReport createReport() throws IOException {
        if (directory != null && addresses == null) {
            return LocalCluster.openCluster(directory).createReport();
        }
        var status = createClient().getClusterStatus();
        return new ClusterReport(status.bootstrapServers(), listAdminAddresses(), List.of(), status, null);
    }

    private List<Address> listAdminAddresses() throws IOException {
        if (directory != null && addresses == null) {
            ClusterDirectory cluster = ClusterDirectory.openExisting(directory);
            // The ports of a stopped cluster may belong to another cluster.
            if (!new NodeProcesses(cluster).hasCoordinator()) {
                throw CommandException.createFailure(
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
