package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedDisk;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A job's state fills the log's disk, and the documented remedy frees it. */
class StateDiskSpaceTest {
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final SimulatedDisk disk = base.getLogNode(0).getDisk();
    private int eventCount;

    /** The read-back of a removed stage would need the space, and pins the input. */
    @Test
    void previousFileUndoesAnAddedStageThatFillsTheDisk() throws Exception {
        fixture.submitJob(createLiveJob(null, CARDS));
        appendEvents(100);
        base.runForSeconds(3);
        disk.setTotalBytes(disk.getUsedBytes() * 5 / 2);
        fixture.startSending(() -> appendBatch(1));
        fixture.updateJob(createLiveJob(
                null,
                CARDS,
                CountingFixture.createWindow("id", 3_600, "first"),
                CountingFixture.createWindow("id", 3_600, "second"),
                CountingFixture.createWindow("id", 3_600, "third")));
        base.runForSeconds(15);

        fixture.updateJob(createLiveJob(null, CARDS));
        shortenInputRetention();

        assertRecovery();
    }

    /** The former retention applies until the watermark has passed the switch, but the full disk holds the watermark. */
    @Test
    void shorterRetentionFreesADiskThatIdsHaveFilled() throws Exception {
        shortenInputRetention();
        fixture.submitJob(createLiveJob(new JobSpec.Deduplicate("id", 1_200_000, null), CARDS));
        disk.setTotalBytes(4 << 20);
        appendEvents(300);
        fixture.startSending(() -> appendBatch(1));
        base.runForSeconds(5);
        assertThat(base.getJob(JOB).timeliness().cause()).contains("no disk space for producers");

        fixture.updateJob(createLiveJob(new JobSpec.Deduplicate("id", 5_000, null), CARDS));

        assertRecovery();
    }

    /** The promise is that the input accepts records and the job commits again. */
    private void assertRecovery() {
        long updateMs = fixture.getTimeMs();
        base.runForSeconds(30);
        long endOffset = base.findEndOffset(TOPIC, 0);
        base.runForSeconds(5);
        JobStatus job = base.getJob(JOB);
        assertThat(job.committedWatermark())
                .as("committedWatermark, with %s", job.timeliness())
                .isGreaterThan(updateMs);
        assertThat(base.findEndOffset(TOPIC, 0))
                .as("endOffset, with %s", job.timeliness())
                .isGreaterThan(endOffset);
    }

    /** The long {@code failoverTimeoutMs} keeps the hold of the watermark from ending by itself. */
    private static JobSpec createLiveJob(JobSpec.@Nullable Deduplicate deduplicate, JobSpec.Window... windows) {
        JobSpec job = CountingFixture.createJob(JOB, null, JobSpec.Mode.LIVE, EARLIEST, windows);
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setFailoverTimeoutMs(600_000)
                .buildSource();
        return new JobSpec(JOB, 1, 1, 2, source, deduplicate, job.windows(), "exceptions");
    }

    private void shortenInputRetention() {
        base.callAdmin((service, requestId) ->
                service.alterTopic(new AdminRequest.AlterTopic(requestId, TOPIC, 5_000L, null, null)));
    }

    private void appendEvents(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            appendBatch(50);
            base.simulator.runFor(Duration.ofMillis(100));
        }
    }

    private void appendBatch(int batchSize) {
        byte[][] values = new byte[batchSize][];
        for (int index = 0; index < batchSize; index++) {
            String id = "x".repeat(220) + eventCount++;
            values[index] =
                    ("{\"id\":\"" + id + "\",\"card\":1,\"time\":" + fixture.getTimeMs() + "}").getBytes(US_ASCII);
        }
        fixture.appendValue(0, values);
    }
}
