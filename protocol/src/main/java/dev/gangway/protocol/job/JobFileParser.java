package dev.gangway.protocol.job;

import dev.gangway.protocol.job.YamlField.Section;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads a YAML job file, applies the defaults and validates the result. docs/job-file.md describes every field. */
public final class JobFileParser {
    private static final int MAX_FILE_BYTES = 256 << 10;

    private static final String OUTPUT_RETENTION = "output_retention";
    private static final String OUTPUT_RETENTION_BYTES = "output_retention_bytes";

    private JobFileParser() {}

    public static JobSpec parseJobFile(Path file) throws JobFileException {
        return parseJobFile(file, new HashMap<>());
    }

    /** {@code linesByPath} receives the line of each field that the file states. */
    public static JobSpec parseJobFile(Path file, Map<String, Integer> linesByPath) throws JobFileException {
        YamlField root = new YamlField(readYaml(file), linesByPath);
        try {
            JobSpec job = readJob(root, file);
            JobSpecValidator.validateSpec(job);
            return job;
        } catch (InvalidJobException e) {
            throw new JobFileException(file, findLine(linesByPath, e.getFieldPath()), String.valueOf(e.getMessage()));
        }
    }

    /** The line of the field or, if it has its default value, of the nearest enclosing field. */
    private static int findLine(Map<String, Integer> linesByPath, String path) {
        Integer line = linesByPath.get(path);
        return line != null ? line : findLine(linesByPath, path.substring(0, Math.max(0, path.lastIndexOf('.'))));
    }

    private static Node readYaml(Path file) throws JobFileException {
        LoaderOptions options = new LoaderOptions();
        options.setMergeOnCompose(true);
        try {
            Node root = new Yaml(options).compose(new StringReader(readText(file)));
            if (root == null) {
                throw new JobFileException(file, "the job file is empty");
            }
            return root;
        } catch (IOException e) {
            throw new JobFileException(file, describeReadFailure(e));
        } catch (MarkedYAMLException e) {
            String context = e.getContextMark() == null
                    ? ""
                    : " (" + e.getContext() + " on line " + (e.getContextMark().getLine() + 1) + ")";
            throw new JobFileException(
                    file, e.getProblemMark().getLine() + 1, "invalid YAML: " + e.getProblem() + context);
        } catch (YAMLException e) {
            throw new JobFileException(file, "invalid YAML: " + e.getMessage());
        }
    }

    private static String readText(Path file) throws IOException {
        byte[] content;
        try (InputStream input = Files.newInputStream(file)) {
            content = input.readNBytes(MAX_FILE_BYTES + 1);
        }
        if (content.length > MAX_FILE_BYTES) {
            throw new IOException("the file exceeds the limit of " + MAX_FILE_BYTES + " bytes");
        }
        StringWriter text = new StringWriter();
        try (Reader reader = new UnicodeReader(new ByteArrayInputStream(content))) {
            reader.transferTo(text);
        }
        return text.toString();
    }

    private static String describeReadFailure(Exception failure) {
        if (failure instanceof NoSuchFileException) {
            return "no such file";
        } else if (failure instanceof AccessDeniedException) {
            return "permission denied";
        }
        return failure instanceof CharacterCodingException ? "not UTF-8 text" : String.valueOf(failure.getMessage());
    }

    private static JobSpec readJob(YamlField root, Path file) {
        Section job = root.readSection(
                "name",
                "parallelism",
                "min_parallelism",
                "max_parallelism",
                "replicas",
                "source",
                "deduplicate",
                "windows",
                "exceptions",
                "corrections");
        String name = job.requireField("name").readText();
        int parallelism =
                job.findField("parallelism").map(YamlField::readInteger).orElse(1);
        int defaultMaxParallelism = JobSpec.computeDefaultMaxParallelism(parallelism);
        List<OutputRetention> retentions = new ArrayList<>();
        JobSpec spec = new JobSpec(
                name,
                parallelism,
                job.findField("min_parallelism").map(YamlField::readInteger).orElse((parallelism + 1) / 2),
                job.findField("max_parallelism").map(YamlField::readInteger).orElse(defaultMaxParallelism),
                readSource(job.requireField("source"), file),
                job.findField("deduplicate")
                        .map(field -> readDeduplicate(field, retentions))
                        .orElse(null),
                job.findField("windows")
                        .map(field -> readWindows(field, retentions))
                        .orElse(List.of()),
                job.findField("exceptions")
                        .map(field -> readOutput(
                                field.readSection("output", OUTPUT_RETENTION, OUTPUT_RETENTION_BYTES), retentions))
                        .orElse(JobSpec.buildDefaultExceptionsTopic(name)),
                List.copyOf(retentions),
                job.findField("replicas").map(YamlField::readInteger).orElse(1),
                null);
        return spec.replaceCorrections(job.findField("corrections")
                .map(field -> readCorrections(field, spec))
                .orElse(spec.windows().isEmpty() ? null : Corrections.createDefault(name, spec.deduplicate())));
    }

    private static Corrections readCorrections(YamlField field, JobSpec job) {
        Section section = field.readSection("output", "max_lateness");
        if (job.windows().isEmpty()) {
            throw field.createFailure("only a job with windows has corrections");
        }
        Corrections defaults = Corrections.createDefault(job.name(), job.deduplicate());
        Optional<YamlField> output = section.findField("output");
        long maxLatenessMs = section.readDurationMs("max_lateness", defaults.maxLatenessMs());
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        if (deduplicate != null && maxLatenessMs > deduplicate.retentionMs()) {
            throw section.requireField("max_lateness")
                    .createFailure("expected at most deduplicate.retention=" + deduplicate.retentionMs()
                            + "ms, since a later record is expired and never counted; found " + maxLatenessMs + "ms");
        }
        return new Corrections(
                output.map(YamlField::readText).orElse(defaults.outputTopic()), output.isPresent(), maxLatenessMs);
    }

