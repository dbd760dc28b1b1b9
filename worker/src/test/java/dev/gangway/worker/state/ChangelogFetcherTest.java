package dev.gangway.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.log.LogClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangelogFetcherTest {
    /** A timer may fire between the topology that deletes a canceled job's changelog and the end of its attempt. */
    @Test
    void readOfADeletedChangelogWaitsForTheAttemptToEnd() {
        Simulator simulator = new Simulator(1);
        Environment environment = simulator.addHost("worker").start().createEnvironment();
        LogClient log = new LogClient(environment);
        log.updateTopology(new LogTopology("cluster", 2, List.of(), List.of(), List.of()));
        var stage = new Deployment.Stage(1, 3, 4, Watermarks.MIN, new int[1], new int[0]);
        var base = new Deployment.CommittedEpoch(1, 10, 2_000, List.of(), List.of());
        var deployment = new Deployment(
                1,
                1,
                VersionedKeyGroupTest.JOB,
                List.of(),
                1,
                2,
                Deployment.NO_TOPIC,
                new int[1],
                new int[1],
                List.of(stage),
                1,
                1,
                10,
                Deployment.Bounds.UNBOUNDED,
                base);
        VersionedKeyGroup replica = VersionedKeyGroupTest.createReplica(MemoryAccount.createUnlimited());
        List<ChangelogFetcher.Result> results = new ArrayList<>();

        new ChangelogFetcher(environment.loop(), log, deployment).fetchBatches(replica, 2_000, 1 << 20, results::add);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(results).isEmpty();
    }
}
