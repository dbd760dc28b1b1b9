package dev.gangway.protocol.control;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session with the active coordinator.
 *
 * <p>It tries the coordinators in turn, follows {@code NotLeader}, and leaves a coordinator that closes the connection
 * or stays silent. Silence is counted in timer ticks rather than elapsed time, so a pause of this process counts as one
 * tick and does not end the session.
 *
 * <p>Thread ownership: the event loop of the environment.
 */
public final class CoordinatorClient implements CoordinatorSession {
    /** The longest interval between two messages of the active coordinator, unless the session is idle. */
    public static final long COORDINATOR_HEARTBEAT_INTERVAL_MS = 200;

    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
    private static final long TICK_MS = 200;
    private static final int SILENT_TICK_LIMIT = 4;
    /** An idle node leaves 2 s after the last message, which is within the next leader's wait for it. */
    private static final int IDLE_SILENT_TICK_LIMIT = 1;

    private static final int MAX_REGISTRATION_TICK_LIMIT = 4 * SILENT_TICK_LIMIT;
    private static final long RECONNECT_DELAY_MS = 20;
    private static final long SLOW_RECONNECT_DELAY_MS = 250;
    private static final int FAST_RECONNECT_COUNT = 150;
    private static final long MAX_PENDING_BYTES = 32 << 20;

    private final EventLoop loop;
    private final Network network;
    private final List<Address> coordinators;
    private final Listener listener;
    private Address address;
    private @Nullable Connection connection;
    private EventLoop.@Nullable Timer tickTimer;
    private CoordinatorMessage.@Nullable Refused lastRefusal;
    private @Nullable Address silentAddress;
    private int registrationTickLimit = SILENT_TICK_LIMIT;
    private boolean registered;
    private boolean idle;
    private int silentTickCount;
    private int failedConnectionCount;

    public CoordinatorClient(Environment environment, List<Address> coordinators, Listener listener) {
        if (coordinators.isEmpty()) {
            throw new IllegalArgumentException("coordinators must list at least one address");
        }
        this.loop = environment.loop();
        this.network = environment.network();
        this.coordinators = List.copyOf(coordinators);
        this.listener = listener;
        address = coordinators.get(0);
    }

    /** The listener is not called before this method returns. */
    public void start() {
        loop.executeTask(() -> {
            openConnection();
            scheduleTick();
        });
    }

    @Override
    public void sendMessage(NodeMessage message) {
        if (connection == null) {
            return;
        }
        if (connection.getPendingBytes() > MAX_PENDING_BYTES) {
            reopenConnection(null);
        } else {
            connection.sendFrame(NodeMessage.CODEC.encodeMessage(network.getAllocator(), message));
        }
    }

    /** Whether the active coordinator has accepted the current connection. */
    public boolean isRegistered() {
        return registered;
    }

    private void openConnection() {
        setIdle(false);
        silentTickCount = 0;
        connection = network.connect(address, new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                handleMessage(CoordinatorMessage.CODEC.decodeMessage(frame));
            }

            @Override
            public void onClose() {
                reopenConnection(null);
            }
        });
        listener.onConnect();
    }

    private void handleMessage(CoordinatorMessage message) {
        if (message instanceof CoordinatorMessage.NotLeader notLeader) {
            reopenConnection(notLeader.leaderAddress());
        } else if (message instanceof CoordinatorMessage.Refused refusal) {
            if (!refusal.equals(lastRefusal)) {
                LOG.warn("Coordinator {} refuses this node: {}", address, refusal.reason());
            }
            lastRefusal = refusal;
            listener.onMessage(refusal);
        } else {
            silentTickCount = 0;
            failedConnectionCount = 0;
            silentAddress = null;
            registered = true;
            if (message instanceof CoordinatorMessage.Probe probe) {
                sendMessage(new NodeMessage.ProbeReply(probe.timeNs()));
            } else {
                setIdle(message instanceof CoordinatorMessage.Heartbeat heartbeat && heartbeat.idle());
                listener.onMessage(message);
            }
        }
    }

    private void setIdle(boolean newIdle) {
        // Each heartbeat restarts an idle session's tick, so that the tick's phase does not add to the timeout.
        if (idle || newIdle) {
            idle = newIdle;
            scheduleTick();
        }
    }

    private void scheduleTick() {
        if (tickTimer != null) {
            tickTimer.cancel();
        }
        tickTimer = loop.scheduleTask(
                TimeUnit.MILLISECONDS.toNanos(idle ? IDLE_HEARTBEAT_INTERVAL_MS : TICK_MS), this::checkSilence);
    }

    private void checkSilence() {
        if (connection != null && ++silentTickCount > getSilentTickLimit()) {
            LOG.info("Coordinator {} is silent", address);
            recordSilence();
            sendMessage(new NodeMessage.Reconnecting());
            reopenConnection(null);
        }
        scheduleTick();
    }

    private int getSilentTickLimit() {
        if (idle) {
            return IDLE_SILENT_TICK_LIMIT;
        }
        return address.equals(silentAddress) ? registrationTickLimit : SILENT_TICK_LIMIT;
    }

    /**
     * Doubles the timeout for a coordinator that is silent repeatedly. It may be overloaded, and nodes that register
     * again at a fixed interval would keep it so. See journal/measurements/latency-on-hosts.md.
     */
    private void recordSilence() {
        registrationTickLimit = address.equals(silentAddress)
                ? Math.min(2 * registrationTickLimit, MAX_REGISTRATION_TICK_LIMIT)
                : SILENT_TICK_LIMIT;
        silentAddress = address;
    }

    private void reopenConnection(@Nullable Address leaderAddress) {
        registered = false;
        if (connection != null) {
            connection.close();
            connection = null;
        }
        if (leaderAddress != null) {
            // A follower delays its answer to a node that returns, which limits the rate of a cycle of redirections.
            address = leaderAddress;
            loop.executeTask(this::openConnection);
            return;
        }
        address = coordinators.get((coordinators.indexOf(address) + 1) % coordinators.size());
        failedConnectionCount = Math.min(failedConnectionCount + 1, FAST_RECONNECT_COUNT);
        loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(chooseReconnectDelayMs()), this::openConnection);
    }

    /** The first round over the coordinators has no delay; a long outage lowers the connection rate. */
    private long chooseReconnectDelayMs() {
        if (failedConnectionCount <= coordinators.size()) {
            return 0;
        }
        long delayMs = failedConnectionCount < FAST_RECONNECT_COUNT ? RECONNECT_DELAY_MS : SLOW_RECONNECT_DELAY_MS;
        return delayMs + loop.getRandom().nextLong(delayMs);
    }
}
