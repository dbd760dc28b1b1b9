package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.PartitionWriter;
import dev.gangway.simulation.client.ProducerSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job without pending rows has few barriers and commits, and no row waits for them. Times are simulated. */
class IdleJobTest {
    private static final String TOPIC = "sparse";
    private static final String COUNTS_TOPIC = "counts";
    private static final int KEY_GROUP_COUNT = 4;
    /** The job's disorder, one barrier interval of 50 ms, and the simulated syncs and network hops. */
    private static final long MAX_LATENCY_MS = 70;

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final PartitionWriter writer;
    private int eventCount;

    IdleJobTest() {
        fixture.callAdmin((service, requestId) ->
                service.createTopic(new AdminRequest.CreateTopic(requestId, TOPIC, 6, null, null, null)));
        var settings = new ProducerSettings(1, TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
        writer = new PartitionWriter(fixture.cluster, fixture.history, settings, 0);
        // The first record of a topic holds its watermark.
        writeEvent(fixture.simulator.getCurrentTimeMs());
    }

    @Test
    void idleJobWritesFewClockEntriesAndCommitsRarely() {
        startJob(1, JobSpec.Emit.ON_EVENT);
        long epoch = fixture.getJob(JOB).committedEpoch();
        long watermark = fixture.getJob(JOB).committedWatermark();
        long usedBytes = fixture.getLogNode(0).getDisk().getUsedBytes();
        fixture.runForSeconds(10);
        assertThat(fixture.getJob(JOB).committedEpoch() - epoch).isBetween(10L, 25L);
        assertThat(fixture.getJob(JOB).committedWatermark() - watermark).isGreaterThan(9_000);
        assertThat(fixture.getLogNode(0).getDisk().getUsedBytes() - usedBytes).isLessThan(10_000);
    }

    @ParameterizedTest
    @CsvSource({
        "1, ON_EVENT, 0",
        "1, ON_EVENT, 3333",
        "1300, ON_EVENT, 0",
        "130, EVERY_WINDOW, 0",
        "500, EVERY_WINDOW, 0"
    })
    void rowsAfterAnIdlePeriodWaitForNoIdleBarrier(long slideMs, JobSpec.Emit emit, long futureMs) {
        startJob(slideMs, emit);
        for (int round = 0; round < 8; round++) {
            fixture.simulator.runFor(Duration.ofMillis(2_037));
            long eventTimeMs = fixture.simulator.getCurrentTimeMs() + futureMs;
            long rowCount = countRows();
            writeEvent(eventTimeMs);
            for (int index = 1; index <= (emit == JobSpec.Emit.ON_EVENT ? 1 : 20); index++) {
                long expectedCount = rowCount + index;
                fixture.simulator.runUntil(() -> countRows() >= expectedCount, Duration.ofSeconds(5));
                long windowEndMs = (eventTimeMs / slideMs + index) * slideMs;
                assertThat(fixture.simulator.getCurrentTimeMs() - windowEndMs).isLessThan(MAX_LATENCY_MS);
            }
        }
    }

    private void startJob(long slideMs, JobSpec.Emit emit) {
        fixture.submitJob(new JobSpec(
                JOB,
                2,
                1,
                KEY_GROUP_COUNT,
                new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(10)
                        .setMaxClockSkewMs(5_000)
                        .setProducerTimeoutMs(400)
                        .setFailoverTimeoutMs(5_000)
                        .buildSource(),
                new JobSpec.Deduplicate("event_id", 2_000, "unique"),
                List.of(new JobSpec.Window(
                        1,
                        "card_id",
                        List.of(20 * slideMs),
                        List.of("count_" + 20 * slideMs + "ms"),
                        slideMs,
                        emit,
                        COUNTS_TOPIC)),
                "exceptions"));
        fixture.runForSeconds(20);
    }

    private void writeEvent(long eventTimeMs) {
        String json = "{\"event_id\":\"%d\",\"card_id\":\"1\",\"event_time\":%d}".formatted(++eventCount, eventTimeMs);
        writer.addBatch(List.of(new EventSource.Value(json.getBytes(UTF_8), false)));
    }

    private long countRows() {
        return IntStream.range(0, KEY_GROUP_COUNT)
                .mapToLong(partition -> fixture.findEndOffset(COUNTS_TOPIC, partition))
                .sum();
    }
}
