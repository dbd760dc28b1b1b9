package dev.gangway.simulation.scenario;

import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws the optional features of a seed. They have their own random source, so a seed without any is unaffected. */
public final class Features {
    public static final String REGISTRY_URL = "http://registry";
    private static final int FEATURE_PERCENT = 40;

    /** Updates apply to the first job, and {@link #CONTINUED_BACKFILL} to the second. */
    public enum Feature {
        /** Values have the ids of several writer schemas, and the registry has outages. */
        REGISTRY,
        /** The second job reads the unique rows of the first. */
        CHAINED_JOB,
        /** A bridge with outages replaces the producers. */
        BRIDGE,
        DURATION_UPDATES,
        SIZES_UPDATE,
        SCHEMA_UPDATE,
        CONTINUED_BACKFILL,
        /** The last stage gets another {@code having}, {@code where} or aggregate, several times. */
        RULE_UPDATES
    }

    private Features() {}

    /** Each {@code purpose} has another sequence. */
    public static RandomGenerator createRandom(long seed, String purpose) {
        return new SplittableRandom(31 * seed + purpose.hashCode());
    }

    /** Returns those that {@code jobs} can have, and changes {@code jobs} to have them. */
    static Set<Feature> drawFeatures(long seed, List<JobSpec> jobs, boolean allowsRestarts) {
        RandomGenerator random = createRandom(seed, "features");
        Set<Feature> features = EnumSet.noneOf(Feature.class);
        if (choosePercent(createRandom(seed, "rule updates"), FEATURE_PERCENT)
                && isApplicable(Feature.RULE_UPDATES, jobs, features, allowsRestarts)) {
            features.add(Feature.RULE_UPDATES);
        }
        if (random.nextBoolean()) {
            return features;
        }
        for (Feature feature : EnumSet.complementOf(EnumSet.of(Feature.RULE_UPDATES))) {
            if (choosePercent(random, feature == Feature.CONTINUED_BACKFILL ? 80 : FEATURE_PERCENT)
                    && isApplicable(feature, jobs, features, allowsRestarts)) {
                features.add(feature);
            }
        }
        JobSpec first = jobs.get(0);
        if (features.contains(Feature.CHAINED_JOB)) {
            jobs.add(JobShapes.generateJob(
                    random,
                    "chained",
                    first.deduplicate().outputTopic(),
                    first.source().format(),
                    JobSpec.Mode.LIVE));
        }
        if (features.contains(Feature.BRIDGE) && random.nextBoolean()) {
            jobs.set(0, replaceMode(first, JobSpec.Mode.BRIDGED));
        }
        if (features.contains(Feature.REGISTRY)) {
            jobs.replaceAll(job -> job.replaceRegistry(new SchemaRegistry(REGISTRY_URL)));
        }
        return Collections.unmodifiableSet(features);
    }

    private static boolean isApplicable(
            Feature feature, List<JobSpec> jobs, Set<Feature> earlier, boolean allowsRestarts) {
        JobSpec first = jobs.get(0);
        boolean avro = first.source().format() == JobSpec.Format.AVRO;
        return switch (feature) {
            case REGISTRY -> avro;
            case CHAINED_JOB ->
                jobs.size() == 1
                        && first.deduplicate() != null
                        && first.deduplicate().outputTopic() != null;
            case BRIDGE -> true;
            case DURATION_UPDATES -> allowsRestarts;
            case SIZES_UPDATE ->
                allowsRestarts && !first.windows().isEmpty() && (!avro || earlier.contains(Feature.REGISTRY));
            case RULE_UPDATES -> allowsRestarts && !first.windows().isEmpty();
            case SCHEMA_UPDATE -> allowsRestarts && avro;
            // The producers of both topics write the same fields.
            case CONTINUED_BACKFILL ->
                allowsRestarts
                        && jobs.get(jobs.size() - 1).source().mode() == JobSpec.Mode.BACKFILL
                        && !earlier.contains(Feature.SCHEMA_UPDATE);
        };
    }

    public static JobSpec replaceMode(JobSpec job, JobSpec.Mode mode) {
        return job.replaceSource(job.source().replaceTiming(job.source().maxOutOfOrdernessMs(), mode));
    }
}
