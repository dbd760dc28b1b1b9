package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import promisecheck.RecordingConsumer.Row;

/**
 * Checks each input record's class against the exceptions topic, and bounds the watermarks that are not reported.
 *
 * @param upgradeTime an earlier release appended the records before this time
 */
record Classifier(Workload workload, long upgradeTime, Report report) {
    /** {@code reason} is null without an exception row; otherwise both bounds are the reported watermark. */
    record ClassifiedRecord(
            SentRecord sent, @Nullable String reason, long minWatermark, long maxWatermark, boolean hasMissingKeyRow) {
        boolean isReportedLate() {
            return "late".equals(reason);
        }

        long getEventTime() {
            return sent.event.eventTime();
        }

        long getEffectiveTime() {
            return isReportedLate() ? minWatermark : getEventTime();
        }
    }

    private record Position(int partition, long offset) implements Comparable<Position> {
        /** Keeps map lookups fast, although the hash codes of many positions are equal. */
        @Override
        public int compareTo(Position other) {
            return partition == other.partition
                    ? Long.compare(offset, other.offset)
                    : Integer.compare(partition, other.partition);
        }
    }

    List<List<ClassifiedRecord>> classifyRecords(List<List<SentRecord>> input, List<Row> exceptionRows) {
        Map<Position, JsonNode> exceptions = new HashMap<>();
        Map<Position, JsonNode> missingKeys = new HashMap<>();
        for (Row row : exceptionRows) {
            JsonNode exception = Codec.parseJson(row.value());
            Position position = new Position(
                    exception.required("partition").asInt(),
                    exception.required("offset").asLong());
            boolean isMissingKey = exception.required("reason").asText().equals("missing_key");
            report.checkPromise(
                    "each exception is emitted once",
                    (isMissingKey ? missingKeys : exceptions).put(position, exception) == null,
                    exception::toString);
            report.checkPromise(
                    "a missing_key exception names the field",
                    !isMissingKey || exception.required("detail").asText().contains("account"),
                    exception::toString);
            report.checkPromise(
                    "an exception has its event_id as record key, and no window key in detail",
                    Objects.equals(row.key(), exception.required("event_id").textValue())
                            && !exception.required("detail").asText().contains("口座"),
                    exception::toString);
        }
        List<List<ClassifiedRecord>> partitions = input.stream()
                .map(records -> classifyPartition(records, exceptions, missingKeys))
                .toList();
        report.checkPromise(
                "each exception names an input record",
                exceptions.isEmpty() && missingKeys.isEmpty(),
                () -> exceptions.size() + missingKeys.size() + " do not");
        return partitions;
    }

    private List<ClassifiedRecord> classifyPartition(
            List<SentRecord> records, Map<Position, JsonNode> exceptions, Map<Position, JsonNode> missingKeys) {
        long[] maxWatermarks = new long[records.size()];
        long maxWatermark = Long.MAX_VALUE;
        for (int index = records.size() - 1; index >= 0; index--) {
            SentRecord record = records.get(index);
            JsonNode exception = exceptions.get(new Position(record.partition, record.offset));
            maxWatermark = Math.min(maxWatermark, record.appendTime - workload.outOfOrdernessMs());
            if (exception != null) {
                long watermark = exception.required("watermark").asLong();
                report.checkPromise(
                        "the watermark never decreases, and stays max_out_of_orderness behind the log's clock",
                        watermark <= maxWatermark,
                        () -> record + " " + exception);
                maxWatermark = watermark;
            }
            maxWatermarks[index] = maxWatermark;
        }
        List<ClassifiedRecord> classified = new ArrayList<>();
        long minWatermark = 0;
        for (int index = 0; index < records.size(); index++) {
            SentRecord record = records.get(index);
            JsonNode exception = exceptions.remove(new Position(record.partition, record.offset));
            if (exception != null) {
                minWatermark = maxWatermarks[index];
            }
            String reason =
                    exception == null ? null : exception.required("reason").asText();
            String expectedReason = getExpectedReason(record, minWatermark);
            boolean mayBeDroppedCopy = reason == null && "late".equals(expectedReason) && workload.hasDeduplication();
            // Earlier releases report a missing window key as malformed, if they read the record before the upgrade.
            boolean hasEarlierClass =
                    record.appendTime < upgradeTime && record.event.account() == null && "malformed".equals(reason);
            report.checkPromise(
                    "each record gets the first class that applies",
                    mayBeDroppedCopy || hasEarlierClass || Objects.equals(reason, expectedReason),
                    () -> record + " expected " + expectedReason + ", got " + exception);
            if (exception != null && workload.hasDeduplication() && !record.event.isMalformed()) {
                report.checkPromise(
                        "an exception has its record's event_id",
                        record.event.id().equals(exception.get("event_id").asText()),
                        exception::toString);
            }
            boolean hasMissingKeyRow = missingKeys.remove(new Position(record.partition, record.offset)) != null;
            classified.add(new ClassifiedRecord(record, reason, minWatermark, maxWatermarks[index], hasMissingKeyRow));
        }
        return classified;
    }

    private @Nullable String getExpectedReason(SentRecord record, long watermark) {
        long eventTime = record.event.eventTime();
        if (record.event.isMalformed()) {
            return "malformed";
        } else if (eventTime > record.appendTime + Workload.CLOCK_SKEW_MS) {
            return "future";
        } else if (eventTime < watermark - workload.getExpiryMs()) {
            return "expired";
        }
        return eventTime < watermark ? "late" : null;
    }
}
