package dev.gangway.verifier.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.verifier.format.RegistrySchemas;
import dev.gangway.verifier.format.Timestamps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Reads a job file independently of the engine's parser. It ignores the fields that do not affect the rows. */
public final class JobReader {
    private static final Pattern COMPUTED_KEY = Pattern.compile("(?is)(.*\\S)\\s+AS\\s+(\\w+)");

    public interface SchemaLookup {
        /** Returns the Avro schema that the job reads, or null to use that of its file. */
        @Nullable
        String findSchema(String jobName);
    }

    private JobReader() {}

    public static String readJobName(Path file) throws IOException {
        return JobYaml.readTree(file).path("name").asText();
    }

    /** With a non-null {@code startFrom}, that value replaces {@code source.start_from}. */
    public static Job readJob(Path file, @Nullable String startFrom) throws IOException {
        return readJobWithSchema(file, startFrom, name -> null);
    }

    /** {@code statusFile} has the output of {@code job status --json}, and with it the start of a successor. */
    public static Job readJob(Path file, @Nullable String startFrom, Path statusFile) throws IOException {
        JsonNode status = new ObjectMapper().readTree(statusFile.toFile());
        JsonNode history = status.path("history");
        String successorStart =
                status.hasNonNull("predecessor") ? status.path("start_ms").asText("earliest") : null;
        if (!history.isObject()) {
            throw new IllegalArgumentException(statusFile + " is not the output of 'job status --json'");
        }
        Job job = readJobWithSchema(
                file,
                startFrom != null ? startFrom : successorStart,
                name -> history.path("schema").textValue());
        job = job.replaceExceptionsTopic(readExceptionsTopic(JobYaml.readTree(file), status));
        return addCorrections(addHistory(job, history, successorStart != null), status);
    }

    /**
     * The default of a successor is the successor of the original job's default. Its number is that in the job's name, unless
     * {@code status} has another.
     */
    private static String readExceptionsTopic(JsonNode root, @Nullable JsonNode status) {
        String name = root.path("name").asText();
        String originalName = removeSuccessorSuffix(name);
        String originalTopic = originalName + "-exceptions";
        String defaultTopic = status == null
                ? originalTopic + name.substring(originalName.length())
                : status.path("predecessor")
                        .path("topics")
                        .valueStream()
                        .map(JsonNode::asText)
                        .filter(topic -> removeSuccessorSuffix(topic).equals(originalTopic))
                        .findFirst()
                        .orElse(name + "-exceptions");
        return root.path("exceptions").path("output").asText(defaultTopic);
    }

    private static String removeSuccessorSuffix(String name) {
        return name.replaceFirst("\\.successor-[0-9]+$", "");
    }

    public static Job readJobWithSchema(Path file, @Nullable String startFrom, SchemaLookup schemas)
            throws IOException {
        JsonNode root = JobYaml.readTree(file);
        Job.Source source = readSource(root, file, startFrom, schemas);
        List<Job.Window> windows = new ArrayList<>();
        root.path("windows").forEach(window -> windows.add(readWindow(window, source.schema())));
        JsonNode deduplicate = root.path("deduplicate");
        Job job = new Job(
                source,
                deduplicate.isObject() ? readDeduplicate(deduplicate) : null,
                windows,
                readExceptionsTopic(root, null));
        JsonNode corrections = root.path("corrections");
        return windows.isEmpty()
                ? job
                : job.replaceCorrections(Corrections.createCorrections(
                        corrections.path("output").asText(root.path("name").asText() + "-corrections"),
                        corrections.hasNonNull("max_lateness")
                                ? Durations.parseMs(
                                        corrections.get("max_lateness").asText())
                                : null,
                        job.deduplicate()));
    }

