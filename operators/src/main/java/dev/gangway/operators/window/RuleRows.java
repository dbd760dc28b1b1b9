package dev.gangway.operators.window;

import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.FieldValue;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.format.RuleRowEncoder;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/** Computes the results of a key's row in a stage with {@link WindowRules}, and writes it if it satisfies {@code having}. */
final class RuleRows implements RecordBatchWriter.RowContent {
    private final AggregateTable aggregates;
    private final RuleRowEncoder encoder;
    private final Condition having;
    private final FieldValue[] results;
    private final Key key = new Key();
    private long windowEnd;

    /** The included fields of the next row. */
    final ByteReader includedFields = new ByteReader();

    RuleRows(JobSpec job, JobSpec.Window window, RowLayout layout, AggregateTable aggregates) {
        this.aggregates = aggregates;
        encoder = RuleRowEncoder.createEncoder(job, window, layout);
        having = new Condition(
                window.rules().having(),
                layout.results().stream().map(RowLayout.Result::name).toList());
        results = layout.results().stream().map(result -> new FieldValue()).toArray(FieldValue[]::new);
    }

    /** Returns whether it appended a row for the record at {@code record} of {@code words}. */
    boolean appendRow(long[] words, int record, int keyOffset, long rowWindowEnd, RecordBatchWriter batches) {
        aggregates.readResults(words, record, rowWindowEnd, results);
        if (!having.isSatisfied(results)) {
            return false;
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
