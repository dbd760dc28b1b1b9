package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.ClusterOrigin;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.cluster.MetadataCopy;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a log node's data directory with another cluster id belongs to this cluster, which takes a new id
 * whenever its coordinators start on new addresses. One of these must hold:
 *
 * <ol>
 *   <li>The directory has a former id, at a position that this cluster has passed through.
 *   <li>The node was admitted with it, and has crashed before it stored the new id.
 *   <li>The node has not yet registered under the new id, or {@linkplain #planReplacement most directories were replaced},
 *       and the directory shares a present or former id with this cluster. It may be newer than restored metadata.
 * </ol>
 *
 * So once a copy has its own nodes, it refuses what the original has written since.
 */
final class DirectoryLineage {
    private DirectoryLineage() {}

    static boolean admitsDirectory(Metadata metadata, String nodeId, MetadataCopy copy) {
        String clusterId = copy.topology().clusterId();
        ClusterOrigin origin = metadata.getLossRecords().getOrigin();
        boolean hasFormerId = origin.formerClusterIds().contains(clusterId);
        if (clusterId.equals(metadata.getClusterId())
                || (hasFormerId && metadata.getLossRecords().getHistory().recordsPosition(copy.position()))
                || wasAdmitted(origin, nodeId, copy)) {
            return true;
        }
        return awaitsNode(metadata, nodeId) && isRelated(metadata, copy);
    }

    static boolean isRelated(Metadata metadata, MetadataCopy copy) {
        List<String> formerIds = metadata.getLossRecords().getOrigin().formerClusterIds();
        List<String> directoryFormerIds = JobBackup.readFormerClusterIds(copy.encodedJobs());
        return formerIds.contains(copy.topology().clusterId())
                || directoryFormerIds.contains(metadata.getClusterId())
                || !Collections.disjoint(formerIds, directoryFormerIds);
    }

    /**
     * A backup that is restored on its own addresses keeps its id, although the cluster may have taken another since. If
     * most log nodes come only with related directories, the absent ones therefore count as never registered.
     *
     * @param refusedNodeIds those whose related directory was refused in this term
     */
    static List<Change> planReplacement(Metadata metadata, LogWitnesses witnesses, Set<String> refusedNodeIds) {
        List<LogNodeRecord> absentNodes = metadata.getLogNodes().stream()
                .filter(node -> !witnesses.hasRegistered(node.id()))
                .toList();
        long replacedCount = absentNodes.stream()
                .filter(node -> refusedNodeIds.contains(node.id()))
                .count();
        return witnesses.isCollecting()
                        || witnesses.findRollback() != null
                        || 2 * replacedCount <= metadata.getLogNodes().size()
                ? List.of()
                : absentNodes.stream()
                        .<Change>map(node -> new Change.PutLogNode(node.withoutRegistration()))
                        .toList();
    }

    /** The changes that must precede the registration of an admitted directory. */
    static List<Change> planAdmission(Metadata metadata, String nodeId, MetadataCopy copy) {
        String clusterId = copy.topology().clusterId();
        ClusterOrigin origin = metadata.getLossRecords().getOrigin();
        return clusterId.equals(metadata.getClusterId()) || wasAdmitted(origin, nodeId, copy)
                ? List.of()
                : List.of(new Change.PutOrigin(
                        origin.addDirectory(nodeId, new ClusterOrigin.Directory(clusterId, copy.position()))));
    }

    /** The copy on disk may be older than the one that the node presented. */
    private static boolean wasAdmitted(ClusterOrigin origin, String nodeId, MetadataCopy copy) {
        ClusterOrigin.Directory admitted = origin.admittedDirectories().get(nodeId);
        return admitted != null
                && admitted.clusterId().equals(copy.topology().clusterId())
                && !admitted.position().precedes(copy.position());
    }

    /** Restored metadata does not know the nodes that joined after its backup. */
    private static boolean awaitsNode(Metadata metadata, String nodeId) {
        LogNodeRecord node = metadata.findLogNode(nodeId);
        return node != null
                ? !node.hasRegistered()
                : metadata.getLogNodes().isEmpty()
                        || !metadata.getLogNodes().stream().allMatch(LogNodeRecord::hasRegistered);
    }
}
