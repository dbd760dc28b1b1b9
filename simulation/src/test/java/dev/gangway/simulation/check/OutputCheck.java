package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.simulation.client.AvroVersions;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowRange;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.LookupAnswer;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the complete output of one job against its input. */
public final class OutputCheck {
    private final JobRun run;
    private final JobSpec spec;
    private final Job job;
    private final History history;

    public OutputCheck(JobSpec spec, History history) {
        this(JobRun.createUnchanged(spec), history);
    }

    public OutputCheck(JobRun run, History history) {
        this.run = run;
        this.history = history;
        spec = run.file();
        job = run.convertJob();
    }

    public void checkOutput(JobStatus status, VisibilityCheck visibility) {
        checkOutput(status, visibility, null);
    }

    /** {@code gapEndMs} is null unless a stage was removed, and its input may have been deleted by then. */
    public void checkOutput(JobStatus status, VisibilityCheck visibility, @Nullable Long gapEndMs) {
        checkRecount();
        if (run.submitted().source().mode() != JobSpec.Mode.BACKFILL) {
            checkOnTimeRecords();
        }
        visibility.checkTopic(
                history,
                job.exceptionsTopic(),
                row -> 1
                        + (namesFields(row)
                                ? row.timestampMs()
                                : RowTimes.parseException(row).path("watermark").asLong()));
        for (Job.Window window : job.windows()) {
            RecordDecoder decoder = job.createTimeDecoder(window.outputTopic());
            visibility.checkTopic(history, window.outputTopic(), row -> RowTimes.readTime(decoder, row));
        }
        if (status.stages().stream()
                .anyMatch(stage -> JobShapes.getAddedTopic(spec).equals(stage.outputTopic()))) {
            checkAddedWindow(
                    gapEndMs != null ? gapEndMs : visibility.getStageStartMs(JobShapes.getAddedTopic(spec)),
                    visibility.getAnnouncedFirstRowMs(JobShapes.getAddedTopic(spec)),
                    gapEndMs != null);
        } else if (!job.windows().isEmpty()) {
            checkAddedWindow(Long.MAX_VALUE, Long.MIN_VALUE, true);
        }
        if (job.corrections() != null) {
            // An added stage may write rounds that the others have committed.
            visibility.checkDueRows(
                    history,
                    job.corrections().outputTopic(),
                    row -> job.findWindow(RowTimes.parseException(row)
                                            .path("topic")
                                            .asText())
                                    == null
                            ? Long.MAX_VALUE
                            : row.timestampMs());
        }
        job.listRowTopics().forEach(topic -> checkTimestamps(topic, visibility));
    }

    /** Each definition of a stage has its part of the topic. */
    public void checkRecount() {
        checkRecount(job);
    }

    /** Compares the rows of {@code topic} after {@code rowsAfterMs}, and all rows of the other topics. */
    public void checkRecountAfter(String topic, long rowsAfterMs) {
        checkRecount(job.replaceWindows(job.windows().stream()
                .map(window -> window.outputTopic().equals(topic)
                        ? window.replaceRange(new RowRange(rowsAfterMs, Long.MAX_VALUE))
                        : window)
                .toList()));
    }

    private LogRecord markProgress(LogRecord record) {
        return run.bridged() && record.value() == null
                ? new LogRecord(
                        record.topic(), record.partition(), record.offset(), record.timestampMs(), null, null, true)
                : record;
    }

    private void checkRecount(Job definition) {
        List<LogRecord> records = Stream.concat(
                        Stream.of(job.source().topic(), job.exceptionsTopic()), job.listResultTopics().stream())
                .flatMap(topic -> removeMissingKeyRows(history.listRecords(topic)).stream())
                .map(this::markProgress)
                .toList();
        RecountResult result = Recount.checkRecords(definition, records, listLookupAnswers());
        require(
                result.isExact(),
                "the rows or lookups of job=%s differ from the recount: %s",
                spec.name(),
                result.describeMismatches());
        require(result.canonicalCount() > 0, "job=%s had no input", spec.name());
    }

