package dev.gangway.coordinator;

import dev.gangway.coordinator.admin.LeaderAdminService;
import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.execution.LookupRoutePublisher;
import dev.gangway.coordinator.execution.SchemaSupervisor;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.NodeRegistry;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.ClusterOrigin;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStateMachine;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.scheduling.MovePlanner;
import dev.gangway.coordinator.scheduling.Scheduler;
import dev.gangway.coordinator.scheduling.SwitchSupervisor;
import dev.gangway.coordinator.shard.PositionRecorder;
import dev.gangway.coordinator.shard.ReplicaMover;
import dev.gangway.coordinator.shard.ReplicaPlanner;
import dev.gangway.coordinator.shard.ShardLeaderSupervisor;
import dev.gangway.coordinator.shard.TopologyPublisher;
import dev.gangway.coordinator.status.CoordinatorGroup;
import dev.gangway.coordinator.topic.KafkaRequestHandler;
import dev.gangway.coordinator.upgrade.MetadataRepair;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.registry.SchemaRegistryService;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a coordinator does during one term as leader. This class only connects the parts. */
final class LeaderTerm implements MetadataStateMachine.Term, Membership.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    /** What a term needs from the coordinator, which outlives it. */
    interface Owner {
        /** Returns whether another coordinator has been asked to lead. */
        boolean tryTransferLeadership(boolean nodesReachOthers);

        void onTermEnd();
    }

    private final Owner owner;
    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final NodeRegistry registry;
    private final JobExecutor executor;
    private final Scheduler scheduler;
    private final SchemaSupervisor schemas;
    private final MovePlanner movePlanner;
    private final SwitchSupervisor switches;
    private final TopologyPublisher publisher;
    private final LookupRoutePublisher lookupRoutes;
    private final ShardLeaderSupervisor leaderSupervisor;
    private final PositionRecorder positions;
    private final KafkaRequestHandler kafkaRequests;
    private final LeaderAdminService adminService;
    private long publishedVersion;

    LeaderTerm(
            CoordinatorConfig config,
            Environment environment,
            CoordinatorGroup coordinators,
            MetadataStore store,
            SchemaRegistryService schemaRegistry,
            Owner owner) {
        this.owner = owner;
        this.store = store;
        EventLoop loop = environment.loop();
        clock = new LeaderClock(loop);
        membership = new Membership(clock, environment, store, this);
        registry = new NodeRegistry(clock, store, membership);
        executor = new JobExecutor(clock, store, membership, config.epochIntervalMs(), this::scheduleJobsSoon);
        scheduler = new Scheduler(clock, store, membership, executor);
        switches = new SwitchSupervisor(clock, store, membership, executor, scheduler);
        schemas = new SchemaSupervisor(clock, loop, store, membership, executor, schemaRegistry);
        movePlanner = new MovePlanner(clock, store, membership, executor);
        publisher = new TopologyPublisher(clock, store, membership, movePlanner::findRestoreWatermark);
        lookupRoutes = new LookupRoutePublisher(store, membership);
        leaderSupervisor = new ShardLeaderSupervisor(clock, store, membership);
        new ReplicaPlanner(clock, store, membership, config.replicaRebuildDelayMs()).start();
        new ReplicaMover(store, membership).start(clock);
        positions = new PositionRecorder(store, membership.getConfirmation());
        positions.start(clock, membership);
        kafkaRequests = new KafkaRequestHandler(clock, store, loop.getRandom(), config.topicLimit());
        adminService = new LeaderAdminService(
                environment,
                clock,
                store,
                membership,
                executor,
                scheduler,
                movePlanner,
                coordinators,
                config.topicLimit(),
                kafkaRequests::recordTopicDeletion);
        publishedVersion = store.getCommitted().getTopologyVersion();
        List<Change> originChanges = ClusterOrigin.planChanges(
                store.getProposed(), coordinators.log().getIdentity());
        if (membership.getRollbackDetector().findRollback() != null) {
            if (!originChanges.isEmpty()) {
                // The evidence is of the former cluster id. The next term takes the new one.
                store.proposeChanges(List.of(new Change.RecordRollback(null)));
            }
            return;
        }
        store.proposeChanges(List.of(
                new Change.BeginTerm(loop.getRandom().nextLong()),
                new Change.RecordLeader(config.nodeId(), clock.getWallClockMs())));
        store.proposeChanges(originChanges);
        MetadataRepair.repairMetadata(store);
        executor.reconcileExecutions();
    }

    Membership getMembership() {
        return membership;
    }

    LeaderAdminService getAdminService() {
        return adminService;
    }

    @Override
    public void onCommit(List<Change> changes) {
        Metadata metadata = store.getCommitted();
        for (Change change : changes) {
            if (change instanceof Change.CommitEpoch commit) {
                Job job = metadata.getJob(commit.jobId());
                executor.handleCommit(job);
                if (metadata.findFence(job).hasImminentSwitch()) {
                    clock.scheduleNs(0, switches::advanceSwitches);
                }
            }
        }
        if (metadata.getTopologyVersion() != publishedVersion) {
            publishedVersion = metadata.getTopologyVersion();
            publisher.publishTopology();
            executor.reconcileExecutions();
            movePlanner.handleAttemptChange();
        }
        lookupRoutes.publishChanges();
    }

    @Override
    public void endTerm() {
        clock.stop();
        owner.onTermEnd();
    }

    @Override
    public void onRegistration(Session session) {
        if (session instanceof LogSession logSession) {
            positions.handleRegistration(logSession);
        }
        registry.recordRegistration(session);
        publisher.publishTopology(session);
        if (session instanceof WorkerSession worker) {
            executor.handleRegistration(worker);
            movePlanner.handleRegistration(worker);
        } else {
            leaderSupervisor.superviseLeaders();
        }
    }

    @Override
    public void onMessage(Session session, NodeMessage message) {
        if (session instanceof WorkerSession worker) {
            if (message instanceof NodeMessage.Preloaded preloaded) {
                movePlanner.handlePreloaded(worker, preloaded);
            } else if (message instanceof NodeMessage.NeedSchemas request) {
                schemas.handleRequest(worker, request);
            } else if (message instanceof NodeMessage.SubscribeLookupRoutes) {
                lookupRoutes.addSubscriber(worker);
            } else if (message instanceof NodeMessage.LookupReport report) {
                worker.setLookupCounts(report.counts());
            } else {
                if (message instanceof NodeMessage.WorkerHeartbeat heartbeat) {
                    heartbeat.members().forEach(positions::handleProgress);
                }
                executor.handleWorkerMessage(worker, message);
            }
        } else if (message instanceof NodeMessage.LogHeartbeat) {
            positions.handleHeartbeat((LogSession) session);
            switches.advanceSwitches();
        } else {
            kafkaRequests.handleMessage((LogSession) session, message);
        }
    }

    @Override
    public void onExclusion() {
        executor.checkProgress();
        leaderSupervisor.superviseLeaders();
    }

    @Override
    public void onSlowWorkers(List<String> workerIds) {
        executor.handleSlowWorkers(workerIds);
    }

    @Override
    public void onSuspectWorkers(List<String> workerIds) {
        executor.handleSuspectWorkers(workerIds);
    }

    @Override
    public void onLoss(List<String> nodeIds, String cause) {
        LOG.info("Lost {}: {}", nodeIds, cause);
        executor.handleLoss(nodeIds, cause);
        if (nodeIds.stream().anyMatch(nodeId -> store.getProposed().findLogNode(nodeId) != null)) {
            leaderSupervisor.superviseLeaders();
        }
    }

    @Override
    public void onHostVerified() {
        scheduleJobsSoon();
    }

    @Override
    public boolean onIsolation(boolean nodesReachOthers) {
        return owner.tryTransferLeadership(nodesReachOthers);
    }

    /** Runs after the pending network events, so that connections that closed together cause one restart. */
    private void scheduleJobsSoon() {
        clock.scheduleNs(0, scheduler::scheduleJobs);
    }
}
