package dev.gangway.protocol.admin;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of the HTTP API, with the commands of {@link AdminService}. It finds the active coordinator and
 * repeats a request, with its request id, through a failover. Every failure is an {@link AdminException}; if a change may
 * or may not have been applied, it is {@code UNAVAILABLE} and says that the outcome is unknown. Thread-safe.
 */
public final class AdminClient {
    public static final Duration DEFAULT_LEADER_TIMEOUT = Duration.ofSeconds(15);

    /** A request without a response by then is repeated, because the leader may be paused. */
    private static final int ATTEMPT_TIMEOUT_MS = 3000;

    /** The response begins once all metadata has been encoded, and a repeated request would take as long. */
    private static final int BACKUP_ATTEMPT_TIMEOUT_MS = 60_000;

    private static final int RETRY_DELAY_MS = 50;

    /** Covers a resume, which waits for the job's state to be restored. */
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);

    /** They change nothing that exists. Every other command is conditional on the version that its subject had at its start. */
    private static final Set<AdminEndpoint> UNCONDITIONAL_COMMANDS =
            Set.of(AdminEndpoint.SUBMIT_JOB, AdminEndpoint.PLAN_UPDATE, AdminEndpoint.CREATE_TOPIC);

    private final AdminTransport transport;
    private final LeaderLocator locator;
    private final Duration leaderTimeout;

    public AdminClient(List<Address> httpAddresses) {
        this(httpAddresses, DEFAULT_LEADER_TIMEOUT, null);
    }

    /**
     * Creates a client without connecting.
     *
     * @param leaderTimeout how long a request waits while no coordinator is active, or the active one is unavailable
     * @param sslContext null for plain HTTP
     */
    public AdminClient(List<Address> httpAddresses, Duration leaderTimeout, @Nullable SSLContext sslContext) {
        if (httpAddresses.isEmpty()) {
            throw new IllegalArgumentException("httpAddresses must name at least one coordinator");
        }
        this.leaderTimeout = leaderTimeout;
        transport = new AdminTransport(sslContext);
        locator = new LeaderLocator(transport, httpAddresses);
    }

    public static String createRequestId() {
        return UUID.randomUUID().toString();
    }

    public ClusterStatus getClusterStatus() {
        return callLeader(AdminEndpoint.GET_CLUSTER_STATUS, "", ClusterStatus.class);
    }

    public JobStatus submitJob(AdminRequest.SubmitJob request) {
        return callLeader(AdminEndpoint.SUBMIT_JOB, request, JobStatus.class);
    }

    public JobStatus updateJob(AdminRequest.UpdateJob request) {
        return callLeader(AdminEndpoint.UPDATE_JOB, request, JobStatus.class);
    }

    public UpdatePlan planUpdate(AdminRequest.UpdateJob request) {
        return callLeader(AdminEndpoint.PLAN_UPDATE, request, UpdatePlan.class);
    }

    public JobStatus cancelJob(AdminRequest.ChangeJob request) {
        return callLeader(AdminEndpoint.CANCEL_JOB, request, JobStatus.class);
    }

    public JobStatus suspendJob(AdminRequest.ChangeJob request) {
        return callLeader(AdminEndpoint.SUSPEND_JOB, request, JobStatus.class);
    }

    public JobStatus resumeJob(AdminRequest.ChangeJob request) {
        return callLeader(AdminEndpoint.RESUME_JOB, request, JobStatus.class);
    }

    public JobStatus getJobStatus(String name) {
        return callLeader(AdminEndpoint.GET_JOB_STATUS, name, JobStatus.class);
    }

    public List<JobStatus> listJobs() {
        return List.of(callLeader(AdminEndpoint.LIST_JOBS, "", JobStatus[].class));
    }

    public TopicStatus createTopic(AdminRequest.CreateTopic request) {
        return callLeader(AdminEndpoint.CREATE_TOPIC, request, TopicStatus.class);
    }

    public TopicStatus alterTopic(AdminRequest.AlterTopic request) {
        return callLeader(AdminEndpoint.ALTER_TOPIC, request, TopicStatus.class);
    }

    public void deleteTopic(AdminRequest.DeleteTopic request) {
        callLeader(AdminEndpoint.DELETE_TOPIC, request, Object.class);
    }

    public TopicStatus describeTopic(String name) {
        return callLeader(AdminEndpoint.DESCRIBE_TOPIC, name, TopicStatus.class);
    }

    public List<TopicStatus> listTopics() {
        return List.of(callLeader(AdminEndpoint.LIST_TOPICS, "", TopicStatus[].class));
    }

    public TopicSchema getTopicSchema(String name) {
        return callLeader(AdminEndpoint.GET_TOPIC_SCHEMA, name, TopicSchema.class);
    }

    public NodeStatus drainNode(AdminRequest.ChangeNode request) {
        return callLeader(AdminEndpoint.DRAIN_NODE, request, NodeStatus.class);
    }

    public NodeStatus undrainNode(AdminRequest.ChangeNode request) {
        return callLeader(AdminEndpoint.UNDRAIN_NODE, request, NodeStatus.class);
    }

    public NodeStatus removeNode(AdminRequest.ChangeNode request) {
        return callLeader(AdminEndpoint.REMOVE_NODE, request, NodeStatus.class);
    }

    public NodeStatus abandonReplicas(AdminRequest.ChangeNode request) {
        return callLeader(AdminEndpoint.ABANDON_REPLICAS, request, NodeStatus.class);
    }

    public ClusterStatus finalizeUpgrade(AdminRequest.FinalizeUpgrade request) {
        return callLeader(AdminEndpoint.FINALIZE_UPGRADE, request, ClusterStatus.class);
    }

    public DataLossReport acceptDataLoss(AdminRequest.AcceptDataLoss request) {
        return callLeader(AdminEndpoint.ACCEPT_DATA_LOSS, request, DataLossReport.class);
    }

    /** Returns the report of each coordinator that answers. It needs no leader. */
    public List<CoordinatorStatus> getCoordinatorStatuses() {
        return probeCoordinators().stream()
                .map(LeaderLocator.Probe::status)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Lets the reachable coordinators continue from their most complete replica, without those that they wait for.
     * Commits that only the missing coordinators hold are lost. Fails with {@code CONFLICT} if the cluster has a leader
     * or no majority is reachable. Returns before the recovery is complete.
     */
    public void forceRecovery() {
        sendApproval(AdminEndpoint.FORCE_RECOVERY);
    }

    /**
     * Lets coordinators that wait because their node files list moved or added coordinators continue as the same
     * cluster. It fails and returns like {@link #forceRecovery}.
     */
    public void acceptCoordinators() {
        sendApproval(AdminEndpoint.ACCEPT_COORDINATORS);
    }

    /** Returns the committed metadata, as the content of a backup file. */
    public byte[] createBackup() {
        return callLeader(AdminEndpoint.CREATE_BACKUP, Map.of(), byte[].class);
    }

    private void sendApproval(AdminEndpoint endpoint) {
        Address address = probeCoordinators().stream()
                .filter(probe -> probe.status() != null)
                .findFirst()
                .orElseThrow(() -> new AdminException(AdminError.Kind.UNAVAILABLE, "no coordinator is reachable"))
                .address();
        try {
            transport.sendRequest(address, endpoint, Map.of(), null, Object.class, ATTEMPT_TIMEOUT_MS);
        } catch (IOException e) {
            throw createUnavailableException(address, e);
        }
    }

    private List<LeaderLocator.Probe> probeCoordinators() {
        try {
            return locator.probeAll();
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private <T> T callLeader(AdminEndpoint endpoint, Object argument, Class<T> responseType) {
        Address firstLeader = findLeader();
        String version = argument instanceof AdminRequest request && !UNCONDITIONAL_COMMANDS.contains(endpoint)
                ? repeatRequest(
                        firstLeader, AdminEndpoint.GET_VERSION, AdminRequest.findSubject(request), null, String.class)
                : null;
        try {
            return repeatRequest(firstLeader, endpoint, argument, version, responseType);
        } catch (AdminException e) {
            if (endpoint.isCommand() && isRetriable(e)) {
                throw new AdminException(
                        AdminError.Kind.UNAVAILABLE,
                        "the outcome is unknown, so check the status before you repeat the command: " + e.getMessage());
            }
            throw e;
        }
    }

    /** Waits for an active coordinator, and returns its HTTP address. */
    public Address findLeader() {
        try {
            return locator.findLeader(leaderTimeout.toMillis());
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private static boolean isRetriable(AdminException failure) {
        AdminError.Kind kind = failure.getError().kind();
        return kind == AdminError.Kind.NOT_LEADER || kind == AdminError.Kind.UNAVAILABLE;
    }

    private <T> T repeatRequest(
            Address firstLeader,
            AdminEndpoint endpoint,
            Object argument,
            @Nullable String version,
            Class<T> responseType) {
        long startNs = System.nanoTime();
        int timeoutMs = endpoint == AdminEndpoint.CREATE_BACKUP ? BACKUP_ATTEMPT_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
        try {
            for (Address leader = firstLeader; ; leader = findLeader()) {
                try {
                    return transport.sendRequest(leader, endpoint, argument, version, responseType, timeoutMs);
                } catch (AdminException e) {
                    AdminError.Kind kind = e.getError().kind();
                    Duration timeout = kind == AdminError.Kind.NOT_LEADER ? COMMAND_TIMEOUT : leaderTimeout;
                    if (!isRetriable(e) || hasElapsed(startNs, timeout)) {
                        throw e;
                    }
                } catch (IOException e) {
                    if (hasElapsed(startNs, endpoint.isCommand() ? COMMAND_TIMEOUT : leaderTimeout)) {
                        throw createUnavailableException(leader, e);
                    }
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private static boolean hasElapsed(long startNs, Duration timeout) {
        return System.nanoTime() - startNs >= timeout.toNanos();
    }

    private static AdminException createUnavailableException(Address address, IOException cause) {
        return new AdminException(
                AdminError.Kind.UNAVAILABLE, "request to coordinator " + address + " failed: " + cause.getMessage());
    }

    private static AdminException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new AdminException(AdminError.Kind.UNAVAILABLE, "interrupted while waiting for a coordinator");
    }
}
