package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulation.cluster.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes that have the id or the address of a log node, and are not that node. */
class ForeignNodeTest {
    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final SimulatedCluster cluster = fixture.cluster;
    private final SimulatedHost original = fixture.getLogNode(0);

    @BeforeEach
    void startJob() {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
    }

    @Test
    void intactNodeTakesItsIdBackFromAnEmptyOne() {
        original.killProcess();
        SimulatedHost duplicate = startDuplicate();

        original.restartProcess();
        awaitHost(original);
        duplicate.restartProcess();

        fixture.waitUntil(status -> hasWarning(status, "log-0 on host duplicate is refused"));
        fixture.produceRecords(TOPIC, 1);
        assertThat(findHost(fixture.awaitReplication())).isEqualTo(original.getName());
        fixture.verifyRecords();
    }

    @Test
    void runningNodeThatWasReplacedDoesNotVoteForWhatItsReplacementAcknowledged() {
        SimulatedNetwork network = fixture.simulator.getNetwork();
        SimulatedHost lagging = fixture.getLogNode(1);
        SimulatedHost complete = fixture.getLogNode(2);
        original.pauseProcess();
        fixture.runForSeconds(2);
        SimulatedHost duplicate = startDuplicate();
        network.isolateHost(lagging);
        fixture.produceRecords(TOPIC, 1);

        duplicate.cutPower();
        complete.cutPower();
        network.healAllLinks();
        original.resumeProcess();
        awaitHost(original);
        fixture.runForSeconds(5);

        assertThat(fixture.getStatus().shards())
                .noneMatch(shard -> shard.healthyReplicas().contains("log-0"));
        complete.restartProcess();
        fixture.awaitReplication();
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "damagedFile={0}")
    @ValueSource(strings = {"node.meta", "cluster.meta"})
    void directoryOfAnotherClusterIsRefusedAndKept(String damagedFile) {
        RecoveryFixture other = startOtherCluster();
        original.killProcess();
        original.getDisk().restoreSnapshot(other.getLogNode(0).getDisk().takeSnapshot());
        original.getDisk().corruptFile(damagedFile);
        long usedBytes = original.getDisk().getUsedBytes();
        original.restartProcess();

        fixture.produceRecords(TOPIC, 2);

        ClusterStatus status = fixture.waitUntil(current -> hasWarning(current, "its data directory has clusterId="));
        assertThat(status.waitingFor()).isNull();
        assertThat(original.getDisk().getUsedBytes()).isEqualTo(usedBytes);
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "ownCluster={0} recipientId={1}")
    @CsvSource({"true, log-0, true", "false, log-0, false", "true, log-1, false"})
    void answersOnlyRequestsThatAreMeantForIt(boolean ownCluster, String recipientId, boolean expectedAnswer) {
        LogTopology topology = cluster.refreshTopology();
        Network network =
                fixture.simulator.addHost("client").start().createEnvironment().network();
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        Connection connection = network.connect(topology.nodes().get(0).address(), new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                answered.complete(true);
            }

            @Override
            public void onClose() {
                answered.complete(false);
            }
        });
        for (LogRequest request : List.of(
                new LogRequest.Hello(ownCluster ? topology.clusterId() : "other", recipientId),
                new LogRequest.ResolveOffsets(1, 1, 1, 0, new int[] {0}, 0))) {
            connection.sendFrame(LogRequest.CODEC.encodeMessage(network.getAllocator(), request));
        }
        fixture.runForSeconds(1);

        assertThat(answered).isCompletedWithValue(expectedAnswer);
    }

    private RecoveryFixture startOtherCluster() {
        RecoveryFixture other = new RecoveryFixture(fixture.simulator, 3, "other-");
        other.runForSeconds(3);
        other.createTopic(TOPIC);
        other.produceRecords(TOPIC, 4);
        return other;
    }

    private SimulatedHost startDuplicate() {
        SimulatedHost duplicate = fixture.simulator.addHost("duplicate");
        cluster.startLogNode(duplicate, "log-0");
        awaitHost(duplicate);
        fixture.awaitReplication();
        return duplicate;
    }

    private void awaitHost(SimulatedHost host) {
        fixture.waitUntil(status -> findHost(status).equals(host.getName()));
    }

    private static String findHost(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.id().equals("log-0"))
                .findFirst()
                .orElseThrow()
                .host();
    }

    private static boolean hasWarning(ClusterStatus status, String text) {
        return status.warnings().stream().anyMatch(warning -> warning.contains(text));
    }
}
