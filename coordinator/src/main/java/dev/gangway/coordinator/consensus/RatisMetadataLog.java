package dev.gangway.coordinator.consensus;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.runtime.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/**
 * The metadata log on Apache Ratis, for any odd number of coordinators. {@link RecoveryPolicy} describes how a replica
 * returns with an intact, empty or old data directory.
 */
public final class RatisMetadataLog implements MetadataLog, RecoveryControl, AutoCloseable {
    /** gRPC logs to java.util.logging, which keeps a level only while the logger is referenced. */
    private static final Logger GRPC_LOGGER = Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

    static {
        GRPC_LOGGER.setLevel(Level.SEVERE);
        // Ratis would call System.exit when it cannot bind its port.
        ExitUtils.disableSystemExit();
    }

    private final ConsensusConfig config;
    private final EventLoop loop;
    private final ReplicaDirectory store;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile @Nullable StateMachineRelay relay;
    private volatile @Nullable ReplicaSupervisor supervisor;

    /**
     * Locks the data directory.
     *
     * @param loop the coordinator's event loop
     * @throws UncheckedIOException if the data directory is unusable or in use
     * @throws IllegalStateException if it has an unknown format version
     */
    public RatisMetadataLog(ConsensusConfig config, EventLoop loop) {
        this.config = config;
        this.loop = loop;
        try {
            store = new ReplicaDirectory(config.dataDirectory());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Reads the stored log and binds the port, which blocks the event loop once. */
    @Override
    public void start(StateMachine stateMachine) {
        StateMachineRelay newRelay = new StateMachineRelay(loop, stateMachine);
        relay = newRelay;
        try {
            supervisor = new ReplicaSupervisor(config, store, newRelay);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    @Override
    public void appendCommand(byte[] command) {
        if (command.length == 0 || command.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "command must have 1 to " + MAX_ENTRY_BYTES + " bytes, but has " + command.length);
        }
        LeaderSession session = Objects.requireNonNull(relay).getAnnouncedSession();
        if (session == null) {
            throw new IllegalStateException("nodeId=" + config.nodeId() + " is not the leader");
        }
        session.proposeCommand(command);
    }

    @Override
    public void transferLeadership() {
        Objects.requireNonNull(supervisor).transferLeadership();
    }

    @Override
    public List<String> getHealthyReplicas() {
        ReplicaSupervisor started = supervisor;
        return started == null ? List.of() : started.getHealthyReplicas();
    }

    @Override
    public @Nullable String getRecoveryStatus() {
        ReplicaSupervisor started = supervisor;
        return started == null ? "starting" : started.getRecoveryStatus();
    }

    @Override
    public String getIdentity() {
        return Objects.requireNonNull(Objects.requireNonNull(relay).getIdentity(), "the replica has no group");
    }

    @Override
    public CompletableFuture<Void> approveDataLoss(DataLossApproval approval) {
        return callSupervisor(started -> started.approveDataLoss(approval));
    }

    @Override
    public CompletableFuture<InputStream> createBackup() {
        return callSupervisor(ReplicaSupervisor::createBackup);
    }

    private <T> CompletableFuture<T> callSupervisor(Function<ReplicaSupervisor, CompletableFuture<T>> call) {
        ReplicaSupervisor started = supervisor;
        return started == null
                ? CompletableFuture.failedFuture(
                        new AdminException(AdminError.Kind.UNAVAILABLE, "the coordinator is starting"))
                : call.apply(started);
    }

    /** Stops without writing anything, so the next start is the same as after a crash. */
    @Override
    public void close() throws IOException {
        if (closed.getAndSet(true)) {
            return;
        }
        if (relay != null) {
            relay.close();
        }
        if (supervisor != null) {
            supervisor.close();
        }
        store.close();
    }
}
