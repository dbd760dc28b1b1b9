package promisecheck;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import promisecheck.RecordingConsumer.Row;

/** Checks the promises of the log itself, which need no model of the job. */
record LogChecker(Report report) {
    /** Compares what a consumer received during the faults with a read after the last fault. */
    void compareReads(
            String isolationLevel, Map<TopicPartition, List<Row>> live, Map<TopicPartition, List<Row>> stored) {
        live.forEach((partition, rows) -> {
            List<Row> storedRows = stored.get(partition);
            String promise = "committed rows never change, repeat or leave a gap (" + isolationLevel + ")";
            report.checkPromise(
                    promise,
                    rows.size() == storedRows.size(),
                    () -> partition + " had " + rows.size() + " rows, and now has " + storedRows.size());
            for (int index = 0; index < Math.min(rows.size(), storedRows.size()); index++) {
                Row row = rows.get(index);
                Row storedRow = storedRows.get(index);
                report.checkPromise(
                        promise,
                        row.offset() == index
                                && storedRow.offset() == index
                                && row.timestamp() == storedRow.timestamp()
                                && Objects.equals(row.key(), storedRow.key())
                                && Arrays.equals(row.value(), storedRow.value()),
                        () -> partition + " " + row + " is now " + storedRow);
            }
        });
    }

    /** Returns the acknowledged records of each input partition, in offset order. */
    List<List<SentRecord>> checkInput(
            int partitionCount, List<SentRecord> sent, Map<TopicPartition, List<Row>> stored) {
        List<List<SentRecord>> partitions = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            partitions.add(new ArrayList<>());
        }
        sent.stream()
                .filter(record -> record.offset >= 0)
                .forEach(record -> partitions.get(record.partition).add(record));
        for (int index = 0; index < partitionCount; index++) {
            List<SentRecord> records = partitions.get(index);
            records.sort(Comparator.comparingLong(record -> record.offset));
            checkPartition(records, stored.get(new TopicPartition(Workload.INPUT_TOPIC, index)));
        }
        return partitions;
    }

    private void checkPartition(List<SentRecord> records, List<Row> rows) {
        report.checkPromise(
                "a retry is appended once",
                rows.size() == records.size(),
                () -> rows.size() + " rows for " + records.size() + " acknowledgements");
        long previousAppendTime = 0;
        for (SentRecord record : records) {
            Row row = record.offset < rows.size() ? rows.get((int) record.offset) : null;
            report.checkPromise(
                    "an acknowledged record is stored with its offset and append time",
                    row != null
                            && Arrays.equals(row.value(), record.event.value())
                            && row.timestamp() == record.appendTime,
                    () -> record + " is stored as " + row);
            report.checkPromise(
                    "append time lies between send and acknowledgement",
                    record.sendTime <= record.appendTime && record.appendTime <= record.acknowledgementTime,
                    record::toString);
            report.checkPromise(
                    "append time never decreases", record.appendTime >= previousAppendTime, record::toString);
            previousAppendTime = record.appendTime;
        }
    }
}
