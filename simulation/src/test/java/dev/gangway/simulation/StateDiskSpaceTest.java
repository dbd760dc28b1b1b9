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
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's state fills the log's disk, and the documented remedy frees it. */
class StateDiskSpaceTest {
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");
    private static final long DISK_BYTES = 4 << 20;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final SimulatedDisk disk = base.getLogNode(0).getDisk();
    private int eventCount;

    /** The read-back of a removed stage would need the space, and pins the input. */
    @Test
    void previousFileUndoesAnAddedStageThatFillsTheDisk() throws Exception {
        startJobOnASmallDisk();
        addLargeStages();

        fixture.updateJob(createLiveJob(null, CARDS));
        shortenInputRetention();

        assertRecovery();
    }

    @ParameterizedTest(name = "addsStages={0}")
    @ValueSource(booleans = {false, true})
    void existingStageContinuesWhileAnAddedStageLacksSpace(boolean addsStages) throws Exception {
        startJobOnASmallDisk();
        if (addsStages) {
            addLargeStages();
        }
        base.runForSeconds(15);
        int rowCount = fixture.readValues("cards").size();
        base.runForSeconds(20);

        int newRowCount = fixture.readValues("cards").size() - rowCount;
        KnownIssue.expectFailureIf(
                addsStages,
                "full-disk-backlog",
                "new rows of the existing stage",
                () -> assertThat(newRowCount)
                        .as("new rows of the existing stage")
                        .isPositive());
    }

    enum ReadBackCause {
        ADDED_STAGE,
        /** Its switch is deferred until the watermark has advanced. */
        ADDED_STAGE_AFTER_LOOKUP,
        SECOND_JOB
    }

    /** The processed input takes half of the disk, and each read-back pins all of it. */
    @ParameterizedTest
    @EnumSource(ReadBackCause.class)
    void pinOfAReadBackRefusesNoProducer(ReadBackCause cause) throws Exception {
        disk.setTotalBytes(DISK_BYTES);
        fixture.submitJob(createLiveJob(null, CARDS));
        appendEvents(100);
        fixture.startSending(() -> fixture.sendEvent(1, fixture.getTimeMs()));
        base.runForSeconds(20);
        assertThat(disk.getUsedBytes()).isBetween(DISK_BYTES * 2 / 5, DISK_BYTES * 2 / 3);
        if (cause == ReadBackCause.ADDED_STAGE_AFTER_LOOKUP) {
            fixture.requestLookup();
        }

        JobSpec.Window added = CountingFixture.createWindow("card", "added");
        if (cause == ReadBackCause.SECOND_JOB) {
            JobSpec job = CountingFixture.createJob("second", null, JobSpec.Mode.LIVE, JobSpec.Source.LATEST, added);
            // Its ids would fill the disk.
            fixture.submitJob(job.replaceStages(job.name(), null, job.windows()));
        } else if (cause == ReadBackCause.ADDED_STAGE_AFTER_LOOKUP) {
            // Only a stage that ends defers the switch.
            fixture.updateJob(createLiveJob(null, added));
        } else {
            fixture.updateJob(createLiveJob(null, CARDS, added));
        }

        for (int second = 0; second < 10; second++) {
            base.runForSeconds(1);
            JobStatus job = base.getJob(JOB);
            assertThat(job.timeliness().cause())
                    .as("cause after %d s", second + 1)
                    .doesNotContain("no disk space");
        }
        assertThat(base.getJob(JOB).committedWatermark()).isGreaterThan(fixture.getTimeMs() - 3_000);
        assertThat(fixture.readValues("added")).isNotEmpty();
    }

