package dev.gangway.simulatedruntime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SimulatedNetworkTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Address ADDRESS = new Address("server", 1);
    private static final int MALFORMED_VALUE = -1;

    @Property(tries = 50, seed = "1")
    void lossAndLinkCutsNeverSkipOrReorderFrames(@ForAll long seed) {
        assertThat(runWithLinkFaults(seed).serverEnd.values)
                .isEqualTo(IntStream.range(0, 200).boxed().toList());
    }

    @Example
    void executionIsAFunctionOfTheSeed() {
        assertThat(runWithLinkFaults(1).simulator.getElapsedNs())
                .isEqualTo(runWithLinkFaults(1).simulator.getElapsedNs())
                .isNotEqualTo(runWithLinkFaults(2).simulator.getElapsedNs());
    }

    @Example
    void oneWayCutDelaysOneDirection() {
        Fixture fixture = new Fixture(1);
        fixture.network.cutOneWay(fixture.client, fixture.server);
        fixture.clientEnd.sendValue(1);
        fixture.serverEnd.sendValue(2);
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.serverEnd.values).isEmpty();
        assertThat(fixture.clientEnd.values).containsExactly(2);
        fixture.network.healLink(fixture.client, fixture.server);
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.serverEnd.values).containsExactly(1);
    }

    @Example
    void closeDeliversEarlierFramesAndNotifiesOnlyThePeer() {
        Fixture fixture = new Fixture(1);
        fixture.clientEnd.sendValue(1);
        fixture.clientEnd.connection.close();
        fixture.serverEnd.sendValue(2);
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.serverEnd.values).containsExactly(1);
        assertThat(fixture.serverEnd.closeCount).isEqualTo(1);
        assertThat(fixture.clientEnd.values).isEmpty();
        assertThat(fixture.clientEnd.closeCount).isZero();
    }

    @Example
    void killClosesConnectionsAndRefusesNewOnes() {
        Fixture fixture = new Fixture(1);
        fixture.server.killProcess();
        End refusedEnd = fixture.connectClient();
        fixture.simulator.runFor(Duration.ofMillis(5));
        assertThat(fixture.clientEnd.closeCount).isEqualTo(1);
        assertThat(refusedEnd.closeCount).isEqualTo(1);
    }

    @Example
    void powerLossIsSilentUntilAFrameReachesTheRestartedHost() {
        Fixture fixture = new Fixture(1);
        fixture.server.cutPower();
        fixture.clientEnd.sendValue(1);
        End timedOutEnd = fixture.connectClient();
        fixture.simulator.runFor(SECOND);
        assertThat(timedOutEnd.closeCount).isZero();
        fixture.simulator.runFor(SimulatedNetwork.CONNECT_TIMEOUT);
        assertThat(timedOutEnd.closeCount).isEqualTo(1);
        assertThat(fixture.clientEnd.closeCount).isZero();
        fixture.server.restartProcess();
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.clientEnd.closeCount).isEqualTo(1);
        assertThat(fixture.serverEnd.values).isEmpty();
    }

    @Example
    void resetAndMalformedFrameCloseBothEnds() {
        Fixture reset = new Fixture(1);
        reset.network.resetConnections(reset.server);
        Fixture malformed = new Fixture(1);
        malformed.clientEnd.sendValue(MALFORMED_VALUE);
        for (Fixture fixture : List.of(reset, malformed)) {
            fixture.clientEnd.sendValue(1);
            fixture.simulator.runFor(SECOND);
            assertThat(fixture.serverEnd.values).isEmpty();
            assertThat(fixture.serverEnd.closeCount).isEqualTo(1);
            assertThat(fixture.clientEnd.closeCount).isEqualTo(1);
        }
    }

    @Example
    void disabledReadingAccumulatesPendingBytes() {
        Fixture fixture = new Fixture(1);
        fixture.network.setSocketBufferBytes(16);
        fixture.serverEnd.connection.setReadEnabled(false);
        IntStream.range(0, 5).forEach(fixture.clientEnd::sendValue);
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.clientEnd.connection.getPendingBytes()).isEqualTo(5 * 8 - 16);
        fixture.serverEnd.connection.setReadEnabled(true);
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.serverEnd.values).containsExactly(0, 1, 2, 3, 4);
        assertThat(fixture.clientEnd.connection.getPendingBytes()).isZero();
    }

    @Example
    void pausedServerAcceptsAfterResuming() {
        Fixture fixture = new Fixture(1);
        fixture.server.pauseProcess();
        fixture.connectClient().sendValue(1);
        fixture.simulator.runFor(SECOND.multipliedBy(10));
        assertThat(fixture.serverEnd.values).isEmpty();
        fixture.server.resumeProcess();
        fixture.simulator.runFor(SECOND);
        assertThat(fixture.serverEnd.values).containsExactly(1);
    }

    private static Fixture runWithLinkFaults(long seed) {
        Fixture fixture = new Fixture(seed);
        fixture.network.setLossProbability(0.05);
        for (int value = 0; value < 200; value++) {
            fixture.clientEnd.sendValue(value);
            switch (fixture.simulator.getRandom().nextInt(10)) {
                case 0 -> fixture.network.isolateHost(fixture.server);
                case 1 -> fixture.network.healAllLinks();
                default -> fixture.simulator.runFor(Duration.ofNanos(200_000));
            }
        }
        fixture.network.healAllLinks();
        fixture.simulator.runUntil(() -> fixture.serverEnd.values.size() == 200, SECOND.multipliedBy(10));
        return fixture;
    }

    private static final class Fixture {
        final Simulator simulator;
        final SimulatedNetwork network;
        final SimulatedHost client;
        final SimulatedHost server;
        final SimulatedProcess clientProcess;
        final End serverEnd = new End();
        final End clientEnd;

        Fixture(long seed) {
            simulator = new Simulator(seed);
            network = simulator.getNetwork();
            client = simulator.addHost("client");
            server = simulator.addHost("server");
            server.start(process -> process.createEnvironment().network().listen(ADDRESS, connection -> {
                serverEnd.connection = connection;
                return serverEnd;
            }));
            clientProcess = client.start();
            clientEnd = connectClient();
            simulator.runFor(SECOND);
        }

        End connectClient() {
            End end = new End();
            end.connection = clientProcess.createEnvironment().network().connect(ADDRESS, end);
            return end;
        }
    }

    private static final class End implements Connection.Listener {
        final List<Integer> values = new ArrayList<>();
        Connection connection;
        int closeCount;

        void sendValue(int value) {
            connection.sendFrame(Unpooled.copyInt(value));
        }

        @Override
        public void onFrame(ByteBuf frame) {
            int value = frame.readInt();
            if (value == MALFORMED_VALUE) {
                throw new MalformedFrameException("value=" + value);
            }
            values.add(value);
        }

        @Override
        public void onClose() {
            closeCount++;
        }
    }
}
