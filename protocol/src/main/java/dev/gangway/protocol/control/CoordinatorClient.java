package dev.gangway.protocol.control;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.ProcessUsage;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session with the active coordinator.
 *
 * <p>It tries the coordinators in turn, follows {@code NotLeader}, and leaves a coordinator that closes the connection.
 * A silent coordinator may only be overloaded, and nodes that register again would keep it so. So the node keeps the
 * connection while the coordinator's host acknowledges it and no other coordinator names another leader.
 *
 * <p>Silence is counted in timer ticks rather than elapsed time, so a pause of this process counts as one tick.
 *
 * <p>Thread ownership: the event loop of the environment.
 */
public final class CoordinatorClient implements CoordinatorSession {
    /** The longest interval between two messages of the active coordinator, unless the session is idle. */
    public static final long COORDINATOR_HEARTBEAT_INTERVAL_MS = 200;

    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
    private static final long TICK_MS = 200;

    /** After this many silent ticks, the node probes the connection and starts to ask the other coordinators. */
    private static final int PROBE_TICK = 3;

    /** The node leaves a connection whose probe is still unacknowledged. It asks at every tick until then. */
    private static final int UNACKNOWLEDGED_TICK = 5;

    /** The node leaves in any case, since a proxy may have acknowledged the probe. */
    private static final int LAST_TICK = 25;

    /** An idle node probes this long after the last message, and leaves within the next leader's wait for it. */
    private static final long IDLE_TICK_MS = IDLE_HEARTBEAT_INTERVAL_MS + PROBE_TICK * TICK_MS;

    private static final long QUERY_TIMEOUT_MS = 1_000;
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
    private boolean registered;
    private boolean refused;
    private boolean idle;
    private int silentTickCount;
    private boolean probeAcknowledged;

    /** A connection allows one probe between two frames. */
    private boolean probeOpensFrame;

    private int queryCount;
    private @Nullable ProcessUsage reportedUsage;

    /** Of the last registration, which precedes any silence. */
    private String nodeId = "";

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
        reportedUsage = loop.readProcessUsage();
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
        if (message instanceof NodeMessage.Registration registration) {
            nodeId = registration.nodeId();
        }
        if (connection == null) {
            return;
        }
        if (connection.getPendingBytes() > MAX_PENDING_BYTES) {
            reopenConnection(null);
        } else {
            probeOpensFrame = false;
            connection.sendFrame(NodeMessage.CODEC.encodeMessage(network.getAllocator(), message));
            if (message instanceof NodeMessage.WorkerHeartbeat || message instanceof NodeMessage.LogHeartbeat) {
                reportUsage();
            }
        }
    }

    private void reportUsage() {
        ProcessUsage usage = loop.readProcessUsage();
        if (usage != null && !usage.equals(reportedUsage)) {
            reportedUsage = usage;
            sendMessage(new NodeMessage.UsageReport(usage));
        }
    }

    /** Whether the active coordinator has accepted the current connection. */
    public boolean isRegistered() {
        return registered;
    }

    private void openConnection() {
        setIdle(false);
        silentTickCount = 0;
        probeOpensFrame = false;
        refused = false;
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
            refused = true;
            listener.onMessage(refusal);
        } else {
            silentTickCount = 0;
            failedConnectionCount = 0;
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
        tickTimer = loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(idle ? IDLE_TICK_MS : TICK_MS), this::checkSilence);
    }

    private void checkSilence() {
        if (connection != null) {
            silentTickCount = idle ? PROBE_TICK : silentTickCount + 1;
            idle = false;
            handleSilence(connection);
        }
        scheduleTick();
    }

    private void handleSilence(Connection silentConnection) {
        if (silentTickCount == PROBE_TICK && !probeOpensFrame) {
            probeAcknowledged = false;
            probeOpensFrame = true;
            silentConnection.probePeer(() -> probeAcknowledged = true);
        }
        if (silentTickCount >= (probeAcknowledged && !refused ? LAST_TICK : UNACKNOWLEDGED_TICK)) {
            leaveSilentCoordinator(null);
        } else if (!refused
                && silentTickCount >= PROBE_TICK
                && (silentTickCount <= UNACKNOWLEDGED_TICK || silentTickCount % 2 == 0)) {
            queryLeader();
        }
    }

    /** Asks the next other coordinator, and follows it if the silence lasts until its answer. */
    private void queryLeader() {
        List<Address> others =
                coordinators.stream().filter(other -> !other.equals(address)).toList();
        if (others.isEmpty()) {
            return;
        }
        Connection query =
                network.connect(others.get(Math.floorMod(queryCount++, others.size())), new Connection.Listener() {
                    @Override
                    public void onFrame(ByteBuf frame) {
                        if (CoordinatorMessage.CODEC.decodeMessage(frame) instanceof CoordinatorMessage.NotLeader answer
                                && answer.leaderAddress() != null
                                && !answer.leaderAddress().equals(address)
                                && connection != null
                                && silentTickCount >= PROBE_TICK) {
                            leaveSilentCoordinator(answer.leaderAddress());
                        }
                    }

                    @Override
                    public void onClose() {}
                });
        query.sendFrame(NodeMessage.CODEC.encodeMessage(network.getAllocator(), new NodeMessage.FindLeader(nodeId)));
        loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(QUERY_TIMEOUT_MS), query::close);
    }

    private void leaveSilentCoordinator(@Nullable Address leaderAddress) {
        LOG.info("Coordinator {} is silent", address);
        sendMessage(new NodeMessage.Reconnecting());
        reopenConnection(leaderAddress);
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
