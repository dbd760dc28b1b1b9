package dev.gangway.cli.bridge;

import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Distinguishes a record from another one that has its offset after the restore of a cold copy. */
record RecordFingerprint(long timestampMs, long checksum) {
    private static final long NO_CHECKSUM = -1;

    static RecordFingerprint computeFingerprint(ConsumerRecord<byte[], byte[]> record) {
        CRC32C crc = new CRC32C();
        Stream.of(record.key(), record.value()).filter(Objects::nonNull).forEach(crc::update);
        return new RecordFingerprint(record.timestamp(), crc.getValue());
    }

    /** The source has lost the record. Only its timestamp is kept, since a restored job may write the rows up to it again. */
    RecordFingerprint markLost() {
        return new RecordFingerprint(timestampMs, NO_CHECKSUM);
    }

    boolean isLost() {
        return checksum == NO_CHECKSUM;
    }
}
