package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.RecordingConsumer.Row;

/** Records the successor that an upgrade gives a job of release 0.1.0 or 0.2.0, and checks the rows of that job. */
final class SuccessorRecorder {
    private static final String SUFFIX = ".successor-1";

    private final Cluster cluster;
    private final String servers;
    private final Workload workload;
    private final Report report;
    private final long startTime;
    private final List<String> topics;
    private final RecordingConsumer committedConsumer;
    private final RecordingConsumer uncommittedConsumer;
    private final WatermarkSampler sampler;

    SuccessorRecorder(Cluster cluster, String servers, Workload workload, Report report) {
        this.cluster = cluster;
        this.servers = servers;
        this.workload = workload;
        this.report = report;
        JsonNode status = cluster.getJobStatus(Workload.JOB_NAME);
        String version = cluster.runProcess(List.of(cluster.firstLauncher, "--version")).stdout();
        report.checkPromise(
                "only a job of release 0.1.0 or 0.2.0 gets a successor",
                version.contains(" 0.1.") || version.contains(" 0.2."),
                () -> version + status);
        startTime = status.required("predecessor").required("overlap_from_ms").asLong();
        topics = workload.listOutputTopics().stream().map(topic -> topic + SUFFIX).toList();
        committedConsumer = new RecordingConsumer(servers, topics, "read_committed", report);
        uncommittedConsumer = new RecordingConsumer(servers, topics, "read_uncommitted", report);
        sampler = new WatermarkSampler(cluster, servers, Workload.JOB_NAME + SUFFIX, topics);
    }

    long getStartTime() {
        return startTime;
    }

    /**
     * Returns a checker for the successor's rows, by the topics of its predecessor. The rows of a replay precede them, because
     * its first counts depend on the classes of earlier records. So a missing or wrong row differs from the recount.
     */
    ResultChecker finishRecording(long lastWindowEnd) throws Exception {
        Map<TopicPartition, List<Row>> received = committedConsumer.finishReading();
        Map<TopicPartition, List<Row>> stored =
                new RecordingConsumer(servers, topics, "read_committed", report).finishReading();
        new LogChecker(report).compareReads("read_committed", received, stored);
        new LogChecker(report).compareReads("read_uncommitted", uncommittedConsumer.finishReading(), stored);
        NavigableMap<Long, Map<TopicPartition, Long>> endOffsets = new TreeMap<>();
        sampler.finishSampling().forEach((watermark, offsets) -> endOffsets.put(watermark, removeSuffixes(offsets)));

        Map<TopicPartition, List<Row>> output = removeSuffixes(received);
        selectRowsBefore(new ReplayChecker(cluster, workload, report).replayInput(servers, lastWindowEnd), startTime)
                .forEach((partition, rows) -> output.get(partition)
                        .addAll(0, rows.stream()
                                .map(row -> new Row(-1, row.key(), row.value(), row.timestamp(), row.receiveTime()))
                                .toList()));
        return new ResultChecker(workload, output, endOffsets, Long.MAX_VALUE, report);
    }

    /**
     * The predecessor has reported the classes of each partition's records up to its last exception. They decide all rows
     * before the lowest watermark of those exceptions, and the successor must have all later ones.
     */
    void checkPredecessor(ResultChecker predecessor, List<List<SentRecord>> input, long upgradeTime)
            throws IOException {
        List<Row> exceptionRows = predecessor.listRows(Workload.EXCEPTION_TOPIC);
        long[] endOffsets = new long[input.size()];
        long[] watermarks = new long[input.size()];
        for (Row row : exceptionRows) {
            JsonNode exception = Codec.parseJson(row.value());
            int partition = exception.required("partition").asInt();
            endOffsets[partition] = Math.max(endOffsets[partition], exception.required("offset").asLong() + 1);
            watermarks[partition] = Math.max(watermarks[partition], exception.required("watermark").asLong());
        }
        long endTime = Arrays.stream(watermarks).min().orElseThrow();
        report.checkPromise(
                "a successor's rows begin before its predecessor's end", startTime <= endTime, () -> startTime + " > " + endTime);
        List<List<SentRecord>> prefixes = input.stream()
                .map(records -> records.stream()
                        .filter(record -> record.offset < endOffsets[record.partition])
                        .toList())
                .toList();
        List<ClassifiedRecord> records = new Classifier(workload, upgradeTime, report)
                .classifyRecords(prefixes, exceptionRows).stream()
                        .flatMap(List::stream)
                        .toList();
        Set<ByteBuffer> laterValues = Stream.concat(
                        input.stream().flatMap(List::stream).filter(sent -> sent.event.eventTime() >= endTime),
                        records.stream()
                                .filter(record -> record.isReportedLate() && record.getEffectiveTime() >= endTime)
                                .map(ClassifiedRecord::sent))
                .map(sent -> wrapValue(sent.event.value()))
                .collect(Collectors.toSet());
        Set<ByteBuffer> uniqueValues = predecessor.listRows(Workload.UNIQUE_TOPIC).stream()
                .map(row -> wrapValue(row.value()))
                .collect(Collectors.toSet());
        report.checkPromise(
                "an unchanged copy is never emitted again",
                uniqueValues.size() == predecessor.listRows(Workload.UNIQUE_TOPIC).size(),
                () -> "in the predecessor");
        Map<TopicPartition, List<Row>> output = new HashMap<>();
        predecessor.output().forEach((partition, rows) -> output.put(partition, rows.stream()
                .filter(row -> !partition.topic().equals(Workload.UNIQUE_TOPIC) || !laterValues.contains(wrapValue(row.value())))
                .toList()));
        // A late copy that was dropped has no report, and may have an effective time after endTime.
        Predicate<ClassifiedRecord> mayBeLaterCopy = record -> workload.hasDeduplication()
                && record.reason() == null
                && record.maxWatermark() >= endTime
                && (laterValues.contains(wrapValue(record.sent().event.value()))
                        || !uniqueValues.contains(wrapValue(record.sent().event.value())));
        new ResultChecker(workload, output, predecessor.endOffsetsByWatermark(), endTime, report)
                .checkResults(records.stream()
                        .filter(record -> record.getEffectiveTime() < endTime && !mayBeLaterCopy.test(record))
                        .toList());
    }

    private static ByteBuffer wrapValue(byte @Nullable [] value) {
        return ByteBuffer.wrap(value == null ? new byte[0] : value);
    }

    /** A row's time is its timestamp, or 1 less for a count. */
    private Map<TopicPartition, List<Row>> selectRowsBefore(Map<TopicPartition, List<Row>> output, long endTime) {
        Map<TopicPartition, List<Row>> selected = new HashMap<>();
        output.forEach((partition, rows) -> {
            boolean isCount = workload.windows().stream().anyMatch(window -> window.getTopic().equals(partition.topic()));
            selected.put(partition, rows.stream().filter(row -> row.timestamp() - (isCount ? 1 : 0) < endTime).toList());
        });
        return selected;
    }

    private static <T> Map<TopicPartition, T> removeSuffixes(Map<TopicPartition, T> values) {
        return values.entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> new TopicPartition(entry.getKey().topic().replace(SUFFIX, ""), entry.getKey().partition()),
                        Map.Entry::getValue));
    }
}
