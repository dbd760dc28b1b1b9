package dev.gangway.log.kafka.wire;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.record.BaseRecords;
import org.apache.kafka.common.record.RecordsSend;

/** Record batches for a response. Encoding the response takes ownership of {@code batches}. */
public record BufferRecords(ByteBuf batches) implements BaseRecords {
    /** Below this size a copy is cheaper than another component in the gathering write. */
    private static final int MIN_REFERENCED_BYTES = 8 << 10;

    /** The bytes that the response refers to instead of copying them: all or none. */
    public int getReferencedBytes() {
        return sizeInBytes() < MIN_REFERENCED_BYTES ? 0 : sizeInBytes();
    }

    @Override
    public int sizeInBytes() {
        return batches.readableBytes();
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("only ResponseWriter sends BufferRecords");
    }
}