    private static JobSpec.Source readSource(YamlField field, Path file) {
        Section source = field.readSection(
                "topic",
                "format",
                "schema",
                "schema_registry",
                "event_time",
                "max_out_of_orderness",
                "max_clock_skew",
                "producer_timeout",
                "retry_timeout",
                "reconnect_timeout",
                "failover_timeout",
                "mode",
                "start_from");
        JobSpec.Format format = source.readEnum("format", JobSpec.Format.AVRO);
        return new JobSpec.Source(
                source.requireField("topic").readText(),
                format,
                source.findField("schema")
                        .filter(schema -> format == JobSpec.Format.AVRO)
                        .map(schema -> readSchema(schema, file))
                        .orElse(null),
                source.findField("event_time").map(YamlField::readText).orElse(null),
                source.readDurationMs("max_out_of_orderness", JobSpec.Source.DEFAULT_MAX_OUT_OF_ORDERNESS_MS),
                source.readDurationMs("max_clock_skew", JobSpec.Source.DEFAULT_MAX_CLOCK_SKEW_MS),
                source.readDurationMs("producer_timeout", JobSpec.Source.DEFAULT_PRODUCER_TIMEOUT_MS),
                source.readDurationMs("failover_timeout", JobSpec.Source.DEFAULT_FAILOVER_TIMEOUT_MS),
                source.readEnum("mode", JobSpec.Mode.LIVE),
                source.findField("start_from").map(JobFileParser::readStartFrom).orElse(JobSpec.Source.EARLIEST),
                source.readDurationMs("retry_timeout", JobSpec.Source.DEFAULT_RETRY_TIMEOUT_MS),
                source.readDurationMs("reconnect_timeout", JobSpec.Source.DEFAULT_RECONNECT_TIMEOUT_MS),
                Decoding.createDecoding(source.findField("schema_registry")
                        .map(YamlField::readText)
                        .orElse(null)));
    }

    private static String readSchema(YamlField field, Path jobFile) {
        String name = field.readText();
        try {
            return readText(jobFile.resolveSibling(name));
        } catch (IOException | InvalidPathException e) {
            throw field.createFailure(
                    "cannot read '" + name + "', relative to the job file: " + describeReadFailure(e));
        }
    }

    private static long readStartFrom(YamlField field) {
        String text = field.readText();
        if (text.equalsIgnoreCase("earliest")) {
            return JobSpec.Source.EARLIEST;
        } else if (text.equalsIgnoreCase("latest")) {
            return JobSpec.Source.LATEST;
        } else if (text.matches("[0-9]{1,18}")) {
            return Long.parseLong(text);
        }
        try {
            return IsoTimes.parseTime(text).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw field.createTypeFailure(
                    "earliest, latest, epoch milliseconds or ISO 8601 with an offset, such as 2024-01-31T23:59:00Z");
        }
    }

    private static JobSpec.Deduplicate readDeduplicate(YamlField field, List<OutputRetention> retentions) {
        Section stage = field.readSection("key", "retention", "output", OUTPUT_RETENTION, OUTPUT_RETENTION_BYTES);
        List<String> keyFields = stage.requireField("key").readTexts();
        return new JobSpec.Deduplicate(
                keyFields.get(0),
                stage.requireField("retention").readDurationMs(),
                stage.fields().keySet().stream().anyMatch(name -> name.startsWith("output"))
                        ? readOutput(stage, retentions)
                        : null,
                List.copyOf(keyFields.subList(1, keyFields.size())));
    }

    private static List<JobSpec.Window> readWindows(YamlField field, List<OutputRetention> retentions) {
        List<JobSpec.Window> windows = new ArrayList<>();
        for (YamlField element : field.readList()) {
            Section stage = element.readSection(
                    "key",
                    "sizes",
                    "slide",
                    "emit",
                    "where",
                    "aggregates",
                    "having",
                    "include",
                    "output",
                    OUTPUT_RETENTION,
                    OUTPUT_RETENTION_BYTES);
            WindowRulesParser.KeyParts key = WindowRulesParser.readKey(stage.requireField("key"));
            List<YamlField> sizes = stage.requireField("sizes").readList();
            windows.add(new JobSpec.Window(
                    windows.size() + 1,
                    key.names().get(0),
                    sizes.stream().map(YamlField::readDurationMs).toList(),
                    sizes.stream()
                            .map(size -> "count_" + size.readText().replace(" ", ""))
                            .toList(),
                    stage.requireField("slide").readDurationMs(),
                    stage.readEnum("emit", JobSpec.Emit.ON_EVENT),
                    readOutput(stage, retentions),
                    WindowRulesParser.readRules(stage, key)));
        }
        return List.copyOf(windows);
    }

    /** Returns the name of the section's output topic, and adds its retention to {@code retentions} if it has one. */
    private static String readOutput(Section section, List<OutputRetention> retentions) {
        String topic = section.requireField("output").readText();
        Long retentionMs = section.findField(OUTPUT_RETENTION)
                .map(YamlField::readDurationMs)
                .orElse(null);
        Long retentionBytes = section.findField(OUTPUT_RETENTION_BYTES)
                .map(YamlField::readBytes)
                .orElse(null);
        if (retentionMs != null && retentionMs == 0) {
            throw section.requireField(OUTPUT_RETENTION).createFailure("must be positive");
        }
        if (retentionMs != null || retentionBytes != null) {
            retentions.add(new OutputRetention(topic, retentionMs, retentionBytes));
        }
        return topic;
    }
}
