package dev.gangway.worker.log;

import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one source's reads of one shard, one at a time. Every row waits for every source, so no read may wait for a round trip
 * or for a single connection. See journal/decisions/input-commit.md.
 *
 * <ul>
 *   <li>The fetches of the next ticks are sent in advance, as a {@linkplain FetchStreams stream}. A read gets the first response
 *       that starts at or before its positions, which may be that of an earlier tick. Above the data loop's limit,
 *       responses that no read awaits are dropped.
 *   <li>In a backlog, the next fetch of the stream leaves before a response is decoded.
 *   <li>An overdue read is sent again through a follower, which relays it to the leader. So are the next ones, until the direct
 *       connection answers.
 * </ul>
 */
@SuppressWarnings("ReferenceEquality") // Two reads may have equal arguments.
public final class FetchPipeline {
    /** Limits the responses that are in flight or wait for a read, apart from that of the current read. */
    private static final int MAX_PREFETCH_COUNT = 6;

    private final LogClient log;
    private final EventLoop loop;
    private final Object owner;
    private final AdaptiveTimeout timeout = new AdaptiveTimeout();

    /** The {@code minClockMs} of the stream's unanswered fetches. */
    private final List<Long> sentTicksMs = new ArrayList<>();

    private final ArrayDeque<Answer> answers = new ArrayDeque<>();
    private long streamId;
    private long lastTickMs = Long.MIN_VALUE;
    private @Nullable Read currentRead;
    private EventLoop.@Nullable Timer overdueTimer;
    private long readStartNs;
    private boolean directOverdue;
    private boolean relayBusy;

    /** {@code tickMs} is the {@code minClockMs} that the response has waited for. The payload is valid only during the call. */
    public interface Callback {
        void onResponse(LogResponse response, ByteBuf payload, long tickMs);
    }

    /**
     * The input that a source needs next.
     *
     * @param fetch its request id and stream id are ignored
     * @param isSequential whether its positions continue the last sequential read, and the next read will probably continue them
     * @param prefetches whether the next read will probably wait for the same time, and find more input. Requires {@code isSequential}
     * @param laterTicksMs the probable {@code minClockMs} of the next reads, ascending. A read without any is never overdue
     */
    public record Read(
            FetchInput fetch, boolean isSequential, boolean prefetches, List<Long> laterTicksMs, Callback callback) {}

    private record Answer(LogResponse.Input response, ByteBuf payload, long tickMs) {}

    public FetchPipeline(LogClient log, EventLoop loop, Object owner) {
        this.log = log;
        this.loop = loop;
        this.owner = owner;
        streamId = log.createStreamId();
    }

    /** Requires that the previous read has been answered or cancelled. Never answers inside the call. */
    public void submitRead(Read read) {
        if (!read.isSequential) {
            restartStream();
        }
        currentRead = read;
        if (!answers.isEmpty()) {
            loop.executeTask(this::continueRead);
        } else if (!directOverdue && !read.laterTicksMs.isEmpty() && log.hasRelay(read.fetch.shardId())) {
            readStartNs = loop.getNanoTime();
            overdueTimer = loop.scheduleTask(timeout.getTimeoutNs(), () -> {
                directOverdue = true;
                sendFetches(read);
            });
        }
        sendFetches(read);
    }

    /** Accompanies {@link LogClient#cancelRequests} for the owner. */
    public void cancelReads() {
        finishRead();
        restartStream();
        directOverdue = false;
        relayBusy = false;
    }

    private void restartStream() {
        streamId = log.createStreamId();
        lastTickMs = Long.MIN_VALUE;
        sentTicksMs.clear();
        while (!answers.isEmpty()) {
            removeAnswer().payload.release();
        }
    }

    private Answer removeAnswer() {
        Answer answer = answers.remove();
        log.addPrefetchedBytes(-answer.payload.readableBytes());
        return answer;
    }

