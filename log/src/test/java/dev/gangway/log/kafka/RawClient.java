package dev.gangway.log.kafka;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Sends requests that no stock client would, in the simulation. */
final class RawClient implements Connection.Listener {
    final Connection connection;

    private final ArrayDeque<RequestHeader> requestHeaders = new ArrayDeque<>();
    private final ArrayDeque<byte[]> responses = new ArrayDeque<>();
    private int nextCorrelationId;
    private boolean closed;

    RawClient(Environment environment, Address address) {
        connection = environment.network().connect(address, this);
    }

    /** Encodes a request whose response {@link #takeResponse} will expect. */
    byte[] encodeRequest(ApiMessage body, int version) {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "test", nextCorrelationId++);
        requestHeaders.add(header);
        return Utils.toArray(RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version));
    }

    void sendRequest(ApiMessage body, int version) {
        sendFrame(encodeRequest(body, version));
    }

    void sendFrame(byte[] frame) {
        connection.sendFrame(Unpooled.wrappedBuffer(frame));
    }

    /** Fails if the correlation id is not that of the oldest unanswered request. */
    <T extends ApiMessage> T takeResponse(Class<T> type) {
        return type.cast(AbstractResponse.parseResponse(ByteBuffer.wrap(responses.remove()), requestHeaders.remove())
                .data());
    }

    ByteBuffer takeFrame() {
        return ByteBuffer.wrap(responses.remove());
    }

    int getResponseCount() {
        return responses.size();
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        responses.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void onClose() {
        closed = true;
    }
}
