package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Set;

/**
 * Commits the epochs of one attempt, behind the data path. Each request names the lowest durable watermark of the
 * previous answers. The members answer at once with their checkpoints at that watermark, and with their new durable one.
 * A new leader needs nothing from its predecessor: its first request names the committed watermark.
 */
final class EpochCommitter {
    /** While a command or a restart waits for the next commit. */
    private static final long URGENT_INTERVAL_MS = 10;
    /** While no member has rows pending. */
    private static final int IDLE_INTERVAL_MS = 500;
    /** An attempt that has waited this long for its input's watermark is running, although it has not advanced. */
    private static final long INPUT_WAIT_MS = 300;
    /** Bounds the commands that wait for the metadata log. */
    private static final int MAX_PENDING_COMMITS = 4;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final AttemptDriver driver;
    private EpochCollector collector;
    private long requestMs;
    private long lastProgressMs;
    private long notAwaitingInputMs;
    private int pendingCommitCount;
    /** Whether the current request tells the members that the job is idle. */
    private boolean idle;
    /** Whether a member has had input since such a request. */
    private boolean inputArrived;

    private boolean backlog;
    private boolean ambiguousStart;
    private boolean ambiguousRows;

    EpochCommitter(LeaderClock clock, MetadataStore store, AttemptDriver driver, Job job) {
        this.clock = clock;
        this.store = store;
        this.driver = driver;
        collector = createFirstCollector(job);
    }

    private EpochCollector createFirstCollector(Job job) {
        return new EpochCollector(
                job.findCommittedEpoch().epoch() + 1,
                job.findCommittedEpoch().watermark(),
                driver.getGroup().members().size());
    }

    void start() {
        collector = createFirstCollector(store.getCommitted().getJob(driver.getJobId()));
        requestMs = clock.getTimeMs();
        lastProgressMs = requestMs;
        notAwaitingInputMs = requestMs;
    }

    CoordinatorMessage.PrepareEpoch buildRequest() {
        Metadata metadata = store.getCommitted();
        Job job = metadata.getJob(driver.getJobId());
        Deployment.CommittedEpoch committed = job.findCommittedEpoch();
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        Job writer = input == null ? null : metadata.findJob(input.jobId());
        return new CoordinatorMessage.PrepareEpoch(
                driver.getAttempt(),
                collector.getEpoch(),
                collector.getWatermark(),
                committed.epoch(),
                committed.watermark(),
                idle,
                backlog,
                driver.getMetrics().getBarrierIntervalMs(),
                writer == null ? Watermarks.MIN : metadata.findReadableWatermark(writer));
    }

    /** Whether the attempt commits nothing more, because the job must read more of its input. */
    boolean hasAmbiguousStart() {
        return ambiguousStart;
    }

    /** Whether the read-back has proved ambiguous after the job's start, as one that retention has shortened can, or with all retained input. */
    boolean hasAmbiguousRows() {
        return ambiguousRows;
    }

    /** No lower watermark can be requested any more. */
    long getRequestedWatermark() {
        return collector.getWatermark();
    }

    /** Whether the job is neither idle nor behind its input. */
    boolean hasSteadyInput() {
        return !idle && !backlog;
    }

    private long findMaxWatermark() {
        Overlap overlap = driver.getOverlap();
        return overlap == null ? Watermarks.MAX : overlap.findMaxWatermark();
    }

    /** When the members last advanced their durable watermark, or had no input to do so. */
    long getLastProgressMs() {
        return lastProgressMs;
    }

