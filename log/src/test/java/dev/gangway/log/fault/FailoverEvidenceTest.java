package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.replication.NodeReport;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailoverEvidenceTest {
    @Test
    void evidenceCoversProducersThatOnlyAPeerExpects() {
        ProducerClient client = new ProducerClient(ProducerClient.Kind.REDIRECTED, 30_000, 1);
        ProducerFailover successor = new ProducerFailover(0);
        successor.addRoster(new NodeReport.Roster(Map.of(), 1), true);
        successor.addMovedShard(1);
        ProducerFailover peer = new ProducerFailover(0);
        peer.addRoster(new NodeReport.Roster(Map.of(7L, ProducerFailover.NEVER), 2), true);

        successor.recordBatch(1, client, ProducerRoster.ANONYMOUS, 1, 1_000, ProducerFailover.NEVER);
        successor.recordBatch(2, client, 7, 1, 1_000, ProducerFailover.NEVER);
        peer.addEvidence(successor.createEvidence());
        assertThat(peer.isComplete(2_000)).isFalse();
        successor.recordBatch(3, client, ProducerRoster.ANONYMOUS, 1, 2_000, ProducerFailover.NEVER);
        peer.addEvidence(successor.createEvidence());

        assertThat(peer.isComplete(3_000)).isTrue();
    }
}
