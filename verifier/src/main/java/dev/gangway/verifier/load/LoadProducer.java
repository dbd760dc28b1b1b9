package dev.gangway.verifier.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.lateness.MonitoredProducer;
import dev.gangway.verifier.load.EventGenerator.Event;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** One application with a stock Kafka producer. It is open loop: a delay never moves the schedule. */
final class LoadProducer implements AutoCloseable {
    /** Records sent between two checks for the end of the load while the producer is behind its schedule. */
    private static final int STOP_CHECK_INTERVAL = 64;

    private static final long MAX_SLEEP_MS = 100;
    /** A restarted application creates its client this long before its first event. */
    private static final long STARTUP_MS = 1000;

    /** A period of sending. Only the client's I/O thread uses {@code firstAcknowledgementsMs}, keyed by partition. */
    private record Activity(long idleSinceMs, long activeSinceMs, Int2LongOpenHashMap firstAcknowledgementsMs) {}

    private final Map<String, Object> properties;
    private final String topic;
    private final LoadOptions options;
    private final int producerIndex;
    private final SendRecordWriter sendRecord;
    private final EventEncoder encoder;
    private final SendStatistics statistics;
    private @Nullable MonitoredProducer client;
    /** Only the client's I/O thread uses it while the client is open. */
    private SendBuffer delayedSends;

    private int partitionCount;
    private long lastSendMs;
    /** The time for which the client has blocked this thread since it was last on schedule. */
    private long blockedMs;

    LoadProducer(
            Map<String, Object> properties,
            String topic,
            LoadOptions options,
            int producerIndex,
            SendRecordWriter sendRecord,
            SendStatistics statistics) {
        this.statistics = statistics;
        this.properties = properties;
        this.topic = topic;
        this.options = options;
        this.producerIndex = producerIndex;
        this.sendRecord = sendRecord;
        encoder = new EventEncoder(options);
        delayedSends = new SendBuffer(producerIndex);
    }

    void fetchMetadata() {
        partitionCount = getOrCreateClient().partitionsFor(topic).size();
    }

    /** Sends this producer's share of the standard load, then closes the client. */
    SendStatistics sendStandardLoad(EventGenerator generator, int producerCount, BooleanSupplier isStopped) {
        sendEvents(generator, producerIndex, producerCount, isStopped);
        closeClient(Duration.ofMillis(Long.MAX_VALUE));
        flushDelayedSends();
        return statistics;
    }

    /** Sends this producer's periods of the fleet load, then closes the client. */
    SendStatistics sendFleetLoad(ProducerGroup fleet, long seed, long loadStartMs, BooleanSupplier isStopped) {
        for (ProducerGroup.Period period : fleet.planPeriods(producerIndex)) {
            long startMs = loadStartMs + period.startMs();
            if (client == null) {
                // Closing the last client may have taken longer than the planned stop.
                startMs = Math.max(startMs, System.currentTimeMillis() + STARTUP_MS);
                if (!sleepUntil(startMs - STARTUP_MS, isStopped)) {
                    break;
                }
                restartClient();
            }
            long durationMs = loadStartMs + period.startMs() + period.durationMs() - startMs;
            long periodSeed = Hashes.hashPair(Hashes.hashPair(seed, producerIndex), period.startMs());
            var schedule = new Schedule(period.eventsPerSecond() / 1000, 1, 0, 0);
            sendEvents(new EventGenerator(options, schedule, durationMs, periodSeed, startMs), 0, 1, isStopped);
            if (period.closesClient()) {
                closeClient(Duration.ofMillis(Long.MAX_VALUE));
            }
        }
        sleepUntil(loadStartMs + options.durationMs, isStopped);
        closeClient(Duration.ofMillis(Long.MAX_VALUE));
        flushDelayedSends();
        return statistics;
    }

    private void restartClient() {
        getOrCreateClient();
        long callMs = System.currentTimeMillis();
        try {
            fetchMetadata();
        } catch (KafkaException e) {
            statistics.recordFailure(e);
        }
        blockedMs += System.currentTimeMillis() - callMs;
    }

