package dev.gangway.protocol.admin;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the active coordinator. It polls all coordinators in parallel, so that a paused one delays nothing. */
final class LeaderLocator {
    private static final int PROBE_TIMEOUT_MS = 2000;
    private static final int PROBE_INTERVAL_MS = 50;

    private final AdminTransport transport;
    private final List<Address> addresses;

    /** The answer of one coordinator: its status, or else why there is none. */
    record Probe(Address address, @Nullable CoordinatorStatus status, String description) {}

    LeaderLocator(AdminTransport transport, List<Address> addresses) {
        this.transport = transport;
        this.addresses = List.copyOf(addresses);
    }

    /**
     * Returns the first coordinator that claims to lead, or throws {@code UNAVAILABLE} with every one's answer. It also
     * probes a leader that a follower names, so the address of any one coordinator is enough.
     */
    Address findLeader(long timeoutMs) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        Map<String, String> descriptions = new TreeMap<>();
        for (Address address : addresses) {
            descriptions.put(address.toString(), "no response");
            startProbe(address, 0, probes);
        }
        Probe probe;
        while ((probe = probes.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) != null) {
            if (probe.status() != null && probe.status().leader()) {
                return probe.address();
            }
            Address namedLeader = probe.status() == null ? null : probe.status().leaderAddress();
            if (namedLeader != null && descriptions.putIfAbsent(namedLeader.toString(), "no response") == null) {
                startProbe(namedLeader, 0, probes);
            }
            descriptions.put(probe.address().toString(), probe.description());
            startProbe(probe.address(), PROBE_INTERVAL_MS, probes);
        }
        StringBuilder message = new StringBuilder("no active coordinator within " + timeoutMs + " ms");
        descriptions.forEach((address, description) ->
                message.append("\n  ").append(address).append(": ").append(description));
        throw new AdminException(AdminError.Kind.UNAVAILABLE, message.toString());
    }

    /** Returns one answer for each coordinator, fastest first. */
    List<Probe> probeAll() throws InterruptedException {
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        addresses.forEach(address -> startProbe(address, 0, probes));
        List<Probe> answers = new ArrayList<>();
        while (answers.size() < addresses.size()) {
            answers.add(probes.take());
        }
        return answers;
    }

    private void startProbe(Address address, int delayMs, BlockingQueue<Probe> probes) {
        Thread thread = new Thread(() -> probes.add(runProbe(address, delayMs)), "admin-probe-" + address);
        thread.setDaemon(true);
        thread.start();
    }

    private Probe runProbe(Address address, int delayMs) {
        try {
            Thread.sleep(delayMs);
            CoordinatorStatus status = transport.sendRequest(
                    address, AdminEndpoint.GET_COORDINATOR_STATUS, "", null, CoordinatorStatus.class, PROBE_TIMEOUT_MS);
            String role = status.leader() ? "leader" : "follower";
            return new Probe(
                    address,
                    status,
                    status.nodeId() + " is "
                            + (status.recoveryStatus() == null
                                    ? "a " + role
                                    : "recovering: " + status.recoveryStatus()));
        } catch (IOException | InterruptedException | RuntimeException e) {
            boolean closedByPeer = e instanceof SocketException && !(e instanceof ConnectException);
            String hint = closedByPeer ? " (a cluster with TLS needs --tls-ca and --tls-cert)" : "";
            return new Probe(address, null, e.getMessage() + hint);
        }
    }
}
