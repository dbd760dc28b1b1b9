package dev.gangway.peers;

import com.hazelcast.config.Config;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.function.FunctionEx;
import com.hazelcast.jet.Job;
import com.hazelcast.jet.config.EdgeConfig;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.core.DAG;
import com.hazelcast.jet.core.Edge;
import com.hazelcast.jet.core.EventTimePolicy;
import com.hazelcast.jet.core.Vertex;
import com.hazelcast.jet.core.WatermarkPolicy;
import com.hazelcast.jet.kafka.KafkaProcessors;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Starts a Hazelcast member with the file that the system property hazelcast.config names. With --submit 1, it also
 * submits the card-velocity job and prints its status. Arguments: --bootstrap, --guarantee, [--snapshot-interval-ms],
 * [--watermark-interval-ms], [--submit].
 */
public final class JetJob {
    /** Buffers the rows that arrive while the sink commits a transaction. */
    private static final int SINK_QUEUE_SIZE = 65_536;

    public static void main(String[] commandLine) throws InterruptedException {
        Arguments arguments = new Arguments(commandLine);
        HazelcastInstance member = Hazelcast.newHazelcastInstance(Config.load());
        System.out.println("STARTED");
        if (arguments.getInt("--submit", 0) == 0) {
            return;
        }
        JobConfig config = new JobConfig()
                .setMetricsEnabled(false)
                .setProcessingGuarantee(ProcessingGuarantee.valueOf(arguments.getString("--guarantee")))
                .setSnapshotIntervalMillis(arguments.getInt("--snapshot-interval-ms", 10_000));
        Job job = member.getJet().newJob(createGraph(arguments), config);
        while (true) {
            System.out.println(job.getStatus());
            Thread.sleep(1000);
        }
    }

    private static DAG createGraph(Arguments arguments) {
        Properties consumerProperties = createProperties(arguments, Map.of(
                "key.deserializer", ByteArrayDeserializer.class.getName(),
                "value.deserializer", ByteArrayDeserializer.class.getName(),
                "auto.offset.reset", "earliest",
                "max.poll.records", "2000"));
        Properties producerProperties = createProperties(arguments, Map.of(
                "key.serializer", ByteArraySerializer.class.getName(),
                "value.serializer", ByteArraySerializer.class.getName(),
                "linger.ms", "2",
                "batch.size", "131072",
                "transaction.timeout.ms", "600000"));
        EventTimePolicy<byte[]> eventTimePolicy = EventTimePolicy.eventTimePolicy(
                (byte[] value) -> Authorization.decodeAvro(value).eventTime(),
                WatermarkPolicy.limitingLag(JobDefinition.MAX_OUT_OF_ORDERNESS_MS),
                arguments.getInt("--watermark-interval-ms", 1), 0, 0);

        DAG graph = new DAG();
        Vertex source = graph.newVertex("source", KafkaProcessors.streamKafkaP(consumerProperties,
                (ConsumerRecord<byte[], byte[]> record) -> record.value(), eventTimePolicy, JobDefinition.INPUT_TOPIC))
                .localParallelism(1);
        Vertex deduplicate = graph.newVertex("deduplicate", DeduplicateProcessor::new);
        Vertex cards = graph.newVertex("cards", () -> new WindowProcessor(JobDefinition.CARD_TOPIC));
        Vertex merchants = graph.newVertex("merchants", () -> new WindowProcessor(JobDefinition.MERCHANT_TOPIC));
        // The sink uses transactions only if the job's guarantee is EXACTLY_ONCE.
        Vertex sink = graph.newVertex("sink", KafkaProcessors.writeKafkaP(
                producerProperties, FunctionEx.<ProducerRecord<byte[], byte[]>>identity(), true)).localParallelism(1);

        graph.edge(Edge.between(source, deduplicate).distributed().partitioned(FunctionEx.<byte[]>identity(),
                (value, partitionCount) -> KeyedProcessor.computePartition(ByteBuffer.wrap(value).getLong(), partitionCount)));
        graph.edge(createCountEdge(Edge.from(deduplicate, DeduplicateProcessor.CARD_ORDINAL).to(cards)));
        graph.edge(createCountEdge(Edge.from(deduplicate, DeduplicateProcessor.MERCHANT_ORDINAL).to(merchants)));
        List<Vertex> writers = List.of(deduplicate, cards, merchants);
        for (int ordinal = 0; ordinal < writers.size(); ordinal++) {
            graph.edge(Edge.from(writers.get(ordinal), KeyedProcessor.SINK_ORDINAL).to(sink, ordinal)
                    .setConfig(new EdgeConfig().setQueueSize(SINK_QUEUE_SIZE)));
        }
        return graph;
    }

    private static Edge createCountEdge(Edge edge) {
        return edge.distributed().partitioned(FunctionEx.<long[]>identity(),
                (count, partitionCount) -> KeyedProcessor.computePartition(count[0], partitionCount));
    }

    private static Properties createProperties(Arguments arguments, Map<String, String> values) {
        Properties properties = new Properties();
        properties.putAll(values);
        properties.setProperty("bootstrap.servers", arguments.getString("--bootstrap"));
        properties.setProperty("retry.backoff.ms", "2");
        properties.setProperty("enable.metrics.push", "false");
        return properties;
    }
}
