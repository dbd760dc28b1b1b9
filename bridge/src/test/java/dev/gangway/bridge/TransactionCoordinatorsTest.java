package dev.gangway.bridge;

import static dev.gangway.bridge.TransactionCoordinators.FIRST_RESPONSE_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.gangway.testsupport.FakeKafkaBroker;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TransactionCoordinatorsTest {
    @Test
    void brokerWithoutAReplicaIsAwaitedOnlyWithATransactionalProducer() throws IOException {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                Endpoint source =
                        new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
                TransactionCoordinators coordinators = new TransactionCoordinators(source)) {
            TopicDescription topic = source.describeTopic();
            try (FakeKafkaBroker other = new FakeKafkaBroker()) {
                leader.setOtherBrokers(other);
                coordinators.checkBrokers(topic, 0);
            }

            assertThat(catchThrowable(() -> coordinators.checkBrokers(topic, 1)))
                    .isNull();
            leader.enableTransactionalProducer();
            assertThat(catchThrowable(() -> coordinators.checkBrokers(topic, 2_000)))
                    .isInstanceOf(KafkaException.class);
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
