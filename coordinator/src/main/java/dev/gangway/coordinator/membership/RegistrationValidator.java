package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.LossRecords;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.control.CoordinatorMessage.Refused;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    private final MetadataRollbackDetector rollbackDetector;
    private final Map<String, Long> refusalTimesNs = new TreeMap<>();

    RegistrationValidator(LeaderClock clock, MetadataStore store, MetadataRollbackDetector rollbackDetector) {
        this.clock = clock;
        this.store = store;
        this.rollbackDetector = rollbackDetector;
    }

    /** Returns null if {@code session} is accepted. {@code previous} is the open session with the same node id. */
    @Nullable
    Refused findRefusal(NodeMessage.Registration registration, Session session, @Nullable Session previous) {
        Metadata metadata = store.getProposed();
        String mismatch = registration instanceof NodeMessage.RegisterLogNode node
                ? findLogNodeMismatch(node, metadata)
                : findWorkerMismatch(((WorkerSession) session).getRegistration(), metadata);
        VersionRange versions = registration instanceof NodeMessage.RegisterLogNode node
                ? node.versions()
                : ((WorkerSession) session).getRegistration().versions();
        if (!versions.contains(metadata.getClusterVersion())) {
            mismatch = versions.describeMismatch(metadata.getClusterVersion());
        }
        if (mismatch == null && registration instanceof NodeMessage.RegisterLogNode node) {
            mismatch = rollbackDetector.checkRegistration(node);
        }
        if (mismatch != null) {
            return recordRefusal(session, new Refused(mismatch, false));
        }
        if (rollbackDetector.findRollback() != null) {
            return new Refused("the coordinators wait for the operator; see `cluster status`", false);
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
        return null;
    }

    /** One sentence for each node that was refused in the last seconds. */
    List<String> listRefusals() {
        removeExpiredRefusals();
        return List.copyOf(refusalTimesNs.keySet());
    }

    private static @Nullable String findWorkerMismatch(NodeMessage.RegisterWorker worker, Metadata metadata) {
        if (worker.clusterId() != null
                && !worker.clusterId().equals(metadata.getClusterId())
                && !metadata.getLossRecords().getOrigin().formerClusterIds().contains(worker.clusterId())) {
            return "it has worked for clusterId=" + worker.clusterId() + ", not " + metadata.getClusterId()
                    + "; restart it";
        }
        return metadata.findLogNode(worker.nodeId()) != null ? "a log node has this id" : null;
    }

    private static @Nullable String findLogNodeMismatch(NodeMessage.RegisterLogNode node, Metadata metadata) {
        MetadataExcerpt copy = node.metadata();
        if (copy == null) {
            if (node.storedShardIds().stream().anyMatch(shardId -> shardId >= metadata.getNextShardId())) {
                return "its data directory names no cluster, and has shards that this cluster never created";
            }
        } else if (!copy.topology().clusterId().equals(metadata.getClusterId()) && !precedesClusterId(metadata, copy)) {
            return "its data directory has clusterId=" + copy.topology().clusterId() + ", not "
                    + metadata.getClusterId()
                    + ", so it is of another cluster or an abandoned history. If this holds for every log node, the coordinators have the wrong"
                    + " data directories or backup, or were restored on new addresses without `--cluster-id`";
        }
        return metadata.findWorker(node.nodeId()) != null ? "a worker has this id" : null;
    }

    /** Whether this cluster was in the state of {@code copy} before it took its id. */
    private static boolean precedesClusterId(Metadata metadata, MetadataExcerpt copy) {
        LossRecords records = metadata.getLossRecords();
        return records.getOrigin().formerClusterIds().contains(copy.topology().clusterId())
                && records.getHistory().recordsPosition(copy.position());
    }

    /** An empty directory may replace a lost one, but gives way if the directory that joined before it returns. */
    private static boolean hasOlderDirectory(Session session, Session previous) {
        MetadataExcerpt copy = findCopy(session);
        MetadataExcerpt previousCopy = findCopy(previous);
        return copy != null && (previousCopy == null || copy.firstPosition().precedes(previousCopy.firstPosition()));
    }

    private static @Nullable MetadataExcerpt findCopy(Session session) {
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
