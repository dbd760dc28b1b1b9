package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.control.CoordinatorClient;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.RouteSubscription;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.warmup.SampleWarmUp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker process. Its control loop holds the coordinator session and passes commands to the data loops, which share
 * nothing with it or with each other. Heartbeats come from the control loop, so a busy data loop is not taken for a
 * dead worker; a data loop that stops answering is reported as stalled.
 */
public final class Worker implements CoordinatorSession.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private static final int HEARTBEATS_PER_METRICS = 10;

    /** An epoch request wakes the control loop and the data loops anyway, so a heartbeat that is nearly due accompanies it. */
    private static final long MIN_HEARTBEAT_INTERVAL_NS =
            TimeUnit.MILLISECONDS.toNanos(CoordinatorSession.HEARTBEAT_INTERVAL_MS * 3 / 4);

    /** The timer would otherwise fire just before the epoch request that is due at the same time. */
    private static final long EPOCH_JITTER_MS = 10;

    /** A member that has read this much input compiles its code itself, and needs the CPU of the warm-up. */
    private static final long MAX_WARM_UP_INPUT_RECORDS = 5_000;

    private final WorkerConfig config;
    private final Environment control;
    private final EventLoop loop;
    private final CoordinatorClient session;
    private final List<DataLoop> dataLoops = new ArrayList<>();
    private final List<ProgressProbe> probes = new ArrayList<>();
    private final Map<Long, AssignedAttempt> attemptsByJobId = new TreeMap<>();

    /** Null until the lookup server has had a client. */
    private @Nullable RouteSubscription routeSubscription;

    private EventLoop.@Nullable Timer heartbeatTimer;
    private @Nullable SampleWarmUp warmUp;
    private long incarnation;
    private long heartbeatCount;
    private long heartbeatNs;
    private @Nullable String clusterId;
    private long topologyVersion = -1;
    private MetadataPosition position = MetadataPosition.INITIAL;

    /** The worker starts {@code warmUp}, and stops it as soon as it has real work. */
    public Worker(
            WorkerConfig config,
            Environment control,
            List<Environment> dataEnvironments,
            @Nullable SampleWarmUp warmUp) {
        this.warmUp = warmUp;
        this.config = config;
        this.control = control;
        loop = control.loop();
        incarnation = loop.getRandom().nextLong();
        for (Environment environment : dataEnvironments) {
            DataLoop dataLoop = new DataLoop(
                    config, dataLoops.size(), environment, report -> loop.executeTask(() -> sendReport(report)));
            dataLoops.add(dataLoop);
            probes.add(new ProgressProbe(loop, dataLoop));
        }
        session = new CoordinatorClient(control, config.coordinators(), this);
    }

    /** Registers only when every data loop listens. */
    public void start() {
        loop.executeTask(() -> runOnDataLoops(
                (dataLoop, completion) -> {
                    dataLoop.start();
                    completion.run();
                },
                () -> {
                    session.start();
                    sendHeartbeat();
                    if (warmUp != null) {
                        warmUp.start();
                    }
                }));
    }

    /** Call it at most once. The router runs on {@code environment}, which is not a data loop, so that a flood of clients delays no row. */
    public LookupRouter createLookupRouter(Environment environment) {
        return new LookupRouter(
                environment,
                router -> loop.executeTask(() -> routeSubscription = new RouteSubscription(loop, session, router)),
                counts -> loop.executeTask(() -> session.sendMessage(new NodeMessage.LookupReport(counts))));
    }

    /** Null if the worker can be given tasks. Call on the control loop. */
    public @Nullable String findReadinessFailure() {
        return session.isRegistered() ? null : "the worker is not registered with the active coordinator";
    }

    @Override
    public void onConnect() {
        List<Long> attempts = attemptsByJobId.values().stream()
                .map(AssignedAttempt::getAttempt)
                .toList();
        session.sendMessage(new NodeMessage.RegisterWorker(
                config.nodeId(),
                incarnation,
                config.host(),
                config.zone(),
                config.slotCount(),
                config.loopAddresses(),
                config.lookupAddress(),
                config.memoryLimitBytes(),
                clusterId,
                topologyVersion,
                position,
                attempts,
                VersionRange.SUPPORTED));
        attemptsByJobId
                .values()
                .forEach(assigned -> assigned.getUnsettledReports().forEach(session::sendMessage));
        if (routeSubscription != null) {
            routeSubscription.subscribeRoutes();
        }
    }

    @Override
    public void onMessage(CoordinatorMessage message) {
        if (routeSubscription != null) {
            routeSubscription.handleMessage(message);
        }
        if (message instanceof CoordinatorMessage.PrepareEpoch request) {
            if (loop.getNanoTime() - heartbeatNs >= MIN_HEARTBEAT_INTERVAL_NS) {
                sendHeartbeat(EPOCH_JITTER_MS);
            }
            findAttempt(request.attempt())
                    .ifPresent(assigned -> runOnMembers(assigned, member -> member.prepareEpoch(request)));
        } else if (message instanceof CoordinatorMessage.AdvancePreload advance) {
            dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.advancePreload(advance)));
        } else if (message instanceof CoordinatorMessage.Topology topology) {
            clusterId = topology.topology().clusterId();
            if (topology.topology().version() > topologyVersion) {
                topologyVersion = topology.topology().version();
                position = topology.position();
            }
            dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.updateTopology(topology)));
        } else if (message instanceof CoordinatorMessage.Prepare prepare) {
            prepareAttempt(prepare.deployment(), prepare.overlapId());
        } else if (message instanceof CoordinatorMessage.PrepareOverlap prepare) {
            prepareOverlap(prepare.deployment());
        } else if (message instanceof CoordinatorMessage.StartOverlap start) {
            dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.startOverlap(start)));
        } else if (message instanceof CoordinatorMessage.Start start) {
            findAttempt(start.attempt()).ifPresent(assigned -> runOnMembers(assigned, GroupMember::start));
        } else if (message instanceof CoordinatorMessage.Schemas schemas) {
            findAttempt(schemas.attempt())
                    .ifPresent(
                            assigned -> runOnMembers(assigned, member -> member.addWriterSchemas(schemas.entries())));
        } else if (message instanceof CoordinatorMessage.Abort abort) {
            findAttempt(abort.attempt())
                    .ifPresent(assigned -> abortAttempt(assigned, abort.keepState(), abort.suspended()));
        } else if (message instanceof CoordinatorMessage.Preload preload) {
            startPreload(preload);
        } else if (message instanceof CoordinatorMessage.PrepareTakeover takeover) {
            dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.prepareTakeover(takeover)));
        } else if (message instanceof CoordinatorMessage.CheckPath check) {
            PacketLossCheck.checkAddress(
                    control,
                    check.address(),
                    usable ->
                            session.sendMessage(new NodeMessage.PathChecked(check.checkId(), check.nodeId(), usable)));
        } else if (message instanceof CoordinatorMessage.DiscardHistory) {
            discardHistory();
        }
    }

    private void discardHistory() {
        LOG.warn(
                "Discarding all state, because the cluster was restored to before topologyVersion={}", topologyVersion);
        List.copyOf(attemptsByJobId.values()).forEach(assigned -> abortAttempt(assigned, false, false));
        dataLoops.forEach(dataLoop -> dataLoop.executeTask(DataLoop::resetTopologyVersion));
        clusterId = null;
        topologyVersion = -1;
        position = MetadataPosition.INITIAL;
        incarnation = loop.getRandom().nextLong();
    }

    private void prepareAttempt(Deployment deployment, long overlapId) {
        AssignedAttempt assigned = attemptsByJobId.get(deployment.jobId());
        if (assigned != null && assigned.getAttempt() >= deployment.attempt()) {
            if (assigned.getAttempt() == deployment.attempt() && assigned.getOverlapId() != overlapId) {
                // The workers that a new leader prepares have another shuffle.
                sendReport(new NodeMessage.AttemptFailed(
                        deployment.attempt(), "the coordinator has changed during a planned move", null, false));
            } else if (assigned.getAttempt() == deployment.attempt()) {
                assigned.getUnsettledReports().stream()
                        .filter(NodeMessage.Prepared.class::isInstance)
                        .forEach(session::sendMessage);
            }
            return;
        }
        LOG.info(
                "Preparing job={} attempt={} from epoch={}",
                deployment.spec().name(),
                deployment.attempt(),
                deployment.base().epoch());
        if (deployment.base().epoch() > 0) {
            stopWarmUp();
        } else if (warmUp != null) {
            warmUp.adoptJob(deployment.spec());
        }
        assignAttempt(new AssignedAttempt(deployment.jobId(), deployment.attempt(), overlapId));
        runOnDataLoops(
                (dataLoop, completion) -> {
                    dataLoop.prepareAttempt(deployment, overlapId);
                    completion.run();
                },
                () -> sendReport(new NodeMessage.Prepared(deployment.attempt())));
    }

    /** As for a preload, a worker outside the running attempt holds that attempt, so that an abort frees what it has. */
    private void prepareOverlap(Deployment deployment) {
        if (!attemptsByJobId.containsKey(deployment.jobId())) {
            assignAttempt(
                    new AssignedAttempt(deployment.jobId(), deployment.base().attempt(), 0));
        }
        dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.prepareOverlap(deployment)));
    }

    private void abortAttempt(AssignedAttempt assigned, boolean keepState, boolean suspended) {
        long jobId = assigned.getJobId();
        assigned.getUnsettledReports().clear();
        if (!keepState) {
            attemptsByJobId.remove(jobId);
        }
        dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.abortAttempt(jobId, keepState, suspended)));
    }

    /** A planned move also waits for the warm-up, so that the group does not wait for this worker's compiler. */
    @SuppressWarnings("FutureReturnValueIgnored") // The warm-up's future does not fail.
    private void startPreload(CoordinatorMessage.Preload preload) {
        long jobId = preload.deployment().jobId();
        if (!attemptsByJobId.containsKey(jobId)) {
            assignAttempt(new AssignedAttempt(jobId, preload.deployment().attempt(), 0));
        }
        Runnable reply = () -> session.sendMessage(new NodeMessage.Preloaded(jobId, preload.preloadId()));
        SampleWarmUp awaitedWarmUp = preload.keyGroups().isEmpty() ? null : warmUp;
        if (awaitedWarmUp != null) {
            awaitedWarmUp.adoptAwaitedJob(preload.deployment().spec());
        }
        runOnDataLoops(
                (dataLoop, completion) -> dataLoop.startPreload(preload, completion),
                awaitedWarmUp == null
                        ? reply
                        : () -> awaitedWarmUp.getCompletion().thenRun(() -> loop.executeTask(reply)));
    }

    private void assignAttempt(AssignedAttempt assigned) {
        boolean wasIdle = attemptsByJobId.isEmpty();
        attemptsByJobId.put(assigned.getJobId(), assigned);
        if (wasIdle) {
            sendHeartbeat();
        }
    }

    private void sendReport(NodeMessage.AttemptReport report) {
        if (report instanceof NodeMessage.AttemptFailed failure) {
            LOG.warn("attempt={} failed: {}", failure.attempt(), failure.reason());
        } else if (report instanceof NodeMessage.OverlapProgress) {
            session.sendMessage(report);
        }
        findAttempt(report.attempt()).ifPresent(assigned -> {
            assigned.addReport(report);
            session.sendMessage(report);
        });
    }

    private void sendHeartbeat() {
        sendHeartbeat(0);
    }

    /** The timer of the next heartbeat waits for {@code extraDelayMs} more than the interval. */
    private void sendHeartbeat(long extraDelayMs) {
        heartbeatNs = loop.getNanoTime();
        if (heartbeatTimer != null) {
            heartbeatTimer.cancel();
        }
        boolean idle = attemptsByJobId.isEmpty();
        long intervalMs =
                idle ? CoordinatorSession.IDLE_HEARTBEAT_INTERVAL_MS : CoordinatorSession.HEARTBEAT_INTERVAL_MS;
        heartbeatTimer =
                loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(intervalMs + extraDelayMs), this::sendHeartbeat);
        List<NodeMessage.MemberProgress> progress = new ArrayList<>();
        if (!idle) {
            boolean withMetrics =
                    ++heartbeatCount % HEARTBEATS_PER_METRICS == 0 || (warmUp != null && !warmUp.isStopped());
            probes.forEach(probe -> progress.addAll(probe.takeProgress(withMetrics)));
        }
        session.sendMessage(new NodeMessage.WorkerHeartbeat(loop.getCurrentTimeMs(), progress));
        if (warmUp != null && progress.stream().anyMatch(Worker::hasRealInput)) {
            stopWarmUp();
        }
    }

    private static boolean hasRealInput(NodeMessage.MemberProgress progress) {
        MemberMetrics metrics = progress.metrics();
        return metrics != null && metrics.recordCount() + metrics.retainedIdCount() > MAX_WARM_UP_INPUT_RECORDS;
    }

    private void stopWarmUp() {
        if (warmUp != null) {
            warmUp.stop();
            warmUp = null;
        }
    }

    private Optional<AssignedAttempt> findAttempt(long attempt) {
        for (AssignedAttempt assigned : attemptsByJobId.values()) {
            if (assigned.getAttempt() == attempt) {
                return Optional.of(assigned);
            }
        }
        return Optional.empty();
    }

    private void runOnMembers(AssignedAttempt assigned, Consumer<GroupMember> action) {
        long jobId = assigned.getJobId();
        dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> self.runOnMember(jobId, action)));
    }

    /**
     * Runs {@code continuation} on the control loop when {@code action} has signalled completion on every data loop.
     */
    private void runOnDataLoops(BiConsumer<DataLoop, Runnable> action, Runnable continuation) {
        int[] remainingCount = {dataLoops.size()};
        Runnable completion = () -> loop.executeTask(() -> {
            if (--remainingCount[0] == 0) {
                continuation.run();
            }
        });
        dataLoops.forEach(dataLoop -> dataLoop.executeTask(self -> action.accept(self, completion)));
    }
}
