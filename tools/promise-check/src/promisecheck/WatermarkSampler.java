package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Repeatedly reads {@code committed_watermark}, and then the end offsets of the output topics. */
final class WatermarkSampler extends Thread {
    private static final long INTERVAL_MS = 50;
    private static final int HTTP_TIMEOUT_MS = 500;

    private final String jobName;
    private final String[] coordinatorAddresses;
    private final KafkaConsumer<String, byte[]> consumer;
    private final List<TopicPartition> partitions;
    private final NavigableMap<Long, Map<TopicPartition, Long>> endOffsetsByWatermark = new TreeMap<>();
    private volatile boolean isFinishing;

    WatermarkSampler(Cluster cluster, String bootstrapServers, String jobName, List<String> topics) {
        this.jobName = jobName;
        coordinatorAddresses = cluster.getStatus().required("connect").asText().split(",");
        consumer = RecordingConsumer.createConsumer(bootstrapServers, "read_committed");
        partitions = RecordingConsumer.listPartitions(consumer, topics);
        setDaemon(true);
        start();
    }

    /** Returns, for each sampled watermark, the lowest end offsets that were read after it or after a higher one. */
    NavigableMap<Long, Map<TopicPartition, Long>> finishSampling() throws InterruptedException {
        isFinishing = true;
        join();
        if (endOffsetsByWatermark.isEmpty()) {
            throw new IllegalStateException("no committed_watermark was sampled");
        }
        Map<TopicPartition, Long> laterOffsets = Map.of();
        for (long watermark : endOffsetsByWatermark.descendingKeySet()) {
            laterOffsets = mergeEndOffsets(watermark, laterOffsets);
        }
        Report.printLine("%d values of committed_watermark were sampled", endOffsetsByWatermark.size());
        return endOffsetsByWatermark;
    }

    @Override
    public void run() {
        int coordinatorIndex = 0;
        try (consumer) {
            while (!isFinishing) {
                try {
                    JsonNode watermark = fetchWatermark(coordinatorAddresses[coordinatorIndex]);
                    if (watermark.isNumber()) {
                        mergeEndOffsets(watermark.asLong(), consumer.endOffsets(partitions, Duration.ofSeconds(2)));
                    }
                } catch (IOException exception) {
                    coordinatorIndex = (coordinatorIndex + 1) % coordinatorAddresses.length;
                } catch (TimeoutException exception) {
                    Report.printLine("no end offsets in 2 s; the sample is skipped");
                }
                Thread.sleep(INTERVAL_MS);
            }
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Uses the HTTP API, because the exit of a command's JVM would give the rows time to become visible. */
    private JsonNode fetchWatermark(String address) throws IOException {
        URLConnection connection = URI.create("http://" + address + "/api/v1/jobs/" + jobName)
                .toURL()
                .openConnection();
        connection.setConnectTimeout(HTTP_TIMEOUT_MS);
        connection.setReadTimeout(HTTP_TIMEOUT_MS);
        try (InputStream body = connection.getInputStream()) {
            return Codec.parseJson(body.readAllBytes()).path("committed_watermark");
        }
    }

    private Map<TopicPartition, Long> mergeEndOffsets(long watermark, Map<TopicPartition, Long> endOffsets) {
        Map<TopicPartition, Long> minOffsets = endOffsetsByWatermark.computeIfAbsent(watermark, key -> new HashMap<>());
        endOffsets.forEach((partition, offset) -> minOffsets.merge(partition, offset, Math::min));
        return minOffsets;
    }
}
