package dev.gangway.log.partition;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Where one record batch is stored.
 *
 * @param ordinal the partition's number in {@link PartitionTable}
 * @param timestampMs once the batch is decided, the largest timestamp of it and all earlier batches of its partition
 */
public record StoredBatch(int ordinal, long position, int size, long baseOffset, long endOffset, long timestampMs) {
    public static int sumSizes(List<StoredBatch> batches) {
        int byteCount = 0;
        for (StoredBatch batch : batches) {
            byteCount += batch.size;
        }
        return byteCount;
    }

    static StoredBatch readFrom(ByteBuf input) {
        return new StoredBatch(
                input.readInt(),
                input.readLong(),
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong());
    }

    void writeTo(ByteBuf output) {
        output.writeInt(ordinal).writeLong(position).writeInt(size);
        output.writeLong(baseOffset).writeLong(endOffset).writeLong(timestampMs);
    }
}
