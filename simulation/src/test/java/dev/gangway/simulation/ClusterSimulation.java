package dev.gangway.simulation;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.check.JobRun;
import dev.gangway.simulation.check.LatenessCheck;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.check.StatusMonitor;
import dev.gangway.simulation.check.VisibilityCheck;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.AvroVersions;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.FleetProducer;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.LookupClients;
import dev.gangway.simulation.client.ModelBridge;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.client.SimulatedProducer;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.fault.FaultSchedule;
import dev.gangway.simulation.fault.FeatureActions;
import dev.gangway.simulation.fault.OperatorActions;
import dev.gangway.simulation.scenario.Choices;
import dev.gangway.simulation.scenario.Features.Feature;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.simulation.scenario.Scenario;
import dev.gangway.verifier.lateness.LateCause;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seeded run of a whole cluster.
 *
 * <ol>
 *   <li>Start the nodes, the first job, the producers and the consumers.
 *   <li>Inject faults and operator actions, while clients and the status monitor check safety.
 *   <li>End the faults, and check that all replicas and jobs recover under load.
 *   <li>End the input, read every topic again, and compare the rows with the verifier's recount.
 * </ol>
 */
final class ClusterSimulation {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterSimulation.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    /** Above the longest exclusion of a worker, during which its slots may be missing. */
    private static final Duration CAPACITY_TIMEOUT = Duration.ofMinutes(6);

    private static final Duration CONDITION_INTERVAL = Duration.ofMillis(50);

    /** A key group that is slower than its input never catches up, so this fault ends too, some time after the rest. */
    private static final Duration SLOW_KEY_GROUP_PERIOD = Duration.ofSeconds(5);

    private static final List<FleetProducer.Lifecycle> FLEET = List.of(
            FleetProducer.Lifecycle.CONTINUOUS,
            FleetProducer.Lifecycle.CONTINUOUS,
            FleetProducer.Lifecycle.CONTINUOUS,
            FleetProducer.Lifecycle.IDLE,
            FleetProducer.Lifecycle.RESTARTING);
    /** Of this many consecutive seeds, one has a fleet beside the steady producers, and one has it instead of them. */
    private static final int FLEET_SEED_PERIOD = 4;

    /** Of this many consecutive seeds, one suspends its first job under load after the recovery. */
    private static final int STOP_SEED_PERIOD = 3;

    /** Of this many consecutive seeds, all but one restart workers during lookups after the input has ended. */
    private static final int LOOKUP_RESTART_SEED_PERIOD = 2;

    private final Simulator simulator;
    private final Scenario scenario;
    private final SimulatedCluster cluster;
    private final History history = new History();
    private final OperatorActions operator;
    private final VisibilityCheck visibility;
    private final StatusMonitor monitor;
    private final List<ModelProducer> producers = new ArrayList<>();
    private final List<SimulatedProducer> allProducers = new ArrayList<>();
    private final EventSource events;
    private final FeatureActions featureActions;
    private @Nullable ModelBridge bridge;
    private StatusMonitor.@Nullable Status status;

    /** What a run did. Equal seeds give equal summaries. */
    record Summary(
            long simulatedMs,
            long eventCount,
            long faultCount,
            long restartCount,
            long recordCount,
            long recordHash,
            long lookupCount,
            List<LateCause> lateCauses) {}

    ClusterSimulation(Simulator simulator) {
        this.simulator = simulator;
        scenario = Scenario.generateScenario(simulator.getSeed(), simulator.getRandom());
        LOG.info("{}", scenario);
        Duration maxLatency = Duration.ofMillis(Choices.chooseInt(simulator.getRandom(), 1, 4, 8, 8, 12));
        simulator.getNetwork().setLatency(maxLatency.dividedBy(4), maxLatency);
        simulator.getNetwork().setSocketBufferBytes(Choices.chooseInt(simulator.getRandom(), 4 << 10, 1 << 20));
        cluster = new SimulatedCluster(simulator, scenario.cluster(), simulator.getSeed() % 3 == 0 ? 2 : 1);
        operator = new OperatorActions(cluster, scenario);
        visibility = new VisibilityCheck(cluster);
        monitor = new StatusMonitor(cluster, scenario, this::observeJob);
        events = createEventSource();
        featureActions = new FeatureActions(
                cluster,
                scenario,
                operator,
                () -> startProducer(Scenario.HISTORY_TOPIC, ProducerSettings.Traffic.STEADY, events));
    }

