package dev.gangway.simulation.check;

import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulation.client.AvroVersions;
import dev.gangway.simulation.cluster.SimulatedSchemaRegistry;
import dev.gangway.verifier.format.RegistrySchemas;
import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.DurationHistory;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobHistory;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.job.RowRange;
import dev.gangway.verifier.job.Rules;
import dev.gangway.verifier.job.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What the verifier must know about a job.
 *
 * @param submitted its first file
 * @param file of its last update, without the added stage
 * @param updates from its status
 * @param registry null if values have no schema id
 * @param bridged whether the input records without a value are a bridge's progress
 * @param corrections from its status
 * @param committedWatermark the rounds of corrections up to it are due
 */
public record JobRun(
        JobSpec submitted,
        JobSpec file,
        JobStatus.History updates,
        @Nullable SimulatedSchemaRegistry registry,
        boolean bridged,
        dev.gangway.protocol.job.@Nullable Corrections corrections,
        long committedWatermark) {
    public static JobRun createUnchanged(JobSpec spec) {
        return new JobRun(
                spec,
                spec,
                new JobStatus.History(
                        List.of(),
                        List.of(),
                        null,
                        false,
                        Map.of(),
                        null,
                        List.of(),
                        spec.source().decoding().rules().version8FromMs(),
                        null),
                null,
                false,
                spec.corrections(),
                Long.MAX_VALUE);
    }

    /** A JSON or raw Avro job that has had {@code file} since its last update. */
    public static JobRun createUpdated(JobSpec file, JobStatus status) {
        return new JobRun(file, file, status.history(), null, false, status.corrections(), status.committedWatermark());
    }

    /** Each definition of a topic begins where the previous one ends, whatever else the status says of its start. */
    public Job convertJob() {
        Job job = convertFile(file);
        List<Job.Window> windows = new ArrayList<>();
        List<Job.Window> formerWindows =
                JobReader.readFormerWindows(job, AdminJson.createMapper().valueToTree(updates));
        Map<String, Long> endsMsByTopic = new HashMap<>();
        Stream.concat(formerWindows.stream(), job.windows().stream()).forEach(window -> {
            long throughMs = window.range().throughMs();
            Long afterMs = endsMsByTopic.put(window.outputTopic(), throughMs);
            windows.add(
                    window.replaceRange(new RowRange(Objects.requireNonNullElse(afterMs, Long.MIN_VALUE), throughMs)));
        });
        return job.replaceWindows(windows);
    }

    private Job convertFile(JobSpec spec) {
        JobSpec.Source source = spec.source();
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        Schema schema = source.schema() == null ? null : new Schema.Parser().parse(source.schema());
        return new Job(
                new Job.Source(
                        source.topic(),
                        schema,
                        source.eventTimeField(),
                        source.maxOutOfOrdernessMs(),
                        source.maxClockSkewMs(),
                        source.producerTimeoutMs(),
                        source.failoverTimeoutMs(),
                        source.mode() == JobSpec.Mode.BACKFILL,
                        Job.Source.EARLIEST,
                        convertRegistry()),
                deduplicate == null
                        ? null
                        : new Job.Deduplicate(
                                deduplicate.listKeyFields(), deduplicate.retentionMs(), deduplicate.outputTopic()),
                spec.windows().stream()
                        .map(window -> new Job.Window(
                                window.keyField(),
                                window.sizesMs(),
                                window.countFields(),
                                window.slideMs(),
                                window.emit() == JobSpec.Emit.EVERY_WINDOW,
                                window.outputTopic(),
                                convertRules(window.rules(), schema)))
                        .toList(),
                spec.exceptionsTopic(),
                corrections == null || spec.windows().isEmpty()
                        ? null
                        : new Corrections(
                                corrections.outputTopic(),
                                new DurationHistory(
                                        corrections.maxLatenessMs(),
                                        convertValues(corrections.formerMaxLateness()),
                                        convertHistory().inputJumps()),
                                committedWatermark),
                convertHistory());
    }

    private static Rules convertRules(WindowRules rules, @Nullable Schema schema) {
        return new Rules(
                rules.extraKeyFields(),
                convertCondition(rules.where()),
                rules.aggregates().stream()
                        .map(aggregate -> new Rules.Aggregate(
                                        aggregate.name(),
                                        Rules.Operation.valueOf(
                                                aggregate.function().name()),
                                        convertValue(aggregate.findValue()),
                                        aggregate.scale(),
                                        convertCondition(aggregate.where()),
                                        aggregate.excludesCurrent())
                                .applyDefaults(schema))
                        .toList(),
                convertCondition(rules.having()),
                rules.includedFields(),
                rules.computedKeys().stream()
                        .collect(Collectors.toMap(
                                WindowRules.ComputedKey::name,
                                key -> SqlExpression.parseValue(key.value().formatSql()))));
    }

    private static @Nullable SqlExpression convertValue(@Nullable Expression value) {
        return value == null ? null : SqlExpression.parseValue(value.formatSql());
    }

    private static SqlExpression convertCondition(@Nullable Expression expression) {
        return SqlExpression.parseCondition(expression == null ? null : expression.formatSql());
    }

    private JobHistory convertHistory() {
        return new JobHistory(
                convertValues(updates.maxOutOfOrderness()),
                convertValues(updates.retention()),
                Objects.requireNonNullElse(updates.liveFromMs(), Long.MIN_VALUE),
                updates.readsOutput(),
                Objects.requireNonNullElse(updates.version8FromMs(), Long.MAX_VALUE),
                Stream.ofNullable(updates.inputJumps())
                        .flatMap(List::stream)
                        .map(jump -> new DurationHistory.Jump(jump.fromMs(), jump.toMs()))
                        .toList());
    }

    private static List<DurationHistory.FormerValue> convertValues(List<UpdatedDuration.FormerValue> values) {
        return values.stream()
                .map(value -> new DurationHistory.FormerValue(value.durationMs(), value.untilMs()))
                .toList();
    }

    private @Nullable RegistrySchemas convertRegistry() {
        if (registry == null) {
            return null;
        }
        RegistrySchemas schemas = new RegistrySchemas(
                file.source().decoding().findRegistryUrl(), file.source().topic());
        schemas.putSchema(AvroVersions.MISSING_ID, null);
        for (int id = 1; id <= registry.countSchemas(); id++) {
            schemas.putSchema(id, new Schema.Parser().parse(registry.getSchema(id)));
        }
        return schemas;
    }
}
