package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.protocol.cluster.MetadataCopy;
import dev.gangway.protocol.control.CoordinatorMessage.Refused;
import dev.gangway.protocol.control.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which processes get a session: it keeps node ids unique, and the nodes of other clusters out. */
final class RegistrationValidator {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationValidator.class);

    /** Several times the interval at which a refused node tries again. */
    private static final long WARNING_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_WARNING_COUNT = 256;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final LogWitnesses witnesses;
    private final Map<String, Long> refusalTimesNs = new TreeMap<>();
    private final Set<String> refusedRelatedNodeIds = new TreeSet<>();

    RegistrationValidator(LeaderClock clock, MetadataStore store, LogWitnesses witnesses) {
        this.clock = clock;
        this.store = store;
        this.witnesses = witnesses;
    }

    /** Returns null if {@code session} is accepted. {@code previous} is the open session with the same node id. */
    @Nullable
    Refused findRefusal(NodeMessage.Registration registration, Session session, @Nullable Session previous) {
        Metadata metadata = store.getProposed();
        String mismatch = registration instanceof NodeMessage.RegisterLogNode node
                ? findLogNodeMismatch(node, metadata)
                : findWorkerMismatch(((WorkerSession) session).getRegistration(), metadata);
        MetadataCopy copy = registration instanceof NodeMessage.RegisterLogNode node ? node.metadata() : null;
        if (mismatch != null) {
            if (copy != null
                    && metadata.findLogNode(session.getNodeId()) != null
                    && DirectoryLineage.isRelated(metadata, copy)) {
                refusedRelatedNodeIds.add(session.getNodeId());
                store.proposeChanges(DirectoryLineage.planReplacement(metadata, witnesses, refusedRelatedNodeIds));
            }
            return recordRefusal(session, new Refused(mismatch, false));
        }
        if (registration instanceof NodeMessage.RegisterLogNode node) {
            LogWitnesses.CheckResult result = witnesses.checkRegistration(node);
            if (result == LogWitnesses.CheckResult.DEFERRED) {
                return new Refused(
                        "its data directory diverges from the metadata, and other log nodes are still registering",
                        false);
            }
            if (result == LogWitnesses.CheckResult.UNVERIFIED_HISTORY) {
                return recordRefusal(
                        session,
                        new Refused(
                                "its data directory precedes the metadata's recorded history, and has topics or replicas that the metadata has changed. Keep the directory, and start the other log nodes or restore another metadata backup",
                                false));
            }
            if (result == LogWitnesses.CheckResult.ABANDONED_HISTORY) {
                return recordRefusal(
                        session,
                        new Refused(
                                "its data directory is from a history that the coordinators and a majority of every shard's replicas do not share, as after the restore of a cold copy. Move the directory away, and restart the node",
                                false));
            }
        }
        Rollback rollback = witnesses.findRollback();
        if (rollback != null) {
            return new Refused(rollback.describeWait(), false);
        }
        if (previous != null
                && previous.isAlive()
                && previous.getIncarnation() != session.getIncarnation()
                && !hasOlderDirectory(session, previous)) {
            return recordRefusal(
                    session,
                    new Refused("another live process, on host " + previous.getHost() + ", has this id", true));
        }
        LogNodeRecord recorded = metadata.findLogNode(session.getNodeId());
        if (session instanceof LogSession logSession
                && logSession.getRegistration().hasOpenShards()
                && recorded != null
                && recorded.incarnation() != session.getIncarnation()) {
            return new Refused("another process has had this id, so the replicas must recover", true);
        }
        if (copy != null) {
            store.proposeChanges(DirectoryLineage.planAdmission(metadata, session.getNodeId(), copy));
        }
        return null;
    }

    /** One sentence for each node that was refused in the last seconds. */
    List<String> listRefusals() {
        removeExpiredRefusals();
        return List.copyOf(refusalTimesNs.keySet());
    }

    private static @Nullable String findWorkerMismatch(NodeMessage.RegisterWorker worker, Metadata metadata) {
        if (worker.clusterId() != null && !worker.clusterId().equals(metadata.getClusterId())) {
            return "it has worked for clusterId=" + worker.clusterId() + ", not " + metadata.getClusterId()
                    + "; restart it";
        }
        return metadata.findLogNode(worker.nodeId()) != null ? "a log node has this id" : null;
    }

    private static @Nullable String findLogNodeMismatch(NodeMessage.RegisterLogNode node, Metadata metadata) {
        MetadataCopy copy = node.metadata();
        if (copy == null) {
            if (node.storedShardIds().stream().anyMatch(shardId -> shardId >= metadata.getNextShardId())) {
                return "its data directory names no cluster, and has shards that this cluster never created";
            }
        } else if (!DirectoryLineage.admitsDirectory(metadata, node.nodeId(), copy)) {
            return "its data directory has clusterId=" + copy.topology().clusterId() + ", not "
                    + metadata.getClusterId()
                    + ". If this holds for every log node, it is the coordinators that run on the wrong data directories";
        }
        return metadata.findWorker(node.nodeId()) != null ? "a worker has this id" : null;
    }

    /** An empty directory may replace a lost one, but gives way if the directory that joined before it returns. */
    private static boolean hasOlderDirectory(Session session, Session previous) {
        MetadataCopy copy = findCopy(session);
        MetadataCopy previousCopy = findCopy(previous);
        return copy != null && (previousCopy == null || copy.firstPosition().precedes(previousCopy.firstPosition()));
    }

    private static @Nullable MetadataCopy findCopy(Session session) {
        return session instanceof LogSession logSession
                ? logSession.getRegistration().metadata()
                : null;
    }

    private Refused recordRefusal(Session session, Refused refusal) {
        String warning =
                "node " + session.getNodeId() + " on host " + session.getHost() + " is refused: " + refusal.reason();
        removeExpiredRefusals();
        if ((refusalTimesNs.size() < MAX_WARNING_COUNT || refusalTimesNs.containsKey(warning))
                && refusalTimesNs.put(warning, clock.getNanoTime()) == null) {
            LOG.warn("{}", warning);
        }
        return refusal;
    }

    private void removeExpiredRefusals() {
        refusalTimesNs.values().removeIf(timeNs -> clock.getNanoTime() - timeNs > WARNING_PERIOD_NS);
    }
}
