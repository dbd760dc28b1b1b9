package dev.gangway.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.cli.command.IncidentText;
import dev.gangway.cli.command.Table;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.job.Durations;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code cluster status}: the active coordinator's view, merged with what this host knows.
 *
 * @param leaderAddress null if no coordinator is active
 * @param localNodes empty for a remote cluster
 * @param status null if no coordinator is active
 * @param error why {@code status} is null
 */
public record ClusterReport(
        String bootstrapServers,
        List<Address> adminAddresses,
        @Nullable Address leaderAddress,
        boolean usesTls,
        List<LocalNode> localNodes,
        @Nullable ClusterStatus status,
        @Nullable String error) {

    private static final int MAX_SHOWN_SERVERS = 4;

    /** A node of a local cluster; {@code pid} is null if it is not running. */
    public record LocalNode(
            String id,
            NodeRole role,
            @Nullable Long pid,
            String address,
            @Nullable String lookupAddress,
            String dataDir,
            String logFile) {}

    ObjectNode toJson() {
        ObjectMapper mapper = AdminJson.createMapper();
        ObjectNode document = status == null ? mapper.createObjectNode() : mapper.valueToTree(status);
        document.put("available", status != null)
                .put("error", error)
                .put("bootstrap_servers", bootstrapServers)
                .put("lookup_servers", findLookupServers())
                .put("connect", ClusterLayout.joinAddresses(adminAddresses));
        ArrayNode nodes = document.putArray("nodes");
        for (MergedNode node : mergeNodes()) {
            ObjectNode entry = node.status() == null ? mapper.createObjectNode() : mapper.valueToTree(node.status());
            entry.putNull("pid").putNull("data_dir").put("leader", node.isLeader());
            if (node.local() != null) {
                entry.setAll(mapper.<ObjectNode>valueToTree(node.local()));
            }
            nodes.add(entry);
        }
        return document;
    }

    /** Without an active coordinator, those of the local workers that are running. */
    private String findLookupServers() {
        return status != null
                ? status.lookupServers()
                : localNodes.stream()
                        .filter(node -> node.pid() != null)
                        .map(LocalNode::lookupAddress)
                        .filter(Objects::nonNull)
                        .collect(Collectors.joining(","));
    }

    private static String abbreviateServers(String servers) {
        List<String> addresses = List.of(servers.split(",", -1));
        return addresses.size() <= MAX_SHOWN_SERVERS
                ? servers
                : String.join(",", addresses.subList(0, MAX_SHOWN_SERVERS)) + " and "
                        + (addresses.size() - MAX_SHOWN_SERVERS) + " more";
    }

    String formatSummary() {
        Table summary = new Table()
                .addRow("Kafka bootstrap servers:", bootstrapServers)
                .addRow("Lookup servers:", abbreviateServers(findLookupServers()))
                .addRow("Coordinators (--connect):", ClusterLayout.joinAddresses(adminAddresses));
        if (status == null) {
            return summary + "\n" + error;
        }
        if (status.waitingFor() != null) {
            summary.addRow("Waiting:", status.waitingFor());
        }
        status.warnings().forEach(warning -> summary.addRow("Warning:", warning));
        status.degradations().forEach(degradation -> summary.addRow("Degraded:", degradation.formatDetail()));
        return summary.addRow("Web page:", (usesTls ? "https://" : "http://") + leaderAddress + "/")
                .addRow("Slots:", status.freeSlots() + " free of " + status.totalSlots())
                .addRow(
                        "Shards:",
                        status.shards().size() + " (" + status.unavailableShardCount() + " unavailable, "
                                + status.underReplicatedShardCount() + " under-replicated)")
                .toString();
    }

    String formatDetails() {
        Table nodeTable = new Table("ID", "ROLE", "STATE", "PID", "ADDRESS", "USED SLOTS", "DISK LASTS", "DETAIL");
        mergeNodes().forEach(node -> node.addRowTo(nodeTable));
        StringBuilder text = new StringBuilder(formatSummary() + "\n\n" + nodeTable);
        if (status != null) {
            text.append(formatShardDetails(status.shards()));
        }
        return text + (status == null ? "" : IncidentText.formatIncidents(status.incidents()));
    }

    /** One line for each distinct detail, since a node's failure affects many shards alike. */
    static String formatShardDetails(List<ShardStatus> shards) {
        Map<String, List<String>> idsByDetail = new LinkedHashMap<>();
        for (ShardStatus shard : shards) {
            if (shard.detail() != null) {
                idsByDetail
                        .computeIfAbsent(shard.detail(), detail -> new ArrayList<>())
                        .add(String.valueOf(shard.id()));
            }
        }
        StringBuilder text = new StringBuilder();
        idsByDetail.forEach((detail, ids) ->
                text.append((ids.size() == 1 ? "\nshard " : "\nshards ") + String.join(", ", ids) + ": " + detail));
        return text.toString();
    }

    private List<MergedNode> mergeNodes() {
        Map<String, MergedNode> nodesById = new LinkedHashMap<>();
        localNodes.forEach(local -> nodesById.put(local.id(), new MergedNode(local.id(), local.role(), local, null)));
        for (NodeStatus node : status == null ? List.<NodeStatus>of() : status.nodes()) {
            MergedNode known = nodesById.get(node.id());
            if (known != null || localNodes.isEmpty() || node.alive()) {
                LocalNode local = known == null ? null : known.local();
                nodesById.put(node.id(), new MergedNode(node.id(), node.role(), local, node));
            }
        }
        return List.copyOf(nodesById.values());
    }

    private record MergedNode(
            String id,
            NodeRole role,
            @Nullable LocalNode local,
            @Nullable NodeStatus status) {
        boolean isLeader() {
            return status != null && status.leader() && !isStopped();
        }

        boolean isStopped() {
            return local != null && local.pid() == null;
        }

        void addRowTo(Table table) {
            String state = isStopped()
                    ? "STOPPED"
                    : status == null ? "UNKNOWN" : status.state().name();
            Long diskRemainingMs = status == null ? null : status.diskRemainingMs();
            String host = status == null ? null : status.host();
            table.addRow(
                    id,
                    ClusterLayout.formatRole(role),
                    isLeader() ? state + " (leader)" : state,
                    local == null ? null : local.pid(),
                    local == null ? host : local.address(),
                    status == null || role != NodeRole.WORKER
                            ? null
                            : status.usedSlotCount() + "/" + status.slotCount(),
                    diskRemainingMs == null ? null : Durations.formatApproximately(diskRemainingMs),
                    status == null ? null : status.detail());
        }
    }
}
