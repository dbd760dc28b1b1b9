package dev.gangway.worker.task;

import dev.gangway.operators.source.SourceOperator;
import dev.gangway.operators.source.UniqueRowDecoder;
import dev.gangway.operators.source.UnknownSchemasException;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.InputLoss;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.worker.log.LogClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * After an accepted loss of input, passes a job's own unique rows to the member's deduplication, up to the end of the rows
 * at the loss. So a restart, a rebuild and a fill all count each lost event that was emitted, and drop its copies.
 *
 * <p>Barriers of round 0 wait for the rows before them. A key group reads at most two responses ahead of its operator.
 */
final class UniqueRowReplay {
    private static final int FETCH_BYTES = 64 << 10;
    private static final long UNRESOLVED_OFFSET = -1;

    private final TaskContext context;
    private final PlanTasks stages;
    private final LogClient log;
    private final UniqueRowDecoder decoder;
    private final int topicId;
    private final long startMs;
    private final long endMs;

    /** The key groups that have unread rows. */
    private final List<RowFetcher> fetchers = new ArrayList<>();

    private long barrier;
    private boolean closed;

    private UniqueRowReplay(TaskContext context, SourceOperator source, PlanTasks stages, long startMs, long endMs) {
        this.context = context;
        this.stages = stages;
        this.startMs = startMs;
        this.endMs = endMs;
        log = context.getServices().log();
        Deployment deployment = context.getDeployment();
        barrier = deployment.base().watermark();
        decoder = new UniqueRowDecoder(
                deployment.spec(), source, context.getPlan().createSourceEdges(stages::acceptRecord));
        Deployment.Stage stage = deployment.findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        topicId = deployment.bounds().uniqueTopicId();
        for (int keyGroup = 0; keyGroup < stage.keyGroupOwners().length; keyGroup++) {
            if (stage.keyGroupOwners()[keyGroup] == context.getMemberIndex()) {
                fetchers.add(new RowFetcher(keyGroup));
            }
        }
    }

    /** Returns null unless the attempt processes a period in which lost input may have had unique rows. */
    static @Nullable UniqueRowReplay createIfNeeded(TaskContext context, SourceOperator source, PlanTasks stages) {
        Deployment deployment = context.getDeployment();
        if (deployment.bounds().uniqueTopicId() == Deployment.NO_TOPIC) {
            return null;
        }
        long startMs = Math.max(
                Math.max(deployment.base().watermark(), deployment.bounds().readFromMs()),
                deployment.spec().source().decoding().rules().outputBatchTimesUntilMs());
        long endMs = deployment.base().checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.listLosses().stream())
                .mapToLong(InputLoss::minWatermark)
                .reduce(Watermarks.MIN, Math::max);
        return startMs < endMs ? new UniqueRowReplay(context, source, stages, startMs, endMs) : null;
    }

    void addBarrier(long watermark) {
        barrier = watermark;
    }

    /** Sends the due requests, and delivers the newest barrier as far as the rows are read. */
    void advanceReplay() {
        long watermark = barrier;
        for (RowFetcher fetcher : fetchers) {
            watermark = Math.min(watermark, fetcher.readUntilMs);
            if (!fetcher.fetching && fetcher.previousReadUntilMs <= stages.getRoundWatermark(SourceTask.ROUND)) {
                fetcher.sendRequest();
            }
        }
        stages.addBarrier(SourceTask.ROUND, watermark);
    }

    /** Whether the deduplication has processed all rows that some key group has read so far. */
    boolean isAwaitingRows() {
        return fetchers.stream().anyMatch(fetcher -> fetcher.readUntilMs <= stages.getRoundWatermark(SourceTask.ROUND));
    }

    void close() {
        closed = true;
        fetchers.clear();
        log.cancelRequests(this);
    }

    /** Reads one partition of the unique topic, with at most one request in flight. */
    private final class RowFetcher {
        final int keyGroup;
        long nextOffset = UNRESOLVED_OFFSET;

        /** A step boundary below which every row is read. */
        long readUntilMs = barrier;

        /** {@link #readUntilMs} before the last response. */
        long previousReadUntilMs = barrier;

        boolean fetching;

        RowFetcher(int keyGroup) {
            this.keyGroup = keyGroup;
        }

        void sendRequest() {
            if (!log.hasTopic(topicId)) {
                // The job has ended. The topology says so just before the message that ends the attempt.
                return;
            }
            fetching = true;
            int shardId = log.getTopic(topicId).findShardId(keyGroup);
            log.submitRequest(
                    UniqueRowReplay.this,
                    shardId,
                    requestId -> createRequest(requestId, shardId),
                    Unpooled.EMPTY_BUFFER,
                    (response, payload) ->
                            context.getServices().loop().runInline(() -> handleResponse(response, payload)));
        }

        private LogRequest createRequest(long requestId, int shardId) {
            long version = context.getDeployment().topologyVersion();
            return nextOffset == UNRESOLVED_OFFSET
                    ? new LogRequest.ResolveOffsets(
                            requestId, shardId, topicId, version, new int[] {keyGroup}, Math.max(startMs, readUntilMs))
                    : new LogRequest.FetchInput(
                            requestId,
                            shardId,
                            topicId,
                            version,
                            endMs,
                            false,
                            List.of(new LogRequest.InputPosition(keyGroup, nextOffset, Watermarks.MIN, FETCH_BYTES)));
        }

        private void handleResponse(LogResponse response, ByteBuf payload) {
            fetching = false;
            if (response instanceof LogResponse.Offsets offsets) {
                nextOffset = offsets.offsets()[0];
            } else if (response instanceof LogResponse.Input input) {
                readRows(payload, input.partitions().get(0).clockMs());
            } else {
                // Retention has deleted nextOffset. A row that is read twice is a duplicate.
                nextOffset = UNRESOLVED_OFFSET;
            }
            if (!closed) {
                context.schedulePoll();
            }
        }

        /** {@code clockMs} is {@link #endMs} if no batch follows {@code batches}. */
        private void readRows(ByteBuf batches, long clockMs) {
            previousReadUntilMs = readUntilMs;
            try {
                for (int index = batches.readerIndex();
                        index < batches.writerIndex() && !closed;
                        index += RecordBatches.getSize(batches, index)) {
                    decoder.decodeBatch(keyGroup, batches, index, Math.max(startMs, readUntilMs), endMs);
                    nextOffset =
                            batches.getLong(index) + batches.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1;
                    readUntilMs = Math.max(
                            readUntilMs,
                            Watermarks.roundDownToStep(batches.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET)));
                }
                if (Math.max(readUntilMs, clockMs) >= endMs) {
                    fetchers.remove(this);
                }
            } catch (UnknownSchemasException e) {
                awaitSchemas(e);
            } catch (StateLimitException e) {
                context.failPermanently(e.getReason());
            }
        }

        private void awaitSchemas(UnknownSchemasException cause) {
            fetching = true;
            context.requestSchemas(cause.getSchemaIds(), cause.getAppendTimeMs());
            context.getServices().loop().scheduleTask(SourceTask.SCHEMA_RETRY_NS, () -> {
                if (!closed) {
                    sendRequest();
                }
            });
        }
    }
}
