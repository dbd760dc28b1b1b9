package dev.gangway.simulatedruntime;

import dev.gangway.runtime.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A single-threaded discrete-event simulation of hosts, disks and a network. Equal seeds and equal calls give equal
 * executions. Computation takes no simulated time.
 *
 * <pre>{@code
 * Simulator simulator = new Simulator(seed);
 * SimulatedHost host = simulator.addHost("log-0");
 * host.start(process -> new LogNode(config, process.createEnvironment(), process.getDisk()).start());
 * simulator.runFor(Duration.ofSeconds(1));
 * host.cutPower();
 * host.restart();
 * simulator.runUntil(() -> isRecovered(), Duration.ofSeconds(10));
 * }</pre>
 *
 * <p>Faults are methods of {@link SimulatedHost}, {@link SimulatedDisk} and {@link SimulatedNetwork}.
 */
public final class Simulator {
    /** The wall-clock time at which every simulation begins. */
    public static final long START_TIME_MS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    private final long seed;
    private final SplittableRandom random;
    private final EventQueue events = new EventQueue();
    private final Map<String, SimulatedHost> hostsByName = new LinkedHashMap<>();
    private final SimulatedNetwork network;

    public Simulator(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(events, random.split(), hostsByName);
    }

    /** Adds a host that is powered on, has an empty disk and runs no process. Use {@code name} in its addresses. */
    public SimulatedHost addHost(String name) {
        if (hostsByName.containsKey(name)) {
            throw new IllegalArgumentException("host name=" + name + " is already in use");
        }
        SimulatedHost host = new SimulatedHost(name, events, network, random.split());
        hostsByName.put(name, host);
        return host;
    }

    public SimulatedHost getHost(String name) {
        SimulatedHost host = hostsByName.get(name);
        if (host == null) {
            throw new IllegalArgumentException("host name=" + name + " does not exist");
        }
        return host;
    }

    /** In the order in which they were added. */
    public List<SimulatedHost> getHosts() {
        return List.copyOf(hostsByName.values());
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public long getSeed() {
        return seed;
    }

    /** The random source for workloads and fault schedules. */
    public RandomGenerator getRandom() {
        return random;
    }

    public long getElapsedNs() {
        return events.getTimeNs();
    }

    /** The true wall-clock time, without any host's offset. */
    public long getCurrentTimeMs() {
        return events.getCurrentTimeMs();
    }

    public long getEventCount() {
        return events.getEventCount();
    }

    /** Runs {@code action} outside every host, for example to inject a fault or to check an invariant. */
    public EventLoop.Timer scheduleAction(Duration delay, Runnable action) {
        return events.scheduleAction(delay.toNanos(), action);
    }

    /**
     * Runs every event that is due within {@code duration}.
     *
     * @throws SimulationFailure if an exception escapes an event
     */
    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Advances every clock without running an event, as if all hosts were suspended. The overdue events run next. */
    public void skipTime(Duration duration) {
        events.skipTime(duration.toNanos());
    }

    /**
     * Runs until {@code condition}, which is evaluated after every event, is true.
     *
     * @throws SimulationFailure if {@code timeout} elapses first, or an exception escapes an event
     */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new SimulationFailure(seed, getElapsedNs(), "condition is false after timeout=" + timeout, null);
        }
    }

    /** Like {@link #runUntil}, but returns false if {@code timeout} elapses. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNs = getElapsedNs() + timeout.toNanos();
        try {
            while (!condition.getAsBoolean()) {
                if (!events.runNextEvent(deadlineNs)) {
                    return condition.getAsBoolean();
                }
            }
            return true;
        } catch (SimulatedProcess.CrashException crash) {
            throw new SimulationFailure(seed, getElapsedNs(), String.valueOf(crash.getMessage()), crash.getCause());
        } catch (RuntimeException | AssertionError error) {
            throw new SimulationFailure(seed, getElapsedNs(), error.toString(), error);
        }
    }
}
