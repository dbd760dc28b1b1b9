package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;

/** Stores the point from which a job of an earlier release has the current {@link DecodingRules}. */
final class DecodingUpgrade {
    /** The earlier release has read no record after the point, even if the log's clock was this far ahead. */
    private static final long CLOCK_MARGIN_MS = 1_000;

    /** Such a job appears with a term, a restore, or the continuation of a backfill. */
    private static final long CHECK_INTERVAL_MS = 100;

    private DecodingUpgrade() {}

    static void scheduleUpgrades(LeaderClock clock, MetadataStore store) {
        JobSteps steps = new JobSteps(store);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, () -> {
            for (Job job : store.getProposed().getJobs()) {
                if (!job.state().hasEnded()
                        && job.spec().source().decoding().rules().awaitsUpgrade()) {
                    steps.proposeStep(
                            job.id(),
                            "upgrade",
                            () -> transaction -> upgradeJob(transaction, job, clock.getWallClockMs()),
                            () -> {});
                }
            }
        });
    }

    private static void upgradeJob(Transaction transaction, Job job, long timeMs) {
        Metadata metadata = transaction.getMetadata();
        long fromMs = Math.max(timeMs, job.progress().commitTimeMs()) + CLOCK_MARGIN_MS;
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        Decoding decoding = job.spec().source().decoding();
        SchemaRegistry registry = decoding.registry();
        DecodingRules rules = new DecodingRules(
                fromMs,
                RowTimes.findBatchTimesUntilMs(job),
                Watermarks.MIN,
                input == null ? 0 : RowTimes.findInputDelayMs(metadata, input, job.spec()));
        transaction.addChange(new Change.PutDecoding(
                job.id(),
                decoding.replaceRules(rules)
                        .replaceRegistry(registry == null ? null : registry.expireRejections(fromMs))));
        RowSchemas.renewRowSchemas(transaction, job.id());
    }
}
