package dev.gangway.coordinator.update;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Describes the difference that an update makes to a job and its topics. */
public final class UpdateChanges {
    private UpdateChanges() {}

    public static List<String> listChanges(Metadata before, Metadata after, long jobId, DiscardedState state) {
        JobDefinition old = before.getJob(jobId).definition();
        JobDefinition update = after.getJob(jobId).definition();
        List<String> changes = new ArrayList<>();
        addNumberChange(
                changes, "parallelism", old.spec().parallelism(), update.spec().parallelism());
        addNumberChange(
                changes,
                "min_parallelism",
                old.spec().minParallelism(),
                update.spec().minParallelism());
        addNumberChange(
                changes, "replicas", old.spec().replicas(), update.spec().replicas());
        addNumberChange(
                changes,
                "source.max_out_of_orderness (ms)",
                old.spec().source().maxOutOfOrdernessMs(),
                update.spec().source().maxOutOfOrdernessMs());
        addNumberChange(
                changes,
                "deduplicate.retention (ms)",
                old.spec().buildRetention().currentMs(),
                update.spec().buildRetention().currentMs());
        if (update.spec().buildRetention().currentMs()
                < old.spec().buildRetention().currentMs()) {
            changes.add(changes.remove(changes.size() - 1) + "; older ids are forgotten for good");
        }
        if (old.spec().corrections() != null) {
            addNumberChange(
                    changes,
                    "corrections.max_lateness (ms)",
                    old.spec().buildMaxLateness().currentMs(),
                    update.spec().buildMaxLateness().currentMs());
        }
        if (old.spec().source().mode() != update.spec().source().mode()) {
            String loss = state.describeContinuationLoss(after, update);
            changes.add("continue the finished backfill as a live job, in the same topics"
                    + describeRowsEnd(before.findNewestCopy(before.getJob(jobId)), update.spec())
                    + (loss == null ? "" : "; its counts and ids are incomplete for good: " + loss));
        }
        String registryUrl = update.spec().source().decoding().findRegistryUrl();
        if (!Objects.equals(registryUrl, old.spec().source().decoding().findRegistryUrl())) {
            changes.add("change source.schema_registry to " + registryUrl);
        }
        if (registryUrl == null) {
            listFields(update.spec()).stream()
                    .skip(listFields(old.spec()).size())
                    .forEach(field -> changes.add("append the optional field " + field.name() + " to source.schema"));
        } else if (!Objects.equals(
                old.spec().source().schema(), update.spec().source().schema())) {
            changes.add("replace source.schema");
        }
        for (JobSpec.Window window : old.spec().windows()) {
            if (update.spec().findWindow(window.outputTopic()) == null) {
                changes.add("remove " + describeWindow(window) + "; the topic and its rows stay"
                        + describeLoss(state, update, window));
            }
        }
        for (JobSpec.Window window : update.spec().windows()) {
            JobSpec.Window former = old.spec().findWindow(window.outputTopic());
            JobDefinition.Stage stage = requireNonNull(update.findStage(window.stageId()));
            if (former == null) {
                changes.add("add " + describeWindow(window) + "; "
                        + describeStart(old, stage, state.findDelayedStart(update, stage)));
            } else if (!former.equals(window)) {
                changes.add("change " + describeDifference(former, window) + " of " + describeWindow(window) + "; "
                        + (former.stageId() == window.stageId()
                                ? "it keeps its topic and its state"
                                : describeStart(old, stage, state.findDelayedStart(update, stage))
                                        + describeLoss(state, update, former)));
            }
        }
        for (Topic topic : after.getTopics()) {
            Topic former = before.findTopic(topic.info().id());
            if (former != null) {
                addNumberChange(
                        changes,
                        "retention_ms of " + topic.info().name(),
                        former.info().retentionMs(),
                        topic.info().retentionMs());
                addNumberChange(
                        changes,
                        "retention_bytes of " + topic.info().name(),
                        former.info().retentionBytes(),
                        topic.info().retentionBytes());
            }
        }
        return changes;
    }

    /** Empty unless the rows of {@code backfill} may end after the watermark of {@code live} at its submission. All stages continue at that one watermark. */
    private static String describeRowsEnd(Job backfill, JobSpec live) {
        long maxEventTimeMs = LiveContinuation.findMaxEventTimeMs(backfill);
        ToLongFunction<JobSpec.Window> findRowsEndMs = window -> Watermarks.roundDown(maxEventTimeMs, window.slideMs())
                + (window.emit() == JobSpec.Emit.EVERY_WINDOW ? window.findLargestSizeMs() : window.slideMs());
        return backfill.spec().windows().stream()
                .filter(window -> maxEventTimeMs != Watermarks.MAX
                        && findRowsEndMs.applyAsLong(window)
                                > backfill.submittedAtMs()
                                        - (live.source().hasProducerHolds()
                                                ? live.source().maxOutOfOrdernessMs()
                                                : 0))
                .max(Comparator.comparingLong(findRowsEndMs))
                .map(
                        window -> "; the rows of " + window.outputTopic() + " end by "
                                + Instant.ofEpochMilli(findRowsEndMs.applyAsLong(window))
                                + ", so until the watermark passes that time no stage writes a row, and new records are late and get corrections")
                .orElse("");
    }

    private static void addNumberChange(List<String> changes, String field, long old, long update) {
        if (old != update) {
            changes.add("change " + field + " from " + old + " to " + update);
        }
    }

    private static List<Schema.Field> listFields(JobSpec spec) {
        String schema = spec.source().schema();
        return schema == null ? List.of() : AvroSchemas.parseSchema(schema).getFields();
    }

    private static String describeDifference(JobSpec.Window old, JobSpec.Window update) {
        Map<String, Function<JobSpec.Window, @Nullable Object>> accessors = new LinkedHashMap<>();
        accessors.put("sizes", JobSpec.Window::countFields);
        accessors.put("where", window -> window.rules().where());
        accessors.put("aggregates", window -> window.rules().aggregates());
        accessors.put("having", window -> window.rules().having());
        accessors.put("include", window -> window.rules().includedFields());
        accessors.values().removeIf(accessor -> Objects.equals(accessor.apply(old), accessor.apply(update)));
        return String.join(", ", accessors.keySet());
    }

    private static String describeWindow(JobSpec.Window window) {
        return "the window stage " + window.outputTopic() + " (" + String.join(", ", window.countFields()) + " by "
                + window.describeKey() + ")";
    }

    private static String describeLoss(DiscardedState state, JobDefinition update, JobSpec.Window former) {
        return state.describeLoss(update, former) == null ? "" : "; its former state is discarded for good";
    }

    private static String describeStart(JobDefinition old, JobDefinition.Stage stage, @Nullable Instant delayedStart) {
        boolean continues =
                old.removedStages().stream().anyMatch(removed -> removed.outputTopicId() == stage.outputTopicId());
        boolean replaces =
                old.listCurrentStages().stream().anyMatch(former -> former.outputTopicId() == stage.outputTopicId());
        String topic =
                replaces ? "it keeps its topic" : continues ? "it continues in its old topic" : "its topic is new";
        if (delayedStart != null) {
            return topic + ", but input that it needs is deleted, so it emits only the windows that end after about "
                    + delayedStart;
        } else if (stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH) {
            return topic + ", and it emits only the windows that start after the update";
        }
        return topic + (continues ? ", and the rows since its removal are" : ", and its windows are")
                + " computed from retained input";
    }
}
