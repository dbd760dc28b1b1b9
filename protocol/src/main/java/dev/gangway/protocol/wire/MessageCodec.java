package dev.gangway.protocol.wire;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Encodes one family of message records.
 *
 * <p>Layout: version (1 byte), type index (1 byte), body length (4 bytes), the record as CBOR, then an optional raw
 * payload up to the end of the frame. The type index is the position in the constructor's list, so add types at its end.
 */
public final class MessageCodec<M> {
    private static final int HEADER_BYTES = 6;
    private static final ObjectMapper MAPPER = new CBORMapper();

    private final int version;
    private final List<Class<? extends M>> types;
    private final List<ObjectReader> readers;
    private final List<ObjectWriter> writers;

    /** Builds every serializer now, so that no rare message pays for it later. */
    public MessageCodec(int version, List<Class<? extends M>> types) {
        this.version = version;
        this.types = types;
        readers = types.stream().map(MAPPER::readerFor).toList();
        writers = types.stream().map(MAPPER::writerFor).toList();
    }

    /** Returns a new buffer, to which the caller may append a payload. */
    public ByteBuf encode(ByteBufAllocator allocator, M message) {
        return encode(allocator, message, 0);
    }

    /** Returns a new buffer with capacity for {@code payloadBytes} more bytes. */
    public ByteBuf encode(ByteBufAllocator allocator, M message, int payloadBytes) {
        int typeIndex = types.indexOf(message.getClass());
        try {
            byte[] body = writers.get(typeIndex).writeValueAsBytes(message);
            return allocator
                    .buffer(HEADER_BYTES + body.length + payloadBytes)
                    .writeByte(version)
                    .writeByte(typeIndex)
                    .writeInt(body.length)
                    .writeBytes(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads one message and leaves the reader index of {@code frame} at the payload. */
    public M decode(ByteBuf frame) {
        if (frame.readableBytes() < HEADER_BYTES) {
            throw new MalformedFrameException("frame of " + frame.readableBytes() + " bytes has no message header");
        }
        int frameVersion = frame.readUnsignedByte();
        int typeIndex = frame.readUnsignedByte();
        int bodyLength = frame.readInt();
        if (frameVersion != version) {
            throw new MalformedFrameException("message version=" + frameVersion + " is not the supported " + version);
        }
        if (typeIndex >= types.size() || bodyLength < 0 || bodyLength > frame.readableBytes()) {
            throw new MalformedFrameException(
                    "invalid message typeIndex=" + typeIndex + " or bodyLength=" + bodyLength);
        }
        byte[] body = new byte[bodyLength];
        frame.readBytes(body);
        try {
            M message = readers.get(typeIndex).readValue(body);
            if (message == null) {
                throw new MalformedFrameException("message of typeIndex=" + typeIndex + " is null");
            }
            return message;
        } catch (IOException e) {
            throw new MalformedFrameException(
                    "undecodable " + types.get(typeIndex).getSimpleName(), e);
        }
    }
}
