package dev.gangway.simulation.scenario;

import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * What a seed decides before the run begins.
 *
 * @param jobs the first is submitted before the faults, a second one during them
 * @param failoverOnly whether the only faults are failures of one log node or coordinator at a time
 * @param awaitsFullCapacity whether the run lasts until every job has grown back to its requested parallelism
 */
public record Scenario(
        ClusterShape cluster,
        List<JobSpec> jobs,
        int partitionCount,
        long inputRetentionMs,
        int steadyProducerCount,
        long requestTimeoutMs,
        long faultPeriodMs,
        boolean failoverOnly,
        boolean awaitsFullCapacity,
        Set<Features.Feature> features) {
    public static final String LIVE_TOPIC = "events";
    public static final String HISTORY_TOPIC = "history";

    /** Of this many consecutive seeds, one runs its first job as two copies, on twice as many workers. */
    private static final int TWO_COPIES_SEED_PERIOD = 5;
    /** Of this many consecutive seeds, two split their ranges after a few rows, also within a millisecond. */
    private static final int SMALL_RANGES_SEED_PERIOD = 7;

    private static final int SMALL_RANGE_BYTES = 400;

    /** Of this many consecutive seeds, one has rules in all window stages. */
    private static final int RULES_SEED_PERIOD = 3;

    /** Of this many consecutive seeds, one keeps only its newest ids and window entries in memory. */
    private static final int SPILL_SEED_PERIOD = 4;

    private static final long MIN_HOT_BYTES = 128;

    public static Scenario generateScenario(long seed, RandomGenerator random) {
        JobSpec.Format format = random.nextBoolean() ? JobSpec.Format.AVRO : JobSpec.Format.JSON;
        List<JobSpec> jobs =
                new ArrayList<>(List.of(JobShapes.generateJob(random, "first", LIVE_TOPIC, format, JobSpec.Mode.LIVE)));
        boolean hasSecondLiveJob = choosePercent(random, 20);
        if (hasSecondLiveJob) {
            jobs.add(JobShapes.generateJob(random, "second", LIVE_TOPIC, format, JobSpec.Mode.LIVE));
        } else if (choosePercent(random, 25)) {
            jobs.add(JobShapes.generateJob(random, "backfill", HISTORY_TOPIC, format, JobSpec.Mode.BACKFILL));
        }
        if (Math.floorMod(seed, RULES_SEED_PERIOD) == 0) {
            jobs.replaceAll(job -> RuleShapes.addRules(job, seed / RULES_SEED_PERIOD));
        }
        boolean failoverOnly = choosePercent(random, 10);
        // A later job starts at the earliest retained offset, which the recount knows only if nothing is deleted.
        long inputRetentionMs = !hasSecondLiveJob && random.nextBoolean() ? 2_000 : TimeUnit.DAYS.toMillis(1);
        Set<Features.Feature> features = Features.drawFeatures(seed, jobs, !failoverOnly);
        if (features.contains(Features.Feature.BRIDGE) || replacesStages(features)) {
            // Only consumers record the bridge's input, and a replaced stage is computed from retained input.
            inputRetentionMs = TimeUnit.DAYS.toMillis(1);
        }
        ClusterShape shape = ClusterShape.generateShape(random, jobs, failoverOnly);
        int replicas = Math.floorMod(seed, TWO_COPIES_SEED_PERIOD) == 0 ? 2 : 1;
        jobs.set(0, jobs.get(0).replaceReplicas(replicas));
        Experiments experiments = Math.floorMod(seed, SMALL_RANGES_SEED_PERIOD) < 2
                ? shape.experiments().replaceMaxRangeBytes(SMALL_RANGE_BYTES)
                : shape.experiments();
        if (Math.floorMod(seed, SPILL_SEED_PERIOD) == 1) {
            experiments = experiments.spillBeyond(MIN_HOT_BYTES << Math.floorMod(seed / SPILL_SEED_PERIOD, 8));
        }
        return new Scenario(
                shape.replaceWorkers(replicas * shape.workerCount(), experiments),
                jobs,
                chooseInt(random, 1, 2, 3, 3, 4, 4, 6),
                inputRetentionMs,
                chooseInt(random, 1, 2, 2, 3),
                choosePercent(random, 3) ? 30_000 : 1_000,
                random.nextLong(2_000, 8_000),
                failoverOnly,
                choosePercent(random, 4),
                features);
    }

    private static boolean replacesStages(Set<Features.Feature> features) {
        return features.contains(Features.Feature.SIZES_UPDATE) || features.contains(Features.Feature.RULE_UPDATES);
    }

    public boolean hasFeature(Features.Feature feature) {
        return features.contains(feature);
    }

    /** The check of an added stage needs the first stage unchanged, and a backfill continues only with its stages. */
    public boolean allowsAddedWindow(JobSpec job) {
        return job.equals(jobs.get(0))
                ? !replacesStages(features) || job.windows().size() > 1
                : !hasFeature(Features.Feature.CONTINUED_BACKFILL);
    }

    public JobSpec.Format getFormat() {
        return jobs.get(0).source().format();
    }

    /** Whether the recount can tell a late copy from the restamped copy that won: only a unique topic shows that. */
    public boolean hasDecidableCopies() {
        return jobs.stream()
                .allMatch(job -> job.deduplicate() == null || job.deduplicate().outputTopic() != null);
    }

    public boolean hasRules() {
        return hasFeature(Features.Feature.RULE_UPDATES)
                || jobs.stream().flatMap(job -> job.windows().stream()).anyMatch(JobSpec.Window::hasRules);
    }

    public boolean hasBackfill() {
        return jobs.stream().anyMatch(job -> job.source().mode() == JobSpec.Mode.BACKFILL);
    }
}
