package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static dev.gangway.simulation.RecoveryFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.ConsensusGroup;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restored coordinators first reach only a minority of the log nodes, with empty or old disks. The others keep running with
 * newer metadata. {@code -Dgangway.restoreSeedCount=N} runs more seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomRestoreTest {
    private static final String ARCHIVE = "archive";
    private static final String NEW_OUTPUT = "merchant_id-counts";

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("gangway.restoreSeedCount", 6));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void restoredMetadataChangesNothingBeforeTheRollbackIsDetected(long seed) {
        int logNodeCount = seed % 3 == 0 ? 3 : 5;
        boolean hasEmptyDisks = seed % 2 == 0;
        RecoveryFixture fixture = new RecoveryFixture(logNodeCount, seed, 8);
        SimulatedCluster cluster = fixture.cluster;
        Random random = new Random(fixture.simulator.getRandom().nextLong());
        JobSpec.Window cards = createWindow(1, "card_id");
        fixture.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, ARCHIVE, 10, 1_000L, null, null)));
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of(cards)));
        fixture.produceRecords(TOPIC, 1);
        List<SimulatedHost> hosts = new ArrayList<>(cluster.getLogNodes());
        Collections.shuffle(hosts, random);
        List<SimulatedHost> earlyHosts = hosts.subList(0, logNodeCount / 2);
        List<SimulatedHost> intactHosts = hosts.subList(logNodeCount / 2, logNodeCount);
        List<SimulatedDisk.Snapshot> oldDisks =
                earlyHosts.stream().map(host -> host.getDisk().takeSnapshot()).toList();
        if (random.nextBoolean()) {
            // The backup then has an attempt that has not started.
            long attempt = fixture.getJob(JOB).attempt();
            cluster.getWorkers().get(0).restartProcess();
            while (fixture.getJob(JOB).attempt() == attempt) {
                fixture.simulator.runFor(Duration.ofMillis(1));
            }
        }
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        long backupAttempt = fixture.getJob(JOB).attempt();
        List<Long> backupEpochs = listLeaderEpochs(fixture);

        long updateMs = fixture.simulator.getCurrentTimeMs();
        fixture.callAdmin(
                (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, ARCHIVE, 86_400_000L, null, null)));
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(
                id, RecoveryFixture.createSpec(JOB, List.of(cards, createWindow(2, "merchant_id"))))));
        List.of(ARCHIVE, TOPIC).forEach(topic -> fixture.produceRecords(topic, 1));
        fixture.runForSeconds(2);
        History before = new History();
        fixture.readTopics(before);

        intactHosts.forEach(host -> cluster.getCoordinators()
                .forEach(coordinator -> fixture.simulator.getNetwork().cutLink(host, coordinator)));
        cluster.getConsensus().restoreBackup(backup);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        for (int index = 0; index < earlyHosts.size(); index++) {
            SimulatedHost host = earlyHosts.get(index);
            host.killProcess();
            if (hasEmptyDisks) {
                host.getDisk().eraseFiles();
            } else {
                host.getDisk().restoreSnapshot(oldDisks.get(index));
            }
            host.restartProcess();
        }
        for (int termCount = 1 + random.nextInt(2); termCount > 0; termCount--) {
            fixture.runForSeconds(4 + random.nextInt(4));
            assertThat(listLeaderEpochs(fixture)).isEqualTo(backupEpochs);
            assertThat(fixture.getJob(JOB).attempt()).isEqualTo(backupAttempt);
            assertThat(fixture.getJob(JOB).committedWatermark()).isLessThan(updateMs);
            assertThat(fixture.getJob(JOB).state()).isNotEqualTo(JobState.FAILED);
            if (termCount > 1) {
                cluster.getConsensus().forceElection();
            }
        }
        fixture.simulator.getNetwork().healAllLinks();
        fixture.waitUntil(status -> status.waitingFor() != null);
        fixture.runForSeconds(6);

        if (hasEmptyDisks || earlyHosts.size() == 1) {
            fixture.acceptDataLoss();
        } else {
            // Two old directories may be a majority of a shard, as those of a cold copy are.
            fixture.keepHistory(intactHosts.get(0).getName());
            for (SimulatedHost host : earlyHosts) {
                host.killProcess();
                host.getDisk().eraseFiles();
                host.restartProcess();
            }
        }
        fixture.runForSeconds(4);
        if (fixture.getStatus().shards().stream()
                .anyMatch(shard -> shard.waitsFor().needsApproval())) {
            assertThat(fixture.acceptDataLoss().losses()).allMatch(loss -> loss.contains("possibly the last second"));
        }
        fixture.awaitReplication();
        fixture.awaitJobProgress();
        History after = new History();
        fixture.readTopics(after);
        for (String topic : List.of(ARCHIVE, TOPIC, NEW_OUTPUT)) {
            assertThat(before.listRecords(topic)).as(topic).isNotEmpty();
            assertThat(after.listRecords(topic)).as(topic).hasSameSizeAs(before.listRecords(topic));
        }
    }

    private static List<Long> listLeaderEpochs(RecoveryFixture fixture) {
        return fixture.getStatus().shards().stream()
                .map(ShardStatus::leaderEpoch)
                .toList();
    }
}
