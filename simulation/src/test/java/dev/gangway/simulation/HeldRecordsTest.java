package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A job with a memory limit of 1 MiB reads 4 MB of late copies of one id. */
class HeldRecordsTest {
    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @Test
    void lateRecordsFitWhileTheWatermarkAdvances() {
        assertLateRecordsFit(5);
    }

    @Test
    void lateRecordsOfOneHoldFit() throws Exception {
        KnownIssue.expectFailure("K28", "memory limit", () -> assertLateRecordsFit(0));
    }

    private void assertLateRecordsFit(long progressStepMs) {
        base.cluster.setMemoryLimit(1 << 20);
        base.runForSeconds(3);
        fixture.submitJob(CountingFixture.createJob("job", null, JobSpec.Mode.BRIDGED, JobSpec.Source.EARLIEST));
        long startMs = fixture.getTimeMs();
        for (int index = 0; index < 1_000; index++) {
            sendLateRecords(startMs + index * progressStepMs);
            base.simulator.runFor(Duration.ofMillis(5));
        }
        long endMs = fixture.getTimeMs();
        base.runForSeconds(1);
        sendLateRecords(fixture.getTimeMs());

        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.committedWatermark() > endMs);
        assertThat(base.getJob("job").reason()).isEmpty();
    }

    private void sendLateRecords(long progressMs) {
        byte[] value = "{\"id\":1,\"time\":%d,\"padding\":\"%s\"}"
                .formatted(progressMs - 100, "x".repeat(2_000))
                .getBytes(US_ASCII);
        Header header =
                new RecordHeader(ProgressHeader.NAME, Long.toString(progressMs).getBytes(US_ASCII));
        for (int partition = 0; partition < 2; partition++) {
            fixture.appendRecords(partition, new SimpleRecord(0, null, value, new Header[] {header}));
        }
    }
}
