package dev.gangway.log.kafka.wire;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The encoding of Produce versions 0 to 2, which kafka-clients 4 has dropped. librdkafka compresses only for a broker
 * that advertises them. A request is that of version 3 without {@code transactional_id}.
 */
public final class LegacyProduce {
    /** The first version that carries record batches. */
    public static final short END_VERSION = 3;

    private LegacyProduce() {}

    static boolean isLegacy(ApiKeys key, short version) {
        return key == ApiKeys.PRODUCE && version >= 0 && version < END_VERSION;
    }

    static ProduceRequestData readRequest(RequestReader reader) {
        try {
            ProduceRequestData request =
                    new ProduceRequestData().setAcks(reader.readShort()).setTimeoutMs(reader.readInt());
            for (int topicCount = reader.readInt(); topicCount > 0; topicCount--) {
                request.topicData().add(new ProduceRequestData.TopicProduceData(reader, END_VERSION));
            }
            return request;
        } catch (RuntimeException e) {
            throw new MalformedFrameException("undecodable or oversized Produce request of a version below 3", e);
        }
    }

    static ByteBuf encodeResponse(
            ByteBufAllocator allocator, int correlationId, ProduceResponseData body, short version) {
        ByteBuf frame = allocator
                .buffer()
                .writeInt(correlationId)
                .writeInt(body.responses().size());
        for (TopicProduceResponse topic : body.responses()) {
            frame.writeShort(ByteBufUtil.utf8Bytes(topic.name()))
                    .writeCharSequence(topic.name(), StandardCharsets.UTF_8);
            frame.writeInt(topic.partitionResponses().size());
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                frame.writeInt(partition.index())
                        .writeShort(partition.errorCode())
                        .writeLong(partition.baseOffset());
                if (version >= 2) {
                    frame.writeLong(partition.logAppendTimeMs());
                }
            }
        }
        return version >= 1 ? frame.writeInt(body.throttleTimeMs()) : frame;
    }
}
