package dev.gangway.worker.warmup;

import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Answers one member's requests as a log node would: it serves a {@link SampleInput} and a {@link SampleOutput}. */
final class SampleLog implements Connection.Listener {
    private static final long INPUT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final Connection connection;
    private final ByteBufAllocator allocator;
    private final SampleInput input;
    private final SampleOutput output;
    private final FetchStreams streams = new FetchStreams();

    /** When the last fetch of each shard is answered. */
    private final Map<Integer, Long> answerTimesByShardIdNs = new HashMap<>();

    SampleLog(
            EventLoop loop, Connection connection, ByteBufAllocator allocator, SampleInput input, SampleOutput output) {
        this.loop = loop;
        this.connection = connection;
        this.allocator = allocator;
        this.input = input;
        this.output = output;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        LogRequest request = LogRequest.CODEC.decodeMessage(frame);
        long requestId = request.requestId();
        if (request instanceof LogRequest.FetchInput fetch) {
            long nowNs = loop.getNanoTime();
            long delayNs = Math.max(0, answerTimesByShardIdNs.getOrDefault(fetch.shardId(), nowNs) - nowNs)
                    + INPUT_INTERVAL_NS;
            answerTimesByShardIdNs.put(fetch.shardId(), nowNs + delayNs);
            loop.scheduleTask(delayNs, () -> sendInput(streams.continueStream(fetch)));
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
        streams.recordEnds(
                fetch.streamId(),
                partitions.stream()
                        .map(read ->
                                new LogRequest.InputPosition(read.partition(), read.endOffset(), read.clockMs(), 0))
                        .toList());
        sendResponse(
                new LogResponse.Input(fetch.requestId(), fetch.positions(), partitions, LogPosition.NONE), payload);
    }

    private void sendResponse(LogResponse response, ByteBuf payload) {
        connection.sendFrame(
                LogResponse.CODEC.encodeMessage(allocator, response).writeBytes(payload));
        payload.release();
    }
}