    /** Takes the corrections from the job's {@code status}. A job that ended under an earlier release has none. */
    public static Job addCorrections(Job job, JsonNode status) {
        JsonNode corrections = status.path("corrections");
        boolean hasStopped = List.of("SUSPENDED", "FAILED", "CANCELED")
                .contains(status.path("state").asText());
        return job.replaceCorrections(
                !corrections.isObject() || job.windows().isEmpty()
                        ? null
                        : new Corrections(
                                corrections.path("output_topic").asText(),
                                new DurationHistory(
                                        corrections.path("max_lateness_ms").asLong(),
                                        readFormerValues(corrections.path("former_max_lateness")),
                                        readInputJumps(status.path("history"))),
                                hasStopped ? status.path("committed_watermark").asLong() : Long.MAX_VALUE,
                                // The reason is longer if rows or corrections may be missing.
                                status.path("reason").asText().equals("canceled by the operator")));
    }

    /** {@code history} is that member of the job's status. */
    public static Job addHistory(Job job, JsonNode history) {
        return addHistory(job, history, false);
    }

    /** A successor also corrects rows before its start, which its own topics do not have. */
    private static Job addHistory(Job job, JsonNode history, boolean isSuccessor) {
        List<Job.Window> windows = new ArrayList<>(readFormerWindows(job, history));
        for (Job.Window window : job.windows()) {
            long afterMs =
                    history.path("rows_after_ms").path(window.outputTopic()).asLong(Long.MIN_VALUE);
            windows.add(
                    isSuccessor || afterMs > job.source().startFromMs()
                            ? window.replaceRange(new RowRange(afterMs, Long.MAX_VALUE))
                            : window);
        }
        return job.replaceWindows(windows)
                .replaceHistory(new JobHistory(
                        readFormerValues(history.path("max_out_of_orderness")),
                        readFormerValues(history.path("retention")),
                        history.path("live_from_ms").asLong(Long.MIN_VALUE),
                        history.path("reads_output").asBoolean(),
                        history.path("version8_from_ms").asLong(Long.MAX_VALUE),
                        readInputJumps(history)));
    }

    private static List<DurationHistory.Jump> readInputJumps(JsonNode history) {
        return history.path("input_jumps")
                .valueStream()
                .map(jump -> new DurationHistory.Jump(
                        jump.path("from_ms").asLong(), jump.path("to_ms").asLong()))
                .toList();
    }

    /** The former definitions of the topics of {@code job}, from the {@code history} of its status. */
    public static List<Job.Window> readFormerWindows(Job job, JsonNode history) {
        return history.path("former_windows")
                .valueStream()
                .filter(former ->
                        job.findWindow(former.path("window").path("output").asText()) != null)
                .map(former -> readWindow(former.path("window"), job.source().schema())
                        .replaceRange(new RowRange(
                                Math.max(
                                        former.path("after_ms").asLong(),
                                        job.source().startFromMs()),
                                former.path("through_ms").asLong())))
                .toList();
    }

    private static List<DurationHistory.FormerValue> readFormerValues(JsonNode values) {
        return values.valueStream()
                .map(value -> new DurationHistory.FormerValue(
                        value.path("duration_ms").asLong(),
                        value.path("until_ms").asLong()))
                .toList();
    }

    private static Job.Source readSource(JsonNode root, Path file, @Nullable String startFrom, SchemaLookup schemas)
            throws IOException {
        JsonNode source = root.path("source");
        Schema schema = null;
        if (!readChoice(source, "format", "avro", "json")) {
            Path schemaFile = file.resolveSibling(requireText(source, "source", "schema"));
            String currentSchema = schemas.findSchema(root.path("name").asText());
            schema = parseSchema(currentSchema != null ? currentSchema : Files.readString(schemaFile));
        }
        return new Job.Source(
                requireText(source, "source", "topic"),
                schema,
                source.path("event_time").asText(null),
                source.hasNonNull("event_time")
                        ? Durations.parseMs(source.path("max_out_of_orderness").asText("500ms"))
                        : 0,
                Durations.parseMs(source.path("max_clock_skew").asText("1m")),
                Durations.parseMs(source.path("producer_timeout").asText("2s")),
                Durations.parseMs(source.path("failover_timeout").asText("75s")),
                readChoice(source, "mode", "live", "bridged", "backfill"),
                parseStartFrom(
                        startFrom != null
                                ? startFrom
                                : source.path("start_from").asText("earliest")),
                source.hasNonNull("schema_registry")
                        ? new RegistrySchemas(
                                source.get("schema_registry").asText(),
                                source.path("topic").asText())
                        : null);
    }

