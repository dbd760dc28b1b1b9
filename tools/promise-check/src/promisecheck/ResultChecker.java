package promisecheck;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.Codec.CountRow;
import promisecheck.RecordingConsumer.Row;

/**
 * Recomputes the canonical copies and the count rows, and compares them with the rows that a consumer received.
 *
 * @param endTime the records decide only the count rows up to this {@code window_end}
 */
record ResultChecker(
        Workload workload,
        Map<TopicPartition, List<Row>> output,
        NavigableMap<Long, Map<TopicPartition, Long>> endOffsetsByWatermark,
        long endTime,
        Report report) {
    private static final Comparator<ClassifiedRecord> CANONICAL_ORDER = Comparator.comparingLong(
                    ClassifiedRecord::getEffectiveTime)
            .thenComparing(ClassifiedRecord::isReportedLate)
            .thenComparingInt(record -> record.sent().partition)
            .thenComparingLong(record -> record.sent().offset);

    /** Returns the canonical copies. */
    List<ClassifiedRecord> checkResults(List<ClassifiedRecord> records) throws IOException {
        List<ClassifiedRecord> canonical = records.stream()
                .filter(record -> record.reason() == null || record.isReportedLate())
                .toList();
        if (workload.hasDeduplication()) {
            canonical = checkUniqueRows(canonical);
        }
        Set<SentRecord> canonicalSends =
                canonical.stream().map(ClassifiedRecord::sent).collect(Collectors.toSet());
        for (ClassifiedRecord record : records) {
            boolean lacksKey = record.sent().event.account() == null && canonicalSends.contains(record.sent());
            report.checkPromise(
                    "exactly the canonical copies that lack a key have a missing_key exception",
                    record.hasMissingKeyRow() == lacksKey,
                    record::toString);
        }
        for (Workload.Window window : workload.windows()) {
            checkCountRows(window, canonical);
        }
        return canonical;
    }

    List<Row> listRows(String topic) {
        return listPartitions(topic).stream()
                .flatMap(partition -> output.get(partition).stream())
                .toList();
    }

    private List<TopicPartition> listPartitions(String topic) {
        return output.keySet().stream()
                .filter(partition -> partition.topic().equals(topic))
                .toList();
    }

    private List<ClassifiedRecord> checkUniqueRows(List<ClassifiedRecord> records) {
        Set<ByteBuffer> emitted = new HashSet<>();
        for (Row row : listRows(Workload.UNIQUE_TOPIC)) {
            report.checkPromise(
                    "an unchanged copy is never emitted again",
                    emitted.add(ByteBuffer.wrap(row.value())) && row.key() == null,
                    row::toString);
        }
        List<ClassifiedRecord> canonical = new ArrayList<>();
        records.stream()
                .collect(Collectors.groupingBy(record -> record.sent().event.id()))
                .values()
                .forEach(copies -> canonical.addAll(selectCanonicalCopies(copies, emitted)));
        Map<ByteBuffer, ClassifiedRecord> canonicalByValue = new HashMap<>();
        for (ClassifiedRecord record : canonical) {
            ByteBuffer value = ByteBuffer.wrap(record.sent().event.value());
            canonicalByValue.put(value, record);
            report.checkPromise(
                    "each canonical copy is emitted, byte for byte", emitted.remove(value), record::toString);
        }
        report.checkPromise(
                "only canonical copies are emitted", emitted.isEmpty(), () -> emitted.size() + " other rows");
        for (TopicPartition partition : listPartitions(Workload.UNIQUE_TOPIC)) {
            for (Row row : output.get(partition)) {
                ClassifiedRecord record = canonicalByValue.get(ByteBuffer.wrap(row.value()));
                if (record != null) {
                    checkVisibility(partition, row, record.getEffectiveTime() + 1);
                }
            }
        }
        return canonical;
    }

    /**
     * A late copy that is dropped has no report, so only bounds of its effective time are known. Such a copy is
     * accepted if a canonical copy drops it at some effective time within the bounds.
     */
    private List<ClassifiedRecord> selectCanonicalCopies(List<ClassifiedRecord> copies, Set<ByteBuffer> emitted) {
        copies.sort(CANONICAL_ORDER);
        List<ClassifiedRecord> canonical = new ArrayList<>();
        List<ClassifiedRecord> possiblyLate = new ArrayList<>();
        for (ClassifiedRecord copy : copies) {
            boolean isUnreported = copy.reason() == null;
            boolean isEmittedOnTime = emitted.contains(
                            ByteBuffer.wrap(copy.sent().event.value()))
                    && copy.getEventTime() >= copy.minWatermark()
                    && copies.stream()
                            .noneMatch(other -> other != copy
                                    && other.sent().event == copy.sent().event
                                    && (other.isReportedLate() || other.hasMissingKeyRow()));
            if (isUnreported && copy.getEventTime() < copy.maxWatermark() && !isEmittedOnTime) {
                possiblyLate.add(copy);
            } else if (canonical.isEmpty()
                    || copy.getEffectiveTime()
                            > canonical.get(canonical.size() - 1).getEffectiveTime() + workload.retentionMs()) {
                canonical.add(copy);
            } else {
                report.checkPromise("only a canonical copy is reported late", isUnreported, copies::toString);
            }
        }
        for (ClassifiedRecord copy : possiblyLate) {
            long minEffectiveTime = Math.max(copy.getEventTime(), copy.minWatermark());
            report.checkPromise(
                    "a copy is dropped only within retention of a canonical copy",
                    canonical.stream()
                            .anyMatch(other -> other.getEffectiveTime() <= copy.maxWatermark()
                                    && minEffectiveTime <= other.getEffectiveTime() + workload.retentionMs()),
                    copies::toString);
        }
        return canonical;
    }

    private void checkCountRows(Workload.Window window, List<ClassifiedRecord> canonical) throws IOException {
        Set<CountRow> expectedRows = new HashSet<>();
        Map<String, List<ClassifiedRecord>> recordsByKey = groupByKey(window, canonical);
        recordsByKey.forEach((key, records) ->
                expectedRows.addAll(computeCountRows(window, key, records, listWindowEnds(window, records))));
        expectedRows.removeIf(row -> row.windowEnd() > endTime);
        printPlainDifference(window, recordsByKey);
        Codec codec = new Codec(workload);
        Map<String, TopicPartition> partitionsByKey = new HashMap<>();
        Map<String, Long> lastWindowEnds = new HashMap<>();
        List<Long> latencies = new ArrayList<>();
        for (TopicPartition partition : listPartitions(window.getTopic())) {
            for (Row row : output.get(partition)) {
                CountRow countRow = codec.decodeCountRow(window, row.value());
                Long lastWindowEnd = lastWindowEnds.put(countRow.key(), countRow.windowEnd());
                report.checkPromise(
                        "count rows equal the recount",
                        expectedRows.remove(countRow) || countRow.windowEnd() > endTime,
                        () -> "unexpected " + countRow);
                report.checkPromise(
                        "a key's rows have its text as record key, one partition and increasing window_end",
                        countRow.key().equals(row.key())
                                && partitionsByKey
                                        .computeIfAbsent(countRow.key(), key -> partition)
                                        .equals(partition)
                                && (lastWindowEnd == null || lastWindowEnd < countRow.windowEnd()),
                        () -> countRow + " " + row);
                report.checkPromise(
                        "a count row follows its watermark",
                        row.receiveTime() >= countRow.windowEnd() + workload.outOfOrdernessMs(),
                        () -> countRow + " " + row);
                checkVisibility(partition, row, countRow.windowEnd());
                latencies.add(row.receiveTime() - countRow.windowEnd());
            }
        }
        expectedRows.forEach(row -> report.checkPromise("count rows equal the recount", false, () -> "missing " + row));
        latencies.sort(null);
        Report.printLine(
                "%s: %d rows, latency P50 %d, P99 %d, maximum %d ms",
                window.getTopic(),
                latencies.size(),
                latencies.get(latencies.size() / 2),
                latencies.get(latencies.size() * 99 / 100),
                latencies.get(latencies.size() - 1));
    }

    static Map<String, List<ClassifiedRecord>> groupByKey(Workload.Window window, List<ClassifiedRecord> records) {
        return records.stream()
                .filter(record -> record.sent().event.getKey(window.keyField()) != null)
                .collect(Collectors.groupingBy(record -> record.sent().event.getKey(window.keyField())));
    }

    /** The plain recount is what the same canonical copies give if none is late. */
    private static void printPlainDifference(Workload.Window window, Map<String, List<ClassifiedRecord>> recordsByKey) {
        long changedCount = 0;
        long missingCount = 0;
        for (List<ClassifiedRecord> records : recordsByKey.values()) {
            List<ClassifiedRecord> onTime = records.stream()
                    .map(record -> new ClassifiedRecord(record.sent(), null, 0, 0, false))
                    .toList();
            Set<Long> windowEnds = listWindowEnds(window, records);
            Set<CountRow> plainRows = new HashSet<>(computeCountRows(window, "", onTime, windowEnds));
            changedCount += computeCountRows(window, "", records, windowEnds).stream()
                    .filter(row -> !plainRows.contains(row))
                    .count();
            missingCount += listWindowEnds(window, onTime).stream()
                    .filter(windowEnd -> !windowEnds.contains(windowEnd))
                    .count();
        }
        Report.printLine(
                "%s: %d rows differ from the plain recount, %d are missing",
                window.getTopic(), changedCount, missingCount);
    }

    /** An event is counted at each window_end above its effective time and at most event_time + size. */
    static Set<Long> listWindowEnds(Workload.Window window, List<ClassifiedRecord> records) {
        long slideMs = window.slideMs();
        Set<Long> windowEnds = new TreeSet<>();
        for (ClassifiedRecord record : records) {
            long firstEnd = Math.floorDiv(record.getEffectiveTime(), slideMs) * slideMs + slideMs;
            if (window.rules() != null && !window.rules().isSelected(record, firstEnd)) {
                continue;
            }
            long lastEnd = Math.min(
                    record.getEventTime() + window.getLargestSizeMs(),
                    window.isEveryWindow() ? Long.MAX_VALUE : firstEnd);
            for (long windowEnd = firstEnd; windowEnd <= lastEnd; windowEnd += slideMs) {
                windowEnds.add(windowEnd);
            }
        }
        return windowEnds;
    }

    static List<CountRow> computeCountRows(
            Workload.Window window, String key, List<ClassifiedRecord> records, Set<Long> windowEnds) {
        if (window.rules() != null) {
            return window.rules().computeRows(window, key, records, windowEnds, false);
        }
        List<CountRow> rows = windowEnds.stream()
                .map(end -> new CountRow(key, end, new ArrayList<>()))
                .toList();
        for (long sizeMs : window.sizesMs()) {
            List<ClassifiedRecord> counted = records.stream()
                    .filter(record -> record.getEffectiveTime() < record.getEventTime() + sizeMs)
                    .toList();
            long[] entryTimes = counted.stream()
                    .mapToLong(ClassifiedRecord::getEffectiveTime)
                    .toArray();
            long[] exitTimes = counted.stream()
                    .mapToLong(record -> record.getEventTime() + sizeMs)
                    .toArray();
            Arrays.sort(entryTimes);
            Arrays.sort(exitTimes);
            int entryCount = 0;
            int exitCount = 0;
            for (CountRow row : rows) {
                while (entryCount < entryTimes.length && entryTimes[entryCount] < row.windowEnd()) {
                    entryCount++;
                }
                while (exitCount < exitTimes.length && exitTimes[exitCount] < row.windowEnd()) {
                    exitCount++;
                }
                row.counts().add((long) entryCount - exitCount);
            }
        }
        return rows;
    }

    void checkVisibility(TopicPartition partition, Row row, long dueWatermark) {
        var sample = endOffsetsByWatermark.ceilingEntry(dueWatermark);
        if (sample != null) {
            long endOffset = sample.getValue().get(partition);
            report.checkPromise(
                    "every row up to committed_watermark is visible",
                    row.offset() < endOffset,
                    () -> "%s %s is due at %d; end offset %d at a committed_watermark of at least %d"
                            .formatted(partition, row, dueWatermark, endOffset, sample.getKey()));
        }
    }
}