    private void sendFetches(Read read) {
        if (directOverdue && log.hasRelay(read.fetch.shardId())) {
            if (!relayBusy) {
                sendRelayedFetch(read);
            }
            return;
        }
        if (answers.isEmpty() && !sentTicksMs.contains(read.fetch.minClockMs())) {
            sendDirectFetch(read, read.fetch.minClockMs());
        }
        for (long tickMs : read.laterTicksMs) {
            if (read.isSequential && tickMs > lastTickMs && sentTicksMs.size() + answers.size() < MAX_PREFETCH_COUNT) {
                sendDirectFetch(read, tickMs);
            }
        }
    }

    private void sendDirectFetch(Read read, long tickMs) {
        long sentStreamId = streamId;
        sentTicksMs.add(tickMs);
        lastTickMs = Math.max(lastTickMs, tickMs);
        long requestStreamId = read.isSequential ? streamId : FetchStreams.NO_STREAM;
        sendFetch(read.fetch, false, requestStreamId, tickMs, (response, payload) -> {
            directOverdue = false;
            if (sentStreamId == streamId) {
                sentTicksMs.remove(Long.valueOf(tickMs));
                handleDirectResponse(read, response, payload, tickMs);
            }
            continueRead();
        });
    }

    private void handleDirectResponse(Read read, LogResponse response, ByteBuf payload, long tickMs) {
        if (response instanceof LogResponse.Input input) {
            boolean isAwaited = currentRead != null && answers.isEmpty();
            answers.add(new Answer(input, payload.retainedSlice(), tickMs));
            if (!log.addPrefetchedBytes(payload.readableBytes()) && !isAwaited) {
                restartStream();
            }
            return;
        }
        // A failure applies to the positions of its own read, which retention may have passed since.
        restartStream();
        if (read == currentRead) {
            answerRead(read, response, payload, tickMs);
        }
    }

    private void sendRelayedFetch(Read read) {
        relayBusy = true;
        sendFetch(read.fetch, true, FetchStreams.NO_STREAM, read.fetch.minClockMs(), (response, payload) -> {
            relayBusy = false;
            if (read == currentRead) {
                answerRead(read, response, payload, read.fetch.minClockMs());
            } else {
                continueRead();
            }
        });
    }

    private void sendFetch(
            FetchInput fetch, boolean relayed, long requestStreamId, long tickMs, LogClient.Callback callback) {
        log.submitRequest(
                owner,
                fetch.shardId(),
                relayed,
                requestId -> fetch.createCopy(requestId, requestStreamId, tickMs, fetch.positions()),
                Unpooled.EMPTY_BUFFER,
                callback);
    }

    private void continueRead() {
        Read read = currentRead;
        if (read == null) {
            return;
        }
        if (!answers.isEmpty() && !leavesNoGap(answers.element().response.starts(), read.fetch.positions())) {
            restartStream();
        }
        if (answers.isEmpty()) {
            sendFetches(read);
        } else {
            Answer answer = removeAnswer();
            answerRead(read, answer.response, answer.payload, answer.tickMs);
            answer.payload.release();
        }
    }

    private static boolean leavesNoGap(List<InputPosition> starts, List<InputPosition> positions) {
        boolean isComplete = starts.size() == positions.size();
        for (int index = 0; isComplete && index < starts.size(); index++) {
            isComplete = starts.get(index).isAtOrBefore(positions.get(index));
        }
        return isComplete;
    }

    private void answerRead(Read read, LogResponse response, ByteBuf payload, long tickMs) {
        if (overdueTimer != null) {
            timeout.recordDuration(loop.getNanoTime() - readStartNs);
        }
        finishRead();
        if (!read.isSequential) {
            restartStream();
        } else if (read.prefetches
                && response instanceof LogResponse.Input
                && !directOverdue
                && answers.isEmpty()
                && sentTicksMs.isEmpty()) {
            sendDirectFetch(read, read.fetch.minClockMs());
        }
        read.callback.onResponse(response, payload, tickMs);
    }

    private void finishRead() {
        if (overdueTimer != null) {
            overdueTimer.cancel();
            overdueTimer = null;
        }
        currentRead = null;
    }
}
