package dev.gangway.protocol.wire;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The fields of one record type, in order and big-endian. It replaces CBOR for the messages of every epoch: on a host
 * with many workers each message finds the CPU caches cold, so its cost follows the size of the code that encodes it.
 * See journal/decisions/epoch-cost.md.
 *
 * @param writer takes the buffer and the value
 * @param reader throws {@link IndexOutOfBoundsException} if the buffer ends early
 */
public record BinaryFormat<T>(Class<T> type, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    public void writeList(ByteBuf buffer, List<T> values) {
        buffer.writeInt(values.size());
        for (int index = 0; index < values.size(); index++) {
            writer.accept(buffer, values.get(index));
        }
    }

    /** For types of at least 8 bytes. */
    public List<T> readList(ByteBuf buffer) {
        int count = readCount(buffer, Long.BYTES);
        List<T> values = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            values.add(reader.apply(buffer));
        }
        return values;
    }

    public static void writeInts(ByteBuf buffer, int[] values) {
        buffer.writeInt(values.length);
        for (int value : values) {
            buffer.writeInt(value);
        }
    }

    public static int[] readInts(ByteBuf buffer) {
        int[] values = new int[readCount(buffer, Integer.BYTES)];
        for (int index = 0; index < values.length; index++) {
            values[index] = buffer.readInt();
        }
        return values;
    }

    public static void writeBytes(ByteBuf buffer, byte[] bytes) {
        buffer.writeInt(bytes.length).writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf buffer) {
        byte[] bytes = new byte[readCount(buffer, 1)];
        buffer.readBytes(bytes);
        return bytes;
    }

    public static void writeStrings(ByteBuf buffer, List<String> values) {
        buffer.writeInt(values.size());
        for (String value : values) {
            writeBytes(buffer, value.getBytes(StandardCharsets.UTF_8));
        }
    }

    public static List<String> readStrings(ByteBuf buffer) {
        List<String> values = new ArrayList<>();
        for (int count = readCount(buffer, Integer.BYTES); count > 0; count--) {
            values.add(new String(readBytes(buffer), StandardCharsets.UTF_8));
        }
        return values;
    }

    void writeValue(ByteBuf buffer, Object value) {
        writer.accept(buffer, type.cast(value));
    }

    /** The count is not trusted: it must fit into the remaining bytes. */
    private static int readCount(ByteBuf buffer, int minElementBytes) {
        int count = buffer.readInt();
        if (count < 0 || count > buffer.readableBytes() / minElementBytes) {
            throw new MalformedFrameException(
                    "count=" + count + " exceeds the remaining " + buffer.readableBytes() + " bytes");
        }
        return count;
    }
}
