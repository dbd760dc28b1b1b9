package dev.gangway.coordinator.shard;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.LossRecords;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.JobFence;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Tells workers and log nodes the committed topology, and log nodes the jobs' fences and retention pins. */
public final class TopologyPublisher {
    private static final long PIN_INTERVAL_MS = 1_000;

    private final MetadataStore store;
    private final Membership membership;
    private final ToLongFunction<Job> restoreWatermarks;

    /** {@code restoreWatermarks} returns the oldest watermark from which a worker may be restoring the job's state. */
    public TopologyPublisher(
            LeaderClock clock, MetadataStore store, Membership membership, ToLongFunction<Job> restoreWatermarks) {
        this.store = store;
        this.membership = membership;
        this.restoreWatermarks = restoreWatermarks;
        clock.schedulePeriodicTask(PIN_INTERVAL_MS, () -> sendAssignment(membership.getLogNodes()));
    }

    /** Log nodes come first, since an update waits for their fences. */
    public void publishTopology() {
        sendAssignment(membership.getLogNodes());
        sendTopology(membership.getWorkers());
    }

    public void publishTopology(Session session) {
        if (session instanceof LogSession logSession) {
            sendAssignment(List.of(logSession));
        } else if (((WorkerSession) session).getRegistration().topologyVersion()
                < store.getCommitted().getTopologyVersion()) {
            sendTopology(List.of(session));
        }
    }

    /** A worker keeps the first cluster id that it gets, so a copy must not send the original's. */
    private void sendTopology(Collection<? extends Session> workers) {
        String clusterId = store.getCommitted().getClusterId();
        if (clusterId != null && clusterId.equals(store.getProposed().getClusterId())) {
            Session.broadcastMessage(
                    workers,
                    new CoordinatorMessage.Topology(
                            buildTopology(),
                            store.getCommitted().getLossRecords().getPosition(),
                            store.getCommitted().getLogNodes().stream()
                                    .collect(Collectors.toMap(LogNodeRecord::id, LogNodeRecord::incarnation))));
        }
    }

    private void sendAssignment(Collection<LogSession> sessions) {
        List<LogSession> recipients = selectRecorded(sessions);
        if (recipients.isEmpty()) {
            return;
        }
        List<JobFence> fences = store.getCommitted().getJobs().stream()
                .map(job -> job.fence().toJobFence(job.id()))
                .toList();
        List<RetentionPin> pins = new ArrayList<>();
        for (Job job : store.getCommitted().getCopiesAndBootstraps()) {
            pins.addAll(RetentionPins.computePins(store.getCommitted(), job, restoreWatermarks.applyAsLong(job)));
        }
        LossRecords records = store.getCommitted().getLossRecords();
        Session.broadcastMessage(
                recipients,
                new CoordinatorMessage.LogAssignment(
                        buildTopology(),
                        fences,
                        pins,
                        records.listShardPositions(),
                        records.getPosition(),
                        JobBackup.encodeJobs(store.getCommitted())));
    }

    /** A log node gets no assignment before its incarnation is committed, which a deposed leader cannot achieve. */
    private List<LogSession> selectRecorded(Collection<LogSession> sessions) {
        List<LogSession> recorded = new ArrayList<>();
        for (LogSession session : sessions) {
            LogNodeRecord node = store.getCommitted().findLogNode(session.getNodeId());
            if (node != null && node.incarnation() == session.getIncarnation()) {
                recorded.add(session);
            }
        }
        return recorded;
    }

    private LogTopology buildTopology() {
        Metadata metadata = store.getCommitted();
        return new LogTopology(
                requireNonNull(metadata.getClusterId()),
                metadata.getTopologyVersion(),
                metadata.getLogNodes().stream().map(LogNodeRecord::info).toList(),
                metadata.getTopics().stream().map(Topic::info).toList(),
                List.copyOf(metadata.getShards()),
                metadata.getLossRecords().getDeletions(),
                metadata.getClusterVersion() > VersionRange.FIRST_VERSION ? metadata.getClusterVersion() : 0);
    }
}
