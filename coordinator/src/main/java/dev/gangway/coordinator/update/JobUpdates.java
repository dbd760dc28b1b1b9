package dev.gangway.coordinator.update;

import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rules of {@code job update}: which fields may change, and which stages continue. */
public final class JobUpdates {
    private JobUpdates() {}

    /** Returns {@code update} with the job's source, key group count and stage ids, or refuses it by field name. */
    public static JobSpec mergeUpdate(JobDefinition job, AdminRequest.UpdateJob request) {
        JobSpec update = request.spec();
        JobSpec old = job.spec();
        // A file that names no max_parallelism has a default that follows its parallelism.
        if (request.explicitFields().contains("max_parallelism")
                || update.maxParallelism() != JobSpec.computeDefaultMaxParallelism(update.parallelism())) {
            requireEqual("max_parallelism", old, update, JobSpec::maxParallelism);
        }
        if (update.parallelism() > old.maxParallelism()) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "parallelism=" + update.parallelism() + " exceeds the job's max_parallelism="
                            + old.maxParallelism());
        }
        requireEqualSource(old.source(), update.source());
        requireEqual("deduplicate", old, update, spec -> spec.deduplicate() == null);
        if (old.deduplicate() != null && update.deduplicate() != null) {
            requireEqualDeduplicate(old.deduplicate(), update.deduplicate());
        }
        // The default follows the job's name, but a successor's topic follows that of its predecessor.
        if (request.explicitFields().contains("exceptions.output")
                || !update.exceptionsTopic().equals(JobSpec.buildDefaultExceptionsTopic(update.name()))) {
            requireEqual(
                    "exceptions.output, which is " + old.exceptionsTopic() + ",",
                    old,
                    update,
                    JobSpec::exceptionsTopic);
        }
        return new JobSpec(
                old.name(),
                update.parallelism(),
                update.minParallelism(),
                old.maxParallelism(),
                old.source()
                        .replaceTiming(
                                update.source().maxOutOfOrdernessMs(),
                                update.source().mode()),
                update.deduplicate(),
                mergeWindows(job, update.windows()),
                old.exceptionsTopic(),
                old.outputRetentions(),
                update.replicas(),
                mergeCorrections(old.corrections(), update.corrections()),
                old.formerWindows());
    }

    /** The topic stays when the last window is removed, and keeps the name that the coordinator has chosen. */
    private static @Nullable Corrections mergeCorrections(@Nullable Corrections old, @Nullable Corrections update) {
        if (old == null || update == null) {
            return old == null ? update : old;
        }
        if (update.explicitOutput()) {
            requireEqual("corrections.output", old, update, Corrections::outputTopic);
        }
        return new Corrections(
                old.outputTopic(), old.explicitOutput(), update.maxLatenessMs(), old.formerMaxLateness());
    }

    private static void requireEqualSource(JobSpec.Source old, JobSpec.Source update) {
        requireEqual("source.topic", old, update, JobSpec.Source::topic);
        requireEqual("source.format", old, update, JobSpec.Source::format);

        requireEqual(
                "source.schema_registry",
                old,
                update,
                source -> source.decoding().registry() == null);
        requireEqual("source.event_time", old, update, source -> Optional.ofNullable(source.eventTimeField()));

        requireEqual("source.max_clock_skew", old, update, JobSpec.Source::maxClockSkewMs);
        requireEqual("source.producer_timeout", old, update, JobSpec.Source::producerTimeoutMs);
        requireEqual("source.retry_timeout", old, update, JobSpec.Source::retryTimeoutMs);
        requireEqual("source.reconnect_timeout", old, update, JobSpec.Source::reconnectTimeoutMs);
        String failoverTimeout = "source.failover_timeout, which is " + old.failoverTimeoutMs() + "ms,";
        requireEqual(failoverTimeout, old, update, JobSpec.Source::failoverTimeoutMs);

        requireEqual("source.start_from", old, update, JobSpec.Source::startFromMs);
    }

    private static void requireEqualDeduplicate(JobSpec.Deduplicate old, JobSpec.Deduplicate update) {
        requireEqual("deduplicate.key", old, update, JobSpec.Deduplicate::listKeyFields);

        requireEqual("deduplicate.output", old, update, stage -> Optional.ofNullable(stage.outputTopic()));
    }

    private static List<JobSpec.Window> mergeWindows(JobDefinition job, List<JobSpec.Window> updates) {
        List<JobSpec.Window> windows = new ArrayList<>();
        int lastStageId = job.lastStageId();
        for (JobSpec.Window update : updates) {
            JobSpec.Window old = job.spec().findWindow(update.outputTopic());
            if (old != null) {
                requireSameRowIdentity("windows[" + windows.size() + "].", old, update);
            }
            if (old != null && old.sharesStateWith(update)) {
                windows.add(update.replaceStageId(old.stageId()));
            } else if (++lastStageId > JobSpec.MAX_STAGE_ID) {
                throw new AdminException(
                        AdminError.Kind.INVALID,
                        "windows: a job can have " + JobSpec.MAX_STAGE_ID + " stages in its lifetime");
            } else {
                windows.add(update.replaceStageId(lastStageId));
            }
        }
        return List.copyOf(windows);
    }

    /** Refuses {@code update} unless it has the keys and the window ends of {@code old}. */
    static void requireSameRowIdentity(String prefix, JobSpec.Window old, JobSpec.Window update) {
        requireEqual(prefix + "key", old, update, JobSpec.Window::listKeyFields);
        requireEqual(prefix + "key", old, update, window -> window.rules().computedKeys());
        requireEqual(prefix + "slide", old, update, JobSpec.Window::slideMs);
        requireEqual(prefix + "emit", old, update, JobSpec.Window::emit);
    }

    /** Refuses {@code spec} if its schema lacks a field that a former stage of {@code job} reads, or one that the update ends. */
    public static void requireFormerFields(Job job, JobSpec spec) {
        if (spec.source().schema() == null || !JobSwitches.needsSwitch(job)) {
            return;
        }
        for (JobDefinition definition : List.of(job.definition(), job.findRunningDefinition())) {
            for (JobDefinition.Stage stage : definition.stages()) {
                if (stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID) {
                    requireFields(spec, definition.findWindow(stage.stageId()));
                }
            }
        }
    }

    private static void requireFields(JobSpec spec, JobSpec.Window window) {
        String field = spec.findUndeclaredField(window);
        if (field != null) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "source.schema lacks the field " + field + ", which the corrections of earlier rows of "
                            + window.outputTopic()
                            + " need; update the windows first, and remove the field corrections.max_lateness later");
        }
    }

    private static <T> void requireEqual(String field, T old, T update, Function<T, Object> accessor) {
        if (!accessor.apply(old).equals(accessor.apply(update))) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    field + " cannot be updated; an update may change parallelism, min_parallelism, replicas,"
                            + " source.schema, source.max_out_of_orderness, deduplicate.retention, corrections.max_lateness"
                            + " and the sizes, where, aggregates, having and include of a window,"
                            + " and add or remove entries of windows");
        }
    }
}
