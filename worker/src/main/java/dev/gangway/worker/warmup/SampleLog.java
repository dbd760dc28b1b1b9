package dev.gangway.worker.warmup;

import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Answers one member's requests as a log node would: it serves a {@link SampleInput} and a {@link SampleOutput}. */
record SampleLog(
        EventLoop loop, Connection connection, ByteBufAllocator allocator, SampleInput input, SampleOutput output)
        implements Connection.Listener {
    private static final long INPUT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);

    @Override
    public void onFrame(ByteBuf frame) {
        LogRequest request = LogRequest.CODEC.decodeMessage(frame);
        long requestId = request.requestId();
        if (request instanceof LogRequest.FetchInput fetch) {
            loop.scheduleTask(INPUT_DELAY_NS, () -> sendInput(fetch));
        } else if (request instanceof LogRequest.ResolveOffsets resolve) {
            long[] offsets = new long[resolve.partitions().length];
            sendResponse(new LogResponse.Offsets(requestId, offsets, offsets, Long.MIN_VALUE), Unpooled.EMPTY_BUFFER);
        } else if (request instanceof LogRequest.Append append) {
            sendResponse(output.appendRanges(append, frame), Unpooled.EMPTY_BUFFER);
        } else if (request instanceof LogRequest.FetchChangelog fetch) {
            ByteBuf payload = allocator.buffer();
            sendResponse(output.readChangelog(fetch, payload), payload);
        }
    }

    @Override
    public void onClose() {}

    private void sendInput(LogRequest.FetchInput fetch) {
        ByteBuf payload = allocator.buffer();
        List<LogResponse.InputPartition> partitions = new ArrayList<>();
        for (LogRequest.InputPosition position : fetch.positions()) {
            partitions.add(input.readPartition(position, payload));
        }
        sendResponse(new LogResponse.Input(fetch.requestId(), partitions), payload);
    }

    private void sendResponse(LogResponse response, ByteBuf payload) {
        connection.sendFrame(
                LogResponse.CODEC.encodeMessage(allocator, response).writeBytes(payload));
        payload.release();
    }
}
