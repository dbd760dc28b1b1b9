package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.replication.NodeReport;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailoverEvidenceTest {
    private static final ProducerClient CLIENT = new ProducerClient(ProducerClient.Kind.REDIRECTED, 30_000, 1);

    @Test
    void evidenceCoversProducersThatOnlyAPeerExpects() {
        ProducerFailover successor = new ProducerFailover(0);
        successor.expectAnonymousProducers(new NodeReport.Roster(Map.of(), 1, 1));
        successor.addMovedPartition(1, true);
        ProducerFailover peer = new ProducerFailover(0);
        NodeReport.Roster roster = new NodeReport.Roster(Map.of(7L, ProducerFailover.NEVER), 2, 2);
        peer.addRoster(roster, 0);
        peer.expectAnonymousProducers(roster);

        recordSteadyProducer(successor, 1, 0);
        successor.recordBatch(2, CLIENT, 7, 1, true, 1_000);
        peer.addEvidence(successor.createEvidence());
        assertThat(peer.isComplete(2_000)).isFalse();
        recordSteadyProducer(successor, 3, 2_000);
        peer.addEvidence(successor.createEvidence());

        assertThat(peer.isComplete(4_000)).isTrue();
    }

    private static void recordSteadyProducer(ProducerFailover failover, long connectionId, long startMs) {
        failover.addSteadyConnection(connectionId);
        for (long nowMs = startMs; nowMs < startMs + 2_000; nowMs += 100) {
            failover.recordBatch(connectionId, CLIENT, ProducerRoster.ANONYMOUS, 1, true, nowMs);
        }
    }
}
