package dev.gangway.worker.lookup;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.worker.lookup.LookupFrames.Query;
import dev.gangway.worker.lookup.LookupFrames.Reply;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.VersionedKeyGroup;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers forwarded lookups from the state of one data loop. It has no timer and does no work unless queries arrive.
 *
 * <p>Queries get a bounded share of the loop's time. Beyond it their frames wait, which stops the routers: each has only a
 * few frames in flight. Their next frames are larger and so cheaper for each key, and what exceeds their queues is refused.
 *
 * <p>Thread ownership: the data loop.
 */
public final class LookupResponder {
    /** A router repeats a query before it expires. */
    static final long WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_WAITING_COUNT = 1 << 15;

    /** The measured cost of the system calls that a timer around the work misses. */
    private static final long FRAME_COST_NS = 10_000;

    /** The measured cost of the cheapest query, with its decoding. */
    private static final long MIN_QUERY_COST_NS = 500;

    /** A longer time for one query includes a pause of the thread, which must not stop lookups for three times as long. */
    private static final long MAX_QUERY_COST_NS = 50_000;

    /** Queries may cost this fraction of the elapsed time. */
    private static final int TIME_SHARE_DIVISOR = 4;

    private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The state of a data loop's jobs. */
    public interface StateSource {
        @Nullable
        VersionedKeyGroup findKeyGroup(long jobId, KeyGroupId id);
    }

    private record Batch(Connection connection, List<Query> queries) {}

    private record WaitingQuery(Connection connection, Query query, long arrivalNs) {}

    private record StateId(long jobId, KeyGroupId keyGroup) {}

    private final Environment environment;
    private final StateSource states;
    private final Runnable arrivalListener;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    /** Each queue is ordered by the minimum window end. */
    private final Map<StateId, PriorityQueue<WaitingQuery>> waitingQueries = new LinkedHashMap<>();

    private final Key key = new Key();
    private final ByteWriter scratch = new ByteWriter(64);
    private final Map<Integer, RowResults> resultsByCount = new HashMap<>();
    private int waitingCount;
    private boolean expiryScheduled;
    private long creditNs;
    private long creditTimeNs;

    /** {@code arrivalListener} runs for each frame of queries. */
    public LookupResponder(Environment environment, StateSource states, Runnable arrivalListener) {
        this.arrivalListener = arrivalListener;
        this.environment = environment;
        this.states = states;
        creditTimeNs = environment.loop().getNanoTime();
    }

    public Connection.Listener acceptConnection(Connection connection) {
        return new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                arrivalListener.run();
                batches.add(new Batch(connection, LookupFrames.readEntries(frame, Query::readQuery)));
                if (batches.size() == 1) {
                    answerBatches();
                }
            }

            @Override
            public void onClose() {}
        };
    }

    /** Call it after any work that may have advanced a window end. */
    public void answerWaitingQueries() {
        if (waitingCount == 0) {
            return;
        }
        long startNs = environment.loop().getNanoTime();
        int previousCount = waitingCount;
        Map<Connection, ByteBuf> frames = new LinkedHashMap<>();
        waitingQueries.forEach((id, queue) -> {
            VersionedKeyGroup state = queue.isEmpty() ? null : states.findKeyGroup(id.jobId, id.keyGroup);
            long windowEnd = findWindowEnd(state);
            while (state != null
                    && !queue.isEmpty()
                    && hasReached(windowEnd, queue.element().query.minWindowEnd())) {
                WaitingQuery waiting = queue.remove();
                waitingCount--;
                readReply(waiting.query, state, windowEnd)
                        .writeReply(frames.computeIfAbsent(waiting.connection, unused -> createFrame(false)));
            }
        });
        chargeQueries(previousCount - waitingCount, startNs);
        frames.forEach(Connection::sendFrameNow);
    }

    private void chargeQueries(int queryCount, long startNs) {
        long elapsedNs = environment.loop().getNanoTime() - startNs;
        creditNs -= Math.max(MIN_QUERY_COST_NS * queryCount, Math.min(elapsedNs, MAX_QUERY_COST_NS * queryCount));
    }

    static boolean hasReached(long windowEnd, long minWindowEnd) {
        return windowEnd > VersionedKeyGroup.AWAITS_COMMIT && windowEnd >= minWindowEnd;
    }

    private void answerBatches() {
        long nowNs = environment.loop().getNanoTime();
        creditNs = Math.min(MAX_BURST_NS, creditNs + (nowNs - creditTimeNs) / TIME_SHARE_DIVISOR);
        creditTimeNs = nowNs;
        while (creditNs >= 0 && !batches.isEmpty()) {
            Batch batch = batches.remove();
            long startNs = environment.loop().getNanoTime();
            ByteBuf frame = createFrame(true);
            for (Query query : batch.queries) {
                answerQuery(batch.connection, query, nowNs).writeReply(frame);
            }
            creditNs -= FRAME_COST_NS;
            chargeQueries(batch.queries.size(), startNs);
            // A write at the end of the task could wait for a quantum that the same poll has scheduled.
            batch.connection.sendFrameNow(frame);
        }
        if (!batches.isEmpty()) {
            environment.loop().scheduleTask(-creditNs * TIME_SHARE_DIVISOR, this::answerBatches);
        }
    }

    private Reply answerQuery(Connection connection, Query query, long nowNs) {
        KeyGroupId id = new KeyGroupId(query.stageId(), query.keyGroup());
        VersionedKeyGroup state = states.findKeyGroup(query.jobId(), id);
        long windowEnd = findWindowEnd(state);
        if (state != null && hasReached(windowEnd, query.minWindowEnd())) {
            return readReply(query, state, windowEnd);
        }
        if (waitingCount < MAX_WAITING_COUNT) {
            waitingCount++;
            waitingQueries
                    .computeIfAbsent(
                            new StateId(query.jobId(), id),
                            unused -> new PriorityQueue<>(
                                    Comparator.comparingLong(waiting -> waiting.query.minWindowEnd())))
                    .add(new WaitingQuery(connection, query, nowNs));
            scheduleExpiry();
        }
        return new Reply(query.id(), windowEnd, LookupFrames.NO_RECORD);
    }

    private static long findWindowEnd(@Nullable VersionedKeyGroup state) {
        return state == null ? DeferredState.NO_WINDOW_END : state.findLookupWindowEnd();
    }

    private Reply readReply(Query query, VersionedKeyGroup state, long windowEnd) {
        RowResults results = resultsByCount.computeIfAbsent(query.resultCount(), RowResults::new);
        results.clearResults();
        boolean hasRecord = ((DeferredState) state.getState()).readResults(key.setEncoded(query.key(), 0), results);
        return new Reply(
                query.id(),
                windowEnd,
                hasRecord ? LookupFrames.encodeResults(results, scratch) : LookupFrames.NO_RECORD);
    }

    private ByteBuf createFrame(boolean acknowledges) {
        return environment.network().getAllocator().buffer().writeBoolean(acknowledges);
    }

    private void scheduleExpiry() {
        if (!expiryScheduled && waitingCount > 0) {
            expiryScheduled = true;
            environment.loop().scheduleTask(WAIT_NS, this::expireQueries);
        }
    }

    private void expireQueries() {
        expiryScheduled = false;
        long nowNs = environment.loop().getNanoTime();
        waitingQueries.values().forEach(queue -> queue.removeIf(waiting -> nowNs - waiting.arrivalNs >= WAIT_NS));
        waitingQueries.values().removeIf(PriorityQueue::isEmpty);
        waitingCount =
                waitingQueries.values().stream().mapToInt(PriorityQueue::size).sum();
        scheduleExpiry();
    }
}
