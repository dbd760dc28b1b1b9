package dev.gangway.coordinator.update;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decides with which schema a job reads its topic. A raw datum does not name its schema, so all schemas of one topic must
 * be able to read it: they may differ only in optional fields at their end. A refusal is an {@link AdminException}.
 */
public final class JobSchemas {
    private JobSchemas() {}

    /** Returns {@code spec} with the schema that reads the records of {@code input}. */
    public static JobSpec resolveSchema(@Nullable Topic input, JobSpec spec) {
        String text = spec.source().schema();
        TopicSchema topicSchema = input == null ? null : input.schema();
        String registryUrl = spec.source().decoding().findRegistryUrl();
        if (input != null && topicSchema != null) {
            if (topicSchema.format() != spec.source().format()) {
                throw refuseMismatch(
                        input,
                        "source.format: the format is "
                                + topicSchema.format().name().toLowerCase(Locale.ROOT));
            }
            if ((registryUrl == null) != (topicSchema.registryUrl() == null)) {
                throw refuseMismatch(
                        input,
                        "source.schema_registry: the values have " + (registryUrl == null ? "a" : "no") + " schema id");
            }
            if (registryUrl == null && text != null && topicSchema.schema() != null) {
                text = selectSchema(input, topicSchema.schema(), spec, text);
            }
        }
        return spec.replaceSource(spec.source()
                .replaceSchema(
                        text,
                        Decoding.createDecoding(registryUrl)
                                .replaceReadsOutput(
                                        input != null && input.info().kind() == TopicKind.OUTPUT)));
    }

