package dev.gangway.protocol.registry;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A job's schema registry, and the answers that the coordinators have stored for the job.
 *
 * @param writerSchemas in id order
 * @param outputIdsByStageId the schema id of each window stage's rows
 */
public record SchemaRegistry(String url, List<WriterSchema> writerSchemas, Map<Integer, Integer> outputIdsByStageId) {
    private static final Pattern URL =
            Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+])(:[0-9]{1,5})?(/[A-Za-z0-9._~:-]+)*");
    public static final String URL_RULE =
            "expected an http or https URL without credentials or a query, such as https://registry.example:8081";

    public SchemaRegistry {
        writerSchemas = writerSchemas == null ? List.of() : writerSchemas;
        outputIdsByStageId = outputIdsByStageId == null ? Map.of() : new TreeMap<>(outputIdsByStageId);
    }

    /** A registry with no stored answers. */
    public SchemaRegistry(String url) {
        this(normalizeUrl(url), List.of(), Map.of());
    }

    public static String normalizeUrl(String url) {
        return url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
    }

    public static boolean isValidUrl(@Nullable String url) {
        return url != null && url.length() <= 512 && URL.matcher(url).matches();
    }

    /** The subject of a topic's values under Confluent's default naming strategy. */
    public static String buildSubject(String topic) {
        return topic + "-value";
    }

    public @Nullable WriterSchema findWriterSchema(int id) {
        int index = Collections.binarySearch(
                writerSchemas, new WriterSchema(id, 0, 0, null), Comparator.comparingInt(WriterSchema::id));
        return index < 0 ? null : writerSchemas.get(index);
    }

    /** Also applies {@link WriterSchema#OTHER_IDS}. The result need not cover any record. */
    public WriterSchema resolveId(int id) {
        WriterSchema entry = findWriterSchema(id);
        WriterSchema others = findWriterSchema(WriterSchema.OTHER_IDS);
        if (entry != null && (entry.schema() != null || others == null)) {
            return entry;
        }
        WriterSchema base = entry != null
                ? entry
                : others != null ? others : new WriterSchema(id, Long.MIN_VALUE, Long.MIN_VALUE, null);
        long throughMs = Math.max(base.missingThroughMs(), others == null ? Long.MIN_VALUE : others.missingThroughMs());
        return new WriterSchema(id, base.missingFromMs(), throughMs, base.rejectedThroughMs(), null);
    }

    public SchemaRegistry removeMissingIds() {
        return new SchemaRegistry(
                url,
                writerSchemas.stream().filter(entry -> entry.schema() != null).toList(),
                outputIdsByStageId);
    }

    /** Adds or replaces {@code entries} and {@code outputIds}, and removes {@code removedIds}. */
    public SchemaRegistry mergeAnswers(
            List<WriterSchema> entries, List<Integer> removedIds, Map<Integer, Integer> outputIds) {
        Map<Integer, WriterSchema> entriesById = new TreeMap<>();
        writerSchemas.forEach(entry -> entriesById.put(entry.id(), entry));
        removedIds.forEach(entriesById::remove);
        entries.forEach(entry -> entriesById.put(entry.id(), entry));
        Map<Integer, Integer> mergedOutputIds = new TreeMap<>(outputIdsByStageId);
        mergedOutputIds.putAll(outputIds);
        return new SchemaRegistry(url, List.copyOf(entriesById.values()), mergedOutputIds);
    }

    public SchemaRegistry removeOutputIds(Set<Integer> stageIds) {
        Map<Integer, Integer> outputIds = new TreeMap<>(outputIdsByStageId);
        outputIds.keySet().removeAll(stageIds);
        return new SchemaRegistry(url, writerSchemas, outputIds);
    }

    /** Limits each {@link WriterSchema#NOT_AVRO} to the append times below {@code fromMs}, so the id is requested again. */
    public SchemaRegistry expireRejections(long fromMs) {
        List<WriterSchema> entries = writerSchemas.stream()
                .map(entry -> WriterSchema.NOT_AVRO.equals(entry.schema())
                        ? new WriterSchema(entry.id(), entry.missingThroughMs(), fromMs - 1, null)
                        : entry)
                .toList();
        return new SchemaRegistry(url, entries, outputIdsByStageId);
    }
}
