package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.kafka.topology.ClientView;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerBackoffTest {
    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, 4.1.0, true",
        "librdkafka, 2.10.0, true",
        "librdkafka, 3.0.0, true",
        "confluent-kafka-python, 2.14.0-rdkafka-2.14.1, true",
        "librdkafka, 2.8.0, false",
        "librdkafka, 2.1.1, false",
        "confluent-kafka-python, 2.10.0-rdkafka-2.6.1, false",
        "kgo, 3.0.0, false"
    })
    void softwareTellsWhetherAConsumerBacksOffAtANewLeader(String name, String version, boolean expectsNoBackoff) {
        ClientView view = new ClientView();
        view.setSoftware(name, version);

        assertThat(view.fetchesFromNewLeaderAtOnce()).isEqualTo(expectsNoBackoff);
    }
}
