package dev.gangway.protocol.job;

import java.util.List;

/**
 * What a job's history adds to its file, so that every replay decodes a record as the first reading did. The
 * coordinator sets it, and ignores the value in a request.
 *
 * @param legacyRules whether release 0.2.0 or an earlier one stored the job. Its state and its rows contain keys as
 *     that release normalized them, so it keeps those rules for values and keys
 * @param formerSchemas oldest first. The fields of each are a prefix of the fields of the next, and of the job's schema
 */
public record Decoding(boolean legacyRules, List<FormerSchema> formerSchemas) {
    public static final Decoding CURRENT = new Decoding(false, List.of());

    /** The schema of the records at which their partition's watermark is below {@code untilWatermark}. */
    public record FormerSchema(String schema, long untilWatermark) {
        /** The schema applies up to the watermark at which the pending switch ends. */
        public static final long NEXT_SWITCH = Watermarks.MAX;
    }

    /** Replaces {@link FormerSchema#NEXT_SWITCH} by {@code watermark}. */
    public Decoding completeSwitch(long watermark) {
        return new Decoding(
                legacyRules,
                formerSchemas.stream()
                        .map(former -> former.untilWatermark() == FormerSchema.NEXT_SWITCH
                                ? new FormerSchema(former.schema(), watermark)
                                : former)
                        .toList());
    }
}
