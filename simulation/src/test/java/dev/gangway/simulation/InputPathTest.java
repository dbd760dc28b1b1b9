package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.ModelProducer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Delays between a source and its input shard's leader, as seen in the rows of a shard with another leader. */
class InputPathTest {
    private static final String OUTPUT_TOPIC = JOB + "-unique";

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private ModelProducer producer;

    @BeforeEach
    void startJob() {
        fixture.submitJob(JOB);
        producer = fixture.startProducer(TOPIC, fixture.history);
        fixture.runForSeconds(5);
    }

    @AfterEach
    void checkRows() {
        fixture.finishProducer(producer);
        fixture.runForSeconds(3);
        fixture.verifyRecords();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.history).checkRecount();
        assertThat(fixture.getJob(JOB).restartCount()).isZero();
    }

    private String findLeader(String topic, int partition) {
        return fixture.cluster
                .getShard(fixture.cluster.getTopic(topic), partition)
                .leader();
    }

    /** The longest time without a new row, within the next {@code durationMs}. */
    private long measureRowGapMs(long durationMs) {
        int[] partitions = IntStream.range(
                        0, fixture.cluster.getTopic(OUTPUT_TOPIC).partitionCount())
                .filter(partition -> !findLeader(OUTPUT_TOPIC, partition).equals(findLeader(TOPIC, 0)))
                .toArray();
        long rowCount = 0;
        long gapMs = 0;
        long longestGapMs = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            long newRowCount = IntStream.of(partitions)
                    .mapToLong(partition -> fixture.findEndOffset(OUTPUT_TOPIC, partition))
                    .sum();
            gapMs = newRowCount > rowCount ? 0 : gapMs + 1;
            longestGapMs = Math.max(longestGapMs, gapMs);
            rowCount = newRowCount;
            fixture.simulator.runFor(Duration.ofMillis(1));
        }
        return longestGapMs;
    }

    @Test
    void sourceReadsThroughAFollowerWhileItsConnectionIsStalled() {
        SimulatedHost leader = fixture.simulator.getHost(findLeader(TOPIC, 0));
        for (int index = 0; index < 3; index++) {
            for (SimulatedHost worker : fixture.cluster.getWorkers()) {
                fixture.simulator.getNetwork().stallConnections(worker, leader, Duration.ofMillis(350));
            }
            // The producer holds the watermark for 40 ms between its batches.
            assertThat(measureRowGapMs(1_000)).isLessThan(120);
        }
    }
}
