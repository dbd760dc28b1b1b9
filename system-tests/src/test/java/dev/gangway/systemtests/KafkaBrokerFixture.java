package dev.gangway.systemtests;

import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs one Kafka broker for all tests of a subclass. */
abstract class KafkaBrokerFixture {
    static KafkaBroker broker;
    static KafkaClients kafka;
    static Path kafkaConfig;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990);
        kafka = broker.getClients();
        kafkaConfig = broker.writeClientConfig("secret");
    }

    @AfterAll
    static void stopBroker() throws IOException {
        broker.close();
    }
}
