package dev.gangway.worker;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.ReachabilityCheck;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells a usable path from one that is cut or loses many packets, by the share of TCP handshakes that complete before a
 * retransmission. Unlike a {@link ReachabilityCheck}, it is not satisfied by one handshake. It counts ticks rather than
 * time, so a pause of this process does not defeat it.
 */
final class PacketLossCheck {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Sent together. If all succeed, the check ends after one round trip. */
    private static final int FIRST_PROBE_COUNT = 4;

    private static final int MAX_PROBE_COUNT = 20;

    /** The expected count at a loss of 20% in each direction. */
    private static final int MIN_HANDSHAKE_COUNT = 13;

    /** A loss of 20% in each direction gives fewer in 1% of the checks, and one of 50% in 90%. */
    private static final int SEVERE_LOSS_HANDSHAKE_COUNT = 8;

    /** The ticks for which the check waits for the first handshake, and for that of the last probe. */
    private static final int TIMEOUT_TICKS = 10;

    private final Environment environment;
    private final Address address;
    private final int minHandshakeCount;
    private final Consumer<Boolean> callback;
    private int tickCount;
    private int probeCount;
    private int handshakeCount;
    private boolean finished;

    private PacketLossCheck(
            Environment environment, Address address, int minHandshakeCount, Consumer<Boolean> callback) {
        this.environment = environment;
        this.address = address;
        this.minHandshakeCount = minHandshakeCount;
        this.callback = callback;
    }

    /** {@code callback} runs once and not inside this call, with whether the path to {@code address} is usable. */
    static void checkAddress(Environment environment, Address address, Consumer<Boolean> callback) {
        new PacketLossCheck(environment, address, MIN_HANDSHAKE_COUNT, callback).advanceTick();
    }

    /** As {@link #checkAddress}, but a path with a loss that TCP's retransmissions compensate is usable. */
    static void checkSevereLoss(Environment environment, Address address, Consumer<Boolean> callback) {
        new PacketLossCheck(environment, address, SEVERE_LOSS_HANDSHAKE_COUNT, callback).advanceTick();
    }

    private void advanceTick() {
        int lastTick = TIMEOUT_TICKS + (handshakeCount == 0 ? 0 : MAX_PROBE_COUNT - FIRST_PROBE_COUNT);
        if (finished || tickCount >= lastTick) {
            finishCheck(false);
            return;
        }
        for (; probeCount < Math.min(MAX_PROBE_COUNT, FIRST_PROBE_COUNT + tickCount); probeCount++) {
            environment.network().probeAddress(address, this::countHandshake);
        }
        tickCount++;
        environment.loop().scheduleTask(TICK_NS, this::advanceTick);
    }

    private void countHandshake() {
        if (++handshakeCount >= Math.min(probeCount, minHandshakeCount)) {
            finishCheck(true);
        }
    }

    private void finishCheck(boolean usable) {
        if (!finished) {
            finished = true;
            callback.accept(usable);
        }
    }
}