    /** The input's retention needs 0.6 MB, and 2.8 MB arrive until the start. The second job's read-back begins before its submission. */
    @ParameterizedTest(name = "fillsDisk={0}")
    @ValueSource(booleans = {false, true})
    void jobWithAFutureStartStopsNoOtherJob(boolean fillsDisk) throws Exception {
        disk.setTotalBytes(fillsDisk ? DISK_BYTES / 2 : DISK_BYTES * 2);
        shortenInputRetention();
        fixture.submitJob(createLiveJob(null, CARDS));
        fixture.startSending(() -> appendBatch(10));
        long startMs = fixture.getTimeMs() + 25_000;
        JobSpec second = CountingFixture.createJob(
                "second", null, JobSpec.Mode.LIVE, startMs, CountingFixture.createWindow("card", 60, "added"));
        fixture.submitJob(second.replaceStages(second.name(), null, second.windows()));
        base.runForSeconds(60);

        JobStatus job = base.getJob(JOB);
        KnownIssue.expectFailureIf(
                fillsDisk,
                "future-start-fills-disk",
                "no disk space for producers",
                () -> assertThat(job.committedWatermark())
                        .as("committedWatermark, with %s", job.timeliness())
                        .isGreaterThan(startMs));

        if (fillsDisk) {
            base.callAdmin(
                    (service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, second.name())));
            long endOffset = base.findEndOffset(TOPIC, 0);
            // The input that arrives during the remaining hold exceeds its share of this disk.
            KnownIssue.expectFailure("full-disk-backlog", "no disk space for producers", this::assertRecovery);
            assertThat(base.findEndOffset(TOPIC, 0)).isGreaterThan(endOffset + 1_000);
            assertThat(disk.getUsedBytes()).isLessThan(DISK_BYTES / 4);
        }
    }

    private void startJobOnASmallDisk() {
        fixture.submitJob(createLiveJob(null, CARDS));
        appendEvents(100);
        base.runForSeconds(3);
        disk.setTotalBytes(disk.getUsedBytes() * 5 / 2);
        fixture.startSending(() -> appendBatch(1));
    }

    private void addLargeStages() {
        fixture.updateJob(createLiveJob(
                null,
                CARDS,
                CountingFixture.createWindow("id", 3_600, "first"),
                CountingFixture.createWindow("id", 3_600, "second"),
                CountingFixture.createWindow("id", 3_600, "third")));
        base.runForSeconds(15);
    }

    /** The former retention applies until the watermark has passed the switch, but the full disk holds the watermark. */
    @Test
    void shorterRetentionFreesADiskThatIdsHaveFilled() throws Exception {
        fillDiskWithIds(() -> appendBatch(1));

        fixture.updateJob(createLiveJob(new JobSpec.Deduplicate("id", 5_000, null), CARDS));

        assertRecovery();
    }

    /** The larger backlog has 5 MB, which exceeds the disk. Its producer sends batches until the log has accepted that many records. */
    @ParameterizedTest(name = "backlogSize={0}")
    @ValueSource(ints = {100, 20_000})
    void shorterRetentionFreesTheDiskWhileAProducerSendsItsBacklog(int backlogSize) throws Exception {
        AtomicLong backlogEndOffset = new AtomicLong();
        fillDiskWithIds(() -> appendBatch(base.findEndOffset(TOPIC, 0) < backlogEndOffset.get() ? 20 : 1));
        backlogEndOffset.set(base.findEndOffset(TOPIC, 0) + backlogSize);
        long updateMs = fixture.getTimeMs();

        fixture.updateJob(createLiveJob(new JobSpec.Deduplicate("id", 5_000, null), CARDS));
        base.runForSeconds(150);

        JobStatus job = base.getJob(JOB);
        KnownIssue.expectFailureIf(
                backlogSize > 100,
                "full-disk-backlog",
                "no disk space for producers",
                () -> assertThat(job.committedWatermark())
                        .as("committedWatermark, with %s", job.timeliness())
                        .isGreaterThan(updateMs));
    }

    private void fillDiskWithIds(Runnable sender) {
        shortenInputRetention();
        fixture.submitJob(createLiveJob(new JobSpec.Deduplicate("id", 1_200_000, null), CARDS));
        disk.setTotalBytes(DISK_BYTES);
        appendEvents(300);
        fixture.startSending(sender);
        base.runForSeconds(5);
        assertThat(base.getJob(JOB).timeliness().cause()).contains("no disk space for producers");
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
