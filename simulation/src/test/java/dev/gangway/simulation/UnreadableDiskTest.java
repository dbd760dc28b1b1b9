package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reads of a leader's disk fail or hang, while its writes succeed. */
class UnreadableDiskTest {
    private final RecoveryFixture fixture = new RecoveryFixture(3);

    @ParameterizedTest
    @CsvSource({
        "ERROR, INPUT, cannot read",
        "ERROR, CHANGELOG, cannot read",
        "HANG, INPUT, a disk read has not finished",
        "HANG, CHANGELOG, a disk read has not finished"
    })
    void anotherReplicaLeadsAndTheStatusNamesTheDisk(
            SimulatedDisk.ReadFault fault, TopicKind kind, String expectedDetail) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
        // The restart empties the caches.
        fixture.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        fixture.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(1);
        fixture.awaitReplication();
        String nodeId = getShard(kind).leader();
        SimulatedDisk disk = fixture.simulator.getHost(nodeId).getDisk();

        disk.setReadFault(fault);
        fixture.cluster.getWorkers().forEach(SimulatedHost::restartProcess);

        fixture.verifyRecords();
        fixture.awaitJobProgress();
        fixture.runForSeconds(40);
        assertThat(getShard(kind).leader()).isNotEqualTo(nodeId);
        assertThat(getShard(kind).healthyReplicas()).hasSize(2).doesNotContain(nodeId);
        assertThat(getShard(kind).detail()).contains(nodeId, expectedDetail);

        disk.clearFaults();
        fixture.awaitReplication();
        fixture.verifyRecords();
    }

    private ShardStatus getShard(TopicKind kind) {
        return fixture.getStatus().shards().stream()
                .filter(shard -> shard.kind() == kind)
                .findFirst()
                .orElseThrow();
    }
}
