package promisecheck;

import dev.gangway.verifier.lateness.ClientMonitor;
import dev.gangway.verifier.lateness.MonitoredProducer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A stock producer on an open-loop schedule. It records every send and acknowledgement. */
final class RecordingProducer extends Thread {
    private static final List<String> COMPRESSION_TYPES = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int DISORDER_MS = 20;

    private final Workload workload;
    private final Codec codec;
    private final int producerIndex;
    private final Random random;
    private final Report report;
    private final MonitoredProducer producer;
    private final List<SentRecord> records = new ArrayList<>();
    /** The time for which the producer has blocked this thread since it was last on schedule. */
    private long blockedMs;

    private volatile long pauseEndTime;
    private volatile long endTime = Long.MAX_VALUE;

    RecordingProducer(
            String bootstrapServers,
            Workload workload,
            int producerIndex,
            long seed,
            ClientMonitor monitor,
            Report report) {
        this.workload = workload;
        this.producerIndex = producerIndex;
        this.report = report;
        codec = new Codec(workload);
        random = new Random(seed);
        Map<String, Object> config = new HashMap<>();
        config.put("bootstrap.servers", bootstrapServers);
        if (!workload.traffic().isSticky()) {
            config.put("compression.type", COMPRESSION_TYPES.get(Math.floorMod(seed, COMPRESSION_TYPES.size())));
            config.put("buffer.memory", workload.traffic().hasStockTimeouts() ? 1 << 20 : 32 << 20);
        }
        if (!workload.traffic().hasStockTimeouts()) {
            config.putAll(
                    Map.of("request.timeout.ms", 1000, "retry.backoff.max.ms", 100, "reconnect.backoff.max.ms", 100));
        }
        producer = new MonitoredProducer(config, monitor, producerIndex);
        producer.partitionsFor(Workload.INPUT_TOPIC);
        setDaemon(true);
    }

    void pauseSending(long durationMs) {
        pauseEndTime = System.currentTimeMillis() + durationMs;
    }

    void endSchedule() {
        endTime = System.currentTimeMillis();
    }

    List<SentRecord> awaitRecords() throws InterruptedException {
        join();
        return records;
    }

    @Override
    public void run() {
        double intervalMs =
                1000.0 * workload.traffic().producerCount() / workload.traffic().eventsPerSecond();
        long startTime = System.currentTimeMillis();
        try (producer) {
            for (long index = 0; startTime + index * intervalMs < endTime; index++) {
                long scheduledTime = startTime + (long) (index * intervalMs);
                while (System.currentTimeMillis() < Math.max(scheduledTime, pauseEndTime)) {
                    blockedMs = 0;
                    LockSupport.parkNanos(1_000_000);
                }
                Event event =
                        codec.createEvent(codec.createId(random), scheduledTime - random.nextInt(DISORDER_MS), random);
                int partition = workload.traffic().partitioner() == Workload.Partitioner.RANDOM
                        ? random.nextInt(workload.partitionCount())
                        : (int) (index % workload.partitionCount());
                sendEvent(event, true, partition);
                // An event time ahead of the schedule raises a producer's newest time, so the others send none.
                if (workload.traffic().isIrregular() && producerIndex == 0 && random.nextInt(5) == 0) {
                    sendEvent(createIrregularEvent(scheduledTime), false, random.nextInt(workload.partitionCount()));
                }
            }
        }
    }

    private Event createIrregularEvent(long scheduledTime) {
        long retentionMs = workload.getStateDurationMs();
        int recordsPerRetention = (int) (retentionMs * workload.traffic().eventsPerSecond() / 1000)
                / workload.traffic().producerCount();
        Event earlier = records.get(
                        records.size() - 1 - random.nextInt(Math.min(records.size(), 2 * recordsPerRetention)))
                .event;
        long restampedTime = earlier.eventTime() + retentionMs + random.nextInt(-1, 2);
        String id = codec.createId(random);
        long[] extremeTimes = {0, -1, scheduledTime / 1000, scheduledTime * 1000, Long.MIN_VALUE, Long.MAX_VALUE};
        return switch (random.nextInt(10)) {
            case 0, 1 -> earlier;
            case 2 -> codec.createEvent(earlier.id(), scheduledTime, random);
            case 3 -> codec.createEvent(earlier.id(), restampedTime, random);
            case 4 -> codec.createEvent(earlier.id(), scheduledTime - random.nextLong(workload.getLatenessRangeMs()), random);
            case 5 -> codec.createEvent(id, scheduledTime - random.nextLong(2 * workload.getLatenessRangeMs()), random);
            case 6 -> codec.createEvent(id, scheduledTime + random.nextLong(2 * Workload.CLOCK_SKEW_MS), random);
            case 7 -> codec.createEvent(id, extremeTimes[random.nextInt(extremeTimes.length)], random);
            case 8 -> codec.createEventWithoutAccount(random.nextBoolean() ? id : earlier.id(), scheduledTime, random);
            default -> codec.createMalformedEvent(scheduledTime, random);
        };
    }

    private void sendEvent(Event event, boolean isOnSchedule, int partition) {
        SentRecord record = new SentRecord(event, producerIndex, isOnSchedule);
        record.readyTime = record.sendTime - blockedMs;
        records.add(record);
        Integer chosenPartition = workload.traffic().isSticky() ? null : partition;
        producer.send(
                new ProducerRecord<>(Workload.INPUT_TOPIC, chosenPartition, null, event.value()), (metadata, error) -> {
                    record.acknowledgementTime = System.currentTimeMillis();
                    if (error == null) {
                        record.partition = metadata.partition();
                        record.offset = metadata.offset();
                        record.appendTime = metadata.timestamp();
                    } else {
                        report.checkPromise("every send is acknowledged", false, error::toString);
                    }
                });
        blockedMs += producer.measureBlockedMs(record.sendTime, System.currentTimeMillis());
    }
}
