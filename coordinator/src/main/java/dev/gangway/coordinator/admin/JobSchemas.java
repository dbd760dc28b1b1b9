package dev.gangway.coordinator.admin;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.scheduling.JobSwitches;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decides with which schema a job reads its topic. A raw datum does not name its schema, so all schemas of one topic must
 * be able to read it: they may differ only in optional fields at their end. A refusal is an {@link AdminException}.
 */
final class JobSchemas {
    private JobSchemas() {}

    /** Returns {@code spec} with the schema that reads the records of {@code input}. */
    static JobSpec resolveSchema(@Nullable Topic input, JobSpec spec) {
        String text = spec.source().schema();
        TopicSchema topicSchema = input == null ? null : input.schema();
        if (input != null && topicSchema != null) {
            if (topicSchema.format() != spec.source().format()) {
                throw refuseMismatch(
                        input,
                        "source.format: the format is "
                                + topicSchema.format().name().toLowerCase(Locale.ROOT));
            }
            if (text != null && topicSchema.schema() != null) {
                text = selectSchema(input, topicSchema.schema(), spec, text);
            }
        }
        return spec.replaceSource(spec.source().replaceSchema(text, Decoding.CURRENT));
    }

    private static String selectSchema(Topic input, String writerText, JobSpec spec, String readerText) {
        Schema writer = AvroSchemas.parseSchema(writerText);
        Schema reader = AvroSchemas.parseSchema(readerText);
        if (AvroSchemas.isExtension(writer, reader)) {
            return readerText;
        } else if (AvroSchemas.isExtension(reader, writer)) {
            return AvroSchemas.appendFields(reader, writer).toString();
        } else if (!input.schemaDeclared() || writer.getType() != Schema.Type.RECORD) {
            // A schema that the topic took from an earlier job may be the mistaken one.
            throw refuseMismatch(input, "source.schema: the fields are " + describeFields(writer));
        }
        for (String name : listUsedFields(spec)) {
            Schema.Field field = writer.getField(name);
            if (field == null) {
                throw refuseMismatch(input, "source.schema: there is no field " + name);
            }
            Schema written = AvroSchemas.removeNullBranch(field.schema());
            Schema expected = AvroSchemas.removeNullBranch(reader.getField(name).schema());
            boolean promoted = written.getType() == Schema.Type.INT
                    && expected.getType() == Schema.Type.LONG
                    && !name.equals(spec.source().eventTimeField());
            if (!promoted && !AvroSchemas.hasSameEncoding(written, expected)) {
                throw refuseMismatch(input, "source.schema: field " + name + " has the type " + written);
            }
        }
        return writerText;
    }

    private static List<String> listUsedFields(JobSpec spec) {
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        return Stream.concat(
                        Stream.of(spec.source().eventTimeField(), deduplicate == null ? null : deduplicate.keyField()),
                        spec.windows().stream().map(JobSpec.Window::keyField))
                .filter(Objects::nonNull)
                .toList();
    }

    private static String describeFields(Schema schema) {
        return schema.getType() != Schema.Type.RECORD
                ? "those of " + schema
                : schema.getFields().stream()
                        .map(field -> field.name() + ": " + field.schema().getName())
                        .toList()
                        .toString();
    }

    private static AdminException refuseMismatch(Topic input, String difference) {
        return new AdminException(
                Kind.INVALID,
                difference + " in topic " + input.info().name()
                        + ", unlike in the job. Correct the job, or declare what the"
                        + " producers write with 'gangway topic alter' and --schema or --format");
    }

    /** The source of {@code job} after an update with the file {@code update}, which has the same format. */
    static JobSpec.Source mergeSchema(Topic input, Job job, JobSpec update) {
        String oldText = job.spec().source().schema();
        if (oldText == null) {
            return job.spec().source();
        }
        Schema old = AvroSchemas.parseSchema(oldText);
        Schema requested =
                AvroSchemas.parseSchema(requireNonNull(update.source().schema()));
        if (!hasEqualPrefix(old, requested) && input.schemaDeclared()) {
            requested = AvroSchemas.parseSchema(
                    requireNonNull(resolveSchema(input, update).source().schema()));
        }
        if (!hasEqualPrefix(old, requested)) {
            throw new AdminException(
                    Kind.INVALID, "source.schema cannot be updated, except by appending fields that have a default");
        }
        return extendSchema(job, requested);
    }

    /** Equal types have equal logical types, which decide how a key is normalized. */
    private static boolean hasEqualPrefix(Schema first, Schema second) {
        return areCompatible(first, second)
                && first.getFields().stream()
                        .limit(second.getFields().size())
                        .allMatch(field -> field.schema()
                                .equals(second.getFields().get(field.pos()).schema()));
    }

    static boolean areCompatible(Schema first, Schema second) {
        return AvroSchemas.isExtension(first, second) || AvroSchemas.isExtension(second, first);
    }

    /** The source of {@code job} after its topic has got {@code schema}. */
    static JobSpec.Source adoptTopicSchema(Job job, TopicSchema schema) {
        JobSpec.Source source = job.spec().source();
        if (source.schema() == null && schema.schema() == null) {
            return source;
        }
        if (source.schema() == null
                || schema.schema() == null
                || !areCompatible(AvroSchemas.parseSchema(source.schema()), AvroSchemas.parseSchema(schema.schema()))) {
            throw new AdminException(
                    Kind.INVALID,
                    "job " + job.spec().name() + " cannot read topic " + source.topic()
                            + " with that schema or format; while"
                            + " it exists, a schema may only append fields that have a default");
        }
        return hasFixedInput(job) ? source : extendSchema(job, AvroSchemas.parseSchema(schema.schema()));
    }

    private static boolean hasFixedInput(Job job) {
        return job.spec().source().mode() == JobSpec.Mode.BACKFILL && JobSwitches.hasStarted(job);
    }

    /** Appends the fields that only {@code schema} has. They apply from the job's next switch on. */
    private static JobSpec.Source extendSchema(Job job, Schema schema) {
        JobSpec.Source source = job.spec().source();
        String oldText = requireNonNull(source.schema());
        Schema old = AvroSchemas.parseSchema(oldText);
        if (schema.getFields().size() <= old.getFields().size()) {
            return source;
        } else if (hasFixedInput(job)) {
            throw new AdminException(Kind.INVALID, "source.schema cannot be updated in a backfill; submit it again");
        }
        List<Decoding.FormerSchema> formerSchemas =
                new ArrayList<>(source.decoding().formerSchemas());
        formerSchemas.add(new Decoding.FormerSchema(
                oldText, JobSwitches.hasStarted(job) ? Decoding.FormerSchema.NEXT_SWITCH : Watermarks.MIN));
        return source.replaceSchema(
                AvroSchemas.appendFields(old, schema).toString(),
                new Decoding(source.decoding().legacyRules(), List.copyOf(formerSchemas)));
    }
}
