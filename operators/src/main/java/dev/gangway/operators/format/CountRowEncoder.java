package dev.gangway.operators.format;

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

    /** Whether a JSON reader that keeps numbers as doubles distinguishes {@code value} from every other integer. */
    static boolean isSafeInteger(long value) {
        return value > -(1L << 53) && value < 1L << 53;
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
