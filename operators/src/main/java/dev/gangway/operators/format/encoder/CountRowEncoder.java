package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/** Encodes count rows in the job's format: the window key, {@code window_end}, then one count for each size. */
public interface CountRowEncoder {
    static CountRowEncoder createEncoder(JobSpec job, JobSpec.Window window) {
        return switch (job.source().format()) {
            case AVRO ->
                new AvroCountRowEncoder(
                        RowLayout.createLayout(job, window), AvroCountRowEncoder.createPrefix(job, window));
            case JSON -> new JsonCountRowEncoder(window);
        };
    }

    /** Whether each field of a row, the key included, is an Avro int or long. */
    boolean hasOnlyAvroIntegers();

    /**
     * Appends the row's value to {@code row}.
     *
     * @param counts has one count for each element of {@code Window.sizesMs()} from {@code countsOffset} on
     */
    void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row);
}
