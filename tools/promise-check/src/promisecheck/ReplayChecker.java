package promisecheck;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import promisecheck.RecordingConsumer.Row;

/** Replaces the job with a copy that reads the stored input from its start, and compares their rows. */
record ReplayChecker(Cluster cluster, Workload workload, Report report) {
    private static final String PREFIX = "replay-";

    /** Returns the copy's rows by the job's topics. */
    Map<TopicPartition, List<Row>> replayInput(String servers, long lastWindowEnd) throws Exception {
        cluster.requireSuccess("job", "cancel", cluster.getJobStatus(Workload.JOB_NAME).required("name").asText());
        Path jobFile = Files.writeString(
                cluster.directory.resolve("replay.yaml"),
                workload.formatJobFile().replaceAll("(name|output): ", "$0" + PREFIX));
        cluster.requireSuccess("job", "submit", jobFile.toString());
        cluster.awaitWatermark(PREFIX + Workload.JOB_NAME, lastWindowEnd);
        Map<TopicPartition, List<Row>> replayed = new HashMap<>();
        for (String topic : workload.listOutputTopics()) {
            new RecordingConsumer(servers, List.of(PREFIX + topic), "read_committed", report)
                    .finishReading()
                    .forEach((partition, rows) -> replayed.put(new TopicPartition(topic, partition.partition()), rows));
        }
        return replayed;
    }

    void checkReplay(String servers, long lastWindowEnd, Map<TopicPartition, List<Row>> output) throws Exception {
        Map<TopicPartition, List<Row>> replayed = replayInput(servers, lastWindowEnd);
        for (String topic : workload.listOutputTopics()) {
            Map<String, Integer> countDifferences = new HashMap<>();
            streamValues(output, topic).forEach(value -> countDifferences.merge(value, -1, Integer::sum));
            streamValues(replayed, topic).forEach(value -> countDifferences.merge(value, 1, Integer::sum));
            countDifferences.forEach((value, difference) -> report.checkPromise(
                    "a replay gives the same rows",
                    difference == 0,
                    () -> "%s: the replay has %+d copies of %s".formatted(topic, difference, value)));
        }
    }

    private static Stream<String> streamValues(Map<TopicPartition, List<Row>> rows, String topic) {
        return rows.entrySet().stream()
                .filter(entry -> entry.getKey().topic().equals(topic))
                .flatMap(entry -> entry.getValue().stream())
                .map(row -> new String(row.value(), ISO_8859_1));
    }
}
