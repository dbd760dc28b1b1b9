package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.PeerMonitor;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/** What all shards of a node share. */
record NodeServices(
        LocalNode node,
        MedianClock clock,
        OutageDetector outages,
        AbsentProducers absentProducers,
        DiskBudget budget,
        PeerMonitor peers) {
    static NodeServices createServices(LocalNode node, Disk disk, long diskLimitBytes) {
        MedianClock clock = new MedianClock(node.getLoop());
        OutageDetector outages = new OutageDetector(node);
        AbsentProducers absentProducers = new AbsentProducers(node);
        PeerMonitor peers = new PeerMonitor(node, (peerId, pong) -> {
            clock.addSample(peerId, pong.pingSentNs(), pong.wallClockMs());
            outages.addReport(peerId, pong.availableShardIds(), pong.relayedShardIds());
            absentProducers.addReport(peerId, pong.absentProducerIds(), pong.relayedProducerIds());
        });
        return new NodeServices(node, clock, outages, absentProducers, new DiskBudget(disk, diskLimitBytes), peers);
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
