package dev.gangway.log.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.BaseRecords;

/** Serializes a response into one frame, in which large {@link BufferRecords} are components instead of copies. */
final class ResponseWriter extends ByteBufferAccessor {
    private final ByteBuf fields;
    private final List<ByteBuf> components = new ArrayList<>();
    private int slicedBytes;

    private ResponseWriter(ByteBuf fields) {
        super(fields.nioBuffer().slice());
        this.fields = fields;
    }

    static ByteBuf encodeResponse(
            ByteBufAllocator allocator, int correlationId, ApiMessage body, short version, int referencedBytes) {
        if (body instanceof ProduceResponseData produced && version < LegacyProduce.END_VERSION) {
            return LegacyProduce.encodeResponse(allocator, correlationId, produced, version);
        }
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
        short headerVersion = ApiKeys.forId(body.apiKey()).responseHeaderVersion(version);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int fieldBytes = header.size(cache, headerVersion) + body.size(cache, version) - referencedBytes;
        ResponseWriter writer = new ResponseWriter(allocator.buffer(fieldBytes).writerIndex(fieldBytes));
        try {
            header.write(writer, cache, headerVersion);
            body.write(writer, cache, version);
        } catch (RuntimeException e) {
            writer.buildFrame(allocator).release();
            throw e;
        }
        return writer.buildFrame(allocator);
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (!(records instanceof BufferRecords buffered)) {
            super.writeRecords(records);
        } else if (buffered.getReferencedBytes() > 0) {
            sliceFields();
            components.add(buffered.batches());
        } else {
            for (ByteBuffer part : buffered.batches().nioBuffers()) {
                writeByteBuffer(part);
            }
            buffered.batches().release();
        }
    }

    private ByteBuf buildFrame(ByteBufAllocator allocator) {
        if (components.isEmpty()) {
            return fields;
        }
        sliceFields();
        fields.release();
        return allocator.compositeBuffer(Integer.MAX_VALUE).addComponents(true, components);
    }

    private void sliceFields() {
        int position = buffer().position();
        components.add(fields.retainedSlice(slicedBytes, position - slicedBytes));
        slicedBytes = position;
    }
}