    void handleReport(NodeMessage.EpochPrepared report) {
        Job job = store.getProposed().findJob(driver.getJobId());
        if (!collector.addReport(report) || job == null || job.attempt().number() != driver.getAttempt()) {
            return;
        }
        long nowMs = clock.getTimeMs();
        long durableWatermark = collector.findDurableWatermark();
        driver.handleDurableWatermark(durableWatermark);
        boolean awaitsInput = collector.awaitsInput();
        backlog = collector.hasBacklog();
        notAwaitingInputMs = awaitsInput ? notAwaitingInputMs : nowMs;
        if (awaitsInput || durableWatermark > collector.getWatermark()) {
            driver.getMetrics().recordProgressGap(nowMs - Math.max(lastProgressMs, idle ? requestMs : 0));
            lastProgressMs = nowMs;
        }
        if (!idle) {
            driver.getMetrics().recordReports(collector.getReports());
        }
        Change.CommitEpoch commit = collector.buildCommit(job, clock.getWallClockMs());
        // The first commit only fixes the offsets, which a backfill keeps when it reads its input again.
        ambiguousStart |= job.findCommittedEpoch().epoch() > 0
                && job.checksStart()
                && (collector.hasAmbiguousStart() || InputRange.hasUnrecordedFullReadBack(store.getProposed(), job));
        // A commit would pass the evidence, so it waits until the definition records it.
        ambiguousRows = collector.hasAmbiguousStart()
                && !job.checksStart()
                && job.definition().hasPassingCheck();
        if (commit != null
                && !ambiguousStart
                && !ambiguousRows
                && !(job.checksStart()
                        && InputRange.findRange(store.getProposed(), job).lacksCorrectionInput())) {
            driver.getMetrics()
                    .recordEmittedWatermark(
                            EmitPosition.findLowestTime(commit.emitPositions(), commit.watermark(), false));
            if (pendingCommitCount < MAX_PENDING_COMMITS && isWorthCommitting(job, commit)) {
                proposeCommit(job, commit);
            }
        }
        // The next attempt processes again what this one does between its last watermark and the restart.
        boolean isNearLastEpoch = collector.getWatermark() < findMaxWatermark()
                && durableWatermark >= findMaxWatermark() - driver.computeEpochIntervalMs()
                && findMaxWatermark() < Watermarks.MAX;
        boolean urgent = job.state() == JobState.RECOVERING
                || isNearLastEpoch
                || store.getProposed().findFence(job).hasImminentSwitch();
        boolean staysIdle = !urgent && collector.isIdle();
        // The committed watermark is that of the previous request, and so up to two intervals old.
        driver.getMetrics().recordIdleLag(idle ? 2 * IDLE_INTERVAL_MS : 0);
        // Idle jobs commit at the same instants, so they share wake-ups and syncs.
        long nextRequestMs = idle && staysIdle
                ? Watermarks.roundDown(nowMs, IDLE_INTERVAL_MS) + IDLE_INTERVAL_MS
                : requestMs + (urgent ? URGENT_INTERVAL_MS : driver.computeEpochIntervalMs());
        long nextEpoch = collector.getEpoch() + 1;
        clock.scheduleMs(
                inputArrived ? 0 : Math.max(0, nextRequestMs - nowMs), () -> requestEpoch(nextEpoch, staysIdle));
    }

    /** The next request ends the idle period on all members, so it is sent as soon as the current one is answered. */
    void handleInputArrived() {
        inputArrived = idle;
        if (inputArrived && collector.isComplete()) {
            requestEpoch(collector.getEpoch() + 1, false);
        }
    }

    /** A job's first commit records where it starts to read, before any row depends on that. */
    private boolean isWorthCommitting(Job job, Change.CommitEpoch commit) {
        return job.findCommittedEpoch().epoch() == 0
                || commit.watermark() > job.findCommittedEpoch().watermark()
                || !Set.copyOf(commit.emitPositions())
                        .equals(Set.copyOf(job.findCommittedEpoch().emitPositions()))
                || (job.state() == JobState.RECOVERING && clock.getTimeMs() - notAwaitingInputMs >= INPUT_WAIT_MS);
    }

    private void proposeCommit(Job job, Change.CommitEpoch commit) {
        long visibleWatermark = EmitPosition.findLowestTime(commit.emitPositions(), commit.watermark(), true);
        visibleWatermark = BootstrapProgress.limitToBootstrappedRows(
                job, visibleWatermark, store.getProposed().listBootstraps(job));
        pendingCommitCount++;
        store.proposeChanges(
                List.of(
                        commit,
                        new Change.PublishWatermark(job.id(), visibleWatermark),
                        collector.buildPositions(store.getProposed())),
                () -> pendingCommitCount--);
        Overlap overlap = driver.getOverlap();
        if (overlap != null) {
            overlap.handleProposedCommit(commit.watermark());
        }
    }

    private void requestEpoch(long epoch, boolean membersAreIdle) {
        if (!driver.isStopped() && epoch > collector.getEpoch()) {
            requestMs = clock.getTimeMs();
            idle = membersAreIdle && !inputArrived;
            inputArrived = false;
            collector = new EpochCollector(
                    epoch,
                    Math.min(collector.findDurableWatermark(), findMaxWatermark()),
                    driver.getGroup().members().size());
            Session.broadcastMessage(driver.listSessions(), buildRequest());
        }
    }
}
