package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job with a memory limit of 1 MiB reads 4 MB of records. They are late at an age of 1,000 ms, and at 100 ms only share their event time. */
class HeldRecordsTest {
    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @ParameterizedTest
    @CsvSource({"1,100", "1000,1000"})
    void lateRecordsFitWhileTheWatermarkAdvances(int idCount, long ageMs) {
        assertLateRecordsFit(5, idCount, ageMs);
    }

    @ParameterizedTest
    @CsvSource({"1,100", "1000,1000"})
    void lateRecordsOfOneHoldFit(int idCount, long ageMs) {
        assertLateRecordsFit(0, idCount, ageMs);
    }

    /** The exception rows exceed the memory limit, and the window stage shares their shuffle round. */
    @Test
    void lateRecordsOfOneHoldFitWithoutDeduplication() {
        base.cluster.setMemoryLimit(1 << 20);
        base.runForSeconds(3);
        JobSpec spec = CountingFixture.createJob(
                "job",
                null,
                JobSpec.Mode.BRIDGED,
                JobSpec.Source.EARLIEST,
                CountingFixture.createWindow("id", "counts"));
        fixture.submitJob(new JobSpec("job", 2, 1, 4, spec.source(), null, spec.windows(), "job-exceptions"));
        long startMs = fixture.getTimeMs();
        sendLateRecords(0, 0, startMs);
        for (int index = 0; index < 80; index++) {
            byte[] value = "{\"id\":%d,\"time\":%d}"
                    .formatted(1 + index % 8, startMs - 1_000)
                    .getBytes(US_ASCII);
            fixture.appendValue(index % 2, Collections.nCopies(100, value).toArray(byte[][]::new));
            base.simulator.runFor(Duration.ofMillis(5));
        }
        base.runForSeconds(2);
        sendLateRecords(0, 0, fixture.getTimeMs());
        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.committedWatermark() > startMs + 1_000);

        assertThat(base.getJob("job").reason()).isEmpty();
        assertThat(Set.copyOf(fixture.readRows("job-exceptions"))).hasSize(8_000);
        assertThat(fixture.readRows("counts"))
                .filteredOn(row -> row.endsWith(":1000}"))
                .hasSize(8);
    }

    private void assertLateRecordsFit(long progressStepMs, int idCount, long ageMs) {
        base.cluster.setMemoryLimit(1 << 20);
        base.runForSeconds(3);
        fixture.submitJob(CountingFixture.createJob("job", null, JobSpec.Mode.BRIDGED, JobSpec.Source.EARLIEST));
        long startMs = fixture.getTimeMs();
        for (int index = 0; index < 1_000; index++) {
            sendLateRecords(index % idCount, ageMs, startMs + index * progressStepMs);
            base.simulator.runFor(Duration.ofMillis(5));
        }
        long endMs = fixture.getTimeMs();
        base.runForSeconds(1);
        sendLateRecords(0, ageMs, fixture.getTimeMs());

        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.committedWatermark() > endMs);
        assertThat(base.getJob("job").reason()).isEmpty();
        assertThat(base.getJob("job").restartCount()).isZero();
        assertThat(fixture.readRows("job-unique"))
                .hasSizeGreaterThanOrEqualTo(idCount)
                .doesNotHaveDuplicates();
    }

    private void sendLateRecords(int id, long ageMs, long progressMs) {
        byte[] value = "{\"id\":%d,\"time\":%d,\"padding\":\"%s\"}"
                .formatted(id, progressMs - ageMs, "x".repeat(2_000))
                .getBytes(US_ASCII);
        Header header =
                new RecordHeader(ProgressHeader.NAME, Long.toString(progressMs).getBytes(US_ASCII));
        for (int partition = 0; partition < 2; partition++) {
            fixture.appendRecords(partition, new SimpleRecord(0, null, value, new Header[] {header}));
        }
    }
}
