package promisecheck;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Repeatedly reads {@code committed_watermark}, and then the end offsets of the output topics. */
final class WatermarkSampler extends Thread {
    record Sample(long committedWatermark, Map<TopicPartition, Long> endOffsets) {}

    private final Cluster cluster;
    private final KafkaConsumer<String, byte[]> consumer;
    private final List<TopicPartition> partitions;
    private final List<Sample> samples = new ArrayList<>();
    private volatile boolean isFinishing;

    WatermarkSampler(Cluster cluster, String bootstrapServers, List<String> topics) {
        this.cluster = cluster;
        consumer = RecordingConsumer.createConsumer(bootstrapServers, "read_committed");
        partitions = RecordingConsumer.listPartitions(consumer, topics);
        setDaemon(true);
        start();
    }

    List<Sample> finishSampling() throws InterruptedException {
        isFinishing = true;
        join();
        return samples;
    }

    @Override
    public void run() {
        try (consumer) {
            while (!isFinishing) {
                Cluster.Result result = cluster.runCommand("job", "status", Workload.JOB_NAME, "--json");
                try {
                    if (result.exitCode() == 0
                            && result.parseJson().path("committed_watermark").isNumber()) {
                        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions, Duration.ofSeconds(2));
                        samples.add(new Sample(
                                result.parseJson().get("committed_watermark").asLong(), endOffsets));
                    }
                } catch (TimeoutException exception) {
                    Report.printLine("no end offsets in 2 s; the sample is skipped");
                }
                Thread.sleep(3_000);
            }
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