    private static String selectSchema(Topic input, String writerText, JobSpec spec, String readerText) {
        Schema writer = AvroSchemas.parseSchema(writerText);
        Schema reader = AvroSchemas.parseSchema(readerText);
        if (AvroSchemas.isExtension(writer, reader)) {
            return readerText;
        } else if (AvroSchemas.isExtension(reader, writer)) {
            return AvroSchemas.appendFields(reader, writer).toString();
        } else if (!(input.schemaDeclared() || input.info().kind() == TopicKind.OUTPUT)
                || writer.getType() != Schema.Type.RECORD) {
            // A schema that the topic took from an earlier job may be the mistaken one.
            throw refuseMismatch(input, "source.schema: the fields are " + describeFields(writer));
        }
        for (String name : spec.listInputFields()) {
            Schema written = AvroSchemas.findFieldType(writer, name);
            if (written == null) {
                throw refuseMismatch(input, "source.schema: there is no field " + name);
            }
            Schema expected = requireNonNull(AvroSchemas.findFieldType(reader, name));
            boolean promoted = written.getType() == Schema.Type.INT
                    && expected.getType() == Schema.Type.LONG
                    && !name.equals(spec.source().eventTimeField());
            if (!promoted && !AvroSchemas.hasSameEncoding(written, expected)) {
                throw refuseMismatch(input, "source.schema: field " + name + " has the type " + written);
            }
        }
        return writerText;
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
                        + " producers write with 'gangway topic alter' and --schema, --schema-registry or --format");
    }

    /** The source of {@code job} after an update with the file {@code update}, which has the same format. */
    public static JobSpec.Source mergeSchema(Topic input, Job job, JobSpec update, long timeMs) {
        String oldText = job.spec().source().schema();
        if (oldText == null) {
            return job.spec().source();
        }
        Schema old = AvroSchemas.parseSchema(oldText);
        Schema requested =
                AvroSchemas.parseSchema(requireNonNull(update.source().schema()));
        if (job.spec().source().decoding().registry() != null) {
            return replaceReaderSchema(job, requested, timeMs);
        }
        if (hasEqualPrefix(old, requested)) {
            List<String> changedFields = listChangedDefaults(old, requested);
            if (!changedFields.isEmpty()) {
                throw new AdminException(
                        Kind.INVALID,
                        "source.schema: the default of field " + changedFields.get(0)
                                + " cannot be updated without a schema registry");
            }
        } else if (input.schemaDeclared() || input.info().kind() == TopicKind.OUTPUT) {
            requested = AvroSchemas.parseSchema(
                    requireNonNull(resolveSchema(input, update).source().schema()));
        }
        if (!hasEqualPrefix(old, requested)) {
            throw new AdminException(
                    Kind.INVALID, "source.schema cannot be updated, except by appending fields that have a default");
        }
        return extendSchema(job, requested);
    }

    /**
     * Returns {@code spec} with the registry URL of {@code update}. The registry has moved with its ids, so those topics of
     * {@code job} that name the former URL get the new one.
     */
    public static JobSpec moveRegistry(Transaction transaction, Job job, JobSpec spec, JobSpec update) {
        SchemaRegistry registry = spec.source().decoding().registry();
        String url = update.source().decoding().findRegistryUrl();
        if (registry == null || url == null || url.equals(registry.url())) {
            return spec;
        }
        for (Topic topic : List.copyOf(transaction.getMetadata().getTopics())) {
            TopicSchema schema = topic.schema();
            if ((topic.jobId() == job.id()
                            || topic.info().id() == job.definition().inputTopicId())
                    && schema != null
                    && registry.url().equals(schema.registryUrl())) {
                transaction.addChange(new Change.PutTopic(
                        topic.replaceSchema(new TopicSchema(schema.format(), schema.schema(), url))));
            }
        }
        return spec.replaceRegistry(new SchemaRegistry(url, registry.writerSchemas(), registry.outputIdsByStageId()));
    }

    /** With a registry, fields may be added, removed and reordered. The job's state and rows depend on their types. */
    private static JobSpec.Source replaceReaderSchema(Job job, Schema requested, long timeMs) {
        JobSpec.Source source = job.spec().source();
        String oldText = requireNonNull(source.schema());
        if (AvroSchemas.parseSchema(oldText).toString().equals(requested.toString())) {
            return source;
        }
        List<Decoding.FormerSchema> formerSchemas = source.decoding().formerSchemas();
        for (int index = 0; index < formerSchemas.size() && RowSchemas.awaitsSchemaId(job); index++) {
            Decoding.FormerSchema former = formerSchemas.get(index);
            // No record has been read with a later schema, so even an enum's added symbols can be removed.
            if (former.untilWatermark() == Decoding.FormerSchema.NEXT_SWITCH
                    && AvroSchemas.parseSchema(former.schema()).toString().equals(requested.toString())) {
                return source.replaceSchema(former.schema(), source.decoding().limitFormerSchemas(index));
            }
        }
        Stream.concat(Stream.of(oldText), formerSchemas.stream().map(Decoding.FormerSchema::schema))
                .forEach(text -> requireEqualTypes("", AvroSchemas.parseSchema(text), requested, new HashSet<>()));
        return switchSchema(job, requested, timeMs);
    }

    private static void requireEqualTypes(String path, Schema oldType, Schema newType, Set<String> visitedRecords) {
        Schema old = AvroSchemas.removeNullBranch(oldType);
        Schema update = AvroSchemas.removeNullBranch(newType);
        if (old.getType() == Schema.Type.RECORD && update.getType() == Schema.Type.RECORD) {
            if (visitedRecords.add(old.getFullName() + " " + update.getFullName())) {
                for (Schema.Field field : old.getFields()) {
                    Schema.Field other = update.getField(field.name());
                    if (other != null) {
                        requireEqualTypes(path + "." + field.name(), field.schema(), other.schema(), visitedRecords);
                    }
                }
            }
        } else if (!old.equals(update) && !isEnumExtension(old, update)) {
            throw new AdminException(
                    Kind.INVALID, "source.schema: the type of field " + path.substring(1) + " cannot be updated");
        }
    }

    private static boolean isEnumExtension(Schema old, Schema update) {
        return old.getType() == Schema.Type.ENUM
                && update.getType() == Schema.Type.ENUM
                && Collections.indexOfSubList(update.getEnumSymbols(), old.getEnumSymbols()) == 0;
    }

    /** Equal types have equal logical types, which decide how a key is normalized. */
    private static boolean hasEqualPrefix(Schema first, Schema second) {
        return areCompatible(first, second)
                && first.getFields().stream()
                        .limit(second.getFields().size())
                        .allMatch(field -> field.schema()
                                .equals(second.getFields().get(field.pos()).schema()));
    }

    /** The common fields that differ in whether a datum may end before them, or in the value that they then have. */
    private static List<String> listChangedDefaults(Schema first, Schema second) {
        int firstCount = AvroSchemas.countRequiredFields(first);
        int secondCount = AvroSchemas.countRequiredFields(second);
        return first.getFields().stream()
                .limit(second.getFields().size())
                .skip(Math.min(firstCount, secondCount))
                .filter(field -> field.pos() < Math.max(firstCount, secondCount)
                        || !Arrays.equals(
                                AvroSchemas.encodeDefault(field),
                                AvroSchemas.encodeDefault(second.getFields().get(field.pos()))))
                .map(Schema.Field::name)
                .toList();
    }

    /**
     * Refuses to remove a field of the topic's {@code former} schema, and to change a default to one that {@code job} would
     * not apply.
     */
    public static void requireUnchangedFields(Job job, @Nullable TopicSchema former, TopicSchema update) {
        String jobText = job.spec().source().schema();
        if (former == null
                || former.schema() == null
                || update.schema() == null
                || update.registryUrl() != null
                || jobText == null) {
            return;
        }
        Schema old = AvroSchemas.parseSchema(former.schema());
        Schema requested = AvroSchemas.parseSchema(update.schema());
        Schema read = AvroSchemas.parseSchema(jobText);
        if (areCompatible(old, requested) && areCompatible(read, requested)) {
            int fieldCount = requested.getFields().size();
            if (fieldCount < old.getFields().size()) {
                throw refuseChange(
                        job, "field " + old.getFields().get(fieldCount).name() + " cannot be removed");
            }
            for (String name : listChangedDefaults(old, requested)) {
                if (listChangedDefaults(read, requested).contains(name)) {
                    throw refuseChange(job, "the default of field " + name + " cannot change");
                }
            }
        }
    }

    private static AdminException refuseChange(Job reader, String restriction) {
        return new AdminException(
                Kind.INVALID,
                restriction + " while job " + reader.spec().name() + " reads topic "
                        + reader.spec().source().topic());
    }

    /**
     * The running raw Avro reader with the fewest fields. An extension of the topic reaches all such readers, unlike a field
     * that one submission has appended.
     */
    public static Optional<Job> findShortestReader(Metadata metadata, int topicId) {
        return metadata.getJobs().stream()
                .filter(job -> job.definition().inputTopicId() == topicId
                        && !job.state().hasEnded()
                        && !hasFixedInput(job)
                        && countRawFields(job.spec()) > 0)
                .min(Comparator.comparingInt((Job job) -> countRawFields(job.spec()))
                        .thenComparingLong(job -> -job.id()));
    }

    private static int countRawFields(JobSpec spec) {
        Schema schema = parseRawSchema(spec);
        return schema == null ? 0 : schema.getFields().size();
    }

    /** {@code schema} with the optional fields that only {@code reader} has. The topic keeps its own defaults. */
    public static TopicSchema appendReaderFields(TopicSchema schema, JobSpec reader) {
        Schema read = parseRawSchema(reader);
        if (read == null || schema.schema() == null || schema.registryUrl() != null) {
            return schema;
        }
        Schema stored = AvroSchemas.parseSchema(schema.schema());
        return AvroSchemas.isExtension(stored, read) && !AvroSchemas.isExtension(read, stored)
                ? new TopicSchema(
                        schema.format(), AvroSchemas.appendFields(stored, read).toString())
                : schema;
    }

    /**
     * A submission may append fields that the topic's schema lacks. Refuses {@code spec} if an earlier job has appended
     * others at their positions, since one of the two would misread them.
     */
    public static void requireSameAppendedFields(Metadata metadata, Topic input, JobSpec spec) {
        String topicText = input.schema() == null ? null : input.schema().schema();
        Schema schema = parseRawSchema(spec);
        if (input.info().kind() != TopicKind.INPUT || topicText == null || schema == null) {
            return;
        }
        Schema topicSchema = AvroSchemas.parseSchema(topicText);
        for (Job job : metadata.getJobs()) {
            Schema other = job.definition().inputTopicId() == input.info().id() ? parseRawSchema(job.spec()) : null;
            if (other != null && AvroSchemas.isExtension(topicSchema, other) && !areCompatible(schema, other)) {
                throw refuseMismatch(
                        input,
                        "source.schema: job " + job.spec().name() + " reads the fields " + describeFields(other));
            }
        }
    }

    /** Null unless {@code spec} reads Avro without a registry. */
    private static @Nullable Schema parseRawSchema(JobSpec spec) {
        String text = spec.source().schema();
        return text == null || spec.source().decoding().registry() != null ? null : AvroSchemas.parseSchema(text);
    }

    static boolean areCompatible(Schema first, Schema second) {
        return AvroSchemas.isExtension(first, second) || AvroSchemas.isExtension(second, first);
    }

    /** The source of {@code job} after its topic has got {@code schema}. */
    public static JobSpec.Source adoptTopicSchema(Job job, TopicSchema schema) {
        JobSpec.Source source = job.spec().source();
        if (!canReadSchema(job.spec(), schema)) {
            throw new AdminException(
                    Kind.INVALID,
                    "job " + job.spec().name() + " cannot read topic " + source.topic()
                            + " with that schema or format; while"
                            + " it exists, a schema may only append fields that have a default");
        }
        return schema.schema() == null || schema.registryUrl() != null || hasFixedInput(job)
                ? source
                : extendSchema(job, AvroSchemas.parseSchema(schema.schema()));
    }

    public static boolean canReadSchema(JobSpec spec, TopicSchema schema) {
        Schema raw = parseRawSchema(spec);
        if (raw == null) {
            return spec.source().format() == schema.format()
                    && (spec.source().decoding().registry() == null) == (schema.registryUrl() == null);
        }
        return schema.schema() != null
                && schema.registryUrl() == null
                && areCompatible(raw, AvroSchemas.parseSchema(schema.schema()));
    }

    private static boolean hasFixedInput(Job job) {
        return job.spec().source().mode() == JobSpec.Mode.BACKFILL && JobSwitches.mayHaveRows(job);
    }

    /** Appends the fields that only {@code schema} has. They apply from the job's next switch on. */
    private static JobSpec.Source extendSchema(Job job, Schema schema) {
        JobSpec.Source source = job.spec().source();
        Schema old = AvroSchemas.parseSchema(requireNonNull(source.schema()));
        return schema.getFields().size() <= old.getFields().size()
                ? source
                : switchSchema(job, AvroSchemas.appendFields(old, schema), Watermarks.MIN);
    }

    /** A record with an append time below {@code fromAppendMs} keeps the former schema, even if the job has yet to read it. */
    private static JobSpec.Source switchSchema(Job job, Schema schema, long fromAppendMs) {
        JobSpec.Source source = job.spec().source();
        String oldText = requireNonNull(source.schema());
        if (hasFixedInput(job)) {
            throw new AdminException(Kind.INVALID, "source.schema cannot be updated in a backfill; submit it again");
        }
        boolean started = JobSwitches.needsSwitch(job);
        return source.replaceSchema(
                schema.toString(),
                source.decoding()
                        .addFormerSchema(new Decoding.FormerSchema(
                                oldText,
                                started ? Decoding.FormerSchema.NEXT_SWITCH : Watermarks.MIN,
                                started ? fromAppendMs : Watermarks.MIN)));
    }
}
