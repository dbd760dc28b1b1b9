package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job writes many times as much as its stored input. */
class JobDiskSpaceTest {
    private static final JobSpec SPEC = RecoveryFixture.createSpec(
            JOB,
            List.of(new JobSpec.Window(
                    1, "event_id", List.of(10_000L), List.of("count_10s"), 100, JobSpec.Emit.EVERY_WINDOW, "counts")));

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final List<SimulatedDisk> disks =
            fixture.cluster.getLogNodes().stream().map(SimulatedHost::getDisk).toList();

    /** A backlog's appends have about 1 MiB, and every leader receives some at once. */
    @ParameterizedTest(name = "freeMib={0}")
    @ValueSource(ints = {1, 2, 4, 8})
    void backlogWaitsForSpaceWithoutRestartsAndOtherTopicsStayWritable(long freeMib) {
        fixture.createTopic("small");
        fixture.produceRecords(TOPIC, 20);
        disks.forEach(disk -> disk.setTotalBytes(disk.getUsedBytes() + (freeMib << 20)));

        fixture.submitJob(SPEC);

        assertJobWaitsAndThenContinues();
    }

    /** The windows of the last records have rows for 10 s more. */
    @Test
    void jobWaitsForSpaceWithoutRestartsAndOtherTopicsStayWritable() {
        fixture.createTopic("small");
        fixture.submitJob(SPEC);
        fixture.produceRecords(TOPIC, 15);
        disks.forEach(disk -> disk.setTotalBytes(disk.getUsedBytes() * 5 / 4));

        assertJobWaitsAndThenContinues();
    }

    private void assertJobWaitsAndThenContinues() {
        fixture.runForSeconds(30);

        assertThat(fixture.getJob(JOB).timeliness().cause()).contains("the log has no disk space for the job's rows");
        assertThat(fixture.getJob(JOB).state()).isEqualTo(JobState.RUNNING);
        assertThat(fixture.getJob(JOB).restartCount()).isZero();
        assertThat(fixture.getStatus().warnings())
                .anyMatch(warning -> warning.contains("no space for the rows of job " + JOB))
                .noneMatch(warning -> warning.contains("excluded"));
        assertThat(fixture.getStatus().nodes())
                .filteredOn(node -> node.role() == NodeStatus.NodeRole.LOG)
                .allMatch(node -> node.freeDiskBytes() >= node.totalDiskBytes() / 20);
        fixture.produceRecords("small", 1);

        disks.forEach(disk -> disk.setTotalBytes(1L << 30));
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(SPEC, fixture.history).checkRecount();
    }
}
