package dev.gangway.coordinator.http;

import dev.gangway.coordinator.consensus.RecoveryControl;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.CoordinatorStatus;
import dev.gangway.protocol.admin.JobStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads what this coordinator knows about the cluster, whether or not it leads. */
final class ClusterViewReader {
    private static final long TIMEOUT_MS = 1500;

    private final AdminHttpConfig config;
    private final AdminService service;
    private final RecoveryControl recovery;
    private final Executor httpThread;

    /** Unless the coordinator leads, {@code cluster} is null and {@code jobs} is empty. */
    record View(CoordinatorStatus coordinator, @Nullable ClusterStatus cluster, List<JobStatus> jobs) {}

    ClusterViewReader(AdminHttpConfig config, AdminService service, RecoveryControl recovery, Executor httpThread) {
        this.config = config;
        this.service = service;
        this.recovery = recovery;
        this.httpThread = httpThread;
    }

    /** Completes normally, on the HTTP thread. */
    CompletableFuture<View> readView() {
        return service.getClusterStatus()
                .thenCombine(
                        service.listJobs(),
                        (cluster, jobs) ->
                                new View(createStatus(true, config.nodeId()), cluster, selectNewestJobs(jobs)))
                .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .handleAsync((view, failure) -> failure == null ? view : createFollowerView(failure), httpThread);
    }

    /** An ended job's name can be used again. Metrics and charts know a job only by its name. */
    private static List<JobStatus> selectNewestJobs(List<JobStatus> jobs) {
        Map<String, JobStatus> jobsByName = new LinkedHashMap<>();
        jobs.forEach(job -> jobsByName.put(job.name(), job));
        return List.copyOf(jobsByName.values());
    }

    private View createFollowerView(Throwable failure) {
        String leaderId = Responses.unwrapFailure(failure) instanceof AdminException refusal
                ? refusal.getError().leaderId()
                : null;
        return new View(createStatus(false, leaderId), null, List.of());
    }

    private CoordinatorStatus createStatus(boolean leader, @Nullable String leaderId) {
        return new CoordinatorStatus(
                config.nodeId(),
                leader,
                leaderId,
                leaderId == null ? null : config.httpAddresses().get(leaderId),
                leader ? null : recovery.getRecoveryStatus());
    }
}
