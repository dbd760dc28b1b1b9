package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.testsupport.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Computation takes no simulated time, so only the limits on input can delay a job beside its bootstrap. */
class ReadBackRateTest {
    private static final int BATCH_SIZE = 8;

    /** About one second of input. */
    private static final long MAX_PENDING_EVENTS = 350;

    private static final String PADDING = "x".repeat(250);

    private int eventCount;

    @ParameterizedTest
    @ValueSource(ints = {2, 16})
    void unchangedStageStaysOnTimeDuringAReadBack(int memoryLimitMib) throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, (long) memoryLimitMib << 20);
        fixture.counting.submitJob(createJob(2));
        fixture.counting.startSending(() -> appendEvents(fixture.counting));
        fixture.base.runForSeconds(20);
        assertThat(countPendingEvents(fixture.base)).as("lag before the update").isLessThan(MAX_PENDING_EVENTS);

        fixture.counting.updateJob(createJob(3));
        fixture.base.runForSeconds(10);

        KnownIssue.expectFailureIf(
                memoryLimitMib == 2,
                "where-read-back",
                "lag of the unchanged stage",
                () -> assertThat(countPendingEvents(fixture.base))
                        .as("lag of the unchanged stage")
                        .isLessThan(MAX_PENDING_EVENTS));
    }

    /** Each aggregate of the second stage repeats the key field, which raises the estimated size of a record. */
    private static JobSpec createJob(long sizeSeconds) {
        List<WindowRules.Aggregate> aggregates = IntStream.range(0, 2)
                .mapToObj(index -> new WindowRules.Aggregate(
                        "distinct_" + index, WindowRules.Function.COUNT_DISTINCT, "key", null, null))
                .toList();
        JobSpec job = MemoryLimitFixture.createJob(
                1,
                new JobSpec.Deduplicate("id", 20_000, "unique"),
                createWindow(1, List.of(), 1),
                createWindow(1, aggregates, sizeSeconds));
        return job.replaceSource(
                new SourceBuilder(job.source()).setMode(JobSpec.Mode.LIVE).buildSource());
    }

    /** The events without a row of deduplication, which the update does not change. */
    private long countPendingEvents(RecoveryFixture base) {
        return eventCount
                - IntStream.range(0, base.cluster.getTopic("unique").partitionCount())
                        .mapToLong(partition -> base.findEndOffset("unique", partition))
                        .sum();
    }

    private void appendEvents(CountingFixture counting) {
        byte[][] values = new byte[BATCH_SIZE][];
        for (int index = 0; index < BATCH_SIZE; index++, eventCount++) {
            values[index] = "{\"id\":%d,\"key\":%d,\"padding\":\"%s\",\"time\":%d}"
                    .formatted(eventCount, eventCount % 2, PADDING, counting.getTimeMs())
                    .getBytes(US_ASCII);
        }
        counting.appendValue(0, values);
    }
}
