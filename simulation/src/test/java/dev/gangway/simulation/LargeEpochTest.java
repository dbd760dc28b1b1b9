package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.EpochJump;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Epoch numbers pass 2^31 after about three years. Every row must verify across each boundary. */
class LargeEpochTest {
    private static final String JOB_NAME = "first";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void keepsEveryGuaranteeWhenEpochsPassTheBoundary(long boundary) {
        AtomicReference<SimulatedCluster> agedCluster = new AtomicReference<>();
        new ClusterSimulation(new Simulator(Long.numberOfTrailingZeros(boundary))).runSimulation(cluster -> {
            agedCluster.set(cluster);
            jumpToEpoch(cluster, boundary - 10);
        });
        JobStatus job = new AdminSession(agedCluster.get(), "status")
                .awaitResult((service, requestId) -> service.getJobStatus(JOB_NAME), TIMEOUT);
        assertThat(job.committedEpoch()).isGreaterThan(boundary);
    }

    private static void jumpToEpoch(SimulatedCluster cluster, long epoch) {
        new AdminSession(cluster, "age")
                .awaitResult(
                        (service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, JOB_NAME)),
                        TIMEOUT);
        cluster.getSimulator().runFor(Duration.ofSeconds(1));
        cluster.getConsensus().injectCommand(commands -> EpochJump.encodeCommand(commands, JOB_NAME, epoch));
    }
}
