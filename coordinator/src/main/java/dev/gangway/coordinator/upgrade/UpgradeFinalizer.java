package dev.gangway.coordinator.upgrade;

import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.wire.VersionRange;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides {@code cluster finalize-upgrade}. */
public final class UpgradeFinalizer {
    private UpgradeFinalizer() {}

    /**
     * Raises the cluster version to the newest that any node supports. Every coordinator and log node must show that it does,
     * since one that is refused later would cost a replica. A worker that is down has no data.
     */
    public static void finalizeUpgrade(
            Transaction transaction,
            Membership membership,
            Collection<String> coordinatorIds,
            Map<String, VersionRange> coordinatorRanges) {
        Map<String, VersionRange> ranges = new TreeMap<>(coordinatorRanges);
        Collection<String> silentIds = new TreeSet<>(coordinatorIds);
        for (LogNodeRecord node : transaction.getMetadata().getLogNodes()) {
            LogSession session = membership.findLiveLogNode(node.id());
            if (session != null) {
                ranges.put(session.getNodeId(), session.getRegistration().versions());
            } else if (node.mode() != NodeMode.REMOVED) {
                silentIds.add(node.id());
            }
        }
        membership
                .getWorkers()
                .forEach(worker ->
                        ranges.put(worker.getNodeId(), worker.getRegistration().versions()));
        silentIds.removeAll(ranges.keySet());
        int version = ranges.values().stream().mapToInt(VersionRange::max).max().orElseThrow();
        if (version == transaction.getMetadata().getClusterVersion()) {
            return;
        }
        List<String> outdatedIds = ranges.keySet().stream()
                .filter(id -> !ranges.getOrDefault(id, VersionRange.SUPPORTED).contains(version))
                .toList();
        if (!outdatedIds.isEmpty()) {
            throw createRefusal(version, outdatedIds + " run a release that does not support it; upgrade them first");
        } else if (!silentIds.isEmpty()) {
            throw createRefusal(version, silentIds + " do not answer; start or remove them first");
        } else if (membership.isIncomplete()) {
            throw new AdminException(AdminError.Kind.UNAVAILABLE, "the nodes are still registering");
        }
        transaction.addChange(new Change.RaiseClusterVersion(version));
    }

    private static AdminException createRefusal(int version, String cause) {
        return new AdminException(
                AdminError.Kind.CONFLICT, "the cluster cannot take version=" + version + ": the nodes " + cause);
    }
}
