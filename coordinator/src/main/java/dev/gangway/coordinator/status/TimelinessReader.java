package dev.gangway.coordinator.status;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.AttemptMetrics;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataInvariants;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.admin.Timeliness.State;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.WatermarkHold;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a job's results are on time. The verdict depends only on the clock and the watermark of the last
 * complete epoch, so a failed node cannot make it look better. Rows flow before that epoch is committed.
 */
final class TimelinessReader {
    /** The cause of a delay that nothing else explains. */
    static final String CATCHING_UP = "the job has not caught up with its input";

    private static final String SLOWEST_STEP_PREFIX = CATCHING_UP + ", and its slowest step is ";

    /** Beyond {@code max_out_of_orderness}. It covers processing, the commit interval and an ordinary restart. */
    private static final long MAX_PROCESSING_LAG_MS = 1_000;
    /** A new job must first commit. Rows flow without a coordinator, so a new one must first collect the missed commits. */
    private static final long STARTUP_MS = 2_000;

    /** Cold workers on few cores need several seconds for their first rows. */
    private static final long MAX_COLD_START_MS = 10_000;

    private static final long RECENT_RESTART_MS = 5_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final LogOutages outages;
    private final ShardHealth health;
    private long logClockOffsetMs;

    TimelinessReader(LeaderClock clock, MetadataStore store, Membership membership, JobExecutor executor) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        outages = new LogOutages(membership);
        health = new ShardHealth(membership);
    }

    /** {@code job}, {@code copy} and {@code metrics} belong to the copy that delivers the rows. */
    Timeliness assessJob(Job job, JobStatus.Copy copy, @Nullable AttemptMetrics metrics, JobTrend trend) {
        long allowedLagMs = computeAllowedLagMs(job, metrics);
        if (job.state().hasEnded()) {
            return new Timeliness(State.NO_DEADLINE, null, allowedLagMs, null, "the job is " + job.state());
        }
        long nowMs = clock.getWallClockMs();
        boolean live = job.spec().source().mode() != JobSpec.Mode.BACKFILL;
        long watermark = findRowWatermark(job);
        Long lagMs = live && Watermarks.toReported(watermark) != Watermarks.MIN
                ? Math.max(0, nowMs + estimateLogClockOffsetMs() - watermark)
                : null;
        Incident open = store.getProposed()
                .getIncidents()
                .findOpenIncident(Incident.Kind.DELAYED_RESULTS, job.spec().name());
        long startMs = job.definition().startMs();
        long maxStartMs = nowMs + estimateLogClockOffsetMs() + allowedLagMs;
        Job continued = findWaitingContinuation(job, maxStartMs);
        if (live && startMs > maxStartMs && !startsAtContinuation(job)) {
            return new Timeliness(
                    State.NO_DEADLINE,
                    lagMs,
                    allowedLagMs,
                    null,
                    "the job writes no row before " + Instant.ofEpochMilli(startMs));
        } else if (continued != null) {
            return new Timeliness(
                    State.DELAYED,
                    lagMs,
                    allowedLagMs,
                    open == null ? 0 : Math.max(0, nowMs - open.startMs()),
                    (continued.id() == job.id()
                                    ? "the job"
                                    : "the input depends on job "
                                            + continued.spec().name() + ", which")
                            + " writes no row before "
                            + Instant.ofEpochMilli(continued.definition().startMs())
                            + ", where the rows of its backfill end; new records are late until then");
        } else if (lagMs != null && lagMs <= allowedLagMs) {
            return new Timeliness(State.ON_TIME, lagMs, allowedLagMs, null, "");
        }
        String fault = describeFault(job, copy);
        long submittedAtMs = findSubmissionWallClockMs(job);
        // Epochs commit while rows lag, so a commit is no progress of a job whose rows have no space.
        long progressTimeMs = describeLackOfSpace(job) == null ? job.progress().commitTimeMs() : 0;
        long deadlineMs = Math.max(
                // A wrong clock may have put the submission into the future.
                submittedAtMs > nowMs + STARTUP_MS ? 0 : submittedAtMs + STARTUP_MS,
                lagMs == null ? progressTimeMs + MAX_PROCESSING_LAG_MS : nowMs - lagMs + allowedLagMs);
        if (!live && (fault.isEmpty() || nowMs < deadlineMs || isColdStart(job, copy, trend, nowMs - submittedAtMs))) {
            return new Timeliness(State.NO_DEADLINE, null, allowedLagMs, null, "the job is a backfill");
        }
        if (open == null && (nowMs < deadlineMs || isColdStart(job, copy, trend, nowMs - submittedAtMs))) {
            return new Timeliness(State.UNKNOWN, lagMs, allowedLagMs, null, "the job is starting");
        } else if (open == null && clock.getTimeMs() < STARTUP_MS) {
            return new Timeliness(State.UNKNOWN, null, allowedLagMs, null, "a coordinator is taking over");
        }
        return new Timeliness(
                State.DELAYED,
                lagMs,
                allowedLagMs,
                Math.max(0, nowMs - (open == null ? deadlineMs : open.startMs())),
                fault.isEmpty() ? describeRunningJob(job, metrics) : fault);
    }

    /** The first continued backfill among {@code job} and its chain of live writers that starts after {@code maxStartMs}. */
    private @Nullable Job findWaitingContinuation(@Nullable Job job, long maxStartMs) {
        if (job == null || job.state().hasEnded() || job.spec().source().mode() == JobSpec.Mode.BACKFILL) {
            return null;
        }
        return startsAtContinuation(job) && job.definition().startMs() > maxStartMs
                ? job
                : findWaitingContinuation(findWriter(job), maxStartMs);
    }

    private static boolean startsAtContinuation(Job job) {
        return Objects.equals(
                job.spec().source().decoding().updates().liveFromMs(),
                job.definition().startMs());
    }

    /** Whether a new job has yet to catch up for the first time, and no fault explains that. */
    private boolean isColdStart(Job job, JobStatus.Copy copy, JobTrend trend, long ageMs) {
        Execution execution = executor.findExecution(job);
        return Math.abs(ageMs) < MAX_COLD_START_MS
                && !trend.isStartupComplete()
                && copy.restartCount() == 0
                && execution != null
                && execution.findError() == null
                && execution.getDriver().getRegistryFailure() == null
                && isInputAvailable(job)
                && describeLackOfSpace(job) == null;
    }

    /** Some copy has written the rows up to this watermark. */
    long findRowWatermark(Job job) {
        boolean bootstrapFailed = StageBootstraps.describeFailure(store.getCommitted(), job) != null;
        return store.getCommitted().listCopies(job).stream()
                .filter(other -> !bootstrapFailed)
                .mapToLong(this::findEmittedWatermark)
                .reduce(job.progress().visibleWatermark(), Math::max);
    }

    private long findEmittedWatermark(Job copy) {
        Execution execution = executor.findExecution(copy);
        return Math.max(
                copy.findRowWatermark(),
                execution == null
                        ? Watermarks.MIN
                        : execution.getDriver().getMetrics().getEmittedWatermark());
    }

    /** The watermark of a topic without records, or of an idle job, trails the clock further. That delays no row.
     * The former stops at the first record, for as long again. */
    private long computeAllowedLagMs(Job job, @Nullable AttemptMetrics metrics) {
        JobSpec.Source source = job.spec().source();
        Job writer = findWriter(job);
        WatermarkHold hold = findHold(metrics);
        boolean coldStart = hold != null && hold.cause().equalsIgnoreCase(Fault.COLD_START.name());
        return (writer == null ? source.maxOutOfOrdernessMs() : computeWriterLagMs(writer))
                + source.decoding().rules().inputDelayMs()
                + MAX_PROCESSING_LAG_MS
                + (coldStart ? 2 * source.producerTimeoutMs() : 0)
                + (metrics == null ? 0 : metrics.getIdleLagMs());
    }

    /** The watermark of a job that reads an output is that of its writer. */
    private long computeWriterLagMs(Job writer) {
        Execution execution = executor.findExecution(writer);
        return computeAllowedLagMs(
                writer, execution == null ? null : execution.getDriver().getMetrics());
    }

    private @Nullable Job findWriter(Job job) {
        Topic input = store.getCommitted().findTopic(job.definition().inputTopicId());
        return input == null ? null : store.getCommitted().findJob(input.jobId());
    }

    private static @Nullable WatermarkHold findHold(@Nullable AttemptMetrics metrics) {
        JobStatus.WatermarkHolder holder = metrics == null ? null : metrics.findWatermarkHolder();
        return holder == null ? null : holder.hold();
    }

    /** The time of the submission on this coordinator's wall clock, which also dates the incidents. */
    long findSubmissionWallClockMs(Job job) {
        return job.submittedAtMs() - estimateLogClockOffsetMs();
    }

    /** It keeps its last value while no log node is alive. */
    private long estimateLogClockOffsetMs() {
        membership.estimateLogTimeMs().ifPresent(timeMs -> logClockOffsetMs = timeMs - clock.getWallClockMs());
        return logClockOffsetMs;
    }

    /** Whether {@code cause} names neither a fault nor a node. */
    static boolean isUnexplained(String cause) {
        return cause.equals(CATCHING_UP) || cause.startsWith(SLOWEST_STEP_PREFIX);
    }

    /** Whether the sources can learn the end offsets of the input. */
    boolean isInputAvailable(Job job) {
        return describeOutage(streamInputShardIds(job)) == null;
    }

    /** Empty if the job runs and its shards serve. */
    private String describeFault(Job job, JobStatus.Copy copy) {
        String outage = job.needsSlots()
                        && membership.getRollbackDetector().findRollback() == null
                        && MetadataInvariants.listMissingReferences(store.getCommitted(), job)
                                .isEmpty()
                ? describeOutage(Stream.concat(streamInputShardIds(job), job.definition().listShardIds().stream()))
                : null;
        String state = copy.state() == JobState.RUNNING
                ? StageBootstraps.describeFailure(store.getCommitted(), job)
                : "the job is " + copy.state() + ": " + copy.reason();
        return Stream.of(outage, describeLackOfSpace(job), state)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "));
    }

    private Stream<Integer> streamInputShardIds(Job job) {
        return store.getCommitted().getTopic(job.definition().inputTopicId()).info().shardIds().stream();
    }

    private @Nullable String describeOutage(Stream<Integer> shardIds) {
        Metadata metadata = store.getCommitted();
        return outages.describeOutage(shardIds.map(metadata::getShard).toList());
    }

    private @Nullable String describeLackOfSpace(Job job) {
        List<ShardInfo> shards = findShards(job.definition().listShardIds().stream());
        if (shards.stream().anyMatch(health::lacksSpace)) {
            return "the log has no disk space for the job's rows; lower a retention or delete a topic";
        }
        String cause = outages.describeLackOfMemory(shards);
        return cause == null ? null : "the log refuses the job's rows: " + cause;
    }

    private List<ShardInfo> findShards(Stream<Integer> shardIds) {
        return shardIds.flatMap(
                        shardId -> Stream.ofNullable(store.getCommitted().findShard(shardId)))
                .toList();
    }

    private String describeRunningJob(Job job, @Nullable AttemptMetrics metrics) {
        Job writer = findWriter(job);
        if (writer != null
                && store.getCommitted().findReadableWatermark(writer)
                        < clock.getWallClockMs() + logClockOffsetMs - computeWriterLagMs(writer)) {
            return "the watermark waits for job " + writer.spec().name() + ", which writes the input";
        }
        // A refused producer may hold the watermark as a steady one.
        String refusal = outages.describeRefusedProducers(store.getCommitted(), job);
        if (refusal != null) {
            return refusal;
        }
        if (metrics == null) {
            return CATCHING_UP;
        }
        List<String> silentIds = metrics.listSilentWorkers();
        if (!silentIds.isEmpty()) {
            return StatusText.formatWorker(silentIds.get(0))
                    + (silentIds.size() > 1
                            ? ", like " + StatusText.formatCount(silentIds.size() - 1, "other") + ","
                            : "")
                    + " sends no measurements";
        }
        WatermarkHold hold = findHold(metrics);
        long nowMs = clock.getWallClockMs();
        List<JobStatus.Restart> restarts = job.history().recentRestarts();
        JobStatus.Restart restart = restarts.isEmpty() ? null : restarts.get(restarts.size() - 1);
        boolean restarted = restart != null && Math.abs(nowMs - restart.timeMs()) < RECENT_RESTART_MS;
        // Producers hold the watermark briefly all the time, and a job that is behind replays such holds.
        boolean advancing = nowMs - job.progress().commitTimeMs() < MAX_PROCESSING_LAG_MS / 2;
        if (hold != null
                && !(advancing && hold.cause().equals(WatermarkHold.STEADY_PRODUCER))
                && (hold.producerId() == null
                        || (!restarted && nowMs + logClockOffsetMs - hold.sinceMs() > MAX_PROCESSING_LAG_MS))) {
            boolean refuses = Stream.of(Fault.NO_SPACE, Fault.REFUSAL)
                    .anyMatch(fault -> hold.cause().equalsIgnoreCase(fault.name()));
            String cause = refuses ? outages.describeLackOfMemory(findShards(streamInputShardIds(job))) : null;
            return "the watermark waits for " + hold.describeWait() + (cause == null ? "" : ": " + cause);
        } else if (restart != null && restarted) {
            return "the job has restarted: " + restart.cause();
        }
        String slowestId = metrics.findSlowestWorker();
        if (slowestId != null) {
            return CATCHING_UP + ", and " + StatusText.formatWorker(slowestId) + " is the slowest";
        }
        String step = metrics.findSlowestStep();
        return step == null ? CATCHING_UP : SLOWEST_STEP_PREFIX + step;
    }
}