    private EventSource createEventSource() {
        EventSource source = new EventSource(simulator.getRandom(), scenario.getFormat(), scenario.hasDecidableCopies())
                .enableEvenKeys()
                .setWritesPayments(scenario.hasRules());
        JobSpec first = scenario.jobs().get(0);
        String schema = first.source().schema();
        if (scenario.hasFeature(Feature.REGISTRY)) {
            source.setVersions(AvroVersions.createPrefixed(cluster.schemaRegistry, schema));
        } else if (scenario.hasFeature(Feature.SCHEMA_UPDATE)) {
            source.setVersions(AvroVersions.createRaw(() ->
                    !operator.getAppliedFile(first.name()).source().schema().equals(schema)));
        }
        return source;
    }

    private void observeJob(JobStatus job) {
        featureActions.observeJob(job);
        // A backfill ends with an infinite watermark, which its continuation takes back.
        if (job.committedWatermark() < Watermarks.MAX || !scenario.hasFeature(Feature.CONTINUED_BACKFILL)) {
            visibility.observeStatus(job);
            if (mayDeleteInput()) {
                visibility.observeCoverage(job);
            }
        }
    }

    /** Throws an {@link AssertionError} if a check fails. */
    Summary runSimulation() {
        return runSimulation(started -> {});
    }

    /** {@code preparation} runs between the start of the workload and the faults. */
    Summary runSimulation(Consumer<SimulatedCluster> preparation) {
        ModelConsumers consumers = new ModelConsumers(cluster, history);
        LookupClients lookups =
                new LookupClients(cluster, history, topic -> topic.contains("-counts-") || topic.endsWith("-added"));
        startWorkload();
        preparation.accept(cluster);
        long faultStartMs = simulator.getCurrentTimeMs();
        int faultCount = injectFaults();
        awaitRecovery();
        long recoveredMs = simulator.getCurrentTimeMs();
        if (simulator.getSeed() % STOP_SEED_PERIOD == 0) {
            suspendAndResumeJob(scenario.jobs().get(0).name());
        }
        List<Outage> outages = List.of(new Outage(Outage.Kind.REFUSAL, faultStartMs, simulator.getCurrentTimeMs()));

        allProducers.forEach(SimulatedProducer::endSchedule);
        waitUntil("every batch is acknowledged", this::areProducersClosed, RECOVERY_TIMEOUT);
        awaitWatermark(simulator.getCurrentTimeMs()
                + JobShapes.MAX_CLOCK_SKEW_MS
                + (scenario.hasFeature(Feature.SIZES_UPDATE) ? JobShapes.RESIZED_WINDOW_MS : JobShapes.MAX_WINDOW_MS));
        checkLookupsDuringRestart(lookups);
        awaitWatermark(simulator.getCurrentTimeMs() + JobShapes.CORRECTION_INTERVAL_MS);
        consumers.finishReading();
        waitUntil("every topic is read", consumers::isFinished, RECOVERY_TIMEOUT);
        lookups.checkIdleJobs(listLiveJobs());

        if (bridge != null) {
            bridge.checkCopy();
        }
        for (JobSpec spec : scenario.jobs()) {
            status.jobs().stream()
                    .filter(job -> job.name().equals(spec.name()))
                    .forEach(job -> new OutputCheck(describeRun(spec, job), history)
                            .checkOutput(job, visibility, mayHaveGaps(spec) ? recoveredMs : null));
        }
        List<LateCause> lateCauses = scenario.jobs().stream()
                .filter(job -> job.source().topic().equals(Scenario.LIVE_TOPIC))
                .flatMap(job -> LatenessCheck.checkLateRecords(job, history, outages).stream())
                .toList();
        return summarizeRun(faultCount, lateCauses);
    }

    /** This is the last restart, so the final check of lookups tolerates no error. */
    private void checkLookupsDuringRestart(LookupClients lookups) {
        cluster.removeSlowKeyGroup();
        if (!scenario.failoverOnly() && simulator.getSeed() % LOOKUP_RESTART_SEED_PERIOD != 0) {
            BooleanSupplier hasAllAnswers = lookups.restartWorkersDuringLookups(listLiveJobs());
            awaitStatus(
                    "every worker answers after a restart", current -> hasAllAnswers.getAsBoolean(), RECOVERY_TIMEOUT);
        }
    }

    private List<JobStatus> listLiveJobs() {
        return status.jobs().stream()
                .filter(job -> operator.getAppliedFile(job.name()).source().mode() != JobSpec.Mode.BACKFILL)
                .toList();
    }

    private JobRun describeRun(JobSpec submitted, JobStatus job) {
        JobSpec file = operator.getAppliedFile(submitted.name());
        // An appended field extends the schemas of all readers.
        JobSpec.Source first =
                operator.getAppliedFile(scenario.jobs().get(0).name()).source();
        return new JobRun(
                submitted,
                file.replaceSource(file.source()
                        .replaceSchema(first.schema(), file.source().decoding())),
                job.history(),
                scenario.hasFeature(Feature.REGISTRY) ? cluster.schemaRegistry : null,
                bridge != null && file.source().topic().equals(Scenario.LIVE_TOPIC),
                job.corrections(),
                job.committedWatermark());
    }

