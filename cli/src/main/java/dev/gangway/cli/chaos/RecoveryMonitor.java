package dev.gangway.cli.chaos;

import dev.gangway.cli.command.Polling;
import dev.gangway.cli.demo.ExampleJob;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import java.time.Duration;
import java.util.Optional;

/** Checks liveness: once the faults have ended, every replica and the job must catch up. */
record RecoveryMonitor(AdminClient client, FaultInjector injector) {
    /** The promised catch-up time. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    /** Status is built from periodic reports, so a shorter healthy interval could predate a node's restart. */
    private static final Duration MIN_HEALTHY_DURATION = Duration.ofSeconds(1);

    /**
     * Returns once the cluster has been healthy for a while, and the job has committed all that was due at the call.
     */
    void waitUntilRecovered() {
        long startMs = System.currentTimeMillis();
        var lastProblem = new Object() {
            long timeMs = startMs;
            String description = "";
        };
        boolean recovered = Polling.waitUntil(
                () -> {
                    findProblem(startMs).ifPresent(description -> {
                        lastProblem.timeMs = System.currentTimeMillis();
                        lastProblem.description = description;
                    });
                    return System.currentTimeMillis() - lastProblem.timeMs >= MIN_HEALTHY_DURATION.toMillis();
                },
                RECOVERY_TIMEOUT);
        if (!recovered) {
            throw CommandException.createFailure("no recovery " + RECOVERY_TIMEOUT.toSeconds()
                    + " s after the last fault: " + lastProblem.description);
        }
    }

    private Optional<String> findProblem(long minWatermark) {
        injector.requireAllRunning();
        try {
            return findClusterProblem(client.getClusterStatus())
                    .or(() -> findJobProblem(client.getJobStatus(ExampleJob.NAME), minWatermark));
        } catch (AdminException error) {
            return Optional.of(String.valueOf(error.getMessage()));
        }
    }

    private static Optional<String> findClusterProblem(ClusterStatus status) {
        for (NodeStatus node : status.nodes()) {
            if (!node.alive()) {
                return Optional.of(node.id() + " is " + node.state() + ": " + node.detail());
            }
        }
        for (ShardStatus shard : status.shards()) {
            if (!shard.available() || !shard.healthyReplicas().containsAll(shard.replicas())) {
                return Optional.of("unhealthy " + shard);
            }
        }
        return Optional.empty();
    }

    private static Optional<String> findJobProblem(JobStatus job, long minWatermark) {
        if (job.state() == JobState.FAILED) {
            throw CommandException.createFailure("the job failed: " + job.reason());
        }
        return job.state() == JobState.RUNNING && job.committedWatermark() >= minWatermark
                ? Optional.empty()
                : Optional.of("minWatermark=" + minWatermark + " is not committed by " + job);
    }
}
