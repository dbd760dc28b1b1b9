package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job moves its ids to the log instead of failing. */
class DeduplicationMemoryLimitTest {
    private static final String LONG_ID_PREFIX = "x".repeat(150);

    /** One response for each key group would exceed the memory. */
    @Test
    void unspilledIdsAreRestoredOnFewerWorkers() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(4, 4 << 20);
        JobSpec job = createDeduplication(Duration.ofDays(1));
        fixture.counting.submitJob(new JobSpec(JOB, 4, 1, 8, job.source(), job.deduplicate(), List.of(), "exceptions"));
        fixture.importEvents(30_000, 10, DeduplicationMemoryLimitTest::formatLongId);
        fixture.assertJobCatchesUp("on four workers");

        fixture.base.cluster.getWorkers().stream().skip(1).forEach(SimulatedHost::killProcess);

        fixture.assertJobCatchesUp("on one worker");
    }

    @Test
    void unspilledIdsAreRestoredOnASmallerWorker() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 64 << 20);
        fixture.counting.submitJob(createDeduplication(Duration.ofDays(1)));
        fixture.importEvents(40_000, 10, DeduplicationMemoryLimitTest::formatLongId);
        fixture.assertJobCatchesUp("on the larger worker");

        fixture.base.cluster.setMemoryLimit(4 << 20);

        fixture.assertJobCatchesUp("on the smaller worker");
    }

    /** The new retention is too short for a cold tier, and the former one decides how many ids are restored. */
    @Test
    void jobResumesAfterItsRetentionIsLoweredToOneMinute() throws Exception {
        JobSpec.Window window = createWindow(1, List.of(), 1);
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 4 << 20);
        fixture.counting.submitJob(createDeduplication(Duration.ofDays(1), window));
        fixture.importEvents(40_000, 100, index -> formatLongId(index) + ",\"key\":0");
        fixture.assertJobCatchesUp("before the update");
        fixture.counting.requestLookup();
        fixture.suspendJob();

        fixture.counting.updateJob(createDeduplication(Duration.ofMinutes(1), window));
        fixture.base.runForSeconds(8);
        fixture.resumeJob();
        fixture.advanceEventTime(10_000);

        fixture.assertJobCatchesUp("after the resume");
    }

    /** The bytes per id of the previous run say nothing about the hot set. */
    @Test
    void idsSpillAfterTheyHaveBecomeLonger() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 2 << 20);
        fixture.counting.submitJob(createDeduplication(Duration.ofDays(7)));
        fixture.importEvents(80_000, 10, index -> "\"id\":" + index);
        fixture.assertJobCatchesUp("with integer ids");

        String suffix = "x".repeat(240);
        fixture.importEvents(20_000, 10, index -> "\"id\":\"" + index + suffix + "\"");

        fixture.assertJobCatchesUp("with long ids");
    }

    /** No job has half of the limit. */
    @Test
    void jobsThatShareAWorkerSpill() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 8 << 20);
        List<String> jobNames = List.of("first", "second", "third");
        for (String name : jobNames) {
            fixture.counting.submitJob(createDeduplication(Duration.ofDays(1))
                    .replaceNames(name, topic -> topic.equals(TOPIC) ? topic : name + "-" + topic));
        }
        fixture.importEvents(25_000, 10, DeduplicationMemoryLimitTest::formatLongId);

        fixture.assertJobsCatchUp("with three jobs", jobNames);
    }

    /** The ids are those of one retention at the estimate's rate. */
    @ParameterizedTest(name = "keyGroupCount={0}")
    @ValueSource(ints = {4, 128})
    void jobRunsInTwiceItsLeastMemory(int keyGroupCount) throws Exception {
        JobSpec job = createJob(
                keyGroupCount,
                new JobSpec.Deduplicate("id", Duration.ofDays(1).toMillis(), null),
                createWindow(1, List.of(), 1));
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 2 * MemoryLimitFixture.estimateMinMemoryBytes(job, 1));
        fixture.counting.submitJob(job);
        fixture.importEvents(86_400, 1_000, index -> "\"id\":" + index + ",\"key\":0");

        fixture.assertJobCatchesUp("with twice the least memory");
    }

    private static JobSpec createDeduplication(Duration retention, JobSpec.Window... windows) {
        return createJob(8, new JobSpec.Deduplicate("id", retention.toMillis(), "unique"), windows);
    }

    private static String formatLongId(int index) {
        return "\"id\":\"" + LONG_ID_PREFIX + index + "\"";
    }
}
