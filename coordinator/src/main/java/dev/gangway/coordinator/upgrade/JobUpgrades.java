package dev.gangway.coordinator.upgrade;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.LegacyJobs;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.Successors;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Gives a successor to each stored job that could continue only under rules that this release does not have, and repairs others. */
public final class JobUpgrades {
    /** Such a job appears with a term or a restore. */
    private static final long CHECK_INTERVAL_MS = 100;

    private final MetadataStore store;
    private final Membership membership;

    public JobUpgrades(MetadataStore store, Membership membership) {
        this.store = store;
        this.membership = membership;
    }

    public void start(LeaderClock clock) {
        JobSteps steps = new JobSteps(store);
        clock.schedulePeriodicTask(
                CHECK_INTERVAL_MS,
                () -> membership.estimateLogTimeMs().ifPresent(timeMs -> {
                    for (Job job : store.getProposed().getJobs()) {
                        steps.proposeStep(job.id(), "job upgrade", () -> planUpgrade(job.id(), timeMs), () -> {});
                    }
                }));
    }

    private @Nullable Consumer<Transaction> planUpgrade(long jobId, long timeMs) {
        Metadata metadata = store.getProposed();
        Job job = metadata.getJob(jobId);
        if (job.state().hasEnded() || metadata.findTopic(job.definition().inputTopicId()) == null) {
            return null;
        }
        Job newestCopy = metadata.findNewestCopy(job);
        String rules = findMissingRules(newestCopy);
        Decoding decoding = job.spec().source().decoding();
        if (rules != null || LegacyJobs.dependsOnFormerLoss(job)) {
            String cause = rules != null
                    ? "it needs the rules of releases 0.1.0 and 0.2.0 for " + rules
                    : "an earlier release continued it across a loss of input";
            // An uncommitted record that the job would have found late may be on time in the successor.
            long maxStartMs = LegacyJobs.hasLegacyWatermark(newestCopy)
                    ? job.spec().buildRetention().subtractFrom(metadata.findCompleteWatermark(job))
                    : Watermarks.MAX;
            // The successor's shards are to be placed on all log nodes.
            return membership.isIncomplete()
                    ? null
                    : transaction -> {
                        Successors successors = new Successors(transaction, new ShardHealth(membership));
                        successors.selectJob(job, maxStartMs, Watermarks.MAX, cause);
                        successors.replaceJobs(timeMs);
                    };
        } else if (decoding.legacyRules() && !decoding.rules().awaitsUpgrade()) {
            return transaction -> transaction.addChange(new Change.PutDecoding(jobId, decoding.clearLegacyRules()));
        } else if (metadata.listBootstraps(job).stream().anyMatch(LegacyJobs::hasLegacyWatermark)) {
            return transaction -> {
                StageBootstraps.deleteBootstraps(transaction, job);
                JobSwitches.fenceJob(transaction, job, job.fence().pendingSwitch(), "computing added stages again");
            };
        } else if (needsVersion8Start(metadata, job)) {
            return transaction -> {
                JobSpec spec = job.spec().replaceVersion8Start(DecodingRules.PENDING);
                transaction.addChange(new Change.DefineJob(
                        jobId,
                        FormerStages.recordBootstrappedRows(job.definition(), List.of())
                                .replaceSpec(spec),
                        timeMs));
                JobSwitches.fenceJob(transaction, job, null, "finalizing the upgrade");
            };
        }
        return ContinuationRepair.planRepair(metadata, new ShardHealth(membership), newestCopy, timeMs);
    }

    /** The rows of a backfill depend on all of its input, so it keeps its rules until it continues as a live job. */
    private static boolean needsVersion8Start(Metadata metadata, Job job) {
        DecodingRules rules = job.spec().source().decoding().rules();
        return rules.version8FromMs() == null
                && metadata.getClusterVersion() >= VersionRange.VERSION_8
                && !rules.awaitsUpgrade()
                && job.spec().source().mode() != JobSpec.Mode.BACKFILL
                && job.fence().endWatermark() != null
                && job.fence().pendingSwitch() == null;
    }

    /** Names what this release would not continue exactly from the job's commit, if anything. */
    private static @Nullable String findMissingRules(Job job) {
        JobSpec.Source source = job.spec().source();
        List<SourceCheckpoint> checkpoints = job.findCommittedEpoch().checkpoints();
        boolean isLegacy = source.decoding().legacyRules() && !checkpoints.isEmpty();
        if (LegacyJobs.hasLegacyWatermark(job) || (isLegacy && source.mode() == JobSpec.Mode.BACKFILL)) {
            return "the watermark of its stored input";
        } else if (!isLegacy) {
            return null;
        } else if (hasLegacyKeys(job.definition())) {
            return source.schema() == null ? "integer keys in JSON rows" : "keys of type uuid or decimal";
        }
        // Those releases showed only committed rows, and without an event time no later record counts below the commit.
        return checkpoints.stream()
                        .allMatch(checkpoint -> checkpoint.hasLegacyVersion()
                                || checkpoint.readClockMs()
                                        >= source.decoding().rules().currentFromMs())
                ? null
                : "malformed values in its uncommitted input";
    }

    /** Whether the job's state or rows may have a key that this release normalizes or writes differently. */
    private static boolean hasLegacyKeys(JobDefinition definition) {
        JobSpec spec = definition.spec();
        List<JobSpec.Window> windows = Stream.concat(
                        spec.windows().stream(),
                        definition.removedStages().stream().map(JobDefinition.RemovedStage::window))
                .toList();
        if (spec.source().schema() == null) {
            return !windows.isEmpty();
        }
        Schema schema = AvroSchemas.parseSchema(spec.source().schema());
        return spec.replaceStages(spec.name(), spec.deduplicate(), windows).listInputFields().stream()
                .map(name -> AvroSchemas.findFieldType(schema, name))
                .anyMatch(type -> type != null
                        && ((type.getType() == Schema.Type.STRING && "uuid".equals(type.getProp("logicalType")))
                                || (type.getType() == Schema.Type.BYTES
                                        && "decimal".equals(type.getProp("logicalType")))));
    }
}