    private void startWorkload() {
        awaitStatus(
                "every node is alive",
                current -> current.cluster().nodes().stream()
                                .filter(NodeStatus::alive)
                                .count()
                        == simulator.getHosts().size(),
                RECOVERY_TIMEOUT);
        operator.createTopic(Scenario.LIVE_TOPIC, scenario.inputRetentionMs());
        if (scenario.hasBackfill()) {
            operator.createTopic(Scenario.HISTORY_TOPIC, TimeUnit.DAYS.toMillis(1));
        }
        operator.submitJob(scenario.jobs().get(0));
        waitUntil("the first job is submitted", operator::isIdle, RECOVERY_TIMEOUT);

        if (scenario.hasFeature(Feature.BRIDGE)) {
            bridge = new ModelBridge(cluster, history, events, Scenario.LIVE_TOPIC);
            allProducers.add(bridge);
        } else {
            startLiveProducers();
        }
        if (scenario.hasBackfill()) {
            ModelProducer producer = startProducer(Scenario.HISTORY_TOPIC, ProducerSettings.Traffic.HISTORICAL, events);
            waitUntil("the history is written", producer::isClosed, RECOVERY_TIMEOUT);
        }
        simulator.runFor(ModelProducer.WARM_UP);
        require(
                awaitStatus("a status arrives", current -> true, RECOVERY_TIMEOUT)
                                .jobs()
                                .size()
                        == 1,
                "the first job was refused");
    }

    private void startLiveProducers() {
        int fleetPhase = Math.floorMod(simulator.getSeed(), FLEET_SEED_PERIOD);
        for (int index = 0; fleetPhase >= FLEET_SEED_PERIOD - 2 && index < FLEET.size(); index++) {
            allProducers.add(new FleetProducer(cluster, history, events, Scenario.LIVE_TOPIC, index, FLEET.get(index)));
        }
        int steadyProducerCount = fleetPhase == FLEET_SEED_PERIOD - 1 ? 0 : scenario.steadyProducerCount();
        for (int index = 0; index < steadyProducerCount; index++) {
            startProducer(Scenario.LIVE_TOPIC, ProducerSettings.Traffic.STEADY, events);
        }
        startProducer(Scenario.LIVE_TOPIC, ProducerSettings.Traffic.IRREGULAR, events);
        if (steadyProducerCount == 1) {
            startProducer(Scenario.LIVE_TOPIC, ProducerSettings.Traffic.SPARSE, events);
        }
    }

    private ModelProducer startProducer(String topic, ProducerSettings.Traffic traffic, EventSource events) {
        var settings = new ProducerSettings(producers.size() + 1L, topic, traffic, scenario.requestTimeoutMs());
        ModelProducer producer = new ModelProducer(cluster, history, settings, events);
        producers.add(producer);
        allProducers.add(producer);
        return producer;
    }

    private boolean areProducersClosed() {
        return allProducers.stream().allMatch(SimulatedProducer::isClosed);
    }

    private int injectFaults() {
        for (JobSpec job : scenario.jobs().subList(1, scenario.jobs().size())) {
            simulator.scheduleAction(
                    Duration.ofMillis(simulator.getRandom().nextLong(scenario.faultPeriodMs())),
                    () -> operator.submitJob(job));
        }
        FaultSchedule faults = new FaultSchedule(cluster, operator, producers);
        if (scenario.failoverOnly()) {
            scheduleFeatureActions();
            faults.runFailovers(scenario.faultPeriodMs(), this::awaitReplication);
        } else {
            faults.injectDataLoss(this::awaitReplication);
            scheduleFeatureActions();
            faults.runOverlappingFaults(scenario.faultPeriodMs());
        }
        LOG.info("The faults have ended");
        return faults.getFaultCount();
    }

    private void scheduleFeatureActions() {
        featureActions.scheduleActions();
        if (bridge != null) {
            bridge.scheduleOutages(scenario.faultPeriodMs());
        }
    }

    private void awaitRecovery() {
        long faultEndMs = simulator.getCurrentTimeMs();
        simulator.scheduleAction(SLOW_KEY_GROUP_PERIOD, cluster::removeSlowKeyGroup);
        awaitReplication();
        awaitRunningJobs();
        awaitWatermark(faultEndMs);
        if (scenario.awaitsFullCapacity()) {
            awaitStatus("every job has grown back", this::hasFullCapacity, CAPACITY_TIMEOUT);
        }
    }

