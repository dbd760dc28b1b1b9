package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createAggregates;
import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An outage of the log must not fail a live job with little state. */
class LogOutageMemoryLimitTest {
    private final MemoryLimitFixture fixture = new MemoryLimitFixture(1, 8 << 20);
    private final RecoveryFixture base = fixture.base;
    private int eventCount;

    /** The record that waits has a projection for each stage, which makes it 19 times as large as the input. */
    @Test
    void holdOfADeduplicatingJobWithManyStagesFits() throws Exception {
        JobSpec.Window[] windows = IntStream.range(0, 24)
                .mapToObj(index -> createWindow(1, createAggregates(Function.SUM, 6), 1 + index % 3))
                .toArray(JobSpec.Window[]::new);
        submitLiveJob(createJob(1, new JobSpec.Deduplicate("id", 60_000, null), windows));
        fixture.counting.startSending(() -> appendEvents(fixture, 15, 2));
        fixture.assertJobCommits("before the restart", JOB, fixture.counting.getTimeMs() + 2_000);

        base.getLogNode(0).restartProcess();

        long watermark = fixture.counting.getTimeMs() + 15_000;
        fixture.assertJobCommits("during the hold", JOB, watermark);
    }

    /** All jobs hold their records at the same time. */
    @Test
    void holdOfManyJobsFits() throws Exception {
        List<String> jobNames =
                IntStream.range(0, 15).mapToObj(index -> "job" + index).toList();
        MemoryLimitFixture small = new MemoryLimitFixture(1, 2 << 20);
        for (String name : jobNames) {
            JobSpec job = createJob(1, new JobSpec.Deduplicate("id", 1_000, "unique"));
            small.counting.submitJob(toLiveJob(job)
                    .replaceNames(name, topic -> topic.equals(RecoveryFixture.TOPIC) ? topic : name + "-" + topic));
        }
        small.counting.startSending(() -> appendEvents(small, 15, 2));
        small.assertJobCommits("before the restart", jobNames.get(0), small.counting.getTimeMs() + 2_000);

        small.base.getLogNode(0).restartProcess();

        long watermark = small.counting.getTimeMs() + 15_000;
        jobNames.forEach(name -> small.assertJobCommits("during the hold", name, watermark));
    }

    /** The rows of one window end have about 300 KB, and those of all window ends of the outage exceed the memory limit. */
    @Test
    void stageWithWideRowsCatchesUp() throws Exception {
        JobSpec.Window window = createWindow(1, List.of(), 10, 30, 60, 120, 180, 240);
        WindowRules rules = new WindowRules(List.of(), null, createAggregates(Function.SUM, 10), null, List.of());
        submitLiveJob(createJob(
                1,
                null,
                new JobSpec.Window(
                        0,
                        "key",
                        window.sizesMs(),
                        window.countFields(),
                        1_000,
                        JobSpec.Emit.EVERY_WINDOW,
                        "rows",
                        rules)));
        appendEvents(fixture, 200, 200);
        fixture.assertJobCommits("before the outage", JOB, fixture.counting.getTimeMs() + 2_000);

        base.getLogNode(0).killProcess();
        base.runForSeconds(55);
        base.getLogNode(0).restartProcess();

        long watermark = fixture.counting.getTimeMs();
        fixture.assertJobCommits("after the outage", JOB, watermark);
    }

    private void submitLiveJob(JobSpec job) {
        fixture.counting.submitJob(toLiveJob(job));
    }

    private static JobSpec toLiveJob(JobSpec job) {
        return job.replaceSource(
                new SourceBuilder(job.source()).setMode(JobSpec.Mode.LIVE).buildSource());
    }

    private void appendEvents(MemoryLimitFixture target, int batchSize, int keyCount) {
        byte[][] values = new byte[batchSize][];
        for (int index = 0; index < batchSize; index++, eventCount++) {
            values[index] = "{\"id\":%d,\"key\":%d,\"value\":1250,\"time\":%d}"
                    .formatted(eventCount, eventCount % keyCount, target.counting.getTimeMs())
                    .getBytes(US_ASCII);
        }
        target.counting.appendValue(0, values);
    }
}
