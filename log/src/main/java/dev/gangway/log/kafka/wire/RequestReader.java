package dev.gangway.log.kafka.wire;

import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.record.BaseRecords;
import org.apache.kafka.common.record.MemoryRecords;

/**
 * Feeds one frame to Kafka's generated parsers, which by themselves would allocate a hundred times the frame's size for
 * a crafted request.
 */
final class RequestReader extends ByteBufferAccessor {
    static final int MAX_PRODUCE_REQUEST_BYTES = Network.MAX_CLIENT_FRAME_BYTES;
    static final int MAX_OTHER_REQUEST_BYTES = 1 << 20;

    /** API key, version and correlation id. */
    private static final int MIN_REQUEST_BYTES = 8;

    private static final int MAX_ARRAY_LENGTH = 1 << 14;
    private static final int MAX_FIELD_COUNT = 1 << 17;

    private final ByteBuf frame;
    private final IdentityHashMap<BaseRecords, Integer> recordsPositions = new IdentityHashMap<>();
    private int fieldCount;

    RequestReader(ByteBuf frame) {
        super(frame.nioBuffer().slice());
        this.frame = frame;
    }

    static void checkSize(ByteBuf frame) {
        int size = frame.readableBytes();
        if (size < MIN_REQUEST_BYTES) {
            throw new MalformedFrameException("Kafka request of " + size + " bytes has no header");
        }
        boolean isProduce = frame.getShort(frame.readerIndex()) == ApiKeys.PRODUCE.id;
        int limit = isProduce ? MAX_PRODUCE_REQUEST_BYTES : MAX_OTHER_REQUEST_BYTES;
        if (size > limit) {
            throw new MalformedFrameException("Kafka request of " + size + " bytes exceeds the limit of " + limit);
        }
    }

    ApiKeys peekApiKey() {
        short id = buffer().getShort(0);
        if (!ApiKeys.hasId(id)) {
            throw new MalformedFrameException("apiKey=" + id + " is unknown");
        }
        return ApiKeys.forId(id);
    }

    short peekApiVersion() {
        return buffer().getShort(Short.BYTES);
    }

    int peekCorrelationId() {
        return buffer().getInt(2 * Short.BYTES);
    }

    <M extends Message> M readMessage(M message, short version) {
        try {
            message.read(this, version);
            return message;
        } catch (RuntimeException e) {
            throw new MalformedFrameException(
                    "undecodable or oversized " + message.getClass().getSimpleName() + " of version=" + version, e);
        }
    }

    ByteBuf sliceRecords(BaseRecords records) {
        int position = Objects.requireNonNull(recordsPositions.get(records));
        return frame.slice(frame.readerIndex() + position, records.sizeInBytes());
    }

    @Override
    public MemoryRecords readRecords(int length) {
        int position = buffer().position();
        MemoryRecords records = super.readRecords(length);
        recordsPositions.put(records, position);
        return records;
    }

    /** Replacement characters would triple a string's size, beyond what a response can echo. */
    @Override
    public String readString(int length) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readArray(length)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("a string is not valid UTF-8", e);
        }
    }

    /** The parsers use this only as the limit of an array's length. */
    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_ARRAY_LENGTH);
    }

    @Override
    public short readShort() {
        countField();
        return super.readShort();
    }

    @Override
    public int readInt() {
        countField();
        return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
        countField();
        return super.readUnsignedVarint();
    }

    private void countField() {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new IllegalArgumentException("request has more than " + MAX_FIELD_COUNT + " fields");
        }
    }
}