    public static Schema parseSchema(String text) throws IOException {
        return RegistrySchemas.parseSchema(new Schema.Parser().setValidateDefaults(false), text);
    }

    private static long parseStartFrom(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "earliest" -> Job.Source.EARLIEST;
            case "latest" -> Job.Source.LATEST;
            default -> Timestamps.parseMs(text);
        };
    }

    private static Job.Deduplicate readDeduplicate(JsonNode deduplicate) {
        JsonNode key = deduplicate.path("key");
        return new Job.Deduplicate(
                key.isEmpty() ? List.of(requireText(deduplicate, "deduplicate", "key")) : readTexts(key),
                Durations.parseMs(requireText(deduplicate, "deduplicate", "retention")),
                deduplicate.path("output").asText(null));
    }

    private static Job.Window readWindow(JsonNode window, @Nullable Schema schema) {
        List<String> sizes =
                window.path("sizes").valueStream().map(JsonNode::asText).toList();
        if (sizes.isEmpty()) {
            throw new IllegalArgumentException("the job file has no windows.sizes");
        }
        List<String> keyFields = new ArrayList<>();
        Map<String, SqlExpression> computedKeys = new TreeMap<>();
        for (String text : readTexts(window.path("key"))) {
            Matcher computed = COMPUTED_KEY.matcher(text);
            SqlExpression value = SqlExpression.parseValue(text);
            if (value.findField() == null && computed.matches()) {
                computedKeys.put(computed.group(2), value);
                keyFields.add(computed.group(2));
            } else {
                keyFields.add(Objects.requireNonNullElse(value.findField(), text));
            }
        }
        if (keyFields.isEmpty()) {
            throw new IllegalArgumentException("the job file has no windows.key");
        }
        return new Job.Window(
                keyFields.get(0),
                sizes.stream().map(Durations::parseMs).toList(),
                sizes.stream().map(size -> "count_" + size.replace(" ", "")).toList(),
                Durations.parseMs(requireText(window, "windows", "slide")),
                readChoice(window, "emit", "on_event", "every_window"),
                requireText(window, "windows", "output"),
                new Rules(
                        keyFields.subList(1, keyFields.size()),
                        SqlExpression.parseCondition(window.path("where").asText(null)),
                        window.path("aggregates")
                                .valueStream()
                                .map(aggregate -> readAggregate(aggregate, schema))
                                .toList(),
                        SqlExpression.parseCondition(window.path("having").asText(null)),
                        readTexts(window.path("include")),
                        computedKeys));
    }

    private static Rules.Aggregate readAggregate(JsonNode aggregate, @Nullable Schema schema) {
        Rules.Operation operation = Rules.Operation.valueOf(
                requireText(aggregate, "windows.aggregates", "function").toUpperCase(Locale.ROOT));
        SqlExpression value = aggregate.has("field")
                ? SqlExpression.parseValue(aggregate.get("field").asText())
                : null;

        return new Rules.Aggregate(
                        requireText(aggregate, "windows.aggregates", "name"),
                        operation,
                        value,
                        aggregate.has("scale") ? aggregate.get("scale").asInt() : null,
                        SqlExpression.parseCondition(aggregate.path("where").asText(null)),
                        readChoice(aggregate, "exclude_current", "false", "true"))
                .applyDefaults(schema);
    }

    /** Returns whether the field has the last of {@code values}. The first is its default. */
    private static boolean readChoice(JsonNode section, String field, String... values) {
        int index =
                List.of(values).indexOf(section.path(field).asText(values[0]).toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw new IllegalArgumentException("the job file's " + field + " is none of " + List.of(values));
        }
        return index == values.length - 1;
    }

    /** Reads a list, or a single value. */
    private static List<String> readTexts(JsonNode node) {
        return node.isValueNode() && !node.isNull()
                ? List.of(node.asText())
                : node.valueStream().map(JsonNode::asText).toList();
    }

    private static String requireText(JsonNode section, String sectionName, String field) {
        if (!section.hasNonNull(field)) {
            throw new IllegalArgumentException("the job file has no " + sectionName + "." + field);
        }
        return section.get(field).asText();
    }
}
