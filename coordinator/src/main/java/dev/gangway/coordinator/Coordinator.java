package dev.gangway.coordinator;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.admin.DispatchingAdminService;
import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.coordinator.membership.NodeConnection;
import dev.gangway.coordinator.membership.NodeRedirector;
import dev.gangway.coordinator.metadata.MetadataStateMachine;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.status.CoordinatorGroup;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.registry.SchemaRegistryClient;
import dev.gangway.protocol.registry.SchemaRegistryService;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator process. It replicates the metadata, and while it leads it manages membership, admission, placement,
 * epoch commits and shard leaders. A follower only redirects nodes and clients.
 *
 * <p>Thread ownership: the event loop of the environment, except for {@link #start} and the {@link AdminService}.
 */
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    /** When every coordinator has tried, the nodes really are gone, and one of them must act on that. */
    private static final long TRANSFER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

    /** Applies if the nodes reach other coordinators. It doubles with each transfer, since none may reach enough of them. */
    private static final long MIN_TRANSFER_BACKOFF_NS = TimeUnit.SECONDS.toNanos(2);

    private final CoordinatorConfig config;
    private final Environment environment;
    private final MetadataLog log;
    private final CoordinatorGroup coordinators;
    private final SchemaRegistryService schemaRegistry;
    private final MetadataStateMachine stateMachine;
    private final AdminService adminService;
    private final NodeRedirector redirector;
    private @Nullable LeaderTerm leader;
    private long lastTransferNs;
    private long transferBackoffNs;

    public Coordinator(CoordinatorConfig config, Environment environment, MetadataLog log) {
        this(
                config,
                environment,
                log,
                SchemaRegistryClient.createConcealingClient(System.getenv(SchemaRegistryClient.CREDENTIALS_VARIABLE)));
    }

    public Coordinator(
            CoordinatorConfig config, Environment environment, MetadataLog log, SchemaRegistryService schemaRegistry) {
        this.schemaRegistry = schemaRegistry;
        this.config = config;
        this.environment = environment;
        this.log = log;
        coordinators = new CoordinatorGroup(
                config.nodeId(), config.addresses(), log, new AtomicBoolean(), environment.loop()::readProcessUsage);
        // The first call starts the measurement.
        environment.loop().readProcessUsage();
        redirector = new NodeRedirector(config.nodeId(), environment, this::findLeaderAddress);
        stateMachine = new MetadataStateMachine(
                log, () -> environment.loop().getRandom().nextLong(), this::beginTerm);
        stateMachine.setLeaderChangeListener(this::handleLeaderChange);
        adminService = new DispatchingAdminService(environment.loop(), this::getLeaderService);
    }

    public void start() {
        environment.loop().executeTask(() -> {
            lastTransferNs = environment.loop().getNanoTime() - 2 * TRANSFER_INTERVAL_NS;
            environment
                    .network()
                    .listen(
                            config.getListenAddress(),
                            connection -> new NodeConnection(environment, connection, this::registerNode));
            log.start(stateMachine);
        });
    }

    public AdminService getAdminService() {
        return adminService;
    }

    private void handleLeaderChange() {
        if (findOtherLeaderId() != null) {
            coordinators.draining().set(false);
        }
        redirector.handleLeaderChange(leader != null);
    }

    private void registerNode(NodeConnection connection, NodeMessage.Registration registration) {
        if (registration instanceof NodeMessage.RedirectReport report) {
            connection.close();
            if (leader != null) {
                leader.getMembership().handleRedirects(report.redirectedNodeIds());
            }
        } else if (registration instanceof NodeMessage.FetchVersions) {
            connection.sendLastMessage(new CoordinatorMessage.Versions(VersionRange.SUPPORTED));
        } else if (leader != null && registration instanceof NodeMessage.FindLeader) {
            connection.redirectToLeader(config.addresses().get(config.nodeId()));
        } else if (leader != null) {
            leader.getMembership().registerNode(connection, registration);
        } else {
            redirector.redirectNode(connection, registration);
        }
    }

    private AdminService getLeaderService() {
        if (leader == null) {
            throw createNotLeaderException();
        }
        return leader.getAdminService();
    }

    private LeaderTerm beginTerm(MetadataStore store) {
        LOG.info("Coordinator {} is active", config.nodeId());
        leader = new LeaderTerm(config, environment, coordinators, store, schemaRegistry, new LeaderTerm.Owner() {
            @Override
            public boolean tryTransferLeadership(boolean nodesReachOthers) {
                return transferLeadership(nodesReachOthers);
            }

            @Override
            public void onTermEnd() {
                endTerm();
            }
        });
        return leader;
    }

    private void endTerm() {
        LeaderTerm ended = requireNonNull(leader);
        leader = null;
        LOG.info("Coordinator {} is no longer active", config.nodeId());
        ended.getMembership().redirectAll(redirector);
        ended.getAdminService().failPendingCommands(createNotLeaderException());
    }

    private boolean transferLeadership(boolean nodesReachOthers) {
        long nowNs = environment.loop().getNanoTime();
        long elapsedNs = nowNs - lastTransferNs;
        if (elapsedNs < (nodesReachOthers ? transferBackoffNs : TRANSFER_INTERVAL_NS)
                || log.getHealthyReplicas().size() < 2) {
            return false;
        }
        LOG.warn(
                "Coordinator {} receives from fewer than half of the nodes, and transfers leadership", config.nodeId());
        lastTransferNs = nowNs;
        transferBackoffNs = elapsedNs >= 2 * TRANSFER_INTERVAL_NS
                ? MIN_TRANSFER_BACKOFF_NS
                : Math.min(2 * transferBackoffNs, TRANSFER_INTERVAL_NS);
        log.transferLeadership();
        return true;
    }

    private @Nullable String findOtherLeaderId() {
        String leaderId = stateMachine.getLeaderId();
        return config.nodeId().equals(leaderId) ? null : leaderId;
    }

    private @Nullable Address findLeaderAddress() {
        String leaderId = findOtherLeaderId();
        return leaderId == null ? null : config.addresses().get(leaderId);
    }

    private AdminException createNotLeaderException() {
        String recovery = log.getRecoveryStatus();
        String message =
                "coordinator " + config.nodeId() + " is not active" + (recovery == null ? "" : ": " + recovery);
        return new AdminException(new AdminError(AdminError.Kind.NOT_LEADER, message, findOtherLeaderId()));
    }
}
