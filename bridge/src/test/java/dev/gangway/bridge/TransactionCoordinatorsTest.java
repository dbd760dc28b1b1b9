package dev.gangway.bridge;

import static dev.gangway.bridge.TransactionCoordinators.FIRST_RESPONSE_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.gangway.testsupport.FakeKafkaBroker;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TransactionCoordinatorsTest {
    @Test
    void brokerWithoutAReplicaIsAwaitedOnlyWithATransactionalProducer() throws Exception {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                Endpoint source =
                        new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
                TransactionCoordinators coordinators = new TransactionCoordinators(source)) {
            TopicDescription topic = source.describeTopic();
            try (FakeKafkaBroker other = new FakeKafkaBroker()) {
                leader.setOtherBrokers(other);
                coordinators.checkBrokers(topic, 0);
            }

            // A producer that waits for the broker in its first transaction is not visible yet.
            Throwable failure = catchThrowable(() -> coordinators.checkBrokers(topic, FIRST_RESPONSE_TIMEOUT_MS));
            KnownIssue.expectFailure(
                    "import-first-transaction-late",
                    "failure of the check",
                    () -> assertThat(failure).as("failure of the check").isNotNull());
            leader.enableTransactionalProducer();
            assertThat(catchThrowable(() -> coordinators.checkBrokers(topic, FIRST_RESPONSE_TIMEOUT_MS + 2_000)))
                    .isInstanceOf(KafkaException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removalOfABrokerIsAFaultOnlyWithATransactionalProducer(boolean hasTransactions) throws IOException {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                FakeKafkaBroker other = new FakeKafkaBroker();
                Endpoint source =
                        new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
                TransactionCoordinators coordinators = new TransactionCoordinators(source)) {
            TopicDescription topic = source.describeTopic();
            leader.setOtherBrokers(other);
            coordinators.checkBrokers(topic, 0);
            if (hasTransactions) {
                leader.enableTransactionalProducer();
            }
            leader.setOtherBrokers();
            coordinators.checkBrokers(topic, 1);

            assertThat(coordinators.getRemovedBrokers()).hasSize(hasTransactions ? 1 : 0);
        }
    }

    /** The broker's only topic stands for the transaction log. */
    @ParameterizedTest(name = "mayDescribeLog={0}")
    @ValueSource(booleans = {true, false})
    void coordinatorThatCannotReplicateItsLogIsAwaited(boolean mayDescribeLog) throws Exception {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                FakeKafkaBroker other = new FakeKafkaBroker();
                Endpoint source =
                        new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
                var coordinators = new TransactionCoordinators(source, FakeKafkaBroker.TOPIC)) {
            leader.setView(List.of(leader), 5L);
            leader.enableTransactionalProducer();
            TopicDescription topic = source.describeTopic();
            leader.setOtherBrokers(other);
            coordinators.checkBrokers(topic, 0);
            coordinators.checkTransactionLog(topic, false, 0);
            leader.setResponseEditor(response -> {
                if (response instanceof ListOffsetsResponseData offsets) {
                    offsets.topics().get(0).partitions().get(0).setOffset(4);
                } else if (response instanceof MetadataResponseData metadata && !mayDescribeLog) {
                    metadata.topics().forEach(log -> log.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
                }
            });

            Throwable failure = catchThrowable(() -> coordinators.checkTransactionLog(topic, false, 1));
            KnownIssue.expectFailureIf(
                    !mayDescribeLog,
                    "import-unseen-waits",
                    "not to be null",
                    () -> assertThat(failure).hasMessageContaining("have not replicated"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listedBrokerIsIgnoredOnlyIfItHasNeverAnswered(boolean hasAnswered) throws IOException {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                Endpoint source =
                        new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
                TransactionCoordinators coordinators = new TransactionCoordinators(source)) {
            leader.enableTransactionalProducer();
            TopicDescription topic = source.describeTopic();
            try (FakeKafkaBroker other = new FakeKafkaBroker()) {
                leader.setOtherBrokers(other);
                if (hasAnswered) {
                    coordinators.checkBrokers(topic, 0);
                }
            }

            assertThat(catchThrowable(() -> coordinators.checkBrokers(topic, 0)))
                    .isInstanceOf(KafkaException.class);
            assertThat(catchThrowable(() -> coordinators.checkBrokers(topic, FIRST_RESPONSE_TIMEOUT_MS)) != null)
                    .isEqualTo(hasAnswered);
        }
    }
}
