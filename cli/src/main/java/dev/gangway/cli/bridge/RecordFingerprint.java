package dev.gangway.cli.bridge;

import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Distinguishes a record from another one that has its offset after the restore of a cold copy. */
record RecordFingerprint(long timestampMs, long checksum) {
    static RecordFingerprint computeFingerprint(ConsumerRecord<byte[], byte[]> record) {
        CRC32C crc = new CRC32C();
        Stream.of(record.key(), record.value()).filter(Objects::nonNull).forEach(crc::update);
        return new RecordFingerprint(record.timestamp(), crc.getValue());
    }
}
