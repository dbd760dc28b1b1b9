package dev.gangway.operators.output;

import dev.gangway.protocol.log.OutputPosition;
import java.util.List;

/** The record batches that hold a partition's rows from {@code start} up to {@code end}; at least one. */
public record BatchRange(OutputPosition start, OutputPosition end, List<byte[]> batches) {
    public long countBytes() {
        long byteCount = 0;
        for (byte[] batch : batches) {
            byteCount += batch.length;
        }
        return byteCount;
    }
}
