package dev.gangway.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.cli.topic.ValueCodec;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of a file through the source operator, with the line as offset. Each row gets a backfill reader of
 * its own, whose watermark has not started, so no row is late in any order.
 */
final class LocalSource implements RowSink, EventSink {
    /** The end of the year 9999. Results do not depend on today's date, and a time in microseconds is still future. */
    private static final long LATEST_APPEND_TIME_MS = 253_402_300_799_999L;

    /** As seconds, these times span the years 2001 to 2286; as milliseconds, they lie in early 1970. */
    private static final long MIN_SECONDS = 1_000_000_000L;

    private static final long MAX_SECONDS = 9_999_999_999L;

    /** yyyyMMdd, yyyyMMddHHmm or yyyyMMddHHmmss. */
    private static final Pattern COMPACT_DATE =
            Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-3])([0-5]\\d){1,2})?");

    /** As milliseconds, the last of those formats lies after the year 2500. The others may be real times before 1977. */
    private static final long MIN_COMPACT_SECONDS = 19_000_000_000_000L;

    private final JobSpec job;
    private final long appendTimeMs;
    private final EventSink downstream;
    private final SourceOperator source;
    private final ValueCodec codec;
    private final ExceptionRows exceptionRows;
    private final RecordBatchWriter batchWriter = new RecordBatchWriter();
    private long eventCount;
    private long compactDateCount;
    private long firstCompactDateLine;
    private boolean hasCompactSeconds;
    private long exceptionCount;
    private String firstException = "";
    private long firstSecondsLine;

    LocalSource(JobSpec job, EventSink downstream) {
        this.job = job;
        // Without an event time field, the file counts as appended at once, now.
        appendTimeMs = job.source().eventTimeField() == null ? System.currentTimeMillis() : LATEST_APPEND_TIME_MS;
        this.downstream = downstream;
        exceptionRows = new ExceptionRows(job.source().describeEventTime());
        source = new SourceOperator(job, this);
        codec = new ValueCodec(
                new TopicSchema(job.source().format(), job.source().schema()));
    }

    @Override
    public void acceptRow(long line, String json) throws IOException {
        byte[] value;
        try {
            value = job.source().format() == JobSpec.Format.JSON ? json.getBytes(UTF_8) : codec.encodeValue(json);
        } catch (IllegalArgumentException error) {
            rejectRow(line, String.valueOf(error.getMessage()));
            return;
        }
        batchWriter.start(
                (partition, batch, offset, length) -> readBatch(line, Unpooled.wrappedBuffer(batch, offset, length)),
                0,
                appendTimeMs);
        batchWriter.appendRow(null, value, 0, value.length);
        batchWriter.finishBatch();
    }

    private void readBatch(long line, ByteBuf batch) {
        batch.setLong(RecordBatches.BASE_OFFSET_OFFSET, line);
        source.startReader(0, line, line + 1).readBatches(batch, List.of(), appendTimeMs);
    }

    private void rejectRow(long line, String detail) {
        ByteWriter row = exceptionRows.encodeRow(ExceptionRows.Reason.MALFORMED, null, Watermarks.MIN, 0, line, detail);
        onException(null, Watermarks.MIN, 0, line, row);
    }

    @Override
    public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
        eventCount++;
        if (isCompactDate(effectiveTime)) {
            compactDateCount++;
            firstCompactDateLine = firstCompactDateLine == 0 ? offset : firstCompactDateLine;
            hasCompactSeconds |= effectiveTime >= MIN_COMPACT_SECONDS;
        }
        if (firstSecondsLine == 0 && effectiveTime >= MIN_SECONDS && effectiveTime <= MAX_SECONDS) {
            firstSecondsLine = offset;
        }

        downstream.onEvent(event, effectiveTime, late, partition, offset);
    }

    @Override
    public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
        if (exceptionCount++ == 0) {
            firstException = "line " + offset + ": "
                    + RowPrinter.parseJsonRow(row.toByteArray()).path("detail").asText();
        }
        downstream.onException(id, effectiveTime, partition, offset, row);
    }

    @Override
    public void requireValidRows() {
        if (exceptionCount > 0) {
            throw new InputFileException(firstException);
        }
    }

    private static boolean isCompactDate(long timeMs) {
        return COMPACT_DATE.matcher(Long.toString(timeMs)).matches();
    }

    /** Throws {@link InputFileException} if the times are dates without separators, which have no offset. */
    void requireEpochTimes() {
        if (hasCompactSeconds || (compactDateCount > 0 && compactDateCount == eventCount)) {
            throw new InputFileException(
                    "line " + firstCompactDateLine + ": field " + job.source().eventTimeField()
                            + ": the number looks like a date such as yyyyMMddHHmmss; expected epoch milliseconds or ISO 8601 with an offset, such as 2024-01-31T23:59:00Z");
        }
    }

    boolean hasEvents() {
        return eventCount > 0;
    }

    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (exceptionCount + eventCount == 0) {
            warnings.add("the file has no data rows");
        }
        if (exceptionCount > 0) {
            warnings.add(firstException + " (" + exceptionCount + " of " + (exceptionCount + eventCount)
                    + " rows were not counted; see the rows of " + job.exceptionsTopic() + ")");
        }

        if (firstSecondsLine != 0) {
            warnings.add("line " + firstSecondsLine + ": " + job.source().eventTimeField()
                    + " lies in 1970 and looks like seconds; the unit must be epoch milliseconds");
        }
        return warnings;
    }
}
