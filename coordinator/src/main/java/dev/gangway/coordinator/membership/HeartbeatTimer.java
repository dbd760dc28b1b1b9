package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.CoordinatorClient;
import dev.gangway.protocol.control.CoordinatorSession;

/**
 * Counts the ticks until a session needs a heartbeat. All sessions tick together, so that they share one encoded
 * message.
 */
final class HeartbeatTimer {
    private static final int TICKS_PER_HEARTBEAT = 2;
    static final long TICK_MS = CoordinatorClient.COORDINATOR_HEARTBEAT_INTERVAL_MS / TICKS_PER_HEARTBEAT;
    private static final int TICKS_PER_IDLE_HEARTBEAT = (int) (CoordinatorSession.IDLE_HEARTBEAT_INTERVAL_MS / TICK_MS);

    private int remainingTicks;

    /** Returns whether a heartbeat is due, and then starts the next interval. */
    boolean advanceTick(boolean idle) {
        if (--remainingTicks > 0) {
            return false;
        }
        remainingTicks = idle ? TICKS_PER_IDLE_HEARTBEAT : TICKS_PER_HEARTBEAT;
        return true;
    }

    /** Any message but a probe replaces a heartbeat, and ends the idle interval. */
    void recordSend() {
        remainingTicks = TICKS_PER_HEARTBEAT;
    }
}
