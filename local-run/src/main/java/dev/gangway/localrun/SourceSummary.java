package dev.gangway.localrun;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.EpochTimes;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the source has observed in consecutive rows, for warnings and errors about the file as a whole. */
final class SourceSummary {
    /** As seconds, these times span the years 2001 to 2286; as milliseconds, they lie in early 1970. */
    private static final long MIN_SECONDS = 1_000_000_000L;

    private static final long NO_LINE = Long.MAX_VALUE;

    private long eventCount;
    private long compactDateCount;
    private long firstCompactDateLine = NO_LINE;
    private boolean hasCompactSeconds;
    private long firstSecondsLine = NO_LINE;
    private long exceptionCount;
    private @Nullable InputFileException firstException;

    /** Null until some rows have been reported. */
    private @Nullable List<String> absentFields;

    void observeEvent(long line, long timeMs) {
        eventCount++;
        if (EpochTimes.isCompactDate(timeMs)) {
            compactDateCount++;
            firstCompactDateLine = Math.min(firstCompactDateLine, line);
            hasCompactSeconds |= timeMs >= EpochTimes.MIN_COMPACT_SECONDS;
        }
        if (timeMs >= MIN_SECONDS && timeMs <= EpochTimes.MAX_SECONDS) {
            firstSecondsLine = Math.min(firstSecondsLine, line);
        }
    }

    void observeException(long line, ByteWriter row) {
        if (exceptionCount++ == 0) {
            firstException = InputFileException.createForLine(
                    line,
                    RowFormats.parseJsonRow(row.toByteArray()).path("detail").asText());
        }
    }

    void addLaterRows(SourceSummary later) {
        eventCount += later.eventCount;
        compactDateCount += later.compactDateCount;
        firstCompactDateLine = Math.min(firstCompactDateLine, later.firstCompactDateLine);
        hasCompactSeconds |= later.hasCompactSeconds;
        firstSecondsLine = Math.min(firstSecondsLine, later.firstSecondsLine);
        exceptionCount += later.exceptionCount;
        firstException = firstException == null ? later.firstException : firstException;
    }

    /** {@code fields} have no value in some of the rows. Those that every call names have none in any row. */
    void retainAbsentFields(List<String> fields) {
        absentFields = absentFields == null
                ? fields
                : absentFields.stream().filter(fields::contains).toList();
    }

    /** Throws for the first row that was invalid, if there was one. */
    void requireValidRows() {
        if (firstException != null) {
            throw firstException;
        }
    }

    /** Throws {@link InputFileException} if all rows are invalid, or if the times are dates without separators, which have no offset. */
    void requireUsableFile(JobSpec job) {
        if (eventCount == 0) {
            requireValidRows();
        }
        if (hasCompactSeconds || (compactDateCount > 0 && compactDateCount == eventCount)) {
            throw InputFileException.createForLine(
                    firstCompactDateLine,
                    "field " + job.source().eventTimeField()
                            + ": the number looks like a date such as yyyyMMddHHmmss; expected epoch milliseconds or ISO 8601 with an offset, such as 2024-01-31T23:59:00Z");
        }
    }

    List<String> listWarnings(JobSpec job) {
        List<String> warnings = new ArrayList<>();
        if (exceptionCount + eventCount == 0) {
            warnings.add("the file has no data rows");
        }
        if (firstException != null) {
            warnings.add(firstException.getMessage() + " (" + exceptionCount + " of " + (exceptionCount + eventCount)
                    + " rows were not counted; see the rows of " + job.exceptionsTopic() + ")");
        }
        if (eventCount > 0 && absentFields != null) {
            absentFields.forEach(
                    field -> warnings.add("no row has a value in field " + field + ", which the job reads"));
        }
        if (firstSecondsLine != NO_LINE) {
            warnings.add("line " + firstSecondsLine + ": " + job.source().eventTimeField()
                    + " lies in 1970 and looks like seconds; the unit must be epoch milliseconds");
        }
        return warnings;
    }
}
