package dev.gangway.log.service;

import dev.gangway.log.fault.FaultDetector;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.log.replication.PeerMonitor;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/** What all shards of a node share. */
record NodeServices(LocalNode node, MedianClock clock, FaultDetector faults, DiskBudget budget, PeerMonitor peers) {
    static NodeServices createServices(LocalNode node, Disk disk, long diskLimitBytes) {
        MedianClock clock = new MedianClock(node.getLoop());
        FaultDetector faults = new FaultDetector(node);
        PeerMonitor peers = new PeerMonitor(
                node,
                (peerId, pong) -> {
                    clock.addSample(peerId, pong.pingSentNs(), pong.wallClockMs());
                    faults.addReport(peerId, pong.pingSentNs(), pong.report());
                },
                faults::recordPeerEnd);
        return new NodeServices(node, clock, faults, new DiskBudget(disk, diskLimitBytes), peers);
    }

    /** Tells every leader of the topic at once, since their watermarks are about to pass the refused records. */
    void reportRefusal(NodeReport.Refusal refusal) {
        if (faults.recordRefusal(refusal)) {
            peers.pingPeers(refusal);
        }
    }

    /** The space reports of the replicas that answer. */
    List<SpaceReport> collectSpace(ShardInfo shard) {
        List<SpaceReport> reports = new ArrayList<>();
        for (String replicaId : shard.replicas()) {
            SpaceReport report = replicaId.equals(node.getId()) ? budget.getReport() : peers.findSpace(replicaId);
            if (report != null) {
                reports.add(report);
            }
        }
        return reports;
    }
}
