package dev.gangway.verifier.load;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.load.EventGenerator.Event;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One stock Kafka producer that sends every n-th event, open loop: a delay never moves the schedule. */
final class LoadProducer implements AutoCloseable {
    /** Records sent between two readings of the clock while the producer is behind its schedule. */
    private static final int CLOCK_INTERVAL = 64;

    private static final long MAX_SLEEP_MS = 100;

    private final KafkaProducer<byte[], byte[]> producer;
    private final String topic;
    private final LoadOptions options;
    private final EventEncoder encoder;
    private final SendStatistics statistics = new SendStatistics();
    private int partitionCount;

    LoadProducer(Map<String, Object> properties, String topic, LoadOptions options) {
        this.topic = topic;
        this.options = options;
        encoder = new EventEncoder(options);
        producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    void fetchMetadata() {
        partitionCount = producer.partitionsFor(topic).size();
    }

    /** Sends the sequence numbers {@code firstSequence + i * stride}, then closes the producer. */
    SendStatistics sendEvents(EventGenerator generator, int firstSequence, int stride, BooleanSupplier isStopped) {
        long eventCount = generator.countEvents();
        long sequence = firstSequence;
        while (sequence < eventCount && !isStopped.getAsBoolean()) {
            long nowMs = System.currentTimeMillis();
            for (int index = 0; index < CLOCK_INTERVAL && sequence < eventCount; index++, sequence += stride) {
                long sendTimeMs = generator.computeSendTimeMs(sequence);
                if (sendTimeMs > nowMs) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(sendTimeMs - nowMs, MAX_SLEEP_MS)));
                    break;
                }
                sendEvent(generator, sequence, sendTimeMs, nowMs);
            }
        }
        producer.close();
        return statistics;
    }

    private void sendEvent(EventGenerator generator, long sequence, long sendTimeMs, long nowMs) {
        Event event = generator.createEvent(sequence);
        byte[] value = encoder.encodeEvent(event);
        long valueHash = Hashes.hashValue(value);
        Integer partition = options.isSticky ? null : generator.choosePartition(sequence, event, partitionCount);
        statistics.recordSend(nowMs - sendTimeMs);
        var unused = producer.send(new ProducerRecord<>(topic, partition, nowMs, null, value), (metadata, failure) -> {
            if (failure == null) {
                statistics.recordAcknowledgement(metadata, valueHash, sendTimeMs);
            } else {
                statistics.recordFailure(failure);
            }
        });
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
