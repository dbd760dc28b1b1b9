package dev.gangway.operators.source;

import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.log.WatermarkHold;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BridgeProgressTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long OUTAGE_MS = 65_000;

    private final CollectingSink sink = new CollectingSink();
    private SourceOperator source;
    private PartitionReader reader;

    @ParameterizedTest
    @EnumSource(
            value = JobSpec.Mode.class,
            names = {"LIVE", "BRIDGED"})
    void outageHoldsTheWatermarkAcrossACheckpoint(JobSpec.Mode mode) {
        startReader(mode);
        readBatch(NOW, createRecord(null, NOW - 10));
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW + OUTAGE_MS);
        long heldWatermark = reader.getWatermark();
        assertThat(heldWatermark).isBetween(NOW - 10 - DISORDER_MS, NOW - DISORDER_MS);
        assertThat(reader.describeHold()).isEqualTo(new WatermarkHold("bridge", NOW - 10, null));

        PartitionState restored = PartitionState.restoreState(
                SourceJobs.createJob(null, mode, true).source(), reader.state.createCheckpoint(), heldWatermark);
        restored.watermark.advanceClock(NOW + 2 * OUTAGE_MS);
        assertThat(restored.watermark.getWatermark()).isEqualTo(heldWatermark);

        // Event times do not move the watermark while the batches state their progress.
        readBatch(NOW + OUTAGE_MS, createRecord(NOW + 60_000, NOW - 10));
        readBatch(
                NOW + OUTAGE_MS,
                createRecord(NOW + 1, null),
                createRecord(null, null),
                createRecord(null, Long.MAX_VALUE / 10));
        assertThat(sink.getClasses()).containsExactly("on_time", "on_time", "malformed");
        assertThat(reader.getWatermark()).isEqualTo(NOW + OUTAGE_MS - DISORDER_MS);
    }

    @Test
    void liveJobFollowsTheClockAgainAfterABatchWithoutProgress() {
        startReader(JobSpec.Mode.LIVE);
        readBatch(NOW, createRecord(null, NOW));
        readBatch(NOW + 1, createRecord(NOW, null));
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW + OUTAGE_MS);
        assertThat(reader.getWatermark()).isEqualTo(NOW + OUTAGE_MS - DISORDER_MS);
    }

    @Test
    void idlePartitionFollowsTheClockAfterTheProducersHaveMoved() throws Exception {
        startReader(JobSpec.Mode.LIVE);
        readBatch(NOW, createRecord(null, NOW));
        PartitionReader idleReader = reader;
        reader = source.startReader(1, 0, 0);
        readBatch(NOW, createRecord(null, NOW));
        readBatch(NOW + 1, createRecord(NOW, null));
        idleReader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW + OUTAGE_MS);

        KnownIssue.expectFailure(
                "K36",
                "idle watermark",
                () -> assertThat(idleReader.getWatermark()).as("idle watermark").isGreaterThan(NOW));
    }

    @Test
    void idlePartitionOfAStockBridgeHoldsItsWatermark() {
        startReader(JobSpec.Mode.BRIDGED);
        readBatch(NOW, createRecord(NOW, null));
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW + OUTAGE_MS);

        assertThat(reader.getWatermark()).isLessThanOrEqualTo(NOW);
    }

    @Test
    void bridgedJobFollowsTheEventTimesOfAStockBridge() {
        startReader(JobSpec.Mode.BRIDGED);
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW);
        assertThat(reader.getWatermark()).isEqualTo(Watermarks.MIN);
        readBatch(NOW, createRecord(NOW - 3_600_000, null), createRecord(NOW + 3_600_000, null));
        readBatch(NOW + OUTAGE_MS, createRecord(NOW, null));
        readBatch(NOW + OUTAGE_MS, createRecord(NOW - DISORDER_MS, null), createRecord(NOW - DISORDER_MS - 1, null));
        assertThat(sink.getClasses()).containsExactly("on_time", "future", "on_time", "on_time", "late");
        assertThat(reader.getWatermark()).isEqualTo(NOW - DISORDER_MS);
    }

    private void startReader(JobSpec.Mode mode) {
        source = new SourceOperator(SourceJobs.createJob(null, mode, true), sink);
        reader = source.startReader(0, 0, 0);
    }

    private void readBatch(long appendTimeMs, SimpleRecord... records) {
        ByteBuf batch = Unpooled.copiedBuffer(
                MemoryRecords.withRecords(Compression.NONE, records).buffer());
        InputBatches.addFlags(batch, RecordBatches.FAULT_REPORTS_FLAG);
        reader.readBatches(
                InputBatches.stampBatch(batch, reader.getNextOffset(), appendTimeMs), List.of(), appendTimeMs);
    }

    private static SimpleRecord createRecord(Long eventTimeMs, Long progressMs) {
        List<Header> headers = new ArrayList<>(List.of(new RecordHeader("other", null)));
        if (progressMs != null) {
            headers.add(
                    new RecordHeader(ProgressHeader.NAME, progressMs.toString().getBytes(US_ASCII)));
        }
        byte[] value = eventTimeMs == null ? null : InputBatches.encodeEvent(1, eventTimeMs);
        return new SimpleRecord(0, null, value, headers.toArray(Header[]::new));
    }
}
