package dev.gangway.protocol.job;

import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What a job's history adds to its file, so that every replay decodes a record as the first reading did. The
 * coordinator sets it, and ignores the value in a request.
 *
 * @param legacyRules whether release 0.2.0 or an earlier one stored the job, and no coordinator has found that it
 *     can continue without that release's rules. No attempt starts before that
 * @param formerSchemas oldest first. The fields of each are a prefix of the fields of the next, and of the job's schema,
 *     unless the job has a registry
 * @param registry null if values are raw datums. Its URL is the only part of this record that the job file sets
 * @param readsOutput whether another job writes the input. A row's timestamp is then its append time and its watermark
 */
public record Decoding(
        boolean legacyRules,
        List<FormerSchema> formerSchemas,
        @Nullable SchemaRegistry registry,
        UpdateHistory updates,
        boolean readsOutput,
        DecodingRules rules) {
    public static final Decoding CURRENT =
            new Decoding(false, List.of(), null, UpdateHistory.EMPTY, false, DecodingRules.CURRENT);

    public Decoding {
        // A request may omit the field.
        updates = Objects.requireNonNullElse(updates, UpdateHistory.EMPTY);
        rules = Objects.requireNonNullElse(rules, DecodingRules.CURRENT);
    }

    public Decoding replaceRules(DecodingRules newRules) {
        return new Decoding(legacyRules, formerSchemas, registry, updates, readsOutput, newRules);
    }

    public Decoding addFormerSchema(FormerSchema former) {
        List<FormerSchema> newSchemas =
                Stream.concat(formerSchemas.stream(), Stream.of(former)).toList();
        return new Decoding(legacyRules, newSchemas, registry, updates, readsOutput, rules);
    }

    /** Keeps the first {@code count} former schemas. */
    public Decoding limitFormerSchemas(int count) {
        return new Decoding(
                legacyRules, List.copyOf(formerSchemas.subList(0, count)), registry, updates, readsOutput, rules);
    }

    /** Each former schema from {@code firstIndex} on that awaits a switch also applies below the append time {@code untilAppendMs}. */
    public Decoding extendFormerSchemas(int firstIndex, long untilAppendMs) {
        List<FormerSchema> newSchemas = new ArrayList<>(formerSchemas);
        newSchemas
                .subList(Math.min(firstIndex, newSchemas.size()), newSchemas.size())
                .replaceAll(former -> former.untilWatermark() == FormerSchema.NEXT_SWITCH
                        ? new FormerSchema(former.schema(), former.untilWatermark(), untilAppendMs)
                        : former);
        return new Decoding(legacyRules, List.copyOf(newSchemas), registry, updates, readsOutput, rules);
    }

    public Decoding clearLegacyRules() {
        return new Decoding(false, formerSchemas, registry, updates, readsOutput, rules);
    }

    public Decoding replaceUpdates(UpdateHistory newUpdates) {
        return new Decoding(legacyRules, formerSchemas, registry, newUpdates, readsOutput, rules);
    }

    /** The decoding of a new job. */
    public static Decoding createDecoding(@Nullable String registryUrl) {
        return registryUrl == null ? CURRENT : CURRENT.replaceRegistry(new SchemaRegistry(registryUrl));
    }

    public Decoding replaceReadsOutput(boolean newReadsOutput) {
        return new Decoding(legacyRules, formerSchemas, registry, updates, newReadsOutput, rules);
    }

    public @Nullable String findRegistryUrl() {
        return registry == null ? null : registry.url();
    }

    public Decoding replaceRegistry(@Nullable SchemaRegistry newRegistry) {
        return new Decoding(legacyRules, formerSchemas, newRegistry, updates, readsOutput, rules);
    }

    /**
     * The schema of the records at which their partition's watermark is below {@code untilWatermark}, and of those with an
     * append time below {@code untilAppendMs}.
     */
    public record FormerSchema(String schema, long untilWatermark, long untilAppendMs) {
        /** The schema applies up to the watermark at which the pending switch ends. */
        public static final long NEXT_SWITCH = Watermarks.MAX;

        /** Whether {@code job} reads a field that this schema does not have. */
        public boolean lacksField(JobSpec job) {
            Schema parsed = AvroSchemas.parseSchema(schema);
            return job.listInputFields().stream().anyMatch(name -> AvroSchemas.findFieldType(parsed, name) == null);
        }
    }

    /** Replaces {@link FormerSchema#NEXT_SWITCH} by {@code watermark}, and likewise {@link UpdateHistory#PENDING}. */
    public Decoding completeSwitch(long watermark, long timeMs, long retentionEndMs) {
        return new Decoding(
                legacyRules,
                formerSchemas.stream()
                        .map(former -> former.untilWatermark() == FormerSchema.NEXT_SWITCH
                                ? new FormerSchema(former.schema(), watermark, former.untilAppendMs())
                                : former)
                        .toList(),
                registry,
                updates.completeSwitch(watermark, timeMs, retentionEndMs),
                readsOutput,
                rules);
    }
}
