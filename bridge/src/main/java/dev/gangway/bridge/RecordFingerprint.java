package dev.gangway.bridge;

import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Distinguishes a record from another one that has its offset after the restore of a cold copy.
 *
 * @param skipTimestampMs the last copied timestamp, from an accepted loss until a later record is copied, since a restored job
 *     may write the rows up to it again. Otherwise {@link #NO_SKIP_TIMESTAMP}
 */
record RecordFingerprint(long timestampMs, long checksum, long skipTimestampMs) {
    static final long NO_SKIP_TIMESTAMP = Long.MIN_VALUE;
    private static final long NO_CHECKSUM = -1;

    /** Of a record that retention had deleted before it was read. No record has this checksum. */
    static final RecordFingerprint DELETED =
            new RecordFingerprint(Long.MIN_VALUE, 1L << Integer.SIZE, NO_SKIP_TIMESTAMP);

    static RecordFingerprint computeFingerprint(ConsumerRecord<byte[], byte[]> record) {
        CRC32C crc = new CRC32C();
        Stream.of(record.key(), record.value()).filter(Objects::nonNull).forEach(crc::update);
        return new RecordFingerprint(record.timestamp(), crc.getValue(), NO_SKIP_TIMESTAMP);
    }

    boolean matchesRecord(ConsumerRecord<byte[], byte[]> record) {
        return equals(skipRecord(record));
    }

    /** Returns the fingerprint of {@code record}, with this {@code skipTimestampMs}. */
    RecordFingerprint skipRecord(ConsumerRecord<byte[], byte[]> record) {
        return new RecordFingerprint(
                record.timestamp(), computeFingerprint(record).checksum(), skipTimestampMs);
    }

    boolean hasSkipTimestamp() {
        return skipTimestampMs != NO_SKIP_TIMESTAMP;
    }

    /** The source has lost the record, so there is no checksum to compare. */
    RecordFingerprint markLost() {
        return new RecordFingerprint(timestampMs, NO_CHECKSUM, Math.max(timestampMs, skipTimestampMs));
    }

    boolean isLost() {
        return checksum == NO_CHECKSUM;
    }
}
