package dev.gangway.log.service;

import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.Buffers;
import dev.gangway.protocol.control.TrafficMeter;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/** Sends the one response to a worker's request. */
record Responder(
        ByteBufAllocator allocator,
        Connection connection,
        long requestId,
        TrafficMeter traffic,
        FetchStreams streams,
        WorkerReads reads) {
    void sendResponse(LogResponse response) {
        connection.sendFrame(LogResponse.CODEC.encodeMessage(allocator, response));
    }

    /** Takes ownership of {@code payloads}, which follow the response in order. */
    void sendResponse(LogResponse response, List<ByteBuf> payloads) {
        List<ByteBuf> parts = new ArrayList<>(payloads.size() + 1);
        parts.add(LogResponse.CODEC.encodeMessage(allocator, response));
        for (ByteBuf payload : payloads) {
            if (payload.isReadable()) {
                traffic.addReadBytes(payload.readableBytes());
                parts.add(payload);
            } else {
                payload.release();
            }
        }
        connection.sendFrame(Buffers.concatenateBuffers(allocator, parts));
    }

    void sendFailure(LogResponse.Code code, String detail) {
        sendResponse(new LogResponse.Failure(requestId, code, detail));
    }

    void sendRetry(String detail) {
        sendFailure(LogResponse.Code.RETRY, detail);
    }

    void sendNotLeader(int shardId) {
        sendRetry("this node is not the serving leader of shardId=" + shardId);
    }

    /** A deposed leader may lack a fence too, so the loss is final only once the leader is confirmed. */
    void sendDataLost(Leader leader, int shardId) {
        leader.confirmLeadership(confirmed -> sendFailure(
                confirmed ? LogResponse.Code.OUT_OF_RANGE : LogResponse.Code.RETRY,
                "every replica of shardId=" + shardId + " has lost committed epochs"));
    }

    void sendReadFailure(int shardId) {
        sendRetry("a segment of shardId=" + shardId + " cannot be read now");
    }
}
