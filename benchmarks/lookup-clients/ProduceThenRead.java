import dev.gangway.verifier.lookup.RedisConnection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Scorers that each produce an authorization of a new card, and wait for counts that include it. Every tenth repeats the previous
 * authorization. Each answer must count exactly one. The latency runs from the scheduled start to the answer.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS LOOKUP_SERVERS WARM_UP_SECONDS PHASE_SECONDS
 */
public final class ProduceThenRead {
    private static final int SCORER_COUNT = 32;
    private static final long INTERVAL_NS = 100_000_000;
    private static final long FIRST_CARD_ID = 1L << 40;

    public static void main(String[] arguments) throws Exception {
        Map<String, Object> config = Map.of("bootstrap.servers", arguments[0], "linger.ms", 0);
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            runPhase("warm-up", producer, arguments[1].split(","), Integer.parseInt(arguments[2]));
            runPhase("produce-then-read", producer, arguments[1].split(","), Integer.parseInt(arguments[3]));
        }
    }

    private static void runPhase(String name, KafkaProducer<byte[], byte[]> producer, String[] servers, int seconds) throws Exception {
        Histogram latenciesUs = new SynchronizedHistogram(3);
        AtomicLong errorCount = new AtomicLong();
        ExecutorService threads = Executors.newFixedThreadPool(SCORER_COUNT);
        List<Future<?>> scorers = new ArrayList<>();
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < SCORER_COUNT; index++) {
            String server = servers[index % servers.length];
            scorers.add(threads.submit(() -> {
                try (var connection = new RedisConnection(server, null)) {
                    runScorer(producer, connection, seconds, latenciesUs, errorCount);
                }
                return null;
            }));
        }
        threads.shutdown();
        for (Future<?> scorer : scorers) {
            scorer.get();
        }
        System.out.printf(
                "{\"name\":\"%s\",\"start_ms\":%d,\"end_ms\":%d,\"answers\":%d,\"errors\":%d,\"p50_us\":%d,\"p99_us\":%d,\"p999_us\":%d,\"max_us\":%d}%n",
                name, startMs, System.currentTimeMillis(), latenciesUs.getTotalCount() - errorCount.get(), errorCount.get(),
                latenciesUs.getValueAtPercentile(50), latenciesUs.getValueAtPercentile(99), latenciesUs.getValueAtPercentile(99.9),
                latenciesUs.getMaxValue());
    }

    private static void runScorer(
            KafkaProducer<byte[], byte[]> producer, RedisConnection connection, int seconds, Histogram latenciesUs, AtomicLong errorCount)
            throws Exception {
        SplittableRandom random = new SplittableRandom();
        int partitionCount = producer.partitionsFor("authorizations").size();
        long startNs = System.nanoTime();
        long cardId = 0;
        byte[] event = null;
        for (int index = 0; index < seconds * 1_000_000_000L / INTERVAL_NS; index++) {
            long scheduledNs = startNs + index * INTERVAL_NS + random.nextLong(INTERVAL_NS / 2);
            if (index % 10 != 9) {
                cardId = FIRST_CARD_ID + random.nextLong(FIRST_CARD_ID);
                event = encodeEvent(random, cardId);
            }
            while (System.nanoTime() < scheduledNs) {
                LockSupport.parkNanos(scheduledNs - System.nanoTime());
            }
            long appendTimeMs = producer.send(new ProducerRecord<>("authorizations", random.nextInt(partitionCount), null, event)).get().timestamp();
            connection.writeCommand("GANGWAY.GET", "card-counts:" + cardId, Long.toString(appendTimeMs + 1), "1000");
            connection.flushCommands();
            RedisConnection.Reply reply = connection.readReply();
            latenciesUs.recordValue((System.nanoTime() - scheduledNs) / 1_000);
            if (reply.isError()) {
                errorCount.incrementAndGet();
            } else if (!reply.text().endsWith("\"count_10s\":1,\"count_60s\":1}")) {
                throw new IllegalStateException("expected counts of 1, not " + reply.text());
            }
        }
    }

    private static byte[] encodeEvent(SplittableRandom random, long cardId) throws IOException {
        byte[] id = new byte[16];
        random.nextBytes(id);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
        encoder.writeFixed(id);
        for (long value : new long[] {cardId, 1, 1250, System.currentTimeMillis()}) {
            encoder.writeLong(value);
        }
        return output.toByteArray();
    }
}
