package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/** Operations on byte buffers that several formats share. */
public final class Buffers {
    private Buffers() {}

    /** Joins {@code parts} without a copy, and takes ownership of them. */
    public static ByteBuf concatenateBuffers(ByteBufAllocator allocator, List<ByteBuf> parts) {
        if (parts.size() == 1) {
            return parts.get(0);
        }
        CompositeByteBuf result = allocator.compositeBuffer(Math.max(2, parts.size()));
        for (ByteBuf part : parts) {
            result.addComponent(true, part);
        }
        return result;
    }

    static long countBytes(List<ByteBuf> parts) {
        long byteCount = 0;
        for (ByteBuf part : parts) {
            byteCount += part.readableBytes();
        }
        return byteCount;
    }

    public static void writeLongs(ByteBuf output, long[] values) {
        writeLongs(output, values.length, index -> values[index]);
    }

    public static void writeLongs(ByteBuf output, int count, IntToLongFunction values) {
        output.writeInt(count);
        for (int index = 0; index < count; index++) {
            output.writeLong(values.applyAsLong(index));
        }
    }

    public static long[] readLongs(ByteBuf input) {
        int count = input.readInt();
        long[] values = new long[Objects.checkIndex(count, input.readableBytes() / Long.BYTES + 1)];
        Arrays.setAll(values, index -> input.readLong());
        return values;
    }
}
