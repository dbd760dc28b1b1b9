package dev.gangway.operators.source;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import org.jspecify.annotations.Nullable;

/** Receives the classified input records. Arguments are reused after the call returns. */
public interface EventSink {
    /** An on-time or late event. The effective time of a late event is its partition's watermark. */
    void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset);

    /**
     * A malformed, future or expired record.
     *
     * @param id null if it cannot be read or the job has no deduplication
     * @param effectiveTime the partition's watermark at the record
     * @param row the JSON value for the exceptions topic
     */
    void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row);

    /** Follows the records of each call of a reader, so that none waits for further input. */
    default void finishSlice() {}
}
