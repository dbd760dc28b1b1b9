package dev.gangway.log.node;

import dev.gangway.log.clock.LogClock;
import dev.gangway.log.fault.FaultDetector;
import dev.gangway.log.node.PartitionService.AbortReason;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.replication.ForwardingMessage;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.log.replication.PeerMonitor;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.log.space.DiskBudget;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.Permissions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What all shards of a node share.
 *
 * @param erasurePermit lets one shard at a time rewrite a segment
 */
public record NodeServices(
        LocalNode node,
        LogClock clock,
        FaultDetector faults,
        DiskBudget budget,
        PeerMonitor peers,
        Semaphore erasurePermit) {
    public static final long TICK_MS = 50;

    public static NodeServices createServices(LocalNode node, Disk disk, long diskLimitBytes) {
        LogClock clock = new LogClock(node, disk);
        FaultDetector faults = new FaultDetector(node, disk);
        PeerMonitor peers = new PeerMonitor(
                node,
                (peerId, pong) -> {
                    clock.addReport(peerId, pong.pingSentNs(), pong.clock());
                    faults.addReport(peerId, pong.pingSentNs(), pong.report());
                },
                faults::recordPeerEnd,
                faults::recordConnectTimeout);
        return new NodeServices(node, clock, faults, new DiskBudget(disk, diskLimitBytes), peers, new Semaphore(1));
    }

    public void refuseBatches(long connectionId, int topicId, List<ProducedBatch> batches, Status status) {
        reportRefusal(connectionId, topicId, batches, status);
        batches.forEach(batch -> batch.callback().accept(new ProduceResult(status, -1, -1)));
    }

    /** Tells every leader of the topic at once, since their watermarks are about to pass the refused records. */
    public void reportRefusal(long connectionId, int topicId, List<ProducedBatch> batches, Status status) {
        reportRefusal(connectionId, topicId, batches, status, FaultReport.MAX_REFUSED_AGE_MS);
    }

    /** A batch's timestamp can only raise the age that the monotonic clock gives, and at most to {@code maxAgeMs}. */
    public void reportRefusal(
            long connectionId, int topicId, List<ProducedBatch> batches, Status status, long maxAgeMs) {
        long nowMs = clock.getTimeMs();
        long ageMs = 0;
        for (ProducedBatch batch : batches) {
            ageMs = Math.max(ageMs, faults.recordRefusedBatch(topicId, connectionId, batch.partition()));
            ageMs = Math.max(ageMs, nowMs - Math.max(0, batch.getCreationTimeMs()));
        }
        boolean noSpace = status == Status.NO_SPACE || status == Status.NO_MEMORY;
        sendRefusal(new NodeReport.Refusal(topicId, noSpace, Math.min(ageMs, maxAgeMs)));
    }

    /** See {@link PartitionService#reportRetry}. Its timestamp may be damaged. */
    public void reportRetry(long connectionId, int topicId, int partition) {
        long ageMs = faults.recordRefusedBatch(topicId, connectionId, partition);
        sendRefusal(new NodeReport.Refusal(topicId, false, Math.min(ageMs, FaultReport.MAX_DELAY_MS - 1)));
    }

    /** See {@link PartitionService#reportAbort}. */
    public void reportAbort(long connectionId, Permissions permissions, AbortReason reason) {
        for (TopicInfo topic : node.getTopology().topics()) {
            if (topic.kind() != TopicKind.INPUT || !permissions.canProduce(topic.name())) {
                continue;
            }
            if (reason == AbortReason.OVERLOAD) {
                faults.recordOverload(topic.id());
            } else if (reason == AbortReason.STALE_METADATA || faults.hasProduced(topic.id(), connectionId)) {
                sendRefusal(new NodeReport.Refusal(topic.id(), false, 0));
            }
        }
        reportOverloads();
    }

    /** Tells every leader of the topic whether the shard's previous leader forwards its requests to this node. */
    public void reportHandover(int shardId, long leaderEpoch, boolean forwarded) {
        faults.getHandovers().recordResult(shardId, leaderEpoch, forwarded);
        peers.broadcastMessage(new ForwardingMessage.HandoverResult(shardId, leaderEpoch, forwarded));
    }

    /** Call in each tick. */
    public void reportOverloads() {
        faults.pollOverloadRefusals().forEach(this::sendRefusal);
    }

    /** A reader gives a refusal with the age {@code MAX_DELAY_MS} the start of all earlier holds, without a bound. */
    private void sendRefusal(NodeReport.Refusal refusal) {
        if (refusal.ageMs() == FaultReport.MAX_DELAY_MS) {
            sendRefusal(new NodeReport.Refusal(refusal.topicId(), refusal.noSpace(), refusal.ageMs() + 1));
        } else if (faults.recordRefusal(refusal)) {
            peers.announceRefusal(refusal);
        }
    }

    /** Whether a majority of the replicas has space for the shard. Replicas that do not answer cause no refusal. */
    public boolean hasSpace(ShardInfo shard, Predicate<SpaceReport> isRefused) {
        int refusingCount = 0;
        int acceptingCount = 0;
        for (String replicaId : shard.replicas()) {
            SpaceReport report = replicaId.equals(node.getId()) ? budget.getReport() : peers.findSpace(replicaId);
            if (report != null && isRefused.test(report)) {
                refusingCount++;
            } else if (report != null) {
                acceptingCount++;
            }
        }
        return refusingCount == 0 || acceptingCount >= shard.countMajority();
    }

    /** Of this node, and of the peers that answer. */
    public List<SpaceReport> listSpaceReports() {
        return node.getTopology().nodes().stream()
                .map(info -> info.id().equals(node.getId()) ? budget.getReport() : peers.findSpace(info.id()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** The sizes of a topic in its other shards, as far as their leaders answer. */
    public List<SpaceReport.TopicSize> findOtherShardSizes(int topicId, int shardId) {
        return listSpaceReports().stream()
                .flatMap(report -> report.topicSizes().stream())
                .filter(size -> size.topicId() == topicId && size.shardId() != shardId)
                .collect(Collectors.toMap(SpaceReport.TopicSize::shardId, size -> size, (first, second) -> first))
                .values()
                .stream()
                .toList();
    }
}
