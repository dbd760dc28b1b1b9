package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.runtime.Address;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Pings the addresses that log nodes no longer have, until their hosts answer or refuse a connection. Clients may still
 * wait on connections to a silent one, although its node already answers at another address. An address
 * that clients may know as a leader's is pinged for as long as they may, since its host can shut down after it has refused.
 */
public final class FormerAddresses {
    private final LocalNode node;
    private final LongSupplier runningTimeMs;
    private final long silenceThresholdMs;
    private final long maxSilenceMs;
    private final List<Probe> probes = new ArrayList<>();

    private List<LogNodeInfo> previousNodes = List.of();
    private final List<LogNodeInfo> storedNodes = new ArrayList<>();

    private final class Probe implements PeerConnection.Listener {
        final Address address;
        final boolean stored;
        final PeerConnection connection;
        /** The running time until which the metadata of clients may name the address as a leader's. */
        final long knownUntilMs;

        long contactNs = node.getNanoTime();
        long contactRunningMs = runningTimeMs.getAsLong();
        boolean answered;

        Probe(LogNodeInfo formerNode, boolean stored, long knownUntilMs) {
            this.knownUntilMs = knownUntilMs;
            this.stored = stored;
            address = formerNode.address();
            connection = new PeerConnection(node, formerNode.id(), formerNode::address, this);
            connection.setSlowReconnectIntervalMs(PeerMonitor.RECONNECT_INTERVAL_MS);
        }

        void recordContact() {
            answered = true;
            contactNs = node.getNanoTime();
            contactRunningMs = runningTimeMs.getAsLong();
        }

        boolean isSilent() {
            return runningTimeMs.getAsLong() - contactRunningMs > silenceThresholdMs;
        }

        boolean isFinished() {
            return (answered && contactRunningMs > knownUntilMs) || node.getElapsedMs(contactNs) > maxSilenceMs;
        }

        @Override
        public void onConnect() {}

        @Override
        public void onMessage(PeerMessage message, ByteBuf payload) {
            recordContact();
        }

        @Override
        public void onDisconnect() {}

        @Override
        public void onPeerEnd(boolean refused) {
            recordContact();
        }
    }

    /** An address counts as silent after {@code silenceThresholdMs}, and is forgotten after {@code maxSilenceMs}. */
    public FormerAddresses(LocalNode node, LongSupplier runningTimeMs, long silenceThresholdMs, long maxSilenceMs) {
        this.runningTimeMs = runningTimeMs;
        this.node = node;
        this.silenceThresholdMs = silenceThresholdMs;
        this.maxSilenceMs = maxSilenceMs;
    }

    /** The next {@link #updateTopology} checks {@code nodes} too, so that it finds a change during this node's downtime. */
    public void addStoredNodes(List<LogNodeInfo> nodes) {
        storedNodes.addAll(nodes);
    }

    /**
     * Begins to ping the addresses that have left the topology.
     *
     * @param isStateKnown tells by node id whether the previous address is already known to be silent, or closed and unused
     * @param knownUntilMs yields by node id the running time until which clients may know the node as a leader
     * @return whether an address has left the topology
     */
    public boolean updateTopology(Predicate<String> isStateKnown, ToLongFunction<String> knownUntilMs) {
        List<LogNodeInfo> nodes = node.getTopology().nodes();
        Predicate<Address> isCurrent =
                address -> nodes.stream().anyMatch(info -> info.address().equals(address));
        removeProbes(probe -> isCurrent.test(probe.address));
        for (LogNodeInfo previous : previousNodes) {
            if (!isCurrent.test(previous.address()) && !isStateKnown.test(previous.id())) {
                probes.add(new Probe(previous, false, knownUntilMs.applyAsLong(previous.id())));
            }
        }
        storedNodes.stream()
                .filter(stored -> !isCurrent.test(stored.address()))
                .forEach(stored -> probes.add(new Probe(stored, true, Long.MIN_VALUE)));
        boolean hasLostAddress = Stream.concat(previousNodes.stream(), storedNodes.stream())
                .anyMatch(previous -> !isCurrent.test(previous.address()));
        previousNodes = nodes;
        storedNodes.clear();
        return hasLostAddress;
    }

    /** Forgets the addresses from {@link #addStoredNodes}. */
    public void removeStoredAddresses() {
        removeProbes(probe -> probe.stored);
    }

    /** Called on every tick. */
    public void pingAddresses() {
        removeProbes(Probe::isFinished);
        for (Probe probe : probes) {
            probe.connection.maintainConnection();
            probe.connection.sendMessage(new PeerMessage.Ping(node.getNanoTime(), null, false));
        }
    }

    /** The shortest silence of a former address, or {@link Long#MAX_VALUE} if none is silent. */
    public long findSilenceMs() {
        long shortestMs = Long.MAX_VALUE;
        for (int index = 0; index < probes.size(); index++) {
            Probe probe = probes.get(index);
            if (probe.isSilent()) {
                shortestMs = Math.min(shortestMs, node.getElapsedMs(probe.contactNs));
            }
        }
        return shortestMs;
    }

    private void removeProbes(Predicate<Probe> condition) {
        for (Probe probe : probes.stream().filter(condition).toList()) {
            probe.connection.closeConnection();
            probes.remove(probe);
        }
    }
}
