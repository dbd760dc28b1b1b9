package dev.gangway.coordinator.upgrade;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.lifecycle.RowTimes;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Stores the point from which a job of an earlier release has the current {@link DecodingRules}. */
public final class DecodingUpgrade {
    /** The earlier release has read no record after the point, even if a shard's clock was this far ahead of the estimate. */
    private static final long CLOCK_MARGIN_MS = 1_000;

    /** Such a job appears with a term or a restore. */
    private static final long CHECK_INTERVAL_MS = 100;

    private DecodingUpgrade() {}

    public static void scheduleUpgrades(LeaderClock clock, MetadataStore store, Membership membership) {
        JobSteps steps = new JobSteps(store);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, () -> {
            OptionalLong logTimeMs = membership.estimateLogTimeMs();
            if (logTimeMs.isEmpty()) {
                return;
            }
            for (Job job : store.getProposed().getJobs()) {
                if (awaitsUpgrade(job) && !awaitsWriter(store.getProposed(), job)) {
                    steps.proposeStep(
                            job.id(),
                            "upgrade",
                            () -> transaction -> upgradeJob(transaction, job, logTimeMs.getAsLong()),
                            () -> {});
                }
            }
        });
    }

    private static boolean awaitsUpgrade(Job job) {
        return job.spec().source().decoding().rules().awaitsUpgrade();
    }

    private static @Nullable Job findWriter(Metadata metadata, Job job) {
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        return input == null ? null : metadata.findJob(input.jobId());
    }

    /** Whether the log has yet to report the fence with which {@link #upgradeJob} finds the end of the input's rows. */
    private static boolean awaitsWriter(Metadata metadata, Job job) {
        Job writer = findWriter(metadata, job);
        return writer != null && (awaitsUpgrade(writer) || writer.fence().endWatermark() == null);
    }

    /** The timestamps of rows trail the clock if their writer lags, and those of a backfill may be ahead of it. */
    private static long findInputEndMs(Metadata metadata, Job job, long timeMs) {
        Job writer = findWriter(metadata, job);
        long clockEndMs = Math.max(timeMs, job.progress().commitTimeMs()) + CLOCK_MARGIN_MS;
        return writer == null
                ? clockEndMs
                : Math.min(requireNonNull(writer.fence().endWatermark()) + 1, DecodingRules.PENDING - 1);
    }

    private static void upgradeJob(Transaction transaction, Job job, long timeMs) {
        Metadata metadata = transaction.getMetadata();
        long fromMs = findInputEndMs(metadata, job, timeMs);
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        Decoding decoding = job.spec().source().decoding();
        SchemaRegistry registry = decoding.registry();
        DecodingRules rules = new DecodingRules(
                fromMs,
                RowTimes.findBatchTimesUntilMs(job),
                Watermarks.MIN,
                input == null ? 0 : RowTimes.findInputDelayMs(metadata, input, job.spec()),
                null);
        transaction.addChange(new Change.PutDecoding(
                job.id(),
                decoding.replaceRules(rules)
                        .replaceRegistry(registry == null ? null : registry.expireRejections(fromMs))));
        if (job.state() != JobState.CANCELED) {
            RowSchemas.renewRowSchemas(transaction, job);
        }
        if (metadata.getJobs().stream()
                .filter(DecodingUpgrade::awaitsUpgrade)
                .map(reader -> findWriter(metadata, reader))
                .anyMatch(writer -> writer != null && writer.id() == job.id())) {
            JobSwitches.fenceJob(
                    transaction, metadata.findNewestCopy(job), job.fence().pendingSwitch(), "fencing earlier writers");
        }
    }
}
