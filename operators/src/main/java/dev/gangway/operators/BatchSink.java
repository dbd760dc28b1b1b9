package dev.gangway.operators;

import java.util.Arrays;
import java.util.List;

/** Where an operator writes a complete Kafka record batch, with its checksum, for the log. */
public interface BatchSink {
    /** Copies the batch before it returns. */
    void writeBatch(int partition, byte[] batch, int offset, int length);

    /** Whether an operator that may pause between two row times should do so. The sink still accepts batches. */
    default boolean isFull() {
        return false;
    }

    /** Returns a sink that adds a copy of each batch to {@code batches}. */
    static BatchSink collectInto(List<byte[]> batches) {
        return (partition, batch, offset, length) -> batches.add(Arrays.copyOfRange(batch, offset, offset + length));
    }
}
