package dev.gangway.operators.window;

import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;

/** Appends the rows of a key group that satisfy {@code having} to {@link WindowScratch#rows}. */
final class RowWriter {
    /** The results of the next row. */
    final RowResults results;

    private final RecordBatchWriter batches = WindowScratch.getCurrent().rows;
    private final TupleLayout tuples;
    private final Condition having;
    /** The arguments of {@link #having}; empty if the stage has no such condition. */
    private final FieldValue[] resultValues;

    private final ByteReader includedFields = new ByteReader();
    private RowEncoder encoder;
    private long rowCount;

    RowWriter(JobSpec.Window window, RowEncoder encoder) {
        this.encoder = encoder;
        tuples = new TupleLayout(window.rules());
        RowLayout layout = encoder.getLayout();
        having = new Condition(
                window.rules().having(),
                layout.results().stream().map(RowLayout.Result::name).toList());
        results = new RowResults(layout);
        resultValues = new FieldValue
                [window.rules().having() == null ? 0 : layout.results().size()];
        Arrays.setAll(resultValues, index -> new FieldValue());
    }

    void replaceEncoder(RowEncoder newEncoder) {
        encoder = newEncoder;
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
        if (resultValues.length == 0 || satisfiesHaving()) {
            rowCount++;
            encoder.appendRow(words, keyOffset, windowEnd, results, includedFields, batches);
        }
    }

    private boolean satisfiesHaving() {
        for (int index = 0; index < resultValues.length; index++) {
            results.copyResult(index, resultValues[index]);
        }
        return having.isSatisfied(resultValues);
    }
}
