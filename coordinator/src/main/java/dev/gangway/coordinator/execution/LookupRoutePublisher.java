package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.lifecycle.ContinuationLimits;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.LookupWindows;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tells the workers that have lookup clients where the committed attempts keep each window stage. Without them it does nothing. */
public final class LookupRoutePublisher {
    /** The copy that has run longest is the most likely to be current. */
    private static final Comparator<Job> PREFERENCE = Comparator.comparing(
                    (Job copy) -> copy.state() != JobState.RUNNING)
            .thenComparingLong(copy -> copy.attempt().number());

    private final MetadataStore store;
    private final Membership membership;
    private final Set<WorkerSession> subscribers = new LinkedHashSet<>();

    /**
     * The attempts that were not running at the cluster's first lookup. Their members may have state from settings that an
     * update has replaced without regard to answers. A new term assumes that of every attempt that is not running.
     */
    private final Set<Long> unprotectedAttempts = new HashSet<>();

    /** Avoids parsing every job's schema at each restart. */
    private Map<StageId, LookupRoute.Layout> layouts = new HashMap<>();

    private List<Version> publishedVersions = List.of();
    private CoordinatorMessage.LookupRoutes routes = new CoordinatorMessage.LookupRoutes(List.of());

    private record StageId(int outputTopicId, int stageId) {}

    /** What the routes of one copy depend on. */
    private record Version(
            Job.Attempt attempt,
            JobDefinition definition,
            JobDefinition runningDefinition,
            boolean isOutdated,
            List<Integer> inexactStageIds) {}

    public LookupRoutePublisher(MetadataStore store, Membership membership) {
        this.store = store;
        this.membership = membership;
        addUnprotectedAttempts();
    }

    public void addSubscriber(WorkerSession session) {
        if (!store.getCommitted().servesLookups()) {
            addUnprotectedAttempts();
            store.proposeChanges(List.of(new Change.RecordLookupUse()), () -> addSubscriber(session));
            return;
        }
        publishChanges();
        refreshRoutes();
        removeClosedSessions();
        subscribers.add(session);
        session.sendMessage(routes);
    }

    private void addUnprotectedAttempts() {
        store.getProposed().getCopies().stream()
                .filter(copy -> copy.state() != JobState.RUNNING && JobSwitches.mayHaveRows(copy))
                .forEach(copy -> unprotectedAttempts.add(copy.attempt().groupAttempt()));
    }

    /** Called after each commit. */
    public void publishChanges() {
        if (!subscribers.isEmpty() && refreshRoutes()) {
            removeClosedSessions();
            Session.broadcastMessage(subscribers, routes);
        }
    }

    private void removeClosedSessions() {
        subscribers.retainAll(new HashSet<>(membership.getWorkers()));
    }

    /** Returns whether the routes may have changed. */
    private boolean refreshRoutes() {
        Metadata metadata = store.getCommitted();
        List<Version> versions = metadata.getCopies().stream()
                .map(copy -> new Version(
                        copy.attempt(),
                        copy.definition(),
                        copy.findRunningDefinition(),
                        isOutdated(copy),
                        listInexactStageIds(copy)))
                .toList();
        if (versions.equals(publishedVersions)) {
            return false;
        }
        publishedVersions = versions;
        Map<StageId, LookupRoute.Layout> previousLayouts = layouts;
        layouts = new HashMap<>();
        Map<Integer, LookupRoute> routesByTopicId = new TreeMap<>();
        for (Job job : metadata.getJobs()) {
            // Until a pending switch, a topic's running stage replaces its new one.
            for (JobDefinition definition : List.of(job.findRunningDefinition(), job.definition())) {
                for (JobDefinition.Stage stage : definition.listCurrentStages()) {
                    if (stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID
                            && metadata.findTopic(stage.outputTopicId()) != null) {
                        routesByTopicId.computeIfAbsent(
                                stage.outputTopicId(), unused -> buildRoute(job, definition, stage, previousLayouts));
                    }
                }
            }
        }
        routes = new CoordinatorMessage.LookupRoutes(List.copyOf(routesByTopicId.values()));
        return true;
    }

