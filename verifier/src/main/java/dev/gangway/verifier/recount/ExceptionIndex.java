package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exception rows whose input records are not yet classified.
 *
 * <p>Thread ownership: any thread adds rows, in a phase of its own. Later, each input partition's rows are removed by
 * the thread that reads that partition.
 */
final class ExceptionIndex {
    /** {@code eventId} is absent if the row's is null or not a valid key text. {@code fieldBeforeTrailingBytes} is empty unless a raw Avro datum is reported with such bytes. */
    record Row(
            Reason reason,
            long watermarkMs,
            KeyHash eventId,
            long location,
            boolean isUncorrected,
            boolean hasMissingSchema,
            String fieldBeforeTrailingBytes) {}

    private static final Map<String, Reason> REASONS_BY_TEXT = Stream.of(
                    Reason.MALFORMED,
                    Reason.FUTURE,
                    Reason.EXPIRED,
                    Reason.LATE,
                    Reason.MISSING_KEY,
                    Reason.INVALID_VALUE)
            .collect(Collectors.toMap(Reason::getText, reason -> reason));
    private static final Pattern TRAILING_BYTES = Pattern.compile("[0-9]+ trailing bytes after field ([^.;]+)");
    private static final int MAX_REMEMBERED_IDS = 1 << 16;

    private final Int2ObjectOpenHashMap<Long2ObjectOpenHashMap<Row>> rowsByPartition = new Int2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<LongArrayList> lateWatermarksById = new Long2ObjectOpenHashMap<>();
    private final Long2IntLinkedOpenHashMap outputPartitionsById = new Long2IntLinkedOpenHashMap();
    private final Map<String, Long> countsByReason = new TreeMap<>();
    private final List<LateRecord> lateRecords = new ArrayList<>();
    private final Map<Reason, FieldProblemMatcher> fieldProblems = new EnumMap<>(Reason.class);
    private final String topic;
    private final boolean hasRegistry;
    private final boolean hasBinaryIds;
    private final Violations violations;
    private long uncorrectedCount;

    ExceptionIndex(Job job, Violations violations) {
        this.violations = violations;
        topic = job.exceptionsTopic();
        for (Reason reason : List.of(Reason.MISSING_KEY, Reason.INVALID_VALUE)) {
            fieldProblems.put(reason, new FieldProblemMatcher(topic, reason, violations));
        }
        hasRegistry = job.source().registry() != null;
        hasBinaryIds = job.hasBinaryIds();
        outputPartitionsById.defaultReturnValue(-1);
    }

    /** Returns the row's watermark. */
    long addRow(LogRecord record) {
        JsonNode value = LogRecord.parseJson(record.value());
        Reason reason = REASONS_BY_TEXT.get(value.path("reason").asText());
        if (reason == null || !hasValidFields(value, reason)) {
            violations.addViolation(Violation.UNDECODABLE_ROW, topic, record::describeLocation);
            return Recount.START_MS;
        }
        String detail = value.path("detail").asText();
        Matcher trailingBytes = TRAILING_BYTES.matcher(detail);
        Row row = new Row(
                reason,
                value.path("watermark").asLong(),
                readEventId(record, value),
                record.packLocation(),
                reason == Reason.LATE && detail.contains("not corrected"),
                hasRegistry && reason == Reason.MALFORMED && detail.endsWith("does not exist in the registry"),
                !hasRegistry && reason == Reason.MALFORMED && trailingBytes.lookingAt() ? trailingBytes.group(1) : "");
        storeRow(value.path("partition").asInt(), value.path("offset").asLong(), row, record.timestampMs(), detail);
        return row.watermarkMs();
    }

