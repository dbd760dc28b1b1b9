package dev.gangway.operators.format;

import dev.gangway.protocol.job.JobSpec;
import java.util.Objects;

/** Encodes count rows in the job's format: the window key, {@code window_end}, then one count for each size. */
public interface CountRowEncoder {
    static CountRowEncoder create(JobSpec job, JobSpec.Window window) {
        return switch (job.source().format()) {
            case AVRO ->
                new AvroCountRowEncoder(Objects.requireNonNull(job.source().schema()), window);
            case JSON -> new JsonCountRowEncoder(window);
        };
    }

    /**
     * Returns the row's value in a buffer that the next call overwrites.
     *
     * @param counts begins with one count for each element of {@code Window.sizesMs()}, in that order
     */
    ByteWriter encodeRow(Key key, long windowEnd, long[] counts);
}
