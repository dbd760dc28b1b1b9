package dev.gangway.simulation.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.simulation.client.AvroVersions;
import dev.gangway.simulation.cluster.SimulatedSchemaRegistry;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.verifier.format.RegistrySchemas;
import dev.gangway.verifier.job.Condition;
import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.DurationHistory;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobHistory;
import dev.gangway.verifier.job.Rules;
import dev.gangway.verifier.recount.LogRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What the verifier must know about a job.
 *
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
    static JobRun createUnchanged(JobSpec spec) {
        return new JobRun(
                spec,
                spec,
                new JobStatus.History(List.of(), List.of(), null, false, Map.of(), null),
                null,
                false,
                spec.corrections(),
                Long.MAX_VALUE);
    }

    /** The topic of the stage that has got new sizes, if one has. */
    @Nullable
    String findResizedTopic() {
        return file.windows().stream()
                .filter(window -> !submitted.windows().contains(window))
                .map(JobSpec.Window::outputTopic)
                .findFirst()
                .orElse(null);
    }

    boolean hasNewSizes(LogRecord row) {
        byte[] value = row.value();
        return (registry == null
                        ? new String(value, ISO_8859_1)
                        : registry.getSchema(SchemaPrefix.readId(value, 0, value.length)))
                .contains(JobShapes.RESIZED_COUNT_FIELD);
    }

    Job convertJob(JobSpec spec, Map<String, JobHistory.RowRange> rowRanges) {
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
                                        corrections.maxLatenessMs(), convertValues(corrections.formerMaxLateness())),
                                committedWatermark),
                convertHistory(rowRanges));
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
                                key -> Condition.parseValue(key.value().formatSql()))));
    }

    private static @Nullable Condition convertValue(@Nullable Expression value) {
        return value == null ? null : Condition.parseValue(value.formatSql());
    }

    private static Condition convertCondition(@Nullable Expression expression) {
        return Condition.parseSql(expression == null ? null : expression.formatSql());
    }

    private JobHistory convertHistory(Map<String, JobHistory.RowRange> rowRanges) {
        return new JobHistory(
                convertValues(updates.maxOutOfOrderness()),
                convertValues(updates.retention()),
                Objects.requireNonNullElse(updates.liveFromMs(), Long.MIN_VALUE),
                updates.readsOutput(),
                rowRanges);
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
