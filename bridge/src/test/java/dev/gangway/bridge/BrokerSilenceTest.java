package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.testsupport.FakeKafkaBroker;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class BrokerSilenceTest {
    private static final int LONG_TIMEOUT_MS = 60_000;

    @Test
    void onlyABrokerThatNeitherAnswersNorRefusesIsSilent() throws Exception {
        Node broker;
        try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            broker = new Node(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
            var runningIsSilent = CompletableFuture.supplyAsync(() -> BrokerSilence.isSilent(broker, LONG_TIMEOUT_MS));
            try (Socket connection = server.accept()) {
                assertThat(connection.getInputStream().read()).isEqualTo(-1);
            }
            assertThat(runningIsSilent.get()).isFalse();
            assertThat(BrokerSilence.isSilent(broker, 50)).isTrue();
        }
        assertThat(BrokerSilence.isSilent(broker, LONG_TIMEOUT_MS)).isFalse();
    }

    @Test
    void leaderResignsByLearningALaterEpochOrByEnding() throws Exception {
        var queries = List.of(LogEndReader.createQuery(0, 0, 0));
        FakeKafkaBroker broker = new FakeKafkaBroker();
        try (Endpoint source =
                new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", broker.getAddress()))) {
            Node leader;
            try (broker) {
                leader = BrokerClient.findLeader(source.describeTopic(), 0);
                assertThat(BrokerSilence.awaitResignation(source, leader, queries, 300))
                        .isFalse();
                broker.setView(List.of(broker), 0L, 0L);
                assertThat(BrokerSilence.awaitResignation(source, leader, queries, LONG_TIMEOUT_MS))
                        .isTrue();
            }
            assertThat(BrokerSilence.awaitResignation(source, leader, queries, LONG_TIMEOUT_MS))
                    .isTrue();
        }
    }
}
