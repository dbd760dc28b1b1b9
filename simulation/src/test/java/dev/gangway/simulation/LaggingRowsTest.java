package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulation.scenario.Experiments;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One key group of a live job computes its rows far slower than its input arrives, so the job's changelogs grow. */
class LaggingRowsTest {
    private static final int STAGE_COUNT = 3;
    private static final int KEY_COUNT = 20;
    private static final long DISK_BYTES = 8 << 20;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final SimulatedDisk disk = base.getLogNode(0).getDisk();
    private int acceptedCount;
    private int refusedCount;

    @BeforeEach
    void submitJob() {
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(1, 0, 60));
        base.runForSeconds(3);
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setFailoverTimeoutMs(5_000)
                .buildSource();
        List<JobSpec.Window> windows = IntStream.rangeClosed(1, STAGE_COUNT)
                .mapToObj(stageId -> new JobSpec.Window(
                        stageId,
                        stageId == 1 ? "group" : "key",
                        List.of(1_000L),
                        List.of("count_1s"),
                        stageId == 1 ? 10 : 1_000,
                        JobSpec.Emit.EVERY_WINDOW,
                        "counts-" + stageId))
                .toList();
        fixture.submitJob(
                new JobSpec("job", 1, 1, 1, source, null, windows, "job-exceptions").replaceCorrections(null));
    }

    @Test
    void producersAreRefusedWhileHalfOfTheDiskIsFreeAndTheJobKeepsCommitting() {
        disk.setTotalBytes(DISK_BYTES);
        fixture.startSending(this::sendBatch);
        for (int seconds = 0; seconds < 30; seconds += 2) {
            long epoch = base.getJob("job").committedEpoch();
            base.runForSeconds(2);
            assertThat(base.getJob("job").committedEpoch()).isGreaterThan(epoch);
            assertThat(disk.getUsedBytes()).isLessThan(DISK_BYTES / 2);
        }
        assertThat(refusedCount).isPositive();

        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(15);
        int earlierCount = acceptedCount;
        base.runForSeconds(1);
        assertThat(acceptedCount).isGreaterThan(earlierCount);
        assertEveryEventIsCounted();
    }

    /** Another program fills the disk, and frees no space afterwards. */
    @Test
    void rowsContinueOnAFullDiskAndReleaseTheChangelog() {
        fixture.startSending(this::sendBatch);
        base.runForSeconds(25);
        disk.setTotalBytes((long) (disk.getUsedBytes() / 0.91));
        base.runForSeconds(1);
        JobStatus fullStatus = base.getJob("job");
        assertThat(fullStatus.timeliness().cause()).contains("no disk space");

        int earlierCount = acceptedCount;
        for (int seconds = 0; acceptedCount == earlierCount; seconds += 2) {
            assertThat(seconds).isLessThan(120);
            long watermark = base.getJob("job").committedWatermark();
            base.runForSeconds(2);
            assertThat(base.getJob("job").committedWatermark()).isGreaterThan(watermark);
        }
        assertThat(base.getJob("job").restartCount()).isZero();

        base.cluster.removeSlowKeyGroup();
        assertEveryEventIsCounted();
    }

    private void sendBatch() {
        SimpleRecord[] records = IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> new SimpleRecord(
                        0, "{\"group\":1,\"key\":\"k%0100d\"}".formatted(key).getBytes(US_ASCII)))
                .toArray(SimpleRecord[]::new);
        var batch = new PartitionService.ProducedBatch(
                0,
                Unpooled.wrappedBuffer(
                        MemoryRecords.withRecords(Compression.gzip().build(), records)
                                .buffer()),
                result -> {
                    if (result.status() == PartitionService.Status.OK) {
                        acceptedCount += KEY_COUNT;
                    } else {
                        refusedCount++;
                    }
                });
        int topicId = base.cluster.getTopic(RecoveryFixture.TOPIC).id();
        var log = base.cluster.getLogEndpoint("log-0");
        log.loop().executeTask(() -> log.service().appendBatches(1, topicId, List.of(batch)));
    }

    private void assertEveryEventIsCounted() {
        fixture.stopSending("job");
        base.runForSeconds(2);
        for (int stageId = 1; stageId <= STAGE_COUNT; stageId++) {
            assertThat(fixture.readRows("counts-" + stageId).stream()
                            .mapToInt(row -> Integer.parseInt(row.replaceAll(".*\"count_1s\":|}", "")))
                            .sum())
                    .isEqualTo(acceptedCount * (stageId == 1 ? 100 : 1));
        }
    }
}
