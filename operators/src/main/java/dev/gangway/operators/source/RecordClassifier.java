package dev.gangway.operators.source;

import dev.gangway.operators.StepCounts;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.decoder.EventDecoders;
import dev.gangway.operators.format.decoder.WriterSchemas;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.encoder.ExceptionRows.Reason;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import org.jspecify.annotations.Nullable;

/**
 * Gives each record the first class that applies (malformed, future, expired, late, on time), and counts and emits
 * those that the filter admits.
 */
final class RecordClassifier {
    /** A larger value, which only a compressed batch can hold, would not fit an output batch. */
    static final int MAX_VALUE_BYTES = 1 << 20;

    /** About the size of a late record's exception row. */
    private static final int LATE_ROW_BYTES = 256;

    private final EventDecoders decoders;
    private final RecordFilter filter;
    private final EventSink sink;
    private final TimeDetails timeDetails;
    private final ExceptionRows exceptionRows;
    private final boolean usesAppendTime;
    private final long maxClockSkewMs;
    private final JobSpec.@Nullable Deduplicate deduplicate;
    private final UpdatedDuration expiry;
    private final StepCounts counts = new StepCounts();

    /** Of the current run. */
    private EventDecoder decoder;

    private long watermark;
    private long appendTimeMs;

    RecordClassifier(JobSpec job, RecordFilter filter, EventSink sink, @Nullable WriterSchemas schemas) {
        this.filter = filter;
        this.sink = sink;
        exceptionRows = new ExceptionRows(job);
        decoders = new EventDecoders(job, schemas);
        decoder = decoders.getDecoder(0, false);
        timeDetails = new TimeDetails(job);
        usesAppendTime = job.source().eventTimeField() == null;
        maxClockSkewMs = job.source().maxClockSkewMs();
        deduplicate = job.deduplicate();
        // A class must not depend on the window stages, so the limit is the largest size that any stage can have.
        expiry = job.buildRetention();
    }

    /** Begins consecutive records that have the watermark and the append time of the one at {@code offset}. */
    @SuppressWarnings("ReferenceEquality")
    void startRun(PartitionState state, long offset, long runAppendTimeMs) {
        watermark = state.findWatermark(offset);
        appendTimeMs = runAppendTimeMs;
        EventDecoder selected = decoders.selectDecoder(watermark, appendTimeMs);
        // Avoids the write barrier, as in ByteReader.wrapArray.
        if (selected != decoder) {
            decoder = selected;
        }
    }

    /** Classifies a record of the run, and adds its event time to {@code batch}. {@code length} is -1 for a null value. */
    void classifyValue(PartitionState state, long offset, byte[] array, int start, int length, BatchSummary batch) {
        DecodedEvent event = decodeValue(state, offset, array, start, length);
        if (event == null) {
            return;
        }
        // The event time may be any long, so it takes part in no arithmetic before these comparisons.
        long eventTimeMs = event.getEventTimeMs();
        if (eventTimeMs > appendTimeMs + maxClockSkewMs) {
            String detail = timeDetails.describeFuture(eventTimeMs, appendTimeMs);
            reportException(state, offset, Reason.FUTURE, decoder.getReadableId(), detail);
            return;
        }
        // A future record is left out, or it would end the hold on the backlog behind it.
        batch.addEventTime(eventTimeMs, watermark);
        boolean late = eventTimeMs < watermark;
        if (late && eventTimeMs < expiry.subtractFrom(watermark)) {
            String detail = timeDetails.describeExpired(eventTimeMs, watermark);
            reportException(state, offset, Reason.EXPIRED, decoder.getReadableId(), detail);
            return;
        }
        long effectiveTime = late ? watermark : eventTimeMs;
        long sequence = CanonicalPosition.encodeSequence(late, state.partition, offset);
        if (filter.admitRecord(effectiveTime, sequence, late ? length + LATE_ROW_BYTES : length)) {
            counts.countRecord(StepCounts.Kind.VALID, effectiveTime);
            if (late && deduplicate == null) {
                counts.countRecord(StepCounts.Kind.LATE, effectiveTime);
            }
            event.setWatermark(watermark);
            event.setAppendTimeMs(appendTimeMs);
            event.setValue(array, start, length);
            sink.onEvent(event, effectiveTime, late, state.partition, offset);
        }
        state.maxEventTimeMs = Math.max(state.maxEventTimeMs, eventTimeMs);
    }

    /** Reports a malformed value, and returns null for it. */
    private @Nullable DecodedEvent decodeValue(PartitionState state, long offset, byte[] array, int start, int length) {
        if (length <= 0 || length > MAX_VALUE_BYTES) {
            reportMalformed(state, offset, describeInvalidLength(length));
            return null;
        }
        DecodedEvent event;
        try {
            event = decoder.decodeValue(array, start, length);
        } catch (MalformedDataException e) {
            reportException(state, offset, Reason.MALFORMED, decoder.getReadableId(), e.getDetail());
            return null;
        }
        if (deduplicate != null && event.getId().isEmpty()) {
            String detail = "field " + deduplicate.keyField() + ": value is empty";
            reportException(state, offset, Reason.MALFORMED, event.getId(), detail);
            return null;
        }
        if (usesAppendTime) {
            event.setEventTimeMs(appendTimeMs);
        }
        return event;
    }

    private static String describeInvalidLength(int length) {
        if (length <= 0) {
            return length < 0 ? "value is null" : "value is empty";
        }
        return "value has " + length + " bytes; the limit is " + MAX_VALUE_BYTES;
    }

    /** Reports a record that has no value to decode. */
    void reportMalformed(PartitionState state, long offset, String detail) {
        reportException(state, offset, Reason.MALFORMED, null, detail);
    }

    private void reportException(PartitionState state, long offset, Reason reason, @Nullable Key id, String detail) {
        if (state.isReported(offset)) {
            return;
        }
        long time = state.findWatermark(offset);
        Key reportedId = exceptionRows.selectId(id, time);
        ByteWriter row = exceptionRows.encodeRow(reason, reportedId, time, state.partition, offset, detail);
        if (filter.admitRecord(
                time, CanonicalPosition.encodeSequence(false, state.partition, offset), row.getLength())) {
            counts.countRecord(StepCounts.Kind.valueOf(reason.name()), time);
            sink.onException(reportedId, time, state.partition, offset, row);
        }
    }

    StepCounts getCounts() {
        return counts;
    }
}
