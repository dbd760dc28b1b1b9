package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.log.ProgressHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * How far a source topic has been copied. It is stored in the target, atomically with the copied records, as the header
 * {@value #HEADER}: the topic id, then {@code PARTITION:OFFSET@EPOCH} for each partition, separated by spaces. The epoch, if there
 * is one, is that of the leader that wrote the record before the offset. With it the source detects a truncation.
 *
 * @param fingerprints of the record before each offset. Only an export has them, since Gangway's records have no epochs. The
 *     header {@value #FINGERPRINT_HEADER} is repeated, with {@code PARTITION:TIMESTAMP:CHECKSUM[:SKIP_TIMESTAMP]}
 */
record SourcePosition(
        Uuid topicId, Map<Integer, OffsetAndMetadata> nextOffsets, Map<Integer, RecordFingerprint> fingerprints) {
    static final String HEADER = "gangway.position";
    private static final String FINGERPRINT_HEADER = "gangway.fingerprint";

    SourcePosition(Uuid topicId, Map<Integer, OffsetAndMetadata> nextOffsets) {
        this(topicId, nextOffsets, Map.of());
    }

    /** {@code record} must have the header, or be null. */
    static @Nullable SourcePosition parseHeader(@Nullable ConsumerRecord<?, ?> record) {
        return record == null ? null : parseHeader(record, HEADER);
    }

    static SourcePosition parseHeader(ConsumerRecord<?, ?> record, String headerName) {
        String text = readText(record.headers().lastHeader(headerName));
        try {
            String[] fields = text.split("[ :]", -1);
            Map<Integer, OffsetAndMetadata> nextOffsets = new TreeMap<>();
            for (int index = 1; index < fields.length; index += 2) {
                String[] parts = fields[index + 1].split("@", 2);
                Optional<Integer> epoch = Stream.of(parts).skip(1).findFirst().map(Integer::valueOf);
                nextOffsets.put(
                        Integer.valueOf(fields[index]), new OffsetAndMetadata(Long.parseLong(parts[0]), epoch, ""));
            }
            Map<Integer, RecordFingerprint> fingerprints = new TreeMap<>();
            for (Header header : record.headers().headers(FINGERPRINT_HEADER)) {
                String[] parts = readText(header).split(":", -1);
                long skipTimestampMs =
                        parts.length > 3 ? Long.parseLong(parts[3]) : RecordFingerprint.NO_SKIP_TIMESTAMP;
                fingerprints.put(
                        Integer.valueOf(parts[0]),
                        new RecordFingerprint(Long.parseLong(parts[1]), Long.parseLong(parts[2]), skipTimestampMs));
            }
            return new SourcePosition(Uuid.fromString(fields[0]), nextOffsets, fingerprints);
        } catch (IllegalArgumentException | IndexOutOfBoundsException error) {
            throw createHeaderError(record, headerName);
        }
    }

    static CommandException createHeaderError(ConsumerRecord<?, ?> record, String headerName) {
        return CommandException.createFailure("topic=" + record.topic() + " partition=" + record.partition()
                + " offset=" + record.offset() + " has an invalid header " + headerName);
    }

    /** A broker before Kafka 2.8 reports no topic id, and assigns one in its upgrade. */
    boolean matchesTopicId(Uuid otherId) {
        return topicId.equals(otherId) || topicId.equals(Uuid.ZERO_UUID) || otherId.equals(Uuid.ZERO_UUID);
    }

    static String readText(Header header) {
        return new String(Objects.requireNonNullElse(header.value(), new byte[0]), US_ASCII);
    }

    SourcePosition copyPosition() {
        return new SourcePosition(topicId, new TreeMap<>(nextOffsets), new TreeMap<>(fingerprints));
    }

    /** 0 for a partition that the position lacks. */
    long getOffset(int partition) {
        OffsetAndMetadata next = nextOffsets.get(partition);
        return next == null ? 0 : next.offset();
    }

    Header formatHeader() {
        return formatHeader(HEADER);
    }

    Header formatHeader(String headerName) {
        StringBuilder text = new StringBuilder(topicId.toString());
        nextOffsets.forEach((partition, next) -> {
            text.append(' ').append(partition).append(':').append(next.offset());
            next.leaderEpoch().ifPresent(epoch -> text.append('@').append(epoch));
        });
        return new RecordHeader(headerName, text.toString().getBytes(US_ASCII));
    }

    List<Header> formatHeadersWithFingerprints() {
        List<Header> headers = new ArrayList<>(List.of(formatHeader()));
        fingerprints.forEach((partition, fingerprint) -> headers.add(new RecordHeader(
                FINGERPRINT_HEADER,
                (partition + ":" + fingerprint.timestampMs() + ":" + fingerprint.checksum()
                                + (fingerprint.hasSkipTimestamp() ? ":" + fingerprint.skipTimestampMs() : ""))
                        .getBytes(US_ASCII))));
        return headers;
    }

    /** The headers of {@code record}, without those that an earlier bridge has added. */
    static List<Header> copyHeaders(ConsumerRecord<?, ?> record) {
        List<Header> headers = new ArrayList<>();
        for (Header header : record.headers()) {
            if (!header.key().equals(HEADER)
                    && !header.key().equals(FINGERPRINT_HEADER)
                    && !header.key().equals(BridgeTask.HEADER)
                    && !header.key().startsWith(ExportSequences.HEADER_PREFIX)
                    && !header.key().equals(ProgressHeader.NAME)) {
                headers.add(header);
            }
        }
        return headers;
    }
}
