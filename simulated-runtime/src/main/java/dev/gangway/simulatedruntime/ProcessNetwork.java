package dev.gangway.simulatedruntime;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's access to the {@link SimulatedNetwork}: binding and the connection handshake. */
final class ProcessNetwork implements Network {
    private static final ByteBufAllocator HEAP_ALLOCATOR =
            new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);

    private final SimulatedProcess process;
    private final SimulatedNetwork network;
    private final Set<AddressWatch> acceptedWatches = new LinkedHashSet<>();

    private final class AddressWatch {
        private final Consumer<Boolean> onEnd;
        private @Nullable ProcessNetwork remote;
        private boolean isClosed;

        AddressWatch(Consumer<Boolean> onEnd) {
            this.onEnd = onEnd;
        }

        /** A reset is not retransmitted. */
        void receiveReset(SimulatedHost sender) {
            if (sender.isPoweredOn() && network.canReach(sender, process.getHost())) {
                process.scheduleTask(0, this::reportEnd);
            }
        }

        void reportEnd() {
            if (!isClosed) {
                closeWatch();
                onEnd.accept(remote != null);
            }
        }

        void closeWatch() {
            isClosed = true;
            if (remote != null) {
                remote.acceptedWatches.remove(this);
            }
        }
    }

    ProcessNetwork(SimulatedProcess process, SimulatedNetwork network) {
        this.process = process;
        this.network = network;
    }

    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        network.bindAddress(address, new SimulatedNetwork.Binding(this, acceptor));
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        SimulatedConnection connection = new SimulatedConnection(process, network);
        connection.setListener(listener);
        long deadlineNs = process.getNanoTime() + SimulatedNetwork.CONNECT_TIMEOUT.toNanos();
        process.scheduleTask(network.sampleDelayNs(), () -> attemptHandshake(connection, address, deadlineNs));
        return connection;
    }

    @Override
    public void probeAddress(Address address, Runnable onHandshake) {
        process.scheduleTask(network.sampleDelayNs() + network.sampleDelayNs(), () -> {
            SimulatedHost remoteHost = network.findHost(address);
            // A lost SYN or SYN-ACK is retransmitted after 1 s, which is too late for a probe.
            boolean isLost = network.sampleLossDelayNs(process.getHost(), remoteHost)
                            + network.sampleLossDelayNs(process.getHost(), remoteHost)
                    > 0;
            if (!isLost && isReachable(remoteHost) && network.findLiveBinding(address) != null) {
                onHandshake.run();
            }
        });
    }

    /** Draws no random number, so it does not change the delays of other connections. */
    @Override
    public Runnable watchAddress(Address address, Consumer<Boolean> onEnd) {
        AddressWatch watch = new AddressWatch(onEnd);
        SimulatedNetwork.Binding binding = network.findLiveBinding(address);
        if (binding != null && isReachable(network.findHost(address))) {
            watch.remote = binding.owner();
            binding.owner().acceptedWatches.add(watch);
        } else {
            process.scheduleTask(SimulatedNetwork.RETRANSMISSION_TIMEOUT_NS, watch::reportEnd);
        }
        return watch::closeWatch;
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return HEAP_ALLOCATOR;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    void abortConnections() {
        network.getConnections(process).forEach(SimulatedConnection::abortConnection);
        acceptedWatches.forEach(watch -> watch.receiveReset(process.getHost()));
        acceptedWatches.clear();
    }

    private void attemptHandshake(SimulatedConnection connection, Address address, long deadlineNs) {
        if (!connection.isOpen()) {
            return;
        }
        SimulatedHost remoteHost = network.findHost(address);
        boolean reachable = isReachable(remoteHost);
        SimulatedNetwork.Binding binding = network.findLiveBinding(address);
        if (reachable && binding != null) {
            binding.owner().acceptConnection(connection, binding.acceptor());
        } else if (reachable) {
            connection.refuseConnection();
        } else if (remoteHost == null || process.getNanoTime() >= deadlineNs) {
            connection.failConnection();
        } else {
            process.scheduleTask(
                    SimulatedNetwork.RETRANSMISSION_TIMEOUT_NS,
                    () -> attemptHandshake(connection, address, deadlineNs));
        }
    }

    private boolean isReachable(@Nullable SimulatedHost remoteHost) {
        return remoteHost != null
                && network.canReach(process.getHost(), remoteHost)
                && network.canReach(remoteHost, process.getHost());
    }

    /** As with a listen backlog, the handshake completes even if this process is paused. */
    private void acceptConnection(SimulatedConnection client, Function<Connection, Connection.Listener> acceptor) {
        SimulatedConnection server = new SimulatedConnection(process, network);
        process.scheduleTask(0, () -> server.setListener(acceptor.apply(server)));
        server.attachPeer(client);
        client.attachPeer(server);
    }
}
