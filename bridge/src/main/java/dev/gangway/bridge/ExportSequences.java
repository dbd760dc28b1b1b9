package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * Numbers the copied records of each source partition. Unlike an offset, a sequence number does not decrease after a
 * restore of the source. The header {@code gangway.sequence.SOURCE} has {@code PARTITION:SEQUENCE}, separated by spaces. On
 * a position it has all partitions, and on a copied record that record's own number.
 */
final class ExportSequences {
    static final String HEADER_PREFIX = "gangway.sequence.";

    private final String headerName;
    private final Map<Integer, Long> lastSequences = new TreeMap<>();

    ExportSequences(String sourceTopic) {
        headerName = HEADER_PREFIX + sourceTopic;
    }

    String getHeaderName() {
        return headerName;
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

    long nextSequence(int partition) {
        return lastSequences.merge(partition, 1L, Long::sum);
    }

    Header formatHeader(int partition, long sequence) {
        return new RecordHeader(headerName, (partition + ":" + sequence).getBytes(US_ASCII));
    }

    Header formatHeader() {
        StringBuilder text = new StringBuilder();
        lastSequences.forEach((partition, sequence) -> text.append(partition + ":" + sequence + " "));
        return new RecordHeader(headerName, text.toString().strip().getBytes(US_ASCII));
    }
}
