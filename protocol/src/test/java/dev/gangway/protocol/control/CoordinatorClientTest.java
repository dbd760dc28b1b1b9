package dev.gangway.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoordinatorClientTest implements CoordinatorSession.Listener {
    private static final Address ADDRESS = new Address("coordinator", 7001);

    private int connectionCount;

    @Test
    void registersWithACoordinatorThatAnswersAfterTheFirstTimeout() {
        Simulator simulator = new Simulator(1);
        Environment coordinator = simulator.addHost("coordinator").start().createEnvironment();
        coordinator
                .network()
                .listen(ADDRESS, connection -> answerAfter(coordinator, connection, Duration.ofMillis(2_500)));
        var client =
                new CoordinatorClient(simulator.addHost("worker").start().createEnvironment(), List.of(ADDRESS), this);

        client.start();
        simulator.runUntil(client::isRegistered, Duration.ofSeconds(10));

        assertThat(connectionCount).isEqualTo(1);
    }

    private static Connection.Listener answerAfter(Environment environment, Connection connection, Duration delay) {
        var heartbeat = new CoordinatorMessage.Heartbeat(0, false);
        environment
                .loop()
                .scheduleTask(
                        delay.toNanos(),
                        () -> connection.sendFrame(CoordinatorMessage.CODEC.encodeMessage(
                                environment.network().getAllocator(), heartbeat)));
        return new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {}

            @Override
            public void onClose() {}
        };
    }

    @Override
    public void onConnect() {
        connectionCount++;
    }

    @Override
    public void onMessage(CoordinatorMessage message) {}
}
