package dev.gangway.bridge;

import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.TopicPartition;

/** Sends the records of an export to Kafka. The threads of a session share it. */
final class RecordSender {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

    private record Copy(ProducerRecord<byte[], byte[]> record, ConsumerRecord<?, ?> original, long sequence) {}

    private final Producer<byte[], byte[]> producer;
    private final int batchBytes;
    private final TopicDescription target;
    private final ExportSequences sequences;
    private final TargetRetention retention;
    private final Callback callback;

    RecordSender(
            Producer<byte[], byte[]> producer,
            int batchBytes,
            TopicDescription target,
            ExportSequences sequences,
            TargetRetention retention,
            Callback callback) {
        this.callback = callback;
        this.producer = producer;
        this.batchBytes = batchBytes;
        this.target = target;
        this.sequences = sequences;
        this.retention = retention;
    }

    /** Ends only with an error or an interrupt. */
    void copyRecords(SourceReader reader, ExportTransactions transactions) throws InterruptedException {
        TransactionBudget budget = transactions.getBudget();
        while (true) {
            SourcePosition previous = reader.getPosition().copyPosition();
            ConsumerRecords<byte[], byte[]> polled = reader.pollRecords(POLL_TIMEOUT, budget.getLimitBytes());
            // An accepted loss changes the position without a record.
            if (!reader.getPosition().equals(previous)) {
                transactions.addRecords(
                        reader,
                        () -> reader.drainRecords(polled, () -> pollWithinBudget(reader, budget), this::sendRecords));
            }
        }
    }

    /** Reserves the bytes first, since other threads poll for the same transaction. */
    private static ConsumerRecords<byte[], byte[]> pollWithinBudget(SourceReader reader, TransactionBudget budget) {
        long reservedBytes = budget.reserveBytes(2 * reader.getLastPollBytes());
        if (reservedBytes == 0) {
            return ConsumerRecords.empty();
        }
        ConsumerRecords<byte[], byte[]> records = reader.pollRecords(Duration.ZERO, reservedBytes);
        budget.addBytes(reader.getLastPollBytes() - reservedBytes);
        return records;
    }

    /** The last record for each target partition carries its sequence number. A failed send makes the commit fail. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void sendRecords(ConsumerRecords<byte[], byte[]> records) {
        List<Copy> copies = new ArrayList<>(records.count());
        Copy[] lastCopies = new Copy[target.partitions().size()];
        for (TopicPartition partition : records.partitions()) {
            List<ConsumerRecord<byte[], byte[]>> rows = records.records(partition).stream()
                    .filter(record ->
                            record.value() != null || record.headers().lastHeader(ProgressHeader.NAME) == null)
                    .toList();
            long sequence = sequences.addRecords(partition.partition(), rows.size());
            for (ConsumerRecord<byte[], byte[]> record : rows) {
                retention.checkRecord(record);
                Copy copy = new Copy(convertRecord(record), record, ++sequence);
                copies.add(copy);
                int targetIndex = record.key() == null
                        ? record.partition() % lastCopies.length
                        : BuiltInPartitioner.partitionForKey(record.key(), lastCopies.length);
                lastCopies[targetIndex] = copy;
            }
        }
        for (Copy last : lastCopies) {
            if (last != null) {
                last.record.headers().add(sequences.formatHeader(last.original.partition(), last.sequence));
            }
        }
        for (Copy copy : copies) {
            producer.send(copy.record, callback);
            if (copy.original.serializedKeySize() + copy.original.serializedValueSize() >= batchBytes) {
                // If a small record joined this batch and Kafka refused it, the producer would split it without end.
                producer.flush();
            }
        }
    }

    /** Kafka's partitioner places a record with a key. Records without one keep the order of their partition. */
    private ProducerRecord<byte[], byte[]> convertRecord(ConsumerRecord<byte[], byte[]> record) {
        Integer partition =
                record.key() == null ? record.partition() % target.partitions().size() : null;
        return new ProducerRecord<>(
                target.name(),
                partition,
                TargetRetention.hasTimestamp(record) ? record.timestamp() : null,
                record.key(),
                record.value(),
                SourcePosition.copyHeaders(record));
    }
}