    /** The added stage has only even keys, and for those it answers as the first stage does. */
    private List<LookupAnswer> listLookupAnswers() {
        return history.getLookupAnswers().stream()
                .map(answer -> answer.topic().equals(JobShapes.getAddedTopic(spec))
                        ? new LookupAnswer(
                                spec.windows().get(0).outputTopic(),
                                answer.key(),
                                answer.json().replace(JobShapes.EVEN_KEY_PREFIX, ""))
                        : answer)
                .toList();
    }

    private void checkOnTimeRecords() {
        for (LogRecord row : history.listRecords(job.exceptionsTopic())) {
            JsonNode exception = RowTimes.parseException(row);
            require(
                    namesFields(row)
                            || exception.path("detail").asText().startsWith("schema id " + AvroVersions.MISSING_ID)
                            || !history.isOnTime(
                                    job.source().topic(),
                                    exception.path("partition").asInt(),
                                    exception.path("offset").asLong()),
                    "a record that was sent on time is late: %s",
                    exception);
        }
    }

    /** The remaining rows move up by the offsets of the removed ones, so any other gap stays. */
    private List<LogRecord> removeMissingKeyRows(List<LogRecord> rows) {
        Map<Integer, Long> removedCounts = new HashMap<>();
        List<LogRecord> remaining = new ArrayList<>();
        for (LogRecord row : rows) {
            if (isMissingKeyRow(row) && namesOnlyEvenKeys(row)) {
                removedCounts.merge(row.partition(), 1L, Long::sum);
            } else {
                long offset = row.offset() - removedCounts.getOrDefault(row.partition(), 0L);
                remaining.add(
                        new LogRecord(row.topic(), row.partition(), offset, row.timestampMs(), row.key(), row.value()));
            }
        }
        return remaining;
    }

    /** Whether an exception row is about the fields of a canonical copy, and not about its class. */
    private boolean namesFields(LogRecord row) {
        return isMissingKeyRow(row)
                || RowTimes.parseException(row).path("reason").asText().equals("invalid_value");
    }

    /** Only the added stage, which the recount does not know, has such a key. */
    private static boolean namesOnlyEvenKeys(LogRecord row) {
        return Stream.of(RowTimes.parseException(row).path("detail").asText().split("; "))
                .allMatch(problem -> problem.startsWith("field " + JobShapes.EVEN_KEY_PREFIX));
    }

    private boolean isMissingKeyRow(LogRecord row) {
        return row.topic().equals(job.exceptionsTopic())
                && RowTimes.parseException(row).path("reason").asText().equals("missing_key");
    }

    /**
     * The stage that an update added has only the first stage's rows with even keys, each at most once. It has all of them
     * from some window on, if it still runs.
     *
     * @param stageStartMs every window that begins after it is due, so a stage that emits nothing fails
     * @param announcedFirstRowMs no earlier row is due, because the status has reported its input as deleted
     * @param mayHaveGaps whether earlier rows may be missing after its first row
     */
    private void checkAddedWindow(long stageStartMs, long announcedFirstRowMs, boolean mayHaveGaps) {
        String originalTopic = spec.windows().get(0).outputTopic();
        RecordDecoder decoder = job.createTimeDecoder(originalTopic);
        List<LogRecord> addedRows = history.listRecords(JobShapes.getAddedTopic(spec)).stream()
                .map(OutputCheck::removeKeyPrefix)
                .toList();
        if (addedRows.isEmpty() && stageStartMs == Long.MAX_VALUE) {
            return;
        }
        long lastAllowedStartMs = Math.min(stageStartMs, Recount.END_MS)
                + JobShapes.MAX_WINDOW_MS
                + spec.windows().get(0).slideMs();
        long firstWindowEnd = addedRows.stream()
                .filter(row -> !mayHaveGaps)
                .mapToLong(LogRecord::timestampMs)
                .reduce(Math.max(lastAllowedStartMs, announcedFirstRowMs), Math::min);
        Set<ByteBuffer> addedValues = new HashSet<>(sortValues(addedRows));
        List<LogRecord> expectedRows = history.listRecords(originalTopic).stream()
                .filter(row ->
                        RowTimes.readTime(decoder, row) >= firstWindowEnd || addedValues.contains(wrapDatum(row)))
                .filter(OutputCheck::hasEvenKey)
                .toList();
        require(
                sortValues(addedRows).equals(sortValues(expectedRows)),
                "the added stage of job=%s has rowCount=%d, which differ from the expected %d",
                spec.name(),
                addedRows.size(),
                expectedRows.size());

        List<String> added = listCorrections(JobShapes.getAddedTopic(spec));
        List<String> expected = listCorrections(originalTopic).stream()
                .filter(text ->
                        Long.parseLong(text.substring(0, text.indexOf(' '))) >= firstWindowEnd || added.contains(text))
                .toList();
        require(
                job.listWindows(originalTopic).size() > 1 || added.equals(expected),
                "the added stage of job=%s has correctionCount=%d, which differ from the expected %d",
                spec.name(),
                added.size(),
                expected.size());
    }

