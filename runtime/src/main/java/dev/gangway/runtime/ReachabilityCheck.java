package dev.gangway.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells a broken path or a dead process from a busy or paused process, and from a connection that waits for a
 * retransmission. It repeats {@link Network#probeAddress} until one probe succeeds, so packet loss rarely defeats it.
 * It counts probes rather than time, so a pause of this process does not either.
 */
public final class ReachabilityCheck {
    private static final int PROBE_COUNT = 10;
    private static final long PROBE_INTERVAL_MS = 25;

    /** The least time after which an address counts as unreachable. */
    public static final long DURATION_MS = PROBE_COUNT * PROBE_INTERVAL_MS;

    private final Environment environment;
    private final Address address;
    private final Consumer<Boolean> callback;
    private int probeCount;
    private boolean finished;

    private ReachabilityCheck(Environment environment, Address address, Consumer<Boolean> callback) {
        this.environment = environment;
        this.address = address;
        this.callback = callback;
    }

    /** {@code callback} runs once and not inside this call, with whether {@code address} is reachable. */
    public static void checkAddress(Environment environment, Address address, Consumer<Boolean> callback) {
        new ReachabilityCheck(environment, address, callback).sendProbe();
    }

    private void sendProbe() {
        if (finished || probeCount++ == PROBE_COUNT) {
            finishCheck(false);
        } else {
            environment.network().probeAddress(address, () -> finishCheck(true));
            environment.loop().scheduleTask(TimeUnit.MILLISECONDS.toNanos(PROBE_INTERVAL_MS), this::sendProbe);
        }
    }

    private void finishCheck(boolean reachable) {
        if (!finished) {
            finished = true;
            callback.accept(reachable);
        }
    }
}
