package dev.gangway.verifier.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.Consumers;
import dev.gangway.verifier.recount.LookupAnswer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys of recent rows on a thread of its own, and keeps the answers. A key stays in the sample for a random time, so
 * hot keys, rare ones and those whose counts have fallen all occur. It changes to the next server every few seconds, and when one fails.
 */
public final class LookupSampler implements AutoCloseable {
    private static final Consumers.FetchLimits FETCH_LIMITS = new Consumers.FetchLimits(1, 1, 1, 5, 10_000);
    private static final int KEY_COUNT = 32;
    private static final long ROUND_INTERVAL_MS = 50;
    private static final int ROUNDS_PER_SERVER = 100;

    /** Beyond this many answers a falling share is kept, so memory grows with the logarithm of the run's length. */
    private static final int FULLY_KEPT_ANSWER_COUNT = 100_000;

    private static final class SampledKey {
        final String topic;
        final String text;
        long windowEnd = Long.MIN_VALUE;
        long errorStartMs = Long.MAX_VALUE;

        SampledKey(String topic, String text) {
            this.topic = topic;
            this.text = text;
        }
    }

    private final List<String> servers;
    private final @Nullable SSLContext sslContext;
    private final List<LookupAnswer> answers = Collections.synchronizedList(new ArrayList<>());
    private final BlockingQueue<SampledKey> newKeys = new ArrayBlockingQueue<>(1);
    private final List<SampledKey> keys = new ArrayList<>();
    private final Random random = new Random(1);
    private final ExecutorService threads = Executors.newFixedThreadPool(2);
    private final Future<?> keyTask;
    private final Future<?> lookupTask;
    private volatile boolean closed;
    private long answerCount;
    private long errorCount;
    private long regressionCount;
    private long longestErrorMs;

    /** The first lookups follow the job's first rows. */
    public LookupSampler(Consumers consumers, Job job, List<String> servers, @Nullable SSLContext sslContext) {
        this.servers = servers;
        this.sslContext = sslContext;
        keyTask = threads.submit(() -> readKeys(consumers, job));
        lookupTask = threads.submit(this::runLookups);
    }

    /** The list grows, and any thread may read it by index. */
    public List<LookupAnswer> getAnswers() {
        return answers;
    }

    public LookupReport finishSampling() {
        closed = true;
        try {
            lookupTask.get();
            if (keyTask.isDone()) {
                keyTask.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException("the lookups have failed: " + e.getMessage(), e);
        }
        return new LookupReport(answerCount, errorCount, regressionCount, longestErrorMs);
    }

    @Override
    public void close() {
        closed = true;
        threads.shutdown();
    }

    private void readKeys(Consumers consumers, Job job) {
        try (Consumer<byte[], byte[]> consumer = consumers.createConsumer(FETCH_LIMITS)) {
            List<TopicPartition> partitions = job.windows().stream()
                    .map(Job.Window::outputTopic)
                    .distinct()
                    .flatMap(topic -> Consumers.listPartitions(consumer, topic, 0, 1).stream())
                    .toList();
            Random choices = new Random(1);
            while (!closed && !partitions.isEmpty()) {
                List<TopicPartition> partition = List.of(partitions.get(choices.nextInt(partitions.size())));
                consumer.assign(partition);
                consumer.seekToEnd(partition);
                consumer.poll(Duration.ofMillis(4 * ROUND_INTERVAL_MS))
                        .forEach(row -> newKeys.offer(new SampledKey(row.topic(), new String(row.key(), UTF_8))));
                sleepInterval();
            }
        }
    }

    private void runLookups() {
        for (int serverIndex = 0; !closed; serverIndex++) {
            keys.forEach(key -> key.windowEnd = Long.MIN_VALUE);
            try (var connection = new RedisConnection(servers.get(serverIndex % servers.size()), sslContext)) {
                for (int round = 0; round < ROUNDS_PER_SERVER && !closed; round++) {
                    runRound(connection);
                    sleepInterval();
                }
            } catch (IOException e) {
                sleepInterval();
            }
        }
    }

    private void runRound(RedisConnection connection) throws IOException {
        SampledKey added = newKeys.poll();
        if (added != null && keys.size() < KEY_COUNT) {
            keys.add(added);
        } else if (added != null) {
            // The lower indexes are rarely replaced, so their events leave the windows.
            keys.set(
                    Math.max(random.nextInt(KEY_COUNT), Math.max(random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT))),
                    added);
        }
        for (SampledKey key : keys) {
            connection.writeCommand("GET", key.topic + ":" + key.text);
        }
        connection.flushCommands();
        long sendTimeMs = System.currentTimeMillis();
        for (SampledKey key : keys) {
            RedisConnection.Reply reply = connection.readReply();
            if (reply.isError()) {
                errorCount++;
                key.errorStartMs = Math.min(key.errorStartMs, sendTimeMs);
            } else {
                recordAnswer(key, new LookupAnswer(key.topic, key.text, reply.text()));
            }
        }
    }

    private void recordAnswer(SampledKey key, LookupAnswer answer) {
        long windowEnd = answer.readWindowEnd();
        regressionCount += windowEnd < key.windowEnd ? 1 : 0;
        key.windowEnd = windowEnd;
        longestErrorMs = Math.max(longestErrorMs, System.currentTimeMillis() - key.errorStartMs);
        key.errorStartMs = Long.MAX_VALUE;
        if (random.nextLong(++answerCount) < FULLY_KEPT_ANSWER_COUNT) {
            answers.add(answer);
        }
    }

    private static void sleepInterval() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ROUND_INTERVAL_MS));
    }
}