    private void sendEvents(EventGenerator generator, int firstSequence, int stride, BooleanSupplier isStopped) {
        long eventCount = generator.countEvents();
        var activity = new Activity(lastSendMs, generator.computeSendTimeMs(firstSequence), new Int2LongOpenHashMap());
        long nowMs = System.currentTimeMillis();
        for (long sequence = firstSequence, sentCount = 0; sequence < eventCount; sequence += stride, sentCount++) {
            long sendTimeMs = generator.computeSendTimeMs(sequence);
            if (sendTimeMs > nowMs) {
                blockedMs = 0;
                if (!sleepUntil(sendTimeMs, isStopped)) {
                    return;
                }
                nowMs = System.currentTimeMillis();
            } else if (sentCount % STOP_CHECK_INTERVAL == 0 && isStopped.getAsBoolean()) {
                return;
            }
            sendEvent(generator, sequence, sendTimeMs, nowMs, activity);
            lastSendMs = nowMs;
            nowMs = System.currentTimeMillis();
            blockedMs += getOrCreateClient().measureBlockedMs(lastSendMs, nowMs);
        }
    }

    private void sendEvent(EventGenerator generator, long sequence, long sendTimeMs, long nowMs, Activity activity) {
        Event event = generator.createEvent(sequence);
        boolean isCopy = generator.isCopy(sequence);
        byte[] value = encoder.encodeEvent(event);
        long valueHash = Hashes.hashValue(value);
        byte[] key = options.isKeyed ? Long.toString(event.cardId()).getBytes(UTF_8) : null;
        boolean usesClientPartitioner = options.isSticky || options.isKeyed || options.isFleet;
        Integer partition = usesClientPartitioner ? null : generator.choosePartition(sequence, event, partitionCount);
        long readyTimeMs = Math.max(sendTimeMs, nowMs - blockedMs);
        statistics.recordSend(nowMs - sendTimeMs, !isCopy && readyTimeMs - event.eventTimeMs() > options.lateAfterMs);
        var record = new ProducerRecord<>(topic, partition, options.isFleet ? null : Long.valueOf(nowMs), key, value);
        var unused = getOrCreateClient().send(record, (metadata, failure) -> {
            if (failure != null) {
                statistics.recordFailure(failure);
                return;
            }
            long acknowledgementMs = System.currentTimeMillis();
            statistics.recordAcknowledgement(metadata, valueHash, acknowledgementMs - sendTimeMs);
            activity.firstAcknowledgementsMs().putIfAbsent(metadata.partition(), acknowledgementMs);
            if (metadata.hasOffset() && metadata.timestamp() - event.eventTimeMs() > options.lateAfterMs) {
                boolean isFirst =
                        readyTimeMs <= activity.firstAcknowledgementsMs().get(metadata.partition());
                delayedSends.addSend(
                        metadata,
                        event,
                        isCopy,
                        readyTimeMs,
                        activity.idleSinceMs(),
                        activity.activeSinceMs(),
                        isFirst);
                if (delayedSends.isFull()) {
                    flushDelayedSends();
                }
            }
        });
    }

    private void flushDelayedSends() {
        sendRecord.writeSends(delayedSends);
        delayedSends = new SendBuffer(producerIndex);
    }

    /** Returns false if the load was stopped first. */
    private static boolean sleepUntil(long timeMs, BooleanSupplier isStopped) {
        while (!isStopped.getAsBoolean()) {
            long remainingMs = timeMs - System.currentTimeMillis();
            if (remainingMs <= 0) {
                return true;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(remainingMs, MAX_SLEEP_MS)));
        }
        return false;
    }

    private MonitoredProducer getOrCreateClient() {
        if (client == null) {
            client = new MonitoredProducer(properties, sendRecord.getMonitor(), producerIndex);
        }
        return client;
    }

    private void closeClient(Duration timeout) {
        if (client != null) {
            client.close(timeout);
            client = null;
        }
    }

    @Override
    public void close() {
        closeClient(Duration.ZERO);
    }
}
