package dev.gangway.worker.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.worker.log.LogClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ColdStore} in two extra partitions of a key group's changelog topic. A chunk or manifest is the only record of its
 * batch.
 *
 * <p>The position of the chunk partition counts its batches, and each has the position after it as its timestamp. An append
 * names the position that it expects, so an accepted chunk is at that address, whoever else writes.
 */
final class LogColdStore implements ColdStore {
    private static final int MANIFEST_FETCH_BYTES = 256 << 10;

    private final ChangelogFetcher fetcher;
    private final KeyGroupId id;
    private final TopicInfo topic;
    private final int shardId;
    private final JobBudget budget;
    private final Listener listener;
    private final boolean isWritable;
    private long nextAddress = Watermarks.MIN;
    private boolean closed;

    interface Listener {
        void onProgress();

        void onDeletion();
    }

    LogColdStore(ChangelogFetcher fetcher, KeyGroupId id, boolean isWritable, JobBudget budget, Listener listener) {
        this.budget = budget;
        this.fetcher = fetcher;
        this.id = id;
        this.isWritable = isWritable;
        this.listener = listener;
        topic = fetcher.log.getTopic(fetcher.deployment.findStage(id.stageId()).changelogTopicId());
        shardId = topic.findShardId(id.keyGroup());
    }

    boolean isOpen() {
        return !closed && !fetcher.closed;
    }

    void close() {
        closed = true;
    }

    private void runIfOpen(Runnable task) {
        if (isOpen()) {
            task.run();
        }
    }

    @Override
    public boolean isWritable() {
        return isWritable;
    }

    @Override
    public void appendChunks(List<byte[]> chunks, Consumer<long[]> callback) {
        long start = nextAddress;
        long end = start + chunks.size();
        List<byte[]> batches = new ArrayList<>();
        for (byte[] chunk : chunks) {
            addBatch(batches, start + batches.size() + 1, chunk);
        }
        appendRange(TopicInfo.CHUNK_LANE, start, start, end, batches, (accepted, position) -> {
            nextAddress = position;
            if (accepted) {
                callback.accept(LongStream.range(start, end).toArray());
            } else {
                appendChunks(chunks, callback);
            }
        });
    }

    @Override
    public void appendManifest(long fromTime, long toTime, byte[] value, Runnable callback) {
        List<byte[]> batches = new ArrayList<>();
        addBatch(batches, toTime, value);
        appendRange(
                TopicInfo.MANIFEST_LANE,
                Watermarks.MIN,
                fromTime,
                toTime,
                batches,
                (accepted, position) -> callback.run());
    }

    private static void addBatch(List<byte[]> batches, long timestamp, byte[] value) {
        RecordBatchWriter writer = new RecordBatchWriter(Long.MIN_VALUE);
        writer.start(BatchSink.collectInto(batches), 0, timestamp);
        writer.appendRow(null, value, 0, value.length);
        writer.finishBatch();
    }

    private interface AppendCallback {
        void onAnswer(boolean accepted, long position);
    }

    /** A fenced append has no callback: the coordinator ends the attempt. */
    private void appendRange(
            int lane, long previousEnd, long start, long end, List<byte[]> batches, AppendCallback callback) {
        ByteBuf payload = Unpooled.wrappedBuffer(batches.toArray(byte[][]::new));
        LogRequest.Range range = new LogRequest.Range(
                topic.id(),
                topic.findLanePartition(id.keyGroup(), lane),
                OutputPosition.atTime(previousEnd),
                OutputPosition.atTime(start),
                OutputPosition.atTime(end),
                payload.readableBytes());
        long fence = fetcher.deployment.fence();
        submitRequest(
                requestId -> new LogRequest.Append(requestId, shardId, fence, List.of(range)),
                payload,
                (response, unusedPayload) -> {
                    if (response instanceof LogResponse.Appended appended) {
                        List<LogResponse.Refusal> refusals = appended.refusals();
                        callback.onAnswer(
                                refusals.isEmpty(),
                                refusals.isEmpty()
                                        ? end
                                        : refusals.get(0).position().time());
                    }
                });
    }

