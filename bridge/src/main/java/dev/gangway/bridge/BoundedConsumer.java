package dev.gangway.bridge;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * A consumer whose polls are bounded by decompressed bytes, for which Kafka has no setting. When a deserializer fails, a poll
 * returns the records before that one, and the next poll deserializes it again.
 */
final class BoundedConsumer extends KafkaConsumer<byte[], byte[]> {
    /** The last record may exceed it. */
    static final int MAX_POLL_BYTES = 8 << 20;

    /** About what a batch needs for a record besides its content. */
    private static final int RECORD_OVERHEAD_BYTES = 12;

    private static final class ByteCounter {
        long maxPollBytes = MAX_POLL_BYTES;
        long byteCount;
        boolean hasKey;
        boolean hasValue;

        void checkLimit(boolean hasEarlierRecord) {
            if (hasEarlierRecord && byteCount >= maxPollBytes) {
                throw new SerializationException("the poll has reached maxPollBytes=" + maxPollBytes);
            }
        }

        /** A null value reaches no deserializer, so keys end a poll too. */
        byte[] countKey(byte[] key) {
            checkLimit(hasKey);
            hasKey = true;
            byteCount += key.length;
            return key;
        }
    }

    private record ValueDeserializer(ByteCounter counter) implements Deserializer<byte[]> {
        @Override
        public byte[] deserialize(String topic, byte[] value) {
            counter.checkLimit(counter.hasValue);
            counter.hasValue = true;
            counter.byteCount += value.length;
            return value;
        }

        @Override
        public byte[] deserialize(String topic, Headers headers, byte[] value) {
            for (Header header : headers) {
                counter.byteCount += header.value() == null ? 0 : header.value().length;
            }
            return deserialize(topic, value);
        }
    }

    private final ByteCounter counter;

    BoundedConsumer(Map<String, Object> config) {
        this(config, new ByteCounter());
    }

    private BoundedConsumer(Map<String, Object> config, ByteCounter counter) {
        super(config, (topic, key) -> counter.countKey(key), new ValueDeserializer(counter));
        this.counter = counter;
    }

    @Override
    public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        counter.byteCount = 0;
        counter.hasKey = false;
        counter.hasValue = false;
        ConsumerRecords<byte[], byte[]> records = super.poll(timeout);
        counter.byteCount += (long) RECORD_OVERHEAD_BYTES * records.count();
        return records;
    }

    /** Applies to later polls, up to {@link #MAX_POLL_BYTES}. */
    void setMaxPollBytes(long maxPollBytes) {
        counter.maxPollBytes = Math.min(maxPollBytes, MAX_POLL_BYTES);
    }

    long getLastPollBytes() {
        return counter.byteCount;
    }

    /** It has no offsets to commit, so it need not wait for its brokers. */
    @Override
    public void close() {
        close(CloseOptions.timeout(Duration.ZERO));
    }
}
