package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulation.CountingFixture.Event;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backfill of sorted events has no deduplication, so its source feeds every window stage. */
class SparseBacklogTest {
    private static final int BATCH_COUNT = 100;
    private static final int EVENTS_PER_BATCH = 100;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @ParameterizedTest
    @CsvSource({"1,100", "3,1", "3,100", "7,100"})
    void backfillFitsTheMemoryLimit(int stageCount, long eventIntervalMs) {
        base.cluster.setMemoryLimit(4 << 20);
        appendEvents(eventIntervalMs);
        base.runForSeconds(3);
        JobSpec spec = createBackfill(stageCount);
        fixture.submitJob(spec);

        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.state() == JobState.FINISHED);
        JobStatus status = base.getJob("job");
        assertThat(status.state()).as(status.reason()).isEqualTo(JobState.FINISHED);
        for (JobSpec.Window window : spec.windows()) {
            assertThat(fixture.readValues(window.outputTopic())).hasSize(BATCH_COUNT * EVENTS_PER_BATCH);
        }
    }

    private void appendEvents(long eventIntervalMs) {
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            byte[][] values = IntStream.range(batch * EVENTS_PER_BATCH, (batch + 1) * EVENTS_PER_BATCH)
                    .mapToObj(id -> new Event(id, id % 20, 0, 1_000_000 + id * eventIntervalMs))
                    .map(CountingFixture::encodeEvent)
                    .toArray(byte[][]::new);
            fixture.appendValue(batch % 2, values);
            base.simulator.runFor(Duration.ofMillis(5));
        }
    }

    private static JobSpec createBackfill(int stageCount) {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMode(JobSpec.Mode.BACKFILL)
                .setStartFromMs(JobSpec.Source.EARLIEST)
                .buildSource();
        List<JobSpec.Window> windows = IntStream.rangeClosed(1, stageCount)
                .mapToObj(stageId -> CountingFixture.createWindow("card", "counts-" + stageId)
                        .replaceStageId(stageId))
                .toList();
        return new JobSpec("job", 2, 1, 4, source, null, windows, "job-exceptions");
    }
}
