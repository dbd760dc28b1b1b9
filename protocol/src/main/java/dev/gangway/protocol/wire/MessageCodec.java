package dev.gangway.protocol.wire;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one family of message records.
 *
 * <p>Layout: version (1 byte), type index (1 byte), the record, then an optional raw payload up to the end of the
 * frame. A record without a {@link BinaryFormat} is whether it is compressed (1 byte), a length (4 bytes) and CBOR. The type index is the position among
 * the binary formats and then the other types.
 *
 * <p>The version is the family's first one, plus the distance from {@link VersionRange#FIRST_VERSION} of the cluster version that the
 * message needs. A binary format never changes, and new types follow all others.
 */
public final class MessageCodec<M> {
    private static final int HEADER_BYTES = 2;

    /** Fits most messages; the buffer grows for the others. */
    private static final int INITIAL_MESSAGE_BYTES = 1 << 10;

    /** A restart waits while the coordinator sends a topology and a deployment to every worker. */
    private static final int MIN_COMPRESSED_BYTES = 2 << 10;

    /** With the metadata at all its limits, a log node's assignment fits a frame only once it is compressed. */
    private static final int MAX_BODY_BYTES = 2 * Network.MAX_FRAME_BYTES;

    /** Writes each record without a {@link JsonFormat} as an array, since field names would be most of a deployment or a topology. */
    private static final ObjectMapper MAPPER = new CBORMapper()
            .registerModule(VersionedWriter.MODULE)
            .setAnnotationIntrospector(new JacksonAnnotationIntrospector() {
                private static final long serialVersionUID = 1L;

                @Override
                public JsonFormat.@Nullable Value findFormat(Annotated annotated) {
                    return annotated instanceof AnnotatedClass
                                    && annotated.getRawType().isRecord()
                                    && !annotated.hasAnnotation(JsonFormat.class)
                            ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
                            : super.findFormat(annotated);
                }
            });

    private final int version;
    private final List<BinaryFormat<? extends M>> formats;
    private final Map<Class<?>, VersionedWriter> cborWriters = new HashMap<>();

    /** Builds every serializer now, so that no rare message pays for it later. */
    public MessageCodec(
            int version, List<BinaryFormat<? extends M>> binaryFormats, List<Class<? extends M>> cborTypes) {
        this.version = version;
        formats = new ArrayList<>(binaryFormats);
        cborTypes.forEach(type -> formats.add(createCborFormat(type)));
        cborTypes.forEach(type -> cborWriters.put(type, new VersionedWriter(MAPPER.writerFor(type))));
    }

    /** In the order of their type indexes. */
    public List<Class<? extends M>> listTypes() {
        return formats.stream().<Class<? extends M>>map(BinaryFormat::type).toList();
    }

    /** Returns a new buffer, to which the caller may append a payload. */
    public ByteBuf encodeMessage(ByteBufAllocator allocator, M message) {
        return encodeMessage(allocator, message, 0);
    }

    /** Returns a new buffer with capacity for {@code payloadBytes} more bytes. */
    public ByteBuf encodeMessage(ByteBufAllocator allocator, M message, int payloadBytes) {
        int typeIndex = 0;
        while (formats.get(typeIndex).type() != message.getClass()) {
            typeIndex++;
        }
        ByteBuf frame = allocator
                .buffer(INITIAL_MESSAGE_BYTES + payloadBytes)
                .writeByte(version)
                .writeByte(typeIndex);
        int versionIndex = frame.writerIndex() - HEADER_BYTES;
        VersionedWriter cborWriter = cborWriters.get(message.getClass());
        if (cborWriter == null) {
            formats.get(typeIndex).writeValue(frame, message);
        } else {
            frame.setByte(versionIndex, version + writeCbor(cborWriter, message, frame) - VersionRange.FIRST_VERSION);
        }
        return frame.ensureWritable(payloadBytes);
    }

    /** Reads one message and leaves the reader index of {@code frame} at the payload. */
    public M decodeMessage(ByteBuf frame) {
        if (frame.readableBytes() < HEADER_BYTES) {
            throw new MalformedFrameException("frame of " + frame.readableBytes() + " bytes has no message header");
        }
        int frameVersion = frame.readUnsignedByte();
        int typeIndex = frame.readUnsignedByte();
        int maxVersion = version + VersionRange.SUPPORTED.max() - VersionRange.FIRST_VERSION;
        if (frameVersion < version || frameVersion > maxVersion) {
            throw new MalformedFrameException("message version=" + frameVersion + " is not the supported " + version
                    + (maxVersion > version ? " to " + maxVersion : ""));
        }
        if (typeIndex >= formats.size()) {
            throw new MalformedFrameException("unknown message typeIndex=" + typeIndex);
        }
        BinaryFormat<? extends M> format = formats.get(typeIndex);
        try {
            return format.reader().apply(frame);
        } catch (IndexOutOfBoundsException | IllegalArgumentException | UncheckedIOException e) {
            throw new MalformedFrameException("undecodable " + format.type().getSimpleName(), e);
        }
    }

    public static <T> BinaryFormat<T> createCborFormat(Class<T> type) {
        VersionedWriter writer = new VersionedWriter(MAPPER.writerFor(type));
        ObjectReader reader = MAPPER.readerFor(type);
        return new BinaryFormat<>(
                type,
                (buffer, message) -> writeCbor(writer, message, buffer),
                buffer -> type.cast(readCbor(reader, buffer)));
    }

    /** Returns the cluster version that {@code message} needs. */
    private static int writeCbor(VersionedWriter writer, Object message, ByteBuf buffer) {
        try {
            VersionedWriter.Encoding encoding = writer.encodeValue(message);
            byte[] body = encoding.bytes();
            boolean compressed = body.length >= MIN_COMPRESSED_BYTES && body.length <= MAX_BODY_BYTES;
            BinaryFormat.writeBytes(buffer.writeBoolean(compressed), compressed ? compressBody(body) : body);
            return encoding.version();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] compressBody(byte[] body) throws IOException {
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (InputStream input = new DeflaterInputStream(new ByteArrayInputStream(body), deflater, body.length)) {
            return input.readAllBytes();
        } finally {
            deflater.end();
        }
    }

    /** A larger body than {@link #MAX_BODY_BYTES} is truncated, and so undecodable. */
    private static byte[] decompressBody(byte[] body) throws IOException {
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(body))) {
            return input.readNBytes(MAX_BODY_BYTES);
        }
    }

    private static Object readCbor(ObjectReader reader, ByteBuf buffer) {
        boolean compressed = buffer.readBoolean();
        byte[] body = BinaryFormat.readBytes(buffer);
        try {
            Object message = reader.readValue(compressed ? decompressBody(body) : body);
            if (message == null) {
                throw new MalformedFrameException("the message is null");
            }
            return message;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
