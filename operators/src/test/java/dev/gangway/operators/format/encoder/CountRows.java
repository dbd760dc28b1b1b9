package dev.gangway.operators.format.encoder;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes single rows of a job's first window stage. */
public final class CountRows {
    private CountRows() {}

    public static byte[] encodeValue(JobSpec job, Key key, long windowEnd, long... counts) {
        List<byte[]> batches = new ArrayList<>();
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(BatchSink.collectInto(batches), 0, 0);
        appendRow(RowEncoder.createEncoder(job, job.windows().get(0)), key, windowEnd, counts, writer);
        writer.finishBatch();
        byte[] batch = batches.get(0);
        RecordCursor record = new RecordCursor().wrapBatch(batch, 0, batch.length);
        record.readNextRecord();
        return Arrays.copyOfRange(batch, record.getValueOffset(), record.getValueOffset() + record.getValueLength());
    }

    static void appendRow(RowEncoder encoder, Key key, long windowEnd, long[] counts, RecordBatchWriter writer) {
        long[] keyWords = new long[Key.MAX_WORDS];
        Key.copyToWords(key.getBytes(), 0, key.getLength(), keyWords, 0);
        RowResults results = new RowResults(encoder.getLayout());
        System.arraycopy(counts, 0, results.lowWords, 0, counts.length);
        encoder.appendRow(keyWords, 0, windowEnd, results, new ByteReader(), writer);
    }
}
