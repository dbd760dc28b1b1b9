package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelProducer;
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
 * Random shards lose their ends, up to three times, while a job has rows pending. The spliced topics must equal the recount
 * of the surviving input. {@code -Dgangway.lossSeedCount=N} runs more seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomLossTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("gangway.lossSeedCount", 4));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void successorsEqualTheRecountOfTheSurvivingInput(long seed) {
        RecoveryFixture fixture = new RecoveryFixture(3, seed, 8);
        Random random = new Random(fixture.simulator.getRandom().nextLong());
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of(RecoveryFixture.createWindow(1, "merchant_id")))
                .replaceReplicas(1 + random.nextInt(2));
        fixture.submitJob(spec);
        for (int lossCount = 1 + random.nextInt(3); lossCount > 0; lossCount--) {
            loseShards(fixture, random);
        }
        fixture.produceRecords(TOPIC, 2, new History());
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();

        new OutputCheck(spec, fixture.readSplicedTopics()).checkRecount();
    }

    private static void loseShards(RecoveryFixture fixture, Random random) {
        ModelProducer producer = fixture.startProducer(TOPIC, new History());
        fixture.simulator.runFor(Duration.ofMillis(500 + random.nextInt(6_000)));
        List<TopicKind> kinds = new ArrayList<>(List.of(TopicKind.values()));
        Collections.shuffle(kinds, random);
        List<String> directories = kinds.stream()
                .limit(1 + random.nextInt(kinds.size()))
                .flatMap(kind -> {
                    List<String> all = fixture.listShardDirectories(kind);
                    return all.stream().skip(random.nextInt(all.size()));
                })
                .toList();
        Runnable restore = fixture.saveDirectories(directories);
        fixture.simulator.runFor(Duration.ofMillis(2_000 + random.nextInt(2_000)));
        fixture.finishProducer(producer);
        String name = fixture.getCurrentJob(JOB).name();
        boolean suspends = random.nextInt(4) == 0;
        if (suspends) {
            fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, name)));
        }
        if (random.nextBoolean()) {
            fixture.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        }
        restore.run();
        fixture.runForSeconds(5);
        if (fixture.getStatus().shards().stream()
                .anyMatch(shard -> shard.waitsFor().needsApproval())) {
            fixture.acceptDataLoss();
        }
        if (random.nextBoolean()) {
            fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        }
        fixture.awaitReplication();
        String currentName = fixture.getCurrentJob(JOB).name();
        assertThat(fixture.getJob(currentName).state() == JobState.SUSPENDED).isEqualTo(suspends);
        if (suspends) {
            fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, currentName)));
        }
    }
}
