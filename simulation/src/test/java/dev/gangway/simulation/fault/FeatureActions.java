package dev.gangway.simulation.fault;

import static dev.gangway.simulation.scenario.Choices.chooseInt;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.client.AvroVersions;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Features;
import dev.gangway.simulation.scenario.Features.Feature;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.simulation.scenario.RuleUpdates;
import dev.gangway.simulation.scenario.Scenario;
import java.time.Duration;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The updates and the registry outages that a seed's {@link Features} add to its faults. */
public final class FeatureActions {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureActions.class);

    private final SimulatedCluster cluster;
    private final Scenario scenario;
    private final OperatorActions operator;
    private final RandomGenerator random;
    private final Runnable startHistoryProducer;
    private boolean started;
    private boolean continued;

    /** {@code startHistoryProducer} runs once, when the backfill that continues has finished. */
    public FeatureActions(
            SimulatedCluster cluster, Scenario scenario, OperatorActions operator, Runnable startHistoryProducer) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.operator = operator;
        this.startHistoryProducer = startHistoryProducer;
        random = Features.createRandom(cluster.getSimulator().getSeed(), "actions");
    }

    /** All of them begin within the period of the faults. */
    public void scheduleActions() {
        started = true;
        if (scenario.hasFeature(Feature.DURATION_UPDATES)) {
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                scheduleEdit(this::changeDurations);
            }
        }
        if (scenario.hasFeature(Feature.SIZES_UPDATE)) {
            scheduleEdit(JobShapes::resizeLastWindow);
        }
        if (scenario.hasFeature(Feature.RULE_UPDATES)) {
            scheduleRuleUpdates();
        }
        if (scenario.hasFeature(Feature.SCHEMA_UPDATE)) {
            scheduleEdit(job -> job.replaceSource(job.source()
                    .replaceSchema(
                            AvroVersions.addField(job.source().schema(), scenario.hasFeature(Feature.REGISTRY)),
                            job.source().decoding())));
        }
        if (scenario.hasFeature(Feature.REGISTRY)) {
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                Duration start = chooseDelay();
                scheduleRegistryState(start, false);
                scheduleRegistryState(start.plusMillis(random.nextInt(chooseInt(random, 500, 4_000, 20_000))), true);
            }
        }
    }

    private void scheduleRuleUpdates() {
        RandomGenerator choices = Features.createRandom(cluster.getSimulator().getSeed(), "rules");
        boolean namesFields = scenario.getFormat() == JobSpec.Format.JSON || scenario.hasFeature(Feature.REGISTRY);
        for (int count = choices.nextInt(1, 7); count > 0; count--) {
            operator.scheduleEdit(
                    Duration.ofMillis(choices.nextLong(scenario.faultPeriodMs())),
                    scenario.jobs().get(0).name(),
                    job -> RuleUpdates.changeRules(job, choices, namesFields));
        }
    }

    /** Continues a finished backfill. If the slots did not suffice for that, shrinks the other job. */
    public void observeJob(JobStatus job) {
        if (!started
                || !scenario.hasFeature(Feature.CONTINUED_BACKFILL)
                || job.state() != JobState.FINISHED
                || !operator.isIdle()) {
            return;
        }
        if (continued) {
            operator.shrinkJobs();
        } else {
            continued = true;
            startHistoryProducer.run();
            operator.scheduleEdit(chooseDelay(), job.name(), file -> Features.replaceMode(file, JobSpec.Mode.LIVE));
        }
    }

    private void scheduleRegistryState(Duration delay, boolean reachable) {
        cluster.getSimulator().scheduleAction(delay, () -> {
            LOG.info("The registry has reachable={}", reachable);
            cluster.schemaRegistry.setReachable(reachable);
        });
    }

    private void scheduleEdit(UnaryOperator<JobSpec> edit) {
        operator.scheduleEdit(chooseDelay(), scenario.jobs().get(0).name(), edit);
    }

    private Duration chooseDelay() {
        return Duration.ofMillis(random.nextLong(scenario.faultPeriodMs()));
    }

    /** No value of {@code max_out_of_orderness} makes a punctual record late. */
    private JobSpec changeDurations(JobSpec job) {
        JobSpec.Deduplicate ids = job.deduplicate();
        JobSpec.Deduplicate newIds = ids == null
                ? null
                : ids.replaceRetention(random.nextLong(JobShapes.MAX_WINDOW_MS, JobShapes.MAX_RETENTION_MS));
        long outOfOrdernessMs = JobShapes.MAX_OUT_OF_ORDERNESS_MS * chooseInt(random, 1, 1, 3, 8, 30);
        return JobShapes.limitLateness(job.replaceStages(job.name(), newIds, job.windows()))
                .replaceSource(job.source()
                        .replaceTiming(outOfOrdernessMs, job.source().mode()));
    }
}
