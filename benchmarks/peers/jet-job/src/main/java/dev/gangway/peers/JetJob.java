package dev.gangway.peers;

import com.hazelcast.function.FunctionEx;
import com.hazelcast.jet.config.EdgeConfig;
import com.hazelcast.jet.core.DAG;
import com.hazelcast.jet.core.Edge;
import com.hazelcast.jet.core.EventTimePolicy;
import com.hazelcast.jet.core.Vertex;
import com.hazelcast.jet.core.WatermarkPolicy;
import com.hazelcast.jet.kafka.KafkaProcessors;
import java.nio.ByteBuffer;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The card-velocity job as a Core API DAG. Arguments: --bootstrap, [--partitions], [--kafka-threads], [--changelog],
 * [--watermark-interval-ms], [--linger-ms].
 */
final class JetJob {
    /** The exactly-once sink accepts no rows between the two phases of a snapshot, so its queues must hold them. */
    private static final int SINK_QUEUE_SIZE = 65_536;

    private JetJob() {}

    static DAG createDag(Arguments arguments) {
        int topicPartitionCount = arguments.getInt("--partitions", 8);
        int kafkaThreadCount = arguments.getInt("--kafka-threads", 1);
        boolean useChangelog = arguments.getInt("--changelog", 0) == 1;
        EventTimePolicy<byte[]> eventTimePolicy = EventTimePolicy.eventTimePolicy(
                (byte[] value) -> Authorization.decodeAvro(value).eventTime(),
                WatermarkPolicy.limitingLag(JobDefinition.MAX_OUT_OF_ORDERNESS_MS),
                arguments.getInt("--watermark-interval-ms", 1), 0, 0);

        DAG dag = new DAG();
        Vertex source = dag.newVertex("source", KafkaProcessors.streamKafkaP(createConsumerProperties(arguments),
                (ConsumerRecord<byte[], byte[]> record) -> record.value(), eventTimePolicy, JobDefinition.INPUT_TOPIC))
                .localParallelism(kafkaThreadCount);
        Vertex deduplicate = dag.newVertex("deduplicate",
                () -> new DeduplicationProcessor(topicPartitionCount, useChangelog));
        Vertex cards = dag.newVertex("card-windows", () -> new WindowProcessor(
                JobDefinition.CARD_TOPIC, JobDefinition.CARD_SLIDE_MS, topicPartitionCount, useChangelog));
        Vertex merchants = dag.newVertex("merchant-windows", () -> new WindowProcessor(
                JobDefinition.MERCHANT_TOPIC, JobDefinition.MERCHANT_SLIDE_MS, topicPartitionCount, useChangelog));
        // One sink vertex writes all three topics, which minimizes the number of transactions. It uses transactions
        // only if the job's guarantee is exactly-once.
        Vertex sink = dag.newVertex("sink", KafkaProcessors.writeKafkaP(createProducerProperties(arguments),
                FunctionEx.<ProducerRecord<byte[], byte[]>>identity(), true)).localParallelism(kafkaThreadCount);

        dag.edge(Edge.between(source, deduplicate).distributed().partitioned(FunctionEx.<byte[]>identity(),
                (value, partitionCount) -> computePartition(value, partitionCount)));
        dag.edge(createWindowEdge(deduplicate, DeduplicationProcessor.CARD_ORDINAL, cards));
        dag.edge(createWindowEdge(deduplicate, DeduplicationProcessor.MERCHANT_ORDINAL, merchants));
        dag.edge(createSinkEdge(deduplicate, sink, 0));
        dag.edge(createSinkEdge(cards, sink, 1));
        dag.edge(createSinkEdge(merchants, sink, 2));
        return dag;
    }

    static int computePartition(long key, int partitionCount) {
        return (int) ((key * 0x9E3779B97F4A7C15L >>> 32) * partitionCount >>> 32);
    }

    static int computePartition(byte[] authorization, int partitionCount) {
        ByteBuffer buffer = ByteBuffer.wrap(authorization);
        return computePartition(buffer.getLong() ^ buffer.getLong(), partitionCount);
    }

    private static Edge createWindowEdge(Vertex source, int sourceOrdinal, Vertex destination) {
        return Edge.from(source, sourceOrdinal).to(destination).distributed().partitioned(
                FunctionEx.<PartialCount>identity(),
                (count, partitionCount) -> computePartition(count.key(), partitionCount));
    }

    /** Preserves the row order of each key if {@code sink} has no more processors than {@code source}. */
    private static Edge createSinkEdge(Vertex source, Vertex sink, int sinkOrdinal) {
        return Edge.from(source, PartitionedProcessor.SINK_ORDINAL).to(sink, sinkOrdinal).isolated()
                .setConfig(new EdgeConfig().setQueueSize(SINK_QUEUE_SIZE));
    }

    private static Properties createConsumerProperties(Arguments arguments) {
        Properties properties = createClientProperties(arguments);
        properties.setProperty("key.deserializer", ByteArrayDeserializer.class.getName());
        properties.setProperty("value.deserializer", ByteArrayDeserializer.class.getName());
        properties.setProperty("auto.offset.reset", "earliest");
        properties.setProperty("max.poll.records", "2000");
        properties.setProperty("receive.buffer.bytes", "-1");
        return properties;
    }

    private static Properties createProducerProperties(Arguments arguments) {
        Properties properties = createClientProperties(arguments);
        properties.setProperty("key.serializer", ByteArraySerializer.class.getName());
        properties.setProperty("value.serializer", ByteArraySerializer.class.getName());
        properties.setProperty("linger.ms", Integer.toString(arguments.getInt("--linger-ms", 2)));
        properties.setProperty("batch.size", "131072");
        properties.setProperty("buffer.memory", Integer.toString(128 << 20));
        properties.setProperty("send.buffer.bytes", "-1");
        properties.setProperty("transaction.timeout.ms", "600000");
        return properties;
    }

    private static Properties createClientProperties(Arguments arguments) {
        Properties properties = new Properties();
        properties.setProperty("bootstrap.servers", arguments.getString("--bootstrap"));
        properties.setProperty("retry.backoff.ms", "2");
        properties.setProperty("enable.metrics.push", "false");
        return properties;
    }
}
