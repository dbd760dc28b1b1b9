package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the JSON values of the exceptions topic. An overloaded producer makes every event late, so a late row is
 * short and needs no allocation. Reusable: each call overwrites the row that the previous one returned.
 */
public final class ExceptionRows {
    private static final Map<Reason, byte[]> FIELDS_BY_REASON =
            Stream.of(Reason.values()).collect(Collectors.toMap(reason -> reason, ExceptionRows::encodeReasonField));
    private static final byte[] PARTITION_PREFIX = JsonText.encodeFieldPrefix(',', "partition");
    private static final byte[] OFFSET_PREFIX = JsonText.encodeFieldPrefix(',', "offset");
    private static final byte[] WATERMARK_PREFIX = JsonText.encodeFieldPrefix(',', "watermark");
    private static final byte[] ID_PREFIX = JsonText.encodeFieldPrefix(',', "event_id");
    private static final byte[] DETAIL_PREFIX = JsonText.encodeFieldPrefix(',', "detail");
    private static final byte[] NULL = "null".getBytes(US_ASCII);
    private static final byte[] LATE_DETAIL_SUFFIX = JsonText.escapeText(" ms late");
    private static final byte[] UNCORRECTED_DETAIL_SUFFIX =
            JsonText.escapeText(" ms late; not corrected, because it is later than corrections.max_lateness");

    public enum Reason {
        MALFORMED,
        FUTURE,
        EXPIRED,
        LATE,
        MISSING_KEY,
        INVALID_VALUE
    }

    private final ByteWriter row = new ByteWriter(256);
    private final byte[] lateDetailPrefix;
    /** Null for a job that has never had a window, which has no row to correct. */
    private final @Nullable UpdatedDuration correctedLateness;

    private final long idHiddenFromMs;
    private long maxLatenessMs;

    /** The records of a faulty producer mostly have one detail. */
    private String lastDetail = "";

    private byte[] escapedDetail = new byte[0];

    public ExceptionRows(JobSpec job) {
        lateDetailPrefix = JsonText.escapeText(job.source().describeEventTime() + " is ");
        correctedLateness = job.corrections() == null && job.windows().isEmpty() ? null : job.buildMaxLateness();
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        boolean isWindowKey = deduplicate != null
                && job.windows().stream()
                        .anyMatch(window -> deduplicate.listKeyFields().stream().anyMatch(window::usesKeyField)
                                && job.findStageEnd(window.stageId()) == null);
        idHiddenFromMs = isWindowKey ? job.source().decoding().rules().currentFromMs() : Long.MAX_VALUE;
    }

    /** The id that a row at {@code effectiveTime} reports: null if it is a window key, which may be a card number. */
    public @Nullable Key selectId(@Nullable Key id, long effectiveTime) {
        return effectiveTime < idHiddenFromMs ? id : null;
    }

    /** The row of a late event, whose effective time is {@code watermark}. */
    public ByteWriter encodeLateRow(@Nullable Key id, long eventTimeMs, long watermark, int partition, long offset) {
        beginRow(Reason.LATE, id, watermark, partition, offset);
        row.writeBytes(lateDetailPrefix);
        row.writeDecimal(watermark - eventTimeMs);
        maxLatenessMs = Math.max(maxLatenessMs, watermark - eventTimeMs);
        boolean isUncorrected = correctedLateness != null && eventTimeMs < correctedLateness.subtractFrom(watermark);
        return endRow(isUncorrected ? UNCORRECTED_DETAIL_SUFFIX : LATE_DETAIL_SUFFIX);
    }

    /** The largest distance behind the watermark that {@link #encodeLateRow} has reported, or 0. */
    public long getMaxLatenessMs() {
        return maxLatenessMs;
    }

    /** {@code detail} must not contain a window key or any other input text. */
    public ByteWriter encodeRow(
            Reason reason, @Nullable Key id, long watermark, int partition, long offset, String detail) {
        beginRow(reason, id, watermark, partition, offset);
        if (!detail.equals(lastDetail)) {
            lastDetail = detail;
            escapedDetail = JsonText.escapeText(detail);
        }
        return endRow(escapedDetail);
    }

    private static byte[] encodeReasonField(Reason reason) {
        return ("{\"reason\":\"" + reason.name().toLowerCase(Locale.ROOT) + '"').getBytes(US_ASCII);
    }

    /** Writes everything up to the opening quote of the detail. */
    private void beginRow(Reason reason, @Nullable Key id, long watermark, int partition, long offset) {
        row.clear();
        row.writeBytes(Objects.requireNonNull(FIELDS_BY_REASON.get(reason)));
        row.writeBytes(PARTITION_PREFIX);
        row.writeDecimal(partition);
        row.writeBytes(OFFSET_PREFIX);
        row.writeDecimal(offset);
        row.writeBytes(WATERMARK_PREFIX);
        row.writeDecimal(Watermarks.toReported(watermark));
        row.writeBytes(ID_PREFIX);
        if (id == null) {
            row.writeBytes(NULL);
        } else {
            JsonText.writeString(id, row);
        }
        row.writeBytes(DETAIL_PREFIX);
        row.writeByte('"');
    }

    private ByteWriter endRow(byte[] detailSuffix) {
        row.writeBytes(detailSuffix);
        row.writeByte('"');
        row.writeByte('}');
        return row;
    }
}
