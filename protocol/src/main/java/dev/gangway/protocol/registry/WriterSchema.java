package dev.gangway.protocol.registry;

import org.jspecify.annotations.Nullable;

/**
 * What a job has recorded about one schema id. A new entry for the id never contradicts an older one, so every reading
 * of a record gives the same result.
 *
 * @param missingFromMs the id does not exist for the records with an append time from this one
 * @param missingThroughMs up to this one. A registry may assign the id later
 * @param rejectedThroughMs for the later records up to this append time, the id names no schema that release 0.4.0
 *     could parse
 * @param schema the text of the Avro schema, with its references resolved; null if the id has not been found. {@link
 *     #NOT_AVRO} if it names anything else
 */
public record WriterSchema(
        int id,
        long missingFromMs,
        long missingThroughMs,
        long rejectedThroughMs,
        @Nullable String schema) {
    public static final String NOT_AVRO = "";

    /** The id of an entry for every id without one. The job has read all records of its range, and stored each id that exists. */
    public static final int OTHER_IDS = -1;

    public WriterSchema(int id, long missingThroughMs, long rejectedThroughMs, @Nullable String schema) {
        this(id, Long.MIN_VALUE, missingThroughMs, rejectedThroughMs, schema);
    }

    /** Whether this entry decides how a record with {@code appendTimeMs} is read. */
    public boolean coversRecord(long appendTimeMs) {
        return schema != null || (appendTimeMs >= missingFromMs && appendTimeMs <= findDecidedThroughMs());
    }

    /** The last append time that an entry without a schema covers. */
    public long findDecidedThroughMs() {
        return Math.max(missingThroughMs, rejectedThroughMs);
    }
}
