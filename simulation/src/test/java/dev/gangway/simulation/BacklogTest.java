package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each job has a backlog of several times its workers' memory, which must stay in the log. */
class BacklogTest {
    private static final int PARTITION_COUNT = 3;
    private static final long LOOP_MEMORY_BYTES = 2 << 20;

    private final BacklogFixture fixture = new BacklogFixture(
            1,
            new ClusterShape(1, 1, 2, 1, 8, LOOP_MEMORY_BYTES, 1 << 20, 1 << 20, 50, 5_000, true, Experiments.NONE),
            PARTITION_COUNT);
    private final Simulator simulator = fixture.simulator;

    enum Order {
        SORTED,
        REVERSED,
        SHUFFLED
    }

    /** Like a hold, the disorder keeps the watermark below all input until the input has ended. */
    @Test
    void inputAboveTheWatermarkSurvivesARestartAndIsEmittedOnce() {
        fixture.submitJob(JobSpec.Mode.LIVE, 10_000);
        for (int tick = 0; tick < 400; tick++) {
            long nowMs = simulator.getCurrentTimeMs();
            fixture.appendBatch(
                    tick,
                    Compression.NONE,
                    IntStream.range(0, 60)
                            .mapToObj(index -> fixture.formatEvent(nowMs - index, 650))
                            .toList());
        }
        long endMs = simulator.getCurrentTimeMs();
        fixture.awaitJob(job -> job.committedWatermark() > endMs - 6_000);
        fixture.cluster.getWorkers().get(0).killProcess();

        assertThat(fixture.awaitJob(job -> job.committedWatermark() > endMs).restartCount())
                .isEqualTo(1);
        fixture.assertUniqueRows();
    }

    @Test
    void budgetsCountDecompressedBytes() {
        for (int tick = 0; tick < 300; tick++) {
            fixture.appendBatch(
                    tick,
                    Compression.gzip().build(),
                    List.of(fixture.formatEvent(simulator.getCurrentTimeMs(), 60_000)));
        }
        long endMs = simulator.getCurrentTimeMs();
        simulator.runFor(Duration.ofSeconds(3));
        fixture.submitJob(JobSpec.Mode.LIVE, 50);

        assertThat(fixture.awaitJob(job -> job.committedWatermark() > endMs).restartCount())
                .isZero();
        fixture.assertUniqueRows();
    }

    /** Every id has a copy in another batch, and one event in each batch is a day later than the others. */
    @ParameterizedTest
    @EnumSource
    void backfillInAnyOrderSurvivesARestartAndIsEmittedOnce(Order order) {
        List<String> values = new ArrayList<>();
        for (int index = 0; index < 15_000; index++) {
            values.add(fixture.formatEvent(1_000_000 + 500L * index + (index % 200 == 1 ? 86_400_000 : 0), 400));
        }
        List<String> events = List.copyOf(values);
        values.addAll(events);
        switch (order) {
            case SORTED -> values.sort(Comparator.comparingInt(value -> Integer.parseInt(value.split("[:,]", 3)[1])));
            case REVERSED -> Collections.reverse(values);
            case SHUFFLED -> Collections.shuffle(values, new Random(1));
        }
        for (int index = 0; index < values.size() / 200; index++) {
            fixture.appendBatch(index, Compression.NONE, values.subList(200 * index, 200 * index + 200));
        }
        fixture.sentValues.clear();
        fixture.sentValues.addAll(events);
        fixture.submitJob(JobSpec.Mode.BACKFILL, 50);
        fixture.awaitJob(job -> job.committedWatermark() > 4_000_000);
        fixture.cluster.getWorkers().get(0).killProcess();

        assertThat(fixture.awaitJob(job -> job.state() == JobState.FINISHED).restartCount())
                .isEqualTo(1);
        fixture.assertUniqueRows();
        assertThat(fixture.readValues("exceptions")).isEmpty();
    }

    @Test
    void backfillOfOnlyMalformedRecordsReportsEach() {
        for (int index = 0; index < 150; index++) {
            fixture.appendBatch(index, Compression.NONE, Collections.nCopies(400, "x"));
        }
        fixture.submitJob(JobSpec.Mode.BACKFILL, 50);
        fixture.awaitJob(job -> job.state() == JobState.FINISHED);

        List<String> rows = fixture.readValues("exceptions");
        assertThat(rows.size())
                .isEqualTo(fixture.sentValues.size())
                .isEqualTo(Set.copyOf(rows).size());
        assertThat(rows).allMatch(row -> row.contains("\"watermark\":" + Watermarks.MIN));
    }

    @Test
    void lateCountOmitsDroppedCopies() {
        fixture.submitJob(JobSpec.Mode.LIVE, 50);
        // The watermark of a topic that has never had a record trails the clock by producer_timeout.
        fixture.appendBatch(1, Compression.NONE, List.of(fixture.formatEvent(simulator.getCurrentTimeMs(), 0)));
        simulator.runFor(Duration.ofSeconds(20));
        String onTime = fixture.formatEvent(simulator.getCurrentTimeMs(), 0);
        String late = fixture.formatEvent(simulator.getCurrentTimeMs(), 0);
        fixture.appendBatch(0, Compression.NONE, List.of(onTime));
        simulator.runFor(Duration.ofMillis(500));
        fixture.appendBatch(1, Compression.NONE, List.of(onTime, onTime, late, late));
        simulator.runFor(Duration.ofSeconds(5));

        JobStatus job = fixture.awaitJob(status -> status.metrics() != null);
        assertThat(job.metrics().lateCount()).isEqualTo(1);
        assertThat(job.metrics().duplicateCount()).isEqualTo(3);
    }
}
