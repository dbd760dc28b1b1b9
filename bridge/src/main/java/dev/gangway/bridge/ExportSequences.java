package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * Numbers the copied records of each source partition. Unlike an offset, a sequence number does not decrease after a
 * restore of the source. The header {@code gangway.sequence.SOURCE} has {@code PARTITION:SEQUENCE}, separated by spaces. On
 * a position it has all partitions of its task, and on a copied record that record's own number.
 */
final class ExportSequences {
    static final String HEADER_PREFIX = "gangway.sequence.";

    private final String headerName;
    private final Map<Integer, Long> lastSequences = new ConcurrentHashMap<>();

    ExportSequences(String sourceTopic) {
        headerName = HEADER_PREFIX + sourceTopic;
    }

    /** Whether {@code record} has the number of one of the task's source partitions. A former source may have had more partitions. */
    boolean isNumberedBy(BridgeTask task, int sourcePartitionCount, ConsumerRecord<?, ?> record) {
        if (record.headers().lastHeader(headerName) == null) {
            return false;
        }
        ExportSequences own = new ExportSequences(headerName.substring(HEADER_PREFIX.length()));
        own.mergeHeader(record);
        return own.lastSequences.keySet().stream()
                .anyMatch(partition -> partition < sourcePartitionCount && task.hasPartition(partition));
    }

    /** Raises the sequence numbers to those of {@code record}, and returns whether any of them was lower. */
    boolean mergeHeader(ConsumerRecord<?, ?> record) {
        Map<Integer, Long> previous = Map.copyOf(lastSequences);
        Header header = record.headers().lastHeader(headerName);
        try {
            String[] fields = header == null
                    ? new String[0]
                    : SourcePosition.readText(header).split("[ :]", -1);
            for (int index = 0; index + 1 < fields.length; index += 2) {
                lastSequences.merge(Integer.valueOf(fields[index]), Long.valueOf(fields[index + 1]), Math::max);
            }
        } catch (NumberFormatException error) {
            throw SourcePosition.createHeaderError(record, headerName);
        }
        return !lastSequences.equals(previous);
    }

    /** Numbers {@code count} further records, and returns the last number before them. One thread calls it for a partition. */
    long addRecords(int partition, int count) {
        return lastSequences.merge(partition, (long) count, Long::sum) - count;
    }

    Header formatHeader(int partition, long sequence) {
        return new RecordHeader(headerName, (partition + ":" + sequence).getBytes(US_ASCII));
    }

    Header formatHeader(Set<Integer> partitions) {
        StringBuilder text = new StringBuilder();
        partitions.stream()
                .filter(lastSequences::containsKey)
                .forEach(partition -> text.append(partition + ":" + lastSequences.get(partition) + " "));
        return new RecordHeader(headerName, text.toString().strip().getBytes(US_ASCII));
    }
}
