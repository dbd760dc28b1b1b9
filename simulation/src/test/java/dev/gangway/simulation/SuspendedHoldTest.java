package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A job is suspended while a fault of the log holds its watermark, and its topic stays idle. */
class SuspendedHoldTest {
    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @Test
    void holdEndsIfTheEndOfItsFaultIsRetained() {
        assertWatermarkAbove(resumeAfterFullDisk(400_000));
    }

    @Test
    void holdEndsIfRetentionHasDeletedTheEndOfItsFault() {
        assertWatermarkAbove(resumeAfterFullDisk(160_000));
    }

    private void assertWatermarkAbove(long timeMs) {
        assertThat(base.getJob("job").committedWatermark())
                .as("committed_watermark")
                .isGreaterThan(timeMs);
    }

    /** Suspends a job for 220 s during a {@code no_space} hold, and returns the time at which it resumed. */
    private long resumeAfterFullDisk(long retentionMs) {
        base.callAdmin((service, requestId) -> service.alterTopic(
                new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, retentionMs, null, null)));
        fixture.submitJob(CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST));
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(3);
        SimulatedDisk disk = base.getLogNode(0).getDisk();
        disk.writeFile("filler", new byte[100 << 20]);
        disk.setTotalBytes(disk.getUsedBytes() + (4 << 20));
        for (int index = 0; index < 10; index++) {
            base.simulator.runFor(Duration.ofMillis(500));
            fixture.sendEventToAllPartitions(fixture.getTimeMs());
        }
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        base.runForSeconds(1);
        disk.setTotalBytes(1L << 40);
        base.runForSeconds(219);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        long resumeMs = fixture.getTimeMs();
        base.runForSeconds(20);
        return resumeMs;
    }
}