    /** The window end, round and fields of the committed corrections of {@code rowTopic} with an even key. */
    private List<String> listCorrections(String rowTopic) {
        return history.listRecords(job.corrections().outputTopic()).stream()
                .filter(row -> row.timestampMs() <= run.committedWatermark() && hasEvenKey(row))
                .filter(row ->
                        RowTimes.parseException(row).path("topic").asText().equals(rowTopic))
                .map(row -> RowTimes.parseException(row).path("window_end") + " " + row.timestampMs() + " "
                        + new String(removeKeyPrefix(row).value(), ISO_8859_1).replace(rowTopic, ""))
                .sorted()
                .toList();
    }

    /** Reads the first part of a composite key. */
    private static boolean hasEvenKey(LogRecord row) {
        return Long.parseLong(new String(row.key(), ISO_8859_1).replaceFirst("\\D*(\\d+).*", "$1")) % 2 == 0;
    }

    /** A row's timestamp is its own time, and so does not depend on the batch that it was written in. */
    private void checkTimestamps(String topic, VisibilityCheck visibility) {
        RecordDecoder decoder = job.createTimeDecoder(topic);
        if (job.findWindow(topic) != null) {
            history.listRecords(topic).forEach(row -> requireTimestamp(row, RowTimes.readTime(decoder, row)));
            return;
        }
        Map<ByteBuffer, Set<Long>> lateTimesByValue = new HashMap<>();
        for (LogRecord row : history.listRecords(job.exceptionsTopic())) {
            JsonNode exception = RowTimes.parseException(row);
            if (exception.path("reason").asText().equals("late")) {
                requireTimestamp(row, exception.path("watermark").asLong());
                LogRecord input = history.getPartition(
                                job.source().topic(),
                                exception.path("partition").asInt())
                        .get(exception.path("offset").asLong());
                lateTimesByValue
                        .computeIfAbsent(ByteBuffer.wrap(input.value()), value -> new HashSet<>())
                        .add(row.timestampMs());
            }
        }
        for (LogRecord row : history.listRecords(topic)) {
            if (!lateTimesByValue
                    .getOrDefault(ByteBuffer.wrap(row.value()), Set.of())
                    .contains(row.timestampMs())) {
                requireTimestamp(row, RowTimes.readTime(decoder, row));
            }
        }
        visibility.checkTopic(history, topic, row -> row.timestampMs() + 1);
    }

    private static void requireTimestamp(LogRecord row, long time) {
        require(
                row.timestampMs() == Math.max(0, time),
                "topic=%s partition=%d offset=%d has timestampMs=%d, but its time is %d",
                row.topic(),
                row.partition(),
                row.offset(),
                row.timestampMs(),
                time);
    }

    /** A JSON row names its key field. */
    private static LogRecord removeKeyPrefix(LogRecord row) {
        byte[] value = new String(row.value(), ISO_8859_1)
                .replace(JobShapes.EVEN_KEY_PREFIX, "")
                .getBytes(ISO_8859_1);
        return new LogRecord(row.topic(), row.partition(), row.offset(), row.timestampMs(), row.key(), value);
    }

    /** Without its schema id. */
    private ByteBuffer wrapDatum(LogRecord row) {
        return ByteBuffer.wrap(row.value()).position(run.registry() == null ? 0 : SchemaPrefix.BYTES);
    }

    private List<ByteBuffer> sortValues(List<LogRecord> rows) {
        return rows.stream().map(this::wrapDatum).sorted().toList();
    }
}
