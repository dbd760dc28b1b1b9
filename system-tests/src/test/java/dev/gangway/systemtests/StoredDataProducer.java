package dev.gangway.systemtests;

import dev.gangway.systemtests.support.Event;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The sparse producer of {@code system-tests/create-stored-data}. It sends restamped copies of event 1 until its standard
 * input ends, then pauses, and sends event 2 with an event time inside the pause.
 */
public final class StoredDataProducer {
    private static final long CARD_ID = 7;
    private static final long SEND_INTERVAL_MS = 10;
    private static final long PAUSE_MS = 1000;

    /** Has gaps of {@link #SPARSE_GAP_MS}, so the producer is active there only if its batches are flagged. */
    private static final int SPARSE_PARTITION = 1;

    private static final long SPARSE_GAP_MS = 100;

    private StoredDataProducer() {}

    /** The arguments are the bootstrap servers and the topic. */
    public static void main(String[] arguments) throws Exception {
        String topic = arguments[1];
        FutureTask<Long> inputCopy = new FutureTask<>(() -> System.in.transferTo(System.out));
        new Thread(inputCopy).start();
        Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "linger.ms", 0);
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (long elapsedMs = 0; !inputCopy.isDone(); elapsedMs += SEND_INTERVAL_MS) {
                int partition = elapsedMs % SPARSE_GAP_MS == 0 ? SPARSE_PARTITION : 0;
                var unused = producer.send(createRecord(topic, partition, 1, System.currentTimeMillis()));
                Thread.sleep(SEND_INTERVAL_MS);
            }
            Thread.sleep(PAUSE_MS);
            producer.send(createRecord(topic, SPARSE_PARTITION, 2, System.currentTimeMillis() - PAUSE_MS / 2))
                    .get();
        }
    }

    private static ProducerRecord<byte[], byte[]> createRecord(
            String topic, int partition, long eventId, long eventTimeMs) {
        return new ProducerRecord<>(topic, partition, null, new Event(eventId, CARD_ID, eventTimeMs).encodeAvro());
    }
}
