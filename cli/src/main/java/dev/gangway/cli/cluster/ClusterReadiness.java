package dev.gangway.cli.cluster;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Asks a local cluster's coordinators whether it is ready, and otherwise what it waits for. */
final class ClusterReadiness {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private final List<Address> adminAddresses;
    private final @Nullable SSLContext sslContext;
    private final List<NodeConfig> nodes;

    /** The active coordinator's answer, or else why there is none. */
    record CoordinatorProbe(
            @Nullable ClusterStatus status, @Nullable String error) {}

    ClusterReadiness(List<Address> adminAddresses, @Nullable SSLContext sslContext, List<NodeConfig> nodes) {
        this.adminAddresses = adminAddresses;
        this.sslContext = sslContext;
        this.nodes = nodes;
    }

    /** Whether a coordinator is active, and does not list {@code nodeId} as alive. */
    boolean isAwaitingRegistration(String nodeId) {
        ClusterStatus status = probeCoordinators().status();
        return status != null && !listAliveIds(status).contains(nodeId);
    }

    Optional<String> findUnreadyReason() {
        CoordinatorProbe probe = probeCoordinators();
        ClusterStatus status = probe.status();
        if (status == null) {
            acceptCoordinatorsIfRequired(String.valueOf(probe.error()));
            return Optional.of(String.valueOf(probe.error()));
        }
        Set<String> aliveIds = listAliveIds(status);
        List<String> missingIds = nodes.stream()
                .map(NodeConfig::id)
                .filter(id -> !aliveIds.contains(id))
                .toList();
        if (!missingIds.isEmpty()) {
            return Optional.of("waiting for " + String.join(", ", missingIds));
        }
        return status.shards().stream()
                .filter(shard -> !shard.available())
                .findFirst()
                .map(shard -> "shard " + shard.id() + " is unavailable: " + shard.detail());
    }

    /** The options of {@code cluster start} are the command that changes a local cluster's coordinators. */
    private void acceptCoordinatorsIfRequired(String waitReason) {
        if (waitReason.contains("`cluster accept-coordinators`")) {
            try {
                new AdminClient(adminAddresses, STATUS_TIMEOUT, sslContext).acceptCoordinators();
            } catch (AdminException error) {
                // The next probe reports the coordinators' state, and repeats the request if they still wait.
            }
        }
    }

    Optional<String> findWaitForLostData() {
        CoordinatorProbe probe = probeCoordinators();
        ClusterStatus status = probe.status();
        if (status == null) {
            return Optional.ofNullable(probe.error())
                    .filter(error -> error.contains("--accept-data-loss"))
                    .map(error -> "there is " + error);
        }
        return Optional.ofNullable(status.waitingFor())
                .or(() -> status.shards().stream()
                        .filter(shard -> !shard.available() && shard.waitsFor().needsApproval())
                        .findFirst()
                        .map(shard -> "shard " + shard.id() + " waits for lost data: " + shard.detail()));
    }

    CoordinatorProbe probeCoordinators() {
        try {
            return new CoordinatorProbe(
                    new AdminClient(adminAddresses, STATUS_TIMEOUT, sslContext).getClusterStatus(), null);
        } catch (AdminException error) {
            return new CoordinatorProbe(null, error.getMessage());
        }
    }

    private static Set<String> listAliveIds(ClusterStatus status) {
        return status.nodes().stream()
                .filter(NodeStatus::alive)
                .map(NodeStatus::id)
                .collect(Collectors.toSet());
    }
}
