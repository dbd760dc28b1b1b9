package dev.gangway.bridge;

import dev.gangway.commandsupport.CommandException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** One side of a bridge: a topic, and the clients of its cluster. */
public final class Endpoint implements AutoCloseable {
    /** A poll's objects take about 1 KB for each record. They should fit into the CPU's cache, and seldom survive a collection. */
    static final int MAX_POLL_RECORDS = 2_000;

    /** Each thread holds up to two responses of each broker. */
    private static final int MAX_FETCH_BYTES = 8 << 20;

    private static final int SEARCH_FETCH_WAIT_MS = 10;

    private final String clusterName;
    private final String topic;
    private final Map<String, Object> config;
    private volatile Admin admin;

    /** Null for {@code default.api.timeout.ms}. */
    private @Nullable Integer callTimeoutMs;

    public Endpoint(String clusterName, String topic, Map<String, Object> config) {
        this.clusterName = clusterName;
        this.topic = topic;
        this.config = config;
        try {
            admin = Admin.create(config);
        } catch (KafkaException error) {
            throw CommandException.createUsageError(
                    "cannot create a client of " + clusterName + ": " + Sessions.describeError(error));
        }
    }

    String getTopic() {
        return topic;
    }

    /** Applies to the admin client and to later clients. */
    public synchronized void replaceBootstrapServers(Object servers) {
        Map<String, Object> newConfig = copyConfig();
        if (!servers.equals(newConfig.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, servers))) {
            Admin newAdmin = Admin.create(newConfig);
            close();
            admin = newAdmin;
            config.putAll(newConfig);
        }
    }

    /**
     * The copy's descriptions and offset queries fail after {@code request.timeout.ms}, or after {@code maxTimeoutMs} if that is
     * less. A handshake outlasts such a failure, for up to {@code request.timeout.ms}.
     */
    Endpoint copyWithTimeout(int maxTimeoutMs) {
        Endpoint copy = new Endpoint(clusterName, topic, copyConfig());
        copy.callTimeoutMs = Math.min(
                maxTimeoutMs, new AdminClientConfig(config).getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG));
        return copy;
    }

    synchronized Map<String, Object> copyConfig() {
        return new HashMap<>(config);
    }

    /** The consumer belongs to no group, reads committed records, and never resets its offsets. */
    BoundedConsumer createConsumer() {
        return createConsumer(Map.of());
    }

    /** For a search, whose reads at a partition's end must not delay its next request on that connection. */
    KafkaConsumer<byte[], byte[]> createSearchConsumer(IsolationLevel isolationLevel) {
        return createConsumer(Map.of(
                ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                isolationLevel.toString(),
                ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
                SEARCH_FETCH_WAIT_MS));
    }

    private BoundedConsumer createConsumer(Map<String, Object> overrides) {
        Map<String, Object> consumerConfig = copyConfig();
        consumerConfig.remove(ConsumerConfig.GROUP_ID_CONFIG);
        consumerConfig.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
        consumerConfig.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, MAX_FETCH_BYTES);
        consumerConfig.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        consumerConfig.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        consumerConfig.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        consumerConfig.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        consumerConfig.putAll(overrides);
        return new BoundedConsumer(consumerConfig);
    }

    TopicDescription describeTopic() {
        return describeTopic(topic);
    }

    /** The index of each partition in the result is its number. */
    TopicDescription describeTopic(String name) {
        try {
            TopicDescription found = Objects.requireNonNull(waitForResult(
                            admin.describeTopics(List.of(name), new DescribeTopicsOptions().timeoutMs(callTimeoutMs))
                                    .allTopicNames())
                    .get(name));
            List<TopicPartitionInfo> partitions = found.partitions().stream()
                    .sorted(Comparator.comparingInt(TopicPartitionInfo::partition))
                    .toList();
            if (partitions.isEmpty() || partitions.get(partitions.size() - 1).partition() != partitions.size() - 1) {
                throw new KafkaException(clusterName + " has omitted partitions of topic=" + name);
            }
            return new TopicDescription(
                    name, found.isInternal(), partitions, found.authorizedOperations(), found.topicId());
        } catch (UnknownTopicOrPartitionException error) {
            throw new UnknownTopicOrPartitionException(clusterName + " has no topic=" + name);
        }
    }

    Collection<String> listTopics() {
        return waitForResult(admin.listTopics().names());
    }

    /** An existing topic needs no permission to create one. */
    TopicDescription createMissingTopic(String name, int partitionCount, Map<String, String> topicConfig) {
        return createMissingTopic(
                name, () -> new NewTopic(name, Optional.of(partitionCount), Optional.empty()).configs(topicConfig));
    }

    TopicDescription createMissingTopic(String name, Supplier<NewTopic> newTopic) {
        try {
            return describeTopic(name);
        } catch (UnknownTopicOrPartitionException missing) {
            waitForResult(admin.createTopics(List.of(newTopic.get())).all());
            return describeTopic(name);
        }
    }

    /** The end offsets include open transactions. */
    Map<TopicPartition, ListOffsetsResultInfo> fetchEndOffsets(TopicDescription description) {
        return fetchOffsets(description, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED, callTimeoutMs);
    }

    /** Where a consumer of committed records starts, with the leader epochs. */
    Map<TopicPartition, OffsetAndMetadata> fetchPositions(TopicDescription description, OffsetSpec spec) {
        Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
        fetchOffsets(description, spec, IsolationLevel.READ_COMMITTED, callTimeoutMs)
                .forEach((partition, found) ->
                        positions.put(partition, new OffsetAndMetadata(found.offset(), found.leaderEpoch(), "")));
        return positions;
    }

    Map<Integer, Long> fetchOffsetsByIndex(TopicDescription description, OffsetSpec spec, int timeoutMs) {
        Map<Integer, Long> offsets = new HashMap<>();
        fetchOffsets(description, spec, IsolationLevel.READ_COMMITTED, timeoutMs)
                .forEach((partition, found) -> offsets.put(partition.partition(), found.offset()));
        return offsets;
    }

    private Map<TopicPartition, ListOffsetsResultInfo> fetchOffsets(
            TopicDescription description, OffsetSpec spec, IsolationLevel isolationLevel, @Nullable Integer timeoutMs) {
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        listPartitions(description).forEach(partition -> specs.put(partition, spec));
        var offsets =
                waitForResult(admin.listOffsets(specs, new ListOffsetsOptions(isolationLevel).timeoutMs(timeoutMs))
                        .all());
        if (offsets.values().stream().anyMatch(found -> found.offset() < 0)) {
            throw new KafkaException("ListOffsets has returned no offset for a partition of " + this);
        }
        return offsets;
    }

    /** Aborts their open transactions. */
    void fenceProducers(Collection<String> transactionalIds) {
        waitForResult(admin.fenceProducers(transactionalIds).all());
    }

    Collection<Node> fetchBrokers() {
        return waitForResult(admin.describeCluster(new DescribeClusterOptions().timeoutMs(callTimeoutMs))
                .nodes());
    }

    /** False only if the leaders know no producer that has begun or ended a transaction. The request needs only {@code Read}. */
    boolean mayHaveTransactionalProducer(TopicDescription description) {
        try {
            return waitForResult(admin.describeProducers(
                                    listPartitions(description),
                                    new DescribeProducersOptions().timeoutMs(callTimeoutMs))
                            .all())
                    .values()
                    .stream()
                    .flatMap(partition -> partition.activeProducers().stream())
                    .anyMatch(producer -> producer.coordinatorEpoch().isPresent()
                            || producer.currentTransactionStartOffset().isPresent());
        } catch (KafkaException error) {
            return true;
        }
    }

    /** Includes fenced brokers, whose addresses a topic's description lacks. Empty if the request fails, as before Kafka 4.0. */
    Collection<Node> fetchRegisteredBrokers() {
        try {
            return waitForResult(admin.describeCluster(new DescribeClusterOptions()
                            .includeFencedBrokers(true)
                            .timeoutMs(callTimeoutMs))
                    .nodes());
        } catch (KafkaException error) {
            return List.of();
        }
    }

    Map<String, ConfigEntry> describeConfig() {
        return describeConfig(topic);
    }

    /** The entries that have a value, by name. Empty if the broker refuses {@code DescribeConfigs} or does not implement it. */
    Map<String, ConfigEntry> describeConfig(String name) {
        Map<String, ConfigEntry> entries = new HashMap<>();
        try {
            waitForResult(admin.describeConfigs(
                                    List.of(new ConfigResource(ConfigResource.Type.TOPIC, name)),
                                    new DescribeConfigsOptions().timeoutMs(callTimeoutMs))
                            .all())
                    .values()
                    .stream()
                    .flatMap(found -> found.entries().stream())
                    .filter(entry -> entry.value() != null)
                    .forEach(entry -> entries.put(entry.name(), entry));
        } catch (KafkaException error) {
            if (Sessions.hasCause(error, RetriableException.class)) {
                throw error;
            }
        }
        return entries;
    }

    static Metric findMetric(Map<MetricName, ? extends Metric> metrics, String name) {
        return metrics.values().stream()
                .filter(metric -> metric.metricName().name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static List<TopicPartition> listPartitions(TopicDescription description) {
        return IntStream.range(0, description.partitions().size())
                .mapToObj(index -> new TopicPartition(description.name(), index))
                .toList();
    }

    private <T> T waitForResult(KafkaFuture<T> future) {
        try {
            return future.get();
        } catch (InterruptedException error) {
            throw new InterruptException(error);
        } catch (ExecutionException error) {
            throw error.getCause() instanceof UnknownTopicOrPartitionException missing
                    ? missing
                    : new KafkaException("a request to " + clusterName + " failed", error.getCause());
        }
    }

    @Override
    public String toString() {
        return "topic=" + topic + " of " + clusterName;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
