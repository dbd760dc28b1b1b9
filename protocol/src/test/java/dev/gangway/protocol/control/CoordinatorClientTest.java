package dev.gangway.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CoordinatorClientTest implements CoordinatorSession.Listener {
    private static final Address SLOW_ADDRESS = new Address("slow", 7001);
    private static final Address FOLLOWER_ADDRESS = new Address("follower", 7001);
    private static final Address SUCCESSOR_ADDRESS = new Address("successor", 7001);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedHost worker = simulator.addHost("worker");
    private final SimulatedHost slowHost =
            startCoordinator(SLOW_ADDRESS, Duration.ofMillis(4_500), () -> new CoordinatorMessage.Heartbeat(0, false));
    private final CoordinatorClient client =
            new CoordinatorClient(worker.start().createEnvironment(), List.of(SLOW_ADDRESS, FOLLOWER_ADDRESS), this);
    private Address leaderAddress = SLOW_ADDRESS;
    private int connectionCount;

    CoordinatorClientTest() {
        startCoordinator(FOLLOWER_ADDRESS, Duration.ZERO, () -> new CoordinatorMessage.NotLeader(leaderAddress));
        startCoordinator(SUCCESSOR_ADDRESS, Duration.ZERO, () -> new CoordinatorMessage.Heartbeat(0, false));
        client.start();
    }

    @Test
    void registersOnceWithASlowCoordinatorThatAFollowerConfirms() {
        simulator.runUntil(client::isRegistered, Duration.ofSeconds(5));
        assertThat(connectionCount).isEqualTo(1);
    }

    @Test
    void leavesASilentCoordinatorAsSoonAsAFollowerNamesAnother() {
        leaderAddress = SUCCESSOR_ADDRESS;
        simulator.runUntil(client::isRegistered, Duration.ofMillis(650));
        assertThat(connectionCount).isEqualTo(2);
    }

    @Test
    void leavesAConnectionThatThePeerHostDoesNotAcknowledge() {
        simulator.runFor(Duration.ofMillis(100));
        simulator.getNetwork().cutOneWay(slowHost, worker);
        simulator.runUntil(() -> connectionCount > 1, Duration.ofSeconds(1));
    }

    /** Answers each connection once, after {@code delay}. */
    private SimulatedHost startCoordinator(Address address, Duration delay, Supplier<CoordinatorMessage> answers) {
        SimulatedHost host = simulator.addHost(address.host());
        Environment environment = host.start().createEnvironment();
        environment.network().listen(address, connection -> {
            environment
                    .loop()
                    .scheduleTask(
                            delay.toNanos(),
                            () -> connection.sendFrame(CoordinatorMessage.CODEC.encodeMessage(
                                    environment.network().getAllocator(), answers.get())));
            return new Connection.Listener() {
                @Override
                public void onFrame(ByteBuf frame) {}

                @Override
                public void onClose() {}
            };
        });
        return host;
    }

    @Override
    public void onConnect() {
        connectionCount++;
    }

    @Override
    public void onMessage(CoordinatorMessage message) {}
}
