package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.runtime.ProcessUsage;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.WireProducer;
import dev.gangway.simulation.client.WireProducer.Kind;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each host that leads an input shard reports steal in turn. The shard moves only when its producers follow without a stall, and no record can become late. */
@Execution(ExecutionMode.CONCURRENT)
class NoisyLogHostTest {
    private static final String TOPIC = "input";
    private static final int PARTITION_COUNT = 6;
    private static final int PHASE_COUNT = 3;
    private static final long PHASE_MS = 2_200;

    /** The tail delays of a node's first 20 s are unknown. */
    private static final int IDLE_SECONDS = 15;

    @ParameterizedTest(name = "kind={0} steady={1} finalized={2} disorderMs={3}")
    @CsvSource({
        "JAVA, true, true, 50, 3",
        "JAVA, false, true, 500, 1",
        "JAVA, false, true, 50, 0",
        "LIBRDKAFKA_WITHOUT_ID, true, true, 500, 0",
        "OLD_CLIENT, false, true, 500, 0",
        "OLD_CLIENT_WITHOUT_ID, false, true, 500, 0",
        "JAVA, false, false, 500, 0"
    })
    void movesForSpeedDoNotStallTheWatermark(
            Kind kind, boolean steady, boolean finalized, long disorderMs, long expectedMoveCount) {
        RecoveryFixture fixture = finalized ? new RecoveryFixture(3) : RecoveryFixture.createBeforeFinalization(3, 1);
        fixture.cluster.getLogNodes().forEach(fixture.cluster::startKafkaEndpoint);
        fixture.runForSeconds(IDLE_SECONDS);
        fixture.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, TOPIC, PARTITION_COUNT, null, null, null)));
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of())
                .replaceSource(new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(disorderMs)
                        .buildSource());
        fixture.submitJob(spec);
        for (int index = 0; index < (steady ? 1 : 4); index++) {
            new WireProducer(
                    fixture.cluster,
                    TOPIC,
                    kind,
                    index + 1,
                    steady ? 10 : 60 + 30 * index,
                    steady ? PARTITION_COUNT : 1);
        }
        fixture.runForSeconds(4);
        long firstEpoch = getShard(fixture).leaderEpoch();

        long stallMs = 0;
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            SimulatedHost leader = fixture.simulator.getHost(getShard(fixture).leader());
            // The delay at which a node lost its shards still counts, so each phase is worse than the last.
            setStealRatio(leader, 0.5 + 0.17 * phase);
            stallMs = Math.max(stallMs, fixture.measureStallMs(PHASE_MS, 20));
            setStealRatio(leader, 0);
        }

        // The stall is 60 ms without a move, and over 1,600 ms with one that holds the watermark.
        assertThat(stallMs).isLessThanOrEqualTo(120);
        assertThat(getShard(fixture).leaderEpoch() - firstEpoch).isEqualTo(expectedMoveCount);
        History topics = new History();
        fixture.readTopics(topics, spec.exceptionsTopic()::equals);
        assertThat(topics.listRecords(spec.exceptionsTopic())).isEmpty();
    }

    private static ShardInfo getShard(RecoveryFixture fixture) {
        return fixture.cluster.getShard(fixture.cluster.getTopic(TOPIC), 0);
    }

    private static void setStealRatio(SimulatedHost host, double stealRatio) {
        host.setUsage(new ProcessUsage(0.3, 4, 0.3, 0, 1 << 30, stealRatio));
    }
}
