package dev.gangway.operators.window;

import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.encoder.RuleRowEncoder;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;

/** Computes the results of a key's row in a stage with {@link WindowRules}, and writes it if it satisfies {@code having}. */
final class RuleRows implements RecordBatchWriter.RowContent {
    private final AggregateTable aggregates;
    private final Condition having;
    private final RowResults results;

    /** The arguments of {@link #having}; empty if the stage has no such condition. */
    private final FieldValue[] resultValues;

    private final Key key = new Key();
    private RuleRowEncoder encoder;
    private long windowEnd;

    /** The included fields of the next row. */
    final ByteReader includedFields = new ByteReader();

    RuleRows(JobSpec.Window window, RuleRowEncoder encoder, AggregateTable aggregates) {
        this.aggregates = aggregates;
        this.encoder = encoder;
        RowLayout layout = encoder.getLayout();
        having = new Condition(
                window.rules().having(),
                layout.results().stream().map(RowLayout.Result::name).toList());
        results = new RowResults(layout);
        resultValues = new FieldValue
                [window.rules().having() == null ? 0 : layout.results().size()];
        Arrays.setAll(resultValues, index -> new FieldValue());
    }

    void replaceEncoder(RuleRowEncoder newEncoder) {
        encoder = newEncoder;
    }

    /** Returns whether it appended a row for the record at {@code record} of {@code words}. */
    boolean appendRow(long[] words, int record, int keyOffset, long rowWindowEnd, RecordBatchWriter batches) {
        aggregates.readResults(words, record, rowWindowEnd, results);
        for (int index = 0; index < resultValues.length; index++) {
            results.copyResult(index, resultValues[index]);
        }
        if (!having.isSatisfied(resultValues)) {
            return false;
        }
        if (encoder.appendShortRow(words, keyOffset, rowWindowEnd, results, batches)) {
            return true;
        }
        windowEnd = rowWindowEnd;
        key.setWords(words, keyOffset);
        batches.appendRow(this);
        return true;
    }

    @Override
    public void writeKey(ByteWriter output) {
        encoder.writeRecordKey(key, output);
    }

    @Override
    public void writeValue(ByteWriter output) {
        encoder.writeValue(key, windowEnd, results, includedFields, output);
    }
}
