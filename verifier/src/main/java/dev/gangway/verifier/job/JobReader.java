package dev.gangway.verifier.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.gangway.verifier.format.RegistrySchemas;
import dev.gangway.verifier.format.Timestamps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Reads a job file independently of the engine's parser. It ignores the fields that do not affect the rows. */
public final class JobReader {
    private JobReader() {}

    /** With a non-null {@code startFrom}, that value replaces {@code source.start_from}. */
    public static Job readJob(Path file, @Nullable String startFrom) throws IOException {
        JsonNode root = new YAMLMapper().readTree(Files.readAllBytes(file));
        List<Job.Window> windows = new ArrayList<>();
        root.path("windows").forEach(window -> windows.add(readWindow(window)));
        JsonNode deduplicate = root.path("deduplicate");
        return new Job(
                readSource(root.path("source"), file, startFrom),
                deduplicate.isObject() ? readDeduplicate(deduplicate) : null,
                windows,
                root.path("exceptions").path("output").asText(root.path("name").asText() + "-exceptions"));
    }

    private static Job.Source readSource(JsonNode source, Path file, @Nullable String startFrom) throws IOException {
        Schema schema = null;
        if (!source.path("format").asText("avro").equalsIgnoreCase("json")) {
            Path schemaFile = file.resolveSibling(requireText(source, "source", "schema"));
            schema = new Schema.Parser().setValidateDefaults(false).parse(schemaFile.toFile());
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
                source.path("mode").asText().equalsIgnoreCase("backfill"),
                parseStartFrom(
                        startFrom != null
                                ? startFrom
                                : source.path("start_from").asText("earliest")),
                source.hasNonNull("schema_registry")
                        ? new RegistrySchemas(source.get("schema_registry").asText())
                        : null);
    }

    private static long parseStartFrom(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "earliest" -> Job.Source.EARLIEST;
            case "latest" -> Job.Source.LATEST;
            default -> Timestamps.parseMs(text.replace(' ', 'T'));
        };
    }

    private static Job.Deduplicate readDeduplicate(JsonNode deduplicate) {
        return new Job.Deduplicate(
                requireText(deduplicate, "deduplicate", "key"),
                Durations.parseMs(requireText(deduplicate, "deduplicate", "retention")),
                deduplicate.path("output").asText(null));
    }

    private static Job.Window readWindow(JsonNode window) {
        List<String> sizes =
                window.path("sizes").valueStream().map(JsonNode::asText).toList();
        if (sizes.isEmpty()) {
            throw new IllegalArgumentException("the job file has no windows.sizes");
        }
        return new Job.Window(
                requireText(window, "windows", "key"),
                sizes.stream().map(Durations::parseMs).toList(),
                sizes.stream().map(size -> "count_" + size.replace(" ", "")).toList(),
                Durations.parseMs(requireText(window, "windows", "slide")),
                window.path("emit").asText().equalsIgnoreCase("every_window"),
                requireText(window, "windows", "output"));
    }

    private static String requireText(JsonNode section, String sectionName, String field) {
        if (!section.hasNonNull(field)) {
            throw new IllegalArgumentException("the job file has no " + sectionName + "." + field);
        }
        return section.get(field).asText();
    }
}
