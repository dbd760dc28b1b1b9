package dev.gangway.operators.source;

import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what an input record takes while it waits for the watermark, with its projection for each window stage. The
 * input's size covers one copy of each field.
 */
final class HeldRecordSize {
    /** What a held record needs besides its value: times, keys and its position. */
    private static final int RECORD_OVERHEAD_BYTES = 16;

    /** What each further stage that receives the record allocates, besides its key. */
    private static final int COPY_OVERHEAD_BYTES = 48;

    private final int fixedBytes;

    /** The values that repeat a field or are computed, and may be as long as a key. */
    private final int extraValueCount;

    HeldRecordSize(JobSpec job) {
        Set<String> copiedFields = new HashSet<>();
        int tupleBytes = 0;
        int repeatedCount = 0;
        for (JobSpec.Window window : job.windows()) {
            WindowRules rules = window.rules();
            for (String name : window.listKeyFields()) {
                repeatedCount += countRepetition(copiedFields, rules.findKeyExpression(name) == null ? name : null);
            }
            for (String name : rules.includedFields()) {
                repeatedCount += countRepetition(copiedFields, name);
            }
            for (WindowRules.Aggregate aggregate : rules.aggregates()) {
                if (aggregate.function() == WindowRules.Function.COUNT_DISTINCT
                        || aggregate.function() == WindowRules.Function.PREVIOUS) {
                    repeatedCount += countRepetition(copiedFields, aggregate.field());
                }
            }
            int valueCount = rules.aggregates().size() + rules.includedFields().size();
            tupleBytes += valueCount == 0 ? 0 : Key.TUPLE_HEADER_BYTES + valueCount * (1 + Long.BYTES);
        }
        // With deduplication, one record has all projections.
        int extraCopyCount =
                job.deduplicate() == null ? Math.max(0, job.windows().size() - 1) : 0;
        fixedBytes = RECORD_OVERHEAD_BYTES + tupleBytes + extraCopyCount * COPY_OVERHEAD_BYTES;
        extraValueCount = Math.max(extraCopyCount, repeatedCount);
    }

    /** Returns 0 for the first copy of {@code field}, which is null for a computed value, and otherwise 1. */
    private static int countRepetition(Set<String> copiedFields, @Nullable String field) {
        return field != null && copiedFields.add(field) ? 0 : 1;
    }

    int estimateBytes(int valueBytes) {
        return fixedBytes + valueBytes + extraValueCount * Math.min(valueBytes, Key.MAX_CONTENT_BYTES);
    }
}
