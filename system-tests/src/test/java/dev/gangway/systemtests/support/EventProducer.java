package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A stock producer for one topic. Closing it waits until every record is acknowledged. */
public final class EventProducer implements AutoCloseable {
    private static final int CARD_COUNT = 50;
    private static final long SEND_INTERVAL_MS = 5;

    private final KafkaProducer<byte[], byte[]> producer;
    private final String topic;
    private final int partitionCount;
    private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong nextId = new AtomicLong();

    public EventProducer(KafkaClients clients, String topic) {
        this.topic = topic;
        producer = clients.createProducer(Map.of());
        partitionCount = producer.partitionsFor(topic).size();
    }

    public void sendValue(int partition, byte[] value) {
        var unused = producer.send(new ProducerRecord<>(topic, partition, null, value), (metadata, failure) -> {
            if (failure != null) {
                failures.add(failure);
            }
        });
    }

    /** The id selects the partition. */
    public void sendEvent(Event event) {
        sendValue(Math.floorMod(event.id(), partitionCount), event.encodeAvro());
    }

    /** Sends {@code eventCount} events with the current time, and with ids that continue from 0. */
    public void sendNewEvents(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            long id = nextId.getAndIncrement();
            sendEvent(new Event(id, id % CARD_COUNT, System.currentTimeMillis()));
        }
    }

    /** Sends about {@code eventsPerSecond} new events in the background, until {@link #close}. */
    public EventProducer startTraffic(int eventsPerSecond) {
        return repeatTask(SEND_INTERVAL_MS, () -> sendNewEvents((int) (eventsPerSecond * SEND_INTERVAL_MS / 1000)));
    }

    public EventProducer repeatTask(long intervalMs, Runnable task) {
        var unused = executor.scheduleWithFixedDelay(task, 0, intervalMs, TimeUnit.MILLISECONDS);
        return this;
    }

    @Override
    public void close() throws InterruptedException {
        executor.shutdown();
        assertThat(executor.awaitTermination(Waiting.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        producer.close();
        assertThat(failures).isEmpty();
    }
}