    private synchronized void storeRow(int inputPartition, long inputOffset, Row row, long timestampMs, String detail) {
        countsByReason.merge(row.reason().getText(), 1L, Long::sum);
        uncorrectedCount += row.isUncorrected() ? 1 : 0;
        FieldProblemMatcher matcher = fieldProblems.get(row.reason());
        if (matcher != null) {
            matcher.addReceivedRow(
                    Locations.packLocation(inputPartition, inputOffset),
                    row.eventId().getHigh(),
                    timestampMs,
                    detail);
        } else if (rowsByPartition
                        .computeIfAbsent(inputPartition, unused -> new Long2ObjectOpenHashMap<>())
                        .putIfAbsent(inputOffset, row)
                != null) {
            reportRow(Violation.DUPLICATE_ROW, row);
        }
        if (row.reason() == Reason.LATE || row.reason() == Reason.EXPIRED) {
            lateRecords.add(new LateRecord(inputPartition, inputOffset, row.eventId(), row.reason() == Reason.EXPIRED));
        }
        if (!row.eventId().isPresent()) {
            return;
        }
        long idHigh = row.eventId().getHigh();
        if (row.reason() == Reason.LATE) {
            addLateCopy(idHigh, row);
        }
        int outputPartition = Locations.getPartition(row.location());
        int earlierPartition = outputPartitionsById.putAndMoveToLast(idHigh, outputPartition);
        if (earlierPartition >= 0 && earlierPartition != outputPartition) {
            reportRow(Violation.KEY_IN_SEVERAL_PARTITIONS, row);
        }
        if (outputPartitionsById.size() > MAX_REMEMBERED_IDS) {
            outputPartitionsById.removeFirstInt();
        }
    }

    private void addLateCopy(long idHigh, Row row) {
        lateWatermarksById
                .computeIfAbsent(idHigh, unused -> new LongArrayList(1))
                .add(row.watermarkMs());
    }

    /** Supplies the id of the input record at {@code location}, which exceptions leave out if it has a window key. {@code row} is that of its class. */
    synchronized void restoreId(long location, long idHigh, @Nullable Row row) {
        fieldProblems.values().forEach(matcher -> matcher.restoreId(location, idHigh));
        if (row != null && row.reason() == Reason.LATE && !row.eventId().isPresent()) {
            addLateCopy(idHigh, row);
        }
    }

    private void reportRow(Violation kind, Row row) {
        violations.addViolation(kind, topic, () -> Locations.describeLocation(row.location()));
    }

    @Nullable
    Row removeRow(int inputPartition, long inputOffset) {
        Long2ObjectOpenHashMap<Row> rows = rowsByPartition.get(inputPartition);
        return rows == null ? null : rows.remove(inputOffset);
    }

    /** Whether a copy of the id is reported late with a watermark in the inclusive range. */
    boolean hasLateCopy(long idHigh, long fromMs, long throughMs) {
        LongArrayList watermarks = lateWatermarksById.get(idHigh);
        return watermarks != null && watermarks.longStream().anyMatch(time -> time >= fromMs && time <= throughMs);
    }

    void evictLateCopiesBefore(long horizonMs) {
        lateWatermarksById.values().removeIf(watermarks -> {
            watermarks.removeIf((long watermarkMs) -> watermarkMs < horizonMs);
            return watermarks.isEmpty();
        });
    }

    Map<Reason, FieldProblemMatcher> getFieldProblems() {
        return fieldProblems;
    }

    long getUncorrectedCount() {
        return uncorrectedCount;
    }

    List<LateRecord> getLateRecords() {
        return lateRecords;
    }

    Map<String, Long> getCountsByReason() {
        return countsByReason;
    }

    void reportUnmatchedRows() {
        rowsByPartition.values().stream()
                .flatMap(rows -> rows.values().stream())
                .forEach(row -> violations.addViolation(
                        Violation.UNEXPECTED_ROW,
                        topic,
                        () -> Locations.describeLocation(row.location())
                                + " names an input record that does not exist or was already classified"));
    }

    private KeyHash readEventId(LogRecord record, JsonNode value) {
        JsonNode id = value.path("event_id");
        byte[] text = id.isNull() ? null : id.asText().getBytes(UTF_8);
        if (!Arrays.equals(text, record.key())) {
            violations.addViolation(Violation.WRONG_RECORD_KEY, topic, record::describeLocation);
        }
        KeyHash eventId = new KeyHash();
        if (text != null) {
            eventId.setFromKeyText(text, hasBinaryIds);
        }
        return eventId;
    }

    private static boolean hasValidFields(JsonNode value, Reason reason) {
        return value.path("partition").isInt()
                && value.path("partition").asInt() >= 0
                && value.path("offset").isIntegralNumber()
                && value.path("offset").asLong() >= 0
                && value.path("watermark").isIntegralNumber()
                && value.has("event_id")
                && value.has("detail")
                && (reason != Reason.MALFORMED
                        || !value.path("detail").asText("").isEmpty());
    }
}
