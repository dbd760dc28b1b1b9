package dev.gangway.bridge;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;

/** Checks the brokers that may coordinate the transactions of the source's producers. That is any broker of the cluster. */
final class TransactionCoordinators implements AutoCloseable {
    /** Above the session timeouts of KRaft and ZooKeeper, after which a dead broker leaves the metadata. */
    static final long FIRST_RESPONSE_TIMEOUT_MS = 20_000;

    /** Kafka's default {@code transaction.state.log.min.isr}. */
    private static final int DEFAULT_LOG_MIN_ISR = 2;

    /** The broker that answers the first check after a fault may not know its consequences yet. */
    private static final long LOG_RECHECK_DELAY_MS = 1_000;

    private static final long PRODUCER_CHECK_INTERVAL_MS = 1_000;

    private final Endpoint source;
    private final String logTopic;
    private final BrokerClient client;
    private final LogEndReader logEnds;
    private final Map<Node, Long> firstListedMs = new HashMap<>();
    private final Set<Node> reachedBrokers = new HashSet<>();

    /** They stay in the metadata without a first response, so the import has no route to them. */
    private final Set<Node> unroutableBrokers = new HashSet<>();

    private final Set<Node> removedBrokers = new HashSet<>();
    private long logRecheckMs = Long.MAX_VALUE;
    private long producerCheckMs = Long.MIN_VALUE;
    private boolean mayHaveTransactionalProducer;

    /** Whether a broker is outside the source's ISRs, which show its faults otherwise. */
    private boolean hasOtherBrokers;

    /** False after a refusal to describe the log, until the next fault. */
    private boolean mayDescribeLog = true;

    TransactionCoordinators(Endpoint source) {
        this(source, Topic.TRANSACTION_STATE_TOPIC_NAME);
    }

    TransactionCoordinators(Endpoint source, String logTopic) {
        this.logTopic = logTopic;
        logEnds = new LogEndReader(source);
        this.source = source;
        client = new BrokerClient(source, LogEndReader.MAX_REQUEST_TIMEOUT_MS);
    }

    /** Throws a {@link KafkaException} if {@code topic} may have a transactional producer, and a broker does not answer. The ISRs of {@code topic} must just have answered. */
    void checkBrokers(TopicDescription topic, long nowMs) {
        Set<Node> brokers = new HashSet<>(source.fetchBrokers());
        brokers.forEach(broker -> firstListedMs.putIfAbsent(broker, nowMs));
        firstListedMs.keySet().stream()
                .filter(broker -> !brokers.contains(broker))
                .forEach(removedBrokers::add);
        firstListedMs.keySet().retainAll(brokers);
        reachedBrokers.retainAll(brokers);
        unroutableBrokers.retainAll(brokers);
        topic.partitions().forEach(info -> {
            reachedBrokers.addAll(info.isr());
            info.isr().forEach(brokers::remove);
        });
        if ((!brokers.isEmpty() && nowMs >= producerCheckMs) || !removedBrokers.isEmpty()) {
            mayHaveTransactionalProducer = source.mayHaveTransactionalProducer(topic);
            producerCheckMs = nowMs + PRODUCER_CHECK_INTERVAL_MS;
        }
        hasOtherBrokers = !brokers.isEmpty();
        if (!mayHaveTransactionalProducer) {
            removedBrokers.clear();
            // A broker's time for its first response begins with its first request.
            firstListedMs.replaceAll((broker, listedMs) -> nowMs);
            return;
        }
        for (Node broker : brokers) {
            if (!reachedBrokers.contains(broker)
                    && !unroutableBrokers.contains(broker)
                    && nowMs - firstListedMs.getOrDefault(broker, nowMs) >= FIRST_RESPONSE_TIMEOUT_MS) {
                checkRoute(broker);
            }
        }
        brokers.removeAll(unroutableBrokers);
        pingBrokers(brokers);
    }

    private void checkRoute(Node broker) {
        try {
            pingBrokers(List.of(broker));
        } catch (KafkaException error) {
            Sessions.printStatus("ignoring the broker " + broker + ", which has never answered");
            unroutableBrokers.add(broker);
        }
    }

    private void pingBrokers(Collection<Node> brokers) {
        Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
        brokers.forEach(broker -> requests.put(broker, new ApiVersionsRequest.Builder()));
        client.sendRequests(requests, ApiVersionsResponse.class);
        reachedBrokers.addAll(brokers);
    }

    /** The possible coordinators that have left the metadata since {@link #clearRemovedBrokers}. */
    Set<Node> getRemovedBrokers() {
        return Set.copyOf(removedBrokers);
    }

    void clearRemovedBrokers() {
        removedBrokers.clear();
    }

    /** Throws a {@link KafkaException} if {@code topic} has a transactional producer, and a coordinator cannot write its log. */
    void checkTransactionLog(TopicDescription topic, boolean afterFault, long nowMs) {
        boolean checksReplicas = afterFault || nowMs >= logRecheckMs;
        if (checksReplicas) {
            logRecheckMs = afterFault ? nowMs + LOG_RECHECK_DELAY_MS : Long.MAX_VALUE;
            mayDescribeLog = true;
            checksReplicas = source.mayHaveTransactionalProducer(topic);
        }
        // A coordinator that is cut off from its followers still answers a ping.
        boolean checksEnds = mayHaveTransactionalProducer && hasOtherBrokers && unroutableBrokers.isEmpty();
        if (!mayDescribeLog || !(checksReplicas || checksEnds)) {
            return;
        }
        TopicDescription log;
        try {
            log = source.describeTopic(logTopic);
        } catch (KafkaException error) {
            if (error instanceof UnknownTopicOrPartitionException
                    || Sessions.hasCause(error, AuthorizationException.class)) {
                mayDescribeLog = false;
                return;
            }
            throw error;
        }
        log.partitions().forEach(info -> BrokerClient.findLeader(log, info.partition()));
        if (checksReplicas) {
            InSyncReplicas.requireMinimum(
                    log, InSyncReplicas.fetchMinimum(source, log.name()).orElse(DEFAULT_LOG_MIN_ISR), "");
        }
        if (checksEnds) {
            logEnds.readReplicatedEnds(log);
        }
    }

    @Override
    public void close() {
        client.close();
        logEnds.close();
    }
}
