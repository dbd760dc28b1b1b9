package dev.gangway.operators.format.decoder;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entries of a job's schema ids that one source has received, and the append time of the batch that it reads. */
public final class WriterSchemas {
    private static final int INITIAL_ENTRY_LIMIT = 1 << 16;

    private int maxEntryCount = INITIAL_ENTRY_LIMIT;
    private final Map<Integer, WriterSchema> entriesById = new HashMap<>();
    private @Nullable WriterSchema lastEntry;
    private long appendTimeMs;

    /** The coordinators' answers may arrive in any order. */
    public void addEntries(List<WriterSchema> entries) {
        if (entriesById.size() > maxEntryCount) {
            // The coordinators answer again for those that a slower partition still needs.
            entriesById
                    .values()
                    .removeIf(entry -> entry.schema() == null && entry.findDecidedThroughMs() < appendTimeMs);
            maxEntryCount = INITIAL_ENTRY_LIMIT + 2 * entriesById.size();
        }
        for (WriterSchema entry : entries) {
            entriesById.merge(
                    entry.id(),
                    entry,
                    (old, update) -> old.schema() != null
                                    || (update.schema() == null
                                            && old.coversRecord(update.missingFromMs())
                                            && old.coversRecord(update.findDecidedThroughMs()))
                            ? old
                            : update);
        }
        lastEntry = null;
    }

    public void startBatch(long batchAppendTimeMs) {
        appendTimeMs = batchAppendTimeMs;
    }

    /** Whether a record of the batch that has {@code id} can be classified. */
    public boolean isDecided(int id) {
        WriterSchema entry = findEntry(id);
        return entry != null && entry.coversRecord(appendTimeMs);
    }

    /** Throws {@link MalformedDataException} unless the decided {@code id} has an Avro schema for the batch. */
    String getSchema(int id) {
        WriterSchema entry = requireNonNull(findEntry(id));
        if (appendTimeMs >= entry.missingFromMs() && appendTimeMs <= entry.missingThroughMs()) {
            throw new MalformedDataException("schema id " + id + " does not exist in the registry");
        }
        String schema =
                appendTimeMs <= entry.rejectedThroughMs() ? WriterSchema.NOT_AVRO : requireNonNull(entry.schema());
        if (schema.equals(WriterSchema.NOT_AVRO)) {
            throw new MalformedDataException("schema id " + id + " is not an Avro schema");
        }
        return schema;
    }

    private @Nullable WriterSchema findEntry(int id) {
        if (lastEntry == null || lastEntry.id() != id) {
            lastEntry = entriesById.get(id);
        }
        return lastEntry;
    }
}