    private void suspendAndResumeJob(String name) {
        operator.suspendJob(name);
        waitUntil("the job is suspended", operator::isIdle, RECOVERY_TIMEOUT);
        // Appends that are in flight arrive.
        simulator.runFor(Duration.ofMillis(200));
        JobStatus job = new AdminSession(cluster, "status")
                .awaitResult((service, requestId) -> service.getJobStatus(name), RECOVERY_TIMEOUT);
        if (job.state() == JobState.SUSPENDED && !job.reason().contains("rows beyond committed_watermark")) {
            visibility.observeStop(job);
        }
        awaitRunningJobs();
    }

    /** A stage that is added again lacks the rows whose input is deleted, or whose bootstrap is impossible. */
    private boolean mayHaveGaps(JobSpec job) {
        return operator.hasRemovedWindow(job) && (job.source().mode() == JobSpec.Mode.BACKFILL || mayDeleteInput());
    }

    private boolean mayDeleteInput() {
        return scenario.inputRetentionMs() < TimeUnit.DAYS.toMillis(1);
    }

    private void awaitRunningJobs() {
        awaitStatus(
                "every job runs",
                current -> operator.isIdle()
                        && current.jobs().stream()
                                .allMatch(job -> job.state() == JobState.RUNNING || job.state() == JobState.FINISHED),
                CAPACITY_TIMEOUT);
    }

    private boolean hasFullCapacity(StatusMonitor.Status current) {
        List<JobStatus> jobs =
                current.jobs().stream().filter(job -> !job.state().hasEnded()).toList();
        int neededSlots = jobs.stream()
                .mapToInt(job -> job.copies().size()
                        * job.requestedParallelism()
                        * (job.stages().size() + 1))
                .sum();
        return neededSlots > scenario.cluster().countSlots()
                || jobs.stream()
                        .allMatch(job -> job.copies().stream()
                                .allMatch(copy -> copy.current() && copy.parallelism() == job.requestedParallelism()));
    }

    private void awaitReplication() {
        awaitStatus(
                "every shard is fully replicated, and every removal has ended",
                current -> current.cluster().underReplicatedShardCount() == 0
                        && current.cluster().unavailableShardCount() == 0
                        && current.cluster().nodes().stream()
                                .allMatch(node -> node.state() != NodeStatus.State.REMOVED || node.safeToStop()),
                RECOVERY_TIMEOUT);
    }

    private void awaitWatermark(long watermark) {
        awaitStatus(
                "every job has watermark=" + watermark,
                current -> operator.isIdle() && current.jobs().stream().allMatch(job -> hasReached(job, watermark)),
                RECOVERY_TIMEOUT);
    }

    private boolean hasReached(JobStatus job, long watermark) {
        if (job.inputTopic().equals(Scenario.HISTORY_TOPIC) && !scenario.hasFeature(Feature.CONTINUED_BACKFILL)) {
            return job.state() == JobState.FINISHED;
        }
        return job.committedWatermark() >= watermark && job.committedWatermark() < Watermarks.MAX;
    }

    /** Meanwhile the operator does what the status asks for. */
    private StatusMonitor.Status awaitStatus(
            String description, Predicate<StatusMonitor.Status> condition, Duration timeout) {
        var unused = monitor.takeStatus();
        waitUntil(
                description,
                () -> monitor.takeStatus()
                        .filter(current -> {
                            status = current;
                            operator.restoreService(current);
                            return condition.test(current);
                        })
                        .isPresent(),
                timeout);
        return status;
    }

    private void waitUntil(String description, BooleanSupplier condition, Duration timeout) {
        long deadlineNs = simulator.getElapsedNs() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            require(
                    simulator.getElapsedNs() < deadlineNs,
                    "liveness: timeout=%s elapsed before %s; the last status is %s",
                    timeout,
                    description,
                    status);
            simulator.runFor(CONDITION_INTERVAL);
        }
        LOG.info("Reached: {}", description);
    }

    private Summary summarizeRun(int faultCount, List<LateCause> lateCauses) {
        List<LogRecord> records = history.getTopics().stream()
                .flatMap(topic -> history.listRecords(topic).stream())
                .toList();
        long recordHash = 0;
        for (LogRecord record : records) {
            recordHash = 31 * recordHash + record.timestampMs() + Arrays.hashCode(record.value());
        }
        return new Summary(
                TimeUnit.NANOSECONDS.toMillis(simulator.getElapsedNs()),
                simulator.getEventCount(),
                faultCount,
                status.jobs().stream().mapToLong(JobStatus::restartCount).sum(),
                records.size(),
                recordHash,
                history.getLookupAnswers().size(),
                lateCauses);
    }
}