    private void submitRequest(LongFunction<LogRequest> factory, ByteBuf payload, LogClient.Callback callback) {
        if (!isOpen()) {
            payload.release();
            return;
        }
        fetcher.log.submitRequest(
                fetcher,
                shardId,
                factory,
                payload,
                (response, data) -> fetcher.loop.runInline(() -> runIfOpen(() -> callback.onResponse(response, data))));
    }

    @Override
    public void readChunk(long address, Consumer<byte @Nullable []> callback) {
        readRecords(TopicInfo.CHUNK_LANE, address, 1, new ArrayList<>(), records -> {
            if (records != null && (records.isEmpty() || records.get(0).time() != address + 1)) {
                throw new IllegalStateException("the log has no chunk at address=" + address + " of " + id);
            }
            callback.accept(records == null ? null : records.get(0).value());
        });
    }

    @Override
    public void readManifests(long afterTime, Consumer<@Nullable List<Manifest>> callback) {
        readRecords(TopicInfo.MANIFEST_LANE, afterTime, MANIFEST_FETCH_BYTES, new ArrayList<>(), callback);
    }

    /** Reads one chunk, or all manifests. */
    private void readRecords(
            int lane,
            long afterTimestamp,
            int maxBytes,
            List<Manifest> records,
            Consumer<@Nullable List<Manifest>> callback) {
        submitRequest(
                requestId -> new LogRequest.FetchChangelog(
                        requestId,
                        shardId,
                        topic.id(),
                        topic.findLanePartition(id.keyGroup(), lane),
                        fetcher.log.getTopologyVersion(),
                        afterTimestamp,
                        0,
                        maxBytes),
                Unpooled.EMPTY_BUFFER,
                (response, payload) -> {
                    if (!(response instanceof LogResponse.Changelog changelog)) {
                        callback.accept(null);
                        return;
                    }
                    while (payload.isReadable()) {
                        records.add(readRecord(payload));
                    }
                    if (changelog.complete() || lane == TopicInfo.CHUNK_LANE) {
                        callback.accept(records);
                    } else {
                        readRecords(lane, records.get(records.size() - 1).time(), maxBytes, records, callback);
                    }
                });
    }

    private static Manifest readRecord(ByteBuf payload) {
        byte[] batch = new byte[RecordBatches.getSize(payload, payload.readerIndex())];
        payload.readBytes(batch);
        RecordCursor record = new RecordCursor().wrapBatch(batch, 0, batch.length);
        record.readNextRecord();
        int offset = record.getValueOffset();
        return new Manifest(
                ChangelogBatches.getTimestamp(batch),
                Arrays.copyOfRange(batch, offset, offset + record.getValueLength()));
    }

    @Override
    public void readChangelog(long fromTime, long toTime, int maxBytes, Consumer<@Nullable Changelog> callback) {
        runIfOpen(() -> fetcher.requestBatches(
                id,
                fromTime,
                toTime,
                maxBytes,
                response -> executeSlice(() -> {
                    List<byte[]> batches = response.batches().stream()
                            .flatMap(batch -> ChangelogBatches.sliceBatch(batch, fromTime, toTime).stream())
                            .toList();
                    callback.accept(
                            switch (response.result()) {
                                case PARTIAL -> new Changelog(batches, response.getLastTimestamp());
                                case COMPLETE -> new Changelog(batches, toTime);
                                case DELETED -> null;
                            });
                })));
    }

    @Override
    public void acquireRunPermit(long byteCount, Consumer<Runnable> callback) {
        budget.getRunPermits().acquirePermit(byteCount, release -> runIfOpen(() -> callback.accept(release)));
    }

    @Override
    public void acquireSnapshotPermit(long preferredBytes, ObjLongConsumer<Runnable> callback) {
        long byteCount = Math.min(preferredBytes, budget.computeMaxSnapshotBytes());
        budget.getSnapshotPermits()
                .acquirePermit(byteCount, release -> runIfOpen(() -> callback.accept(release, byteCount)));
    }

    @Override
    public long getRunCapacityBytes() {
        return budget.getRunPermits().getCapacityBytes();
    }

    @Override
    public void executeSlice(Runnable slice) {
        fetcher.coldSlices.addSlice(() -> runIfOpen(slice));
    }

    @Override
    public void reportProgress() {
        listener.onProgress();
    }

    @Override
    public void reportDeletion() {
        listener.onDeletion();
    }
}
