package dev.gangway.coordinator.consensus;

import dev.gangway.coordinator.consensus.StoredContent.ChunkReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a group from the stored logs. If its own does not reach the newest stored position, it fetches those of the
 * other replicas. Thread ownership: the supervisor's thread.
 */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    private final ConsensusConfig config;
    private final Incarnation incarnation;
    private final PeerStatusPoller monitor;
    /** The stored logs of these incarnations do not change, so the same decision would fail again. */
    private RecoveryPolicy.Decision.@Nullable Found failedDecision;

    LogRecovery(ConsensusConfig config, Incarnation incarnation, PeerStatusPoller monitor) {
        this.config = config;
        this.incarnation = incarnation;
        this.monitor = monitor;
    }

    /** Founds the group, or else sets the incarnation's {@link ReplicaStatus#waitReason()}. */
    void foundGroup(RecoveryPolicy.Decision.Found decision) throws IOException {
        if (decision.equals(failedDecision)) {
            return;
        }
        LogSelection selection = decision.selection();
        Map<StoredContent, ChunkReader> readers = new HashMap<>();
        LogUnion log = mergeSelectedLogs(selection, readers);
        if (log.position().compareTo(selection.findRequiredPosition()) < 0) {
            String loss = "the metadata log is damaged on "
                    + String.join(", ", selection.logsByNodeId().keySet()) + ": it was committed through "
                    + selection.findRequiredPosition() + ", but can be read only through " + log.position();
            if (!decision.acceptsDataLoss()) {
                failedDecision = decision;
                incarnation.setWaitReason(loss + "; " + RecoveryPolicy.DATA_LOSS_ADVICE);
                return;
            }
            LOG.warn("Accepting data loss: {}", loss);
        } else if (log.position().compareTo(selection.findNewestPosition()) < 0) {
            LOG.warn("Dropping a torn write from {} through {}", log.position(), selection.findNewestPosition());
        }
        String retainedId = selection.findRetainedClusterId();
        var cluster =
                new ClusterIdentity(retainedId == null ? UUID.randomUUID().toString() : retainedId, config.replicas());
        // A forced recovery may not know the highest generation. The clock orders it after a missing replica's.
        long generation = Math.max(decision.generation(), System.currentTimeMillis());
        LOG.info(
                "Continuing the metadata log of {} from {} as generation={} of {}",
                selection.stored(),
                log.position(),
                generation,
                cluster);
        incarnation.foundGroup(
                new GroupIdentity(
                        generation, UUID.randomUUID().getLeastSignificantBits(), decision.founders(), cluster),
                log,
                content -> Objects.requireNonNull(readers.get(content)));
    }

    /** Adds the reader of each content of the logs to {@code readers}. */
    private LogUnion mergeSelectedLogs(LogSelection selection, Map<StoredContent, ChunkReader> readers)
            throws IOException {
        List<StoredLog> logs = new ArrayList<>();
        BiConsumer<List<StoredLog>, ChunkReader> addLogs = (storedLogs, reader) -> {
            for (StoredLog log : storedLogs) {
                if (selection.listGroupIds().contains(log.groupId())) {
                    logs.add(log);
                    log.listContents().forEach(content -> readers.putIfAbsent(content, reader));
                }
            }
        };
        addLogs.accept(incarnation.getStoredLogs(), ChunkReader.LOCAL);
        LogUnion own = LogUnion.mergeLogs(logs);
        if (own.position().compareTo(selection.findNewestPosition()) >= 0) {
            return own;
        }
        for (String nodeId : selection.logsByNodeId().keySet()) {
            if (!nodeId.equals(config.nodeId())) {
                addLogs.accept(monitor.fetchStoredLogs(nodeId), monitor.createChunkReader(nodeId));
            }
        }
        return LogUnion.mergeLogs(logs);
    }
}
