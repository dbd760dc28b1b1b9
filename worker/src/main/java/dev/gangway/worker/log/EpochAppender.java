package dev.gangway.worker.log;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Appends one member's rows and changelog batches, and tells when an epoch is durable. The batches of one epoch and
 * shard share a request. Several epochs may be open, but each partition is written in epoch order.
 */
public final class EpochAppender {
    private static final int MAX_REQUEST_BYTES = 1 << 20;

    /** Half of a frame. Only a changelog batch can be larger, since it cannot be split within one millisecond. */
    static final int MAX_BATCH_BYTES = Network.MAX_FRAME_BYTES / 2;

    private final LogClient log;
    private final long attempt;
    private final int memberIndex;
    private final long maxUnacknowledgedBytes;
    private final Runnable progressListener;
    private final Consumer<String> dataLossListener;
    private final Map<Integer, ShardWriter> writersByShardId = new TreeMap<>();
    private final Map<Long, Integer> unacknowledgedCountsByEpoch = new HashMap<>();
    private long unacknowledgedBytes;

    /** {@code progressListener} runs after each acknowledgement; {@code dataLossListener} receives a reason. */
    public EpochAppender(
            LogClient log,
            long attempt,
            int memberIndex,
            long maxUnacknowledgedBytes,
            Runnable progressListener,
            Consumer<String> dataLossListener) {
        this.dataLossListener = dataLossListener;
        this.maxUnacknowledgedBytes = maxUnacknowledgedBytes;
        this.log = log;
        this.attempt = attempt;
        this.memberIndex = memberIndex;
        this.progressListener = progressListener;
    }

    /** Returns a sink that writes to {@code topicId} in the epoch that {@code currentEpoch} names at each write. */
    public BatchSink createSink(int topicId, LongSupplier currentEpoch) {
        if (topicId == Deployment.NO_TOPIC) {
            return (partition, batch, offset, length) -> {};
        }
        TopicInfo topic = log.getTopic(topicId);
        return (partition, batch, offset, length) -> writersByShardId
                .computeIfAbsent(topic.findShardId(partition), ShardWriter::new)
                .addBatch(currentEpoch.getAsLong(), topicId, partition, batch, offset, length);
    }

    /** Sends what remains of {@code epoch}, to which nothing more is written. */
    public void flushEpoch(long epoch) {
        writersByShardId.values().forEach(writer -> writer.sendRequestsThrough(epoch));
    }

    /** Valid after {@link #flushEpoch}. */
    public boolean isDurable(long epoch) {
        return !unacknowledgedCountsByEpoch.containsKey(epoch);
    }

    /** False while operators must produce no more batches. */
    public boolean isWritable() {
        return unacknowledgedBytes < maxUnacknowledgedBytes;
    }

    public void close() {
        log.cancelRequests(this);
        for (ShardWriter writer : writersByShardId.values()) {
            writer.requestsByEpoch.values().forEach(request -> request.payload().release());
        }
        writersByShardId.clear();
    }

    private record OpenRequest(ByteBuf payload, IntStream.Builder topicIds, IntStream.Builder partitions) {}

    private final class ShardWriter {
        final int shardId;
        final NavigableMap<Long, OpenRequest> requestsByEpoch = new TreeMap<>();
        long nextSequence;
        int previousPayloadBytes;

        ShardWriter(int shardId) {
            this.shardId = shardId;
        }

        void addBatch(long epoch, int topicId, int partition, byte[] batch, int offset, int length) {
            if (length > MAX_BATCH_BYTES) {
                throw new StateLimitException("the events of keyGroup=" + partition + " with one event time need a"
                        + " changelog batch of " + length + " bytes; the limit is " + MAX_BATCH_BYTES
                        + ". Submit the job with a higher max_parallelism, or use finer event times");
            }
            OpenRequest request = requestsByEpoch.get(epoch);
            if (request == null) {
                ByteBuf payload =
                        log.getAllocator().buffer(Math.max(length, previousPayloadBytes + previousPayloadBytes / 4));
                request = new OpenRequest(payload, IntStream.builder(), IntStream.builder());
                requestsByEpoch.put(epoch, request);
            }
            request.payload().writeBytes(batch, offset, length);
            request.topicIds().add(topicId);
            request.partitions().add(partition);
            if (request.payload().readableBytes() >= MAX_REQUEST_BYTES) {
                sendRequestsThrough(epoch);
            }
        }

        /** Older epochs go first, as they may hold earlier batches of the same partitions. */
        void sendRequestsThrough(long epoch) {
            while (!requestsByEpoch.isEmpty() && requestsByEpoch.firstKey() <= epoch) {
                Map.Entry<Long, OpenRequest> oldest = requestsByEpoch.pollFirstEntry();
                sendRequest(oldest.getKey(), oldest.getValue());
            }
        }

        private void sendRequest(long epoch, OpenRequest request) {
            int byteCount = request.payload().readableBytes();
            int[] topicIds = request.topicIds().build().toArray();
            int[] partitions = request.partitions().build().toArray();
            long sequence = nextSequence++;
            previousPayloadBytes = byteCount;
            unacknowledgedBytes += byteCount;
            unacknowledgedCountsByEpoch.merge(epoch, 1, Integer::sum);
            log.submitRequest(
                    EpochAppender.this,
                    shardId,
                    requestId -> new LogRequest.Append(
                            requestId, shardId, attempt, epoch, memberIndex, sequence, topicIds, partitions),
                    request.payload(),
                    (response, payload) -> {
                        // A fenced epoch never becomes durable; the coordinator ends the attempt.
                        if (response instanceof LogResponse.Appended) {
                            unacknowledgedBytes -= byteCount;
                            unacknowledgedCountsByEpoch.computeIfPresent(
                                    epoch, (key, count) -> count == 1 ? null : count - 1);
                            progressListener.run();
                        } else if (response instanceof LogResponse.Failure failure
                                && failure.code() == LogResponse.Code.OUT_OF_RANGE) {
                            dataLossListener.accept(
                                    "shardId=" + shardId + " has lost committed data: " + failure.detail());
                        }
                    });
        }
    }
}
