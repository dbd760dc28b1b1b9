package dev.gangway.log.partition;

import io.netty.buffer.ByteBuf;

/**
 * What retention has removed. It is replicated, so every leader reports the same start offsets.
 *
 * @param indexPosition the base of the first segment whose index is retained
 * @param dataPosition the first byte that this index refers to. It is earlier if a batch was decided in a later segment
 *     than the one that stores it
 * @param bounds the bounds of the removed batches, which may lie inside the retained segments
 */
public record LogStart(long indexPosition, long dataPosition, PartitionBounds bounds) {
    static LogStart createInitial() {
        return new LogStart(0, 0, new PartitionBounds());
    }

    static LogStart readFrom(ByteBuf input) {
        return new LogStart(input.readLong(), input.readLong(), PartitionBounds.readFrom(input));
    }

    public void writeTo(ByteBuf output) {
        bounds.writeTo(output.writeLong(indexPosition).writeLong(dataPosition));
    }
}