    private LookupRoute buildRoute(
            Job job,
            JobDefinition definition,
            JobDefinition.Stage current,
            Map<StageId, LookupRoute.Layout> previousLayouts) {
        JobDefinition.Stage stage = Objects.requireNonNullElse(
                LookupWindows.findFormerStage(
                        definition, definition.findWindow(current.stageId()).outputTopic()),
                current);
        JobSpec.Window window = definition.findWindow(stage.stageId());
        StageId id = new StageId(current.outputTopicId(), stage.stageId());
        LookupRoute.Layout layout = Objects.requireNonNullElseGet(
                previousLayouts.get(id), () -> LookupRoute.Layout.createLayout(definition.spec(), window));
        layouts.put(id, layout);
        // A live job that continues a backfill takes back the backfill's last windows.
        boolean isBackfill = definition.spec().source().mode() == JobSpec.Mode.BACKFILL;
        boolean isComputing =
                stage.bootstrapping() || job.findRunningDefinition().findStage(stage.stageId()) == null;
        List<LookupRoute.Copy> copies = isBackfill || isComputing ? List.of() : listCopies(job, stage.stageId());
        String state = isBackfill
                ? "a backfill, which answers no lookups"
                : isComputing && job.needsSlots()
                        ? "still computing this stage from retained input"
                        : job.state() == JobState.RUNNING
                                        && listInexactStageIds(job).contains(stage.stageId())
                                ? describeMissingInput(job, window)
                                : job.state().name();
        return new LookupRoute(
                job.spec().name(),
                window.outputTopic(),
                current.outputTopicId(),
                stage.stageId(),
                layout,
                copies,
                copies.isEmpty() ? "job " + job.spec().name() + " is " + state : "",
                !isBackfill && !job.state().hasEnded());
    }

    /**
     * The stages of {@code copy} whose state may be at a window end that needs input outside its {@link InputRange}. Its first commit
     * finds that range, and a lookup window precedes the end of the start's check. A standby copy that takes over may be behind the commit.
     */
    private List<Integer> listInexactStageIds(Job copy) {
        JobDefinition definition = copy.findRunningDefinition();
        long missingThroughMs = InputRange.findRange(store.getCommitted(), copy).missingThroughMs();
        long jumpEndMs = ContinuationLimits.findLastJumpEndMs(store.getCommitted(), copy);
        long watermark = copy.findRowWatermark() - LookupRoute.MAX_LEAD_MS;
        return definition.stages().stream()
                .flatMap(stage -> Stream.ofNullable(definition.findWindow(stage)))
                .filter(window -> !JobSwitches.hasStarted(copy)
                        || (copy.checksStart() && definition.needsLookupWindow(window))
                        || (jumpEndMs != Watermarks.MIN
                                && Watermarks.roundDown(watermark, window.slideMs()) <= jumpEndMs)
                        || (missingThroughMs != Watermarks.MIN
                                && definition.findReadFromMs(
                                                window, Watermarks.roundDown(watermark, window.slideMs()) - 1)
                                        <= missingThroughMs))
                .map(JobSpec.Window::stageId)
                .toList();
    }

    private String describeMissingInput(Job job, JobSpec.Window window) {
        long untilMs = InputRange.findRange(store.getCommitted(), job).findFirstExactRowMs(window);
        long jumpEndMs = ContinuationLimits.findLastJumpEndMs(store.getCommitted(), job);
        if (jumpEndMs > untilMs) {
            return "waiting for the rows of a continued backfill, which end at " + Instant.ofEpochMilli(jumpEndMs);
        }
        return untilMs == Watermarks.MIN
                ? job.state().name()
                : "missing input of its windows up to window_end " + Instant.ofEpochMilli(untilMs)
                        + "; see Coverage in its status";
    }

    /** Whether the job's other copy runs far ahead of {@code copy}. */
    private boolean isOutdated(Job copy) {
        Job other = store.getCommitted().findOtherCopy(copy);
        return other != null
                && other.state() == JobState.RUNNING
                && copy.findRowWatermark() < other.findRowWatermark() - LookupRoute.MAX_LEAD_MS;
    }

    /** A copy that waits for slots has the members of its last attempt, which keep their state. */
    private List<LookupRoute.Copy> listCopies(Job job, int stageId) {
        List<LookupRoute.Copy> copies = new ArrayList<>();
        for (Job copy :
                store.getCommitted().listCopies(job).stream().sorted(PREFERENCE).toList()) {
            TaskGroup group = copy.attempt().group();
            if (copy.state() == JobState.RUNNING) {
                unprotectedAttempts.remove(copy.attempt().groupAttempt());
            }
            if (group != null
                    && copy.needsSlots()
                    && !isOutdated(copy)
                    && !listInexactStageIds(copy).contains(stageId)
                    && !unprotectedAttempts.contains(copy.attempt().groupAttempt())) {
                copies.add(new LookupRoute.Copy(
                        copy.id(),
                        group.members().stream().map(TaskGroup.Member::address).toList(),
                        Deployments.toArray(group.getStageTasks(stageId).owners())));
            }
        }
        return copies;
    }
}
