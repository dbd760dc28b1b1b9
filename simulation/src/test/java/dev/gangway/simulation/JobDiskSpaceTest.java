package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job writes many times as much as its stored input. */
class JobDiskSpaceTest {
    private static final long SPACE_BYTES = 4 << 20;

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    @Test
    void jobWaitsForSpaceWithoutRestartsAndOtherTopicsStayWritable() {
        fixture.createTopic("small");
        fixture.produceRecords(TOPIC, 20);
        List<SimulatedDisk> disks = fixture.cluster.getLogNodes().stream()
                .map(SimulatedHost::getDisk)
                .toList();
        disks.forEach(disk -> disk.setTotalBytes(disk.getUsedBytes() + SPACE_BYTES));
        JobSpec.Window window = new JobSpec.Window(
                1, "event_id", List.of(10_000L), List.of("count_10s"), 100, JobSpec.Emit.EVERY_WINDOW, "counts");
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of(window));

        fixture.submitJob(spec);
        fixture.runForSeconds(30);

        assertThat(fixture.getJob(JOB).timeliness().cause()).contains("the log has no disk space for the job's rows");
        assertThat(fixture.getJob(JOB).state()).isEqualTo(JobState.RUNNING);
        assertThat(fixture.getJob(JOB).restartCount()).isZero();
        assertThat(fixture.getStatus().warnings())
                .anyMatch(warning -> warning.contains("no space for the rows of job " + JOB))
                .noneMatch(warning -> warning.contains("excluded"));
        fixture.produceRecords("small", 1);

        disks.forEach(disk -> disk.setTotalBytes(1L << 30));
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(spec, fixture.history).checkRecount();
    }
}
