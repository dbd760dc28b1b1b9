package dev.gangway.simulatedruntime;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links between hosts, with the semantics of TCP: a cut link or a lost packet delays frames, and an open connection
 * never skips, repeats or reorders one. A new connection needs both directions of its link, and fails after {@link
 * #CONNECT_TIMEOUT} without them.
 */
public final class SimulatedNetwork {
    public static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** Linux's minimum retransmission timeout. */
    static final long RETRANSMISSION_TIMEOUT_NS = Duration.ofMillis(200).toNanos();

    private static final int MAX_LOSS_COUNT = 6;
    private static final int MAX_SMALL_PACKET_BYTES = 1_400;

    private final EventQueue events;
    private final RandomGenerator random;
    private final Map<String, SimulatedHost> hostsByName;
    /** The most recent binding of each address. It outlives its process, and then identifies the address's host. */
    private final Map<Address, Binding> bindings = new HashMap<>();

    private final Set<Link> cutLinks = new HashSet<>();
    private final Set<Link> linksWithoutLargePackets = new HashSet<>();
    private final Map<Link, Double> lossProbabilitiesByLink = new HashMap<>();
    private final Set<SimulatedConnection> blockedSenders = new LinkedHashSet<>();
    private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
    private Latency latency = new Latency(50_000, 500_000);
    private double lossProbability;
    private int socketBufferBytes = 1 << 20;

    record Binding(ProcessNetwork owner, Function<Connection, Connection.Listener> acceptor) {}

    private record Link(SimulatedHost source, SimulatedHost destination) {}

    SimulatedNetwork(EventQueue events, RandomGenerator random, Map<String, SimulatedHost> hostsByName) {
        this.events = events;
        this.random = random;
        this.hostsByName = hostsByName;
    }

    /** Sets the range of the one-way delay; by default 50 to 500 microseconds. */
    public void setLatency(Duration minimum, Duration maximum) {
        latency = new Latency(minimum, maximum);
    }

    /** Each loss delays a frame, and the frames behind it, by a retransmission timeout of 200 ms. */
    public void setLossProbability(double probability) {
        if (probability < 0 || probability >= 1) {
            throw new IllegalArgumentException("probability=" + probability + " must be in [0, 1)");
        }
        lossProbability = probability;
    }

    /** Loses packets in both directions between two hosts, until {@link #healAllLinks}. Each further loss of a frame doubles its timeout. */
    public void setLossProbability(SimulatedHost first, SimulatedHost second, double probability) {
        lossProbabilitiesByLink.put(new Link(first, second), probability);
        lossProbabilitiesByLink.put(new Link(second, first), probability);
    }

    /** Undelivered bytes beyond this size, by default 1 MiB, count as {@link Connection#getPendingBytes}. */
    public void setSocketBufferBytes(int byteCount) {
        socketBufferBytes = byteCount;
    }

    public void cutLink(SimulatedHost first, SimulatedHost second) {
        cutOneWay(first, second);
        cutOneWay(second, first);
    }

    /** {@code destination} stops hearing {@code source}. */
    public void cutOneWay(SimulatedHost source, SimulatedHost destination) {
        if (!source.equals(destination)) {
            cutLinks.add(new Link(source, destination));
        }
    }

    /** An MTU black hole, until {@link #healAllLinks}: a frame above 1,400 bytes blocks its connection. */
    public void dropLargePackets(SimulatedHost first, SimulatedHost second) {
        linksWithoutLargePackets.add(new Link(first, second));
        linksWithoutLargePackets.add(new Link(second, first));
    }

    /** Cuts every link between a host in {@code side} and an existing host outside it. */
    public void partitionHosts(Collection<SimulatedHost> side) {
        for (SimulatedHost outsideHost : hostsByName.values()) {
            if (!side.contains(outsideHost)) {
                side.forEach(insideHost -> cutLink(insideHost, outsideHost));
            }
        }
    }

    public void isolateHost(SimulatedHost host) {
        partitionHosts(List.of(host));
    }

    /** Restores both directions. */
    public void healLink(SimulatedHost first, SimulatedHost second) {
        cutLinks.remove(new Link(first, second));
        cutLinks.remove(new Link(second, first));
        retransmitBlockedFrames();
    }

    public void healAllLinks() {
        cutLinks.clear();
        linksWithoutLargePackets.clear();
        lossProbabilitiesByLink.clear();
        retransmitBlockedFrames();
    }

    /** Fails every connection between the two hosts. Undelivered frames are lost, and both ends observe a close. */
    public void resetConnections(SimulatedHost first, SimulatedHost second) {
        for (SimulatedConnection connection : List.copyOf(openConnections)) {
            if (connection.connectsHosts(first, second) || connection.connectsHosts(second, first)) {
                connection.failConnection();
            }
        }
    }

    /** The open connections between the hosts wait for retransmissions until {@code delay} has elapsed. New ones work. */
    public void stallConnections(SimulatedHost first, SimulatedHost second, Duration delay) {
        for (SimulatedConnection connection : openConnections) {
            if (connection.connectsHosts(first, second) || connection.connectsHosts(second, first)) {
                connection.stallUntil(events.getTimeNs() + delay.toNanos());
            }
        }
    }

    /** Fails every connection of {@code host}. */
    public void resetConnections(SimulatedHost host) {
        hostsByName.values().forEach(peer -> resetConnections(host, peer));
    }

    void bindAddress(Address address, Binding binding) {
        if (findLiveBinding(address) != null) {
            throw new IllegalStateException("address=" + address + " is already in use");
        }
        bindings.put(address, binding);
    }

    @Nullable
    Binding findLiveBinding(Address address) {
        Binding binding = bindings.get(address);
        return binding != null && binding.owner().getProcess().isRunning() ? binding : null;
    }

    @Nullable
    SimulatedHost findHost(Address address) {
        Binding binding = bindings.get(address);
        return binding != null ? binding.owner().getProcess().getHost() : hostsByName.get(address.host());
    }

    public boolean canReach(SimulatedHost source, SimulatedHost destination) {
        return destination.isPoweredOn() && (cutLinks.isEmpty() || !cutLinks.contains(new Link(source, destination)));
    }

    boolean dropsFrame(SimulatedHost source, SimulatedHost destination, int byteCount) {
        return byteCount > MAX_SMALL_PACKET_BYTES
                && !linksWithoutLargePackets.isEmpty()
                && linksWithoutLargePackets.contains(new Link(source, destination));
    }

    long sampleDelayNs() {
        long delayNs = latency.sampleNs(random);
        while (lossProbability > 0 && random.nextDouble() < lossProbability) {
            delayNs += RETRANSMISSION_TIMEOUT_NS;
        }
        return delayNs;
    }

    /** The time for which a packet waits for retransmissions on a link with its own loss probability. */
    long sampleLossDelayNs(SimulatedHost source, @Nullable SimulatedHost destination) {
        Double probability = destination == null || lossProbabilitiesByLink.isEmpty()
                ? null
                : lossProbabilitiesByLink.get(new Link(source, destination));
        int lossCount = 0;
        while (probability != null && lossCount < MAX_LOSS_COUNT && random.nextDouble() < probability) {
            lossCount++;
        }
        return RETRANSMISSION_TIMEOUT_NS * ((1L << lossCount) - 1);
    }

    /** {@code sender} retransmits when a link is healed or a host starts. */
    void addBlockedSender(SimulatedConnection sender) {
        blockedSenders.add(sender);
    }

    void retransmitBlockedFrames() {
        List<SimulatedConnection> senders = new ArrayList<>(blockedSenders);
        blockedSenders.clear();
        senders.forEach(SimulatedConnection::retransmitFrames);
    }

    void addConnection(SimulatedConnection connection) {
        openConnections.add(connection);
    }

    void removeConnection(SimulatedConnection connection) {
        openConnections.remove(connection);
    }

    List<SimulatedConnection> getConnections(SimulatedProcess process) {
        return openConnections.stream()
                .filter(connection -> connection.getProcess().equals(process))
                .toList();
    }

    int getSocketBufferBytes() {
        return socketBufferBytes;
    }

    EventQueue getEvents() {
        return events;
    }

    RandomGenerator getRandom() {
        return random;
    }
}
