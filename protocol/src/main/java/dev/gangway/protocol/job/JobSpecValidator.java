package dev.gangway.protocol.job;

import dev.gangway.protocol.avro.AvroLimits;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.runtime.SuccessorNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Checks every rule of a job that does not depend on a cluster. A deserialized spec may have null anywhere. */
public final class JobSpecValidator {
    private static final int MAX_WINDOW_COUNT = 32;
    private static final int MAX_SIZE_COUNT = 16;
    private static final int MAX_FIELD_NAME_LENGTH = 256;

    private static final long MAX_DURATION_DAYS = JobSpec.MAX_DURATION_MS / 86_400_000;
    private static final String OPTIONAL_SUFFIX = "(" + SuccessorNames.SUFFIX_PATTERN + ")?";
    private static final Pattern JOB_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}" + OPTIONAL_SUFFIX);
    private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9._-]{1,249}" + OPTIONAL_SUFFIX);
    private static final Pattern COUNT_FIELD = Pattern.compile("count_[0-9a-z]{1,16}");

    private final Map<String, String> pathsByTopic = new HashMap<>();
    private final Set<Integer> stageIds = new HashSet<>();
    private @Nullable Schema schema;

    private JobSpecValidator() {}

    /** Throws {@link InvalidJobException} for the first invalid field. */
    public static void validateSpec(JobSpec job) {
        new JobSpecValidator().checkJob(job);
    }

    public static boolean isValidTopicName(String name) {
        return TOPIC_NAME.matcher(name).matches();
    }

    private void checkJob(JobSpec job) {
        checkRule(
                JOB_NAME.matcher(requireValue(job.name(), "name")).matches(),
                "name",
                "expected up to 128 letters, digits, '.', '_' and '-', beginning with a letter or a digit");
        checkRange("parallelism", job.parallelism(), 1, JobSpec.MAX_KEY_GROUPS);
        checkRange("min_parallelism", job.minParallelism(), 1, job.parallelism());
        checkRange("max_parallelism", job.maxParallelism(), job.parallelism(), JobSpec.MAX_KEY_GROUPS);
        checkRange("replicas", job.replicas(), 1, JobSpec.MAX_REPLICAS);
        checkSource(requireValue(job.source(), "source"));

        JobSpec.Deduplicate deduplicate = job.deduplicate();
        if (deduplicate != null) {
            List<String> idFields = deduplicate.listKeyFields();
            checkRule(
                    idFields.size() <= JobSpec.MAX_KEY_FIELD_COUNT && new HashSet<>(idFields).size() == idFields.size(),
                    "deduplicate.key",
                    "expected at most " + JobSpec.MAX_KEY_FIELD_COUNT + " different fields");
            idFields.forEach(field -> checkKeyField("deduplicate.key", field));
            checkDuration("deduplicate.retention", deduplicate.retentionMs(), 1);
            if (deduplicate.outputTopic() != null) {
                checkTopic("deduplicate.output", deduplicate.outputTopic());
            }
        }
        List<JobSpec.Window> windows = requireValue(job.windows(), "windows");
        checkRule(
                !windows.isEmpty() || (deduplicate != null && deduplicate.outputTopic() != null),
                "windows",
                "the job has no output; add a window or deduplicate.output");
        checkRule(windows.size() <= MAX_WINDOW_COUNT, "windows", "expected at most " + MAX_WINDOW_COUNT + " entries");
        for (int index = 0; index < windows.size(); index++) {
            String path = "windows[" + index + "]";
            checkWindow(path, requireValue(windows.get(index), path));
            new WindowRulesValidator(this).checkRules(path, job, windows.get(index));
        }
        checkTopic("exceptions.output", job.exceptionsTopic());
        Corrections corrections = job.corrections();
        if (corrections != null) {
            checkDuration("corrections.max_lateness", corrections.maxLatenessMs(), 0);
            if (corrections.explicitOutput()) {
                checkTopic("corrections.output", corrections.outputTopic());
            }
        }
    }

    private void checkSource(JobSpec.Source source) {
        checkTopic("source.topic", source.topic());
        requireValue(source.mode(), "source.mode");
        if (requireValue(source.format(), "source.format") == JobSpec.Format.AVRO) {
            schema = parseRecordSchema(source.schema());
        }
        SchemaRegistry registry = source.decoding().registry();
        if (registry != null) {
            checkRule(SchemaRegistry.isValidUrl(registry.url()), "source.schema_registry", SchemaRegistry.URL_RULE);
            checkRule(schema != null, "source.schema_registry", "requires source.format=avro");
        }
        Schema timeSchema =
                source.eventTimeField() == null ? null : findFieldSchema("source.event_time", source.eventTimeField());
        checkRule(
                timeSchema == null || AvroSchemas.findTimeUnitsPerMs(timeSchema).isPresent(),
                "source.event_time",
                "expected a long (plain, timestamp-millis, timestamp-micros or timestamp-nanos) or a string, but '"
                        + source.eventTimeField() + "' has the type " + timeSchema);
        checkDuration("source.max_out_of_orderness", source.maxOutOfOrdernessMs(), 0);
        checkDuration("source.max_clock_skew", source.maxClockSkewMs(), 0);
        checkDuration("source.producer_timeout", source.producerTimeoutMs(), 0);
        checkDuration("source.retry_timeout", source.retryTimeoutMs(), 0);
        checkDuration("source.reconnect_timeout", source.reconnectTimeoutMs(), 0);
        checkDuration("source.failover_timeout", source.failoverTimeoutMs(), 0);
    }

    private static Schema parseRecordSchema(@Nullable String text) {
        String path = "source.schema";
        if (text == null) {
            throw new InvalidJobException(path, "missing; name an Avro schema file, or set source.format to json");
        }
        checkRule(
                text.length() <= AvroSchemas.MAX_SCHEMA_LENGTH,
                path,
                "expected at most " + AvroSchemas.MAX_SCHEMA_LENGTH + " characters");
        Schema parsed;
        try {
            parsed = AvroSchemas.parseSchema(text);
        } catch (RuntimeException e) {
            // The parser reports some mistakes, such as an undefined type name, as a NullPointerException.
            String cause =
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
            throw new InvalidJobException(path, "invalid Avro schema: " + cause.replaceAll("\\s+", " "));
        }
        checkRule(parsed.getType() == Schema.Type.RECORD, path, "expected an Avro record schema");
        Schema.Field unbounded = AvroLimits.findUnboundedDefault(parsed);
        if (unbounded != null) {
            throw new InvalidJobException(
                    path, "the default of field '" + unbounded.name() + "' contains itself, or is too large");
        }
        return parsed;
    }

    private void checkWindow(String path, JobSpec.Window window) {
        checkRange(path + ".stage_id", window.stageId(), 1, JobSpec.MAX_STAGE_ID);
        checkRule(stageIds.add(window.stageId()), path + ".stage_id", "another window has the same stage id");

        checkDuration(path + ".slide", window.slideMs(), 1);
        requireValue(window.emit(), path + ".emit");
        checkTopic(path + ".output", window.outputTopic());

        List<Long> sizesMs = requireValue(window.sizesMs(), path + ".sizes");
        List<String> countFields = requireValue(window.countFields(), path + ".sizes");
        checkRule(
                !sizesMs.isEmpty() && sizesMs.size() <= MAX_SIZE_COUNT && countFields.size() == sizesMs.size(),
                path + ".sizes",
                "expected 1 to " + MAX_SIZE_COUNT + " sizes");
        for (int index = 0; index < sizesMs.size(); index++) {
            String sizePath = path + ".sizes[" + index + "]";
            long sizeMs = requireValue(sizesMs.get(index), sizePath);
            String countField = requireValue(countFields.get(index), sizePath);
            checkDuration(sizePath, sizeMs, 1);
            checkRule(
                    sizeMs % window.slideMs() == 0,
                    sizePath,
                    "size=" + sizeMs + "ms must be a multiple of slide=" + window.slideMs() + "ms");
            checkRule(
                    sizesMs.indexOf(sizeMs) == index && countFields.indexOf(countField) == index,
                    sizePath,
                    "duplicate size");
            checkRule(COUNT_FIELD.matcher(countField).matches(), sizePath, "expected a name such as count_10s");
        }
    }

    void checkKeyField(String path, String fieldName) {
        Schema keySchema = findFieldSchema(path, fieldName);
        checkRule(
                keySchema == null || AvroSchemas.isKeyType(keySchema),
                path,
                "expected an int, long, string, enum, bytes or fixed of up to " + JobSpec.MAX_KEY_BYTES
                        + " bytes, but '" + fieldName + "' has the type " + keySchema);
    }

    /** The field's type without its null branch; null for JSON input, which has no schema. */
    @Nullable
    Schema findFieldSchema(String path, String fieldName) {
        checkRule(
                !requireValue(fieldName, path).isEmpty() && fieldName.length() <= MAX_FIELD_NAME_LENGTH,
                path,
                "expected a field name of 1 to " + MAX_FIELD_NAME_LENGTH + " characters");
        if (schema == null) {
            return null;
        }
        Schema type = schema;
        for (String name : fieldName.split("\\.", -1)) {
            List<String> names = type.getType() == Schema.Type.RECORD
                    ? type.getFields().stream().map(Schema.Field::name).toList()
                    : List.of();
            checkRule(
                    names.contains(name),
                    path,
                    "the schema has no field '" + fieldName + "'; "
                            + (names.isEmpty()
                                    ? "only a record has nested fields"
                                    : NameSuggestions.suggestName(name, names)));
            type = AvroSchemas.removeNullBranch(type.getField(name).schema());
        }
        return type;
    }

    private void checkTopic(String path, String topic) {
        checkRule(
                isValidTopicName(requireValue(topic, path)),
                path,
                "expected a topic name of up to 249 letters, digits, '.', '_' and '-'");
        String otherPath = pathsByTopic.putIfAbsent(topic, path);
        checkRule(otherPath == null, path, "topic '" + topic + "' is already used by " + otherPath);
    }

    private static void checkDuration(String path, long durationMs, long minMs) {
        checkRule(
                durationMs >= minMs && durationMs <= JobSpec.MAX_DURATION_MS,
                path,
                "expected " + minMs + "ms to " + MAX_DURATION_DAYS + "d; found " + durationMs + "ms");
    }

    static void checkRange(String path, int value, int min, int max) {
        checkRule(value >= min && value <= max, path, "expected " + min + " to " + max + "; found " + value);
    }

    static <T> T requireValue(@Nullable T value, String path) {
        if (value == null) {
            throw new InvalidJobException(path, "missing");
        }
        return value;
    }

    static void checkRule(boolean satisfied, String path, String problem) {
        if (!satisfied) {
            throw new InvalidJobException(path, problem);
        }
    }
}
