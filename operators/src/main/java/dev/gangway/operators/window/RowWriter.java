package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the rows of a key group that satisfy {@code having} to {@link WindowScratch#rows}. */
final class RowWriter {
    /** The results of the next row. */
    final RowResults results;

    private final RecordBatchWriter batches = WindowScratch.getCurrent().rows;
    private final TupleLayout tuples;
    private JobSpec.Window window;
    private List<FormerWindow> formerWindows = List.of();

    /** The condition of the window ends after {@code havingStartMs} through {@code havingEndMs}; null if they have none. */
    private @Nullable RowCondition having;

    private long havingStartMs;
    private long havingEndMs;

    private final ByteReader includedFields = new ByteReader();
    private RowEncoder encoder;
    private long rowCount;

    RowWriter(JobSpec.Window window, RowEncoder encoder) {
        this.encoder = encoder;
        tuples = new TupleLayout(window.rules());
        RowLayout layout = encoder.getLayout();
        this.window = window;
        results = new RowResults(layout);
    }

    void replaceEncoder(RowEncoder newEncoder) {
        encoder = newEncoder;
    }

    /** The stage's definitions, which differ only in {@code having}. */
    void replaceDefinitions(List<FormerWindow> newFormerWindows, JobSpec.Window newWindow) {
        formerWindows = newFormerWindows;
        window = newWindow;
        havingEndMs = havingStartMs;
    }

    RowLayout getLayout() {
        return encoder.getLayout();
    }

    long getRowCount() {
        return rowCount;
    }

    /** The next row gets the included fields of the tuple at {@code tupleOffset}. */
    void includeFields(byte[] array, int tupleOffset) {
        int start = tuples.findIncludedOffset(array, tupleOffset);
        includedFields.wrapArray(array, start, tupleOffset + Key.getEncodedLength(array, tupleOffset) - start);
    }

    /** The key's words start at {@code keyOffset}. */
    void writeRow(long[] words, int keyOffset, long windowEnd) {
        if (windowEnd <= havingStartMs || windowEnd > havingEndMs) {
            selectHaving(windowEnd);
        }
        if (having == null || having.isSatisfied(results, includedFields, encoder)) {
            rowCount++;
            encoder.appendRow(words, keyOffset, windowEnd, results, includedFields, batches);
        }
    }

    private void selectHaving(long windowEnd) {
        WindowRules rules = window.rules();
        havingStartMs = Long.MIN_VALUE;
        havingEndMs = Long.MAX_VALUE;
        for (FormerWindow former : formerWindows) {
            if (windowEnd <= former.endMs()) {
                rules = former.window().rules();
                havingEndMs = former.endMs();
                break;
            }
            havingStartMs = Math.max(havingStartMs, former.endMs());
        }
        having = rules.having() == null ? null : new RowCondition(rules, encoder.getLayout());
    }
}
