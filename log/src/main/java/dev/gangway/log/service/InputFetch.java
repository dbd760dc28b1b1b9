package dev.gangway.log.service;

import dev.gangway.log.input.InputWriter;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A worker's read of an input shard. It waits while this node is being elected, and until the committed read clock has reached the requested time, or a record has arrived. */
final class InputFetch implements WaitingRequests.Request {
    private final EventLoop loop;
    private final Shard shard;
    private final LogRequest.FetchInput request;
    private final Responder responder;
    private EventLoop.@Nullable Timer clockTimer;

    InputFetch(EventLoop loop, Shard shard, LogRequest.FetchInput request, Responder responder) {
        this.loop = loop;
        this.shard = shard;
        this.request = request;
        this.responder = responder;
    }

    @Override
    public boolean tryComplete() {
        Leader leader = shard.getServingLeader();
        if (leader == null) {
            if (shard.isBecomingLeader()) {
                cancelTimer();
                return false;
            }
            rejectRequest();
        } else if (findReadClockMs(leader) >= request.minClockMs()
                || (request.untilFirstRecord() && hasUnreadRecord(leader.getStore()))) {
            cancelTimer();
            InputRequests.fetchInput(leader, request, findReadClockMs(leader), responder);
        } else {
            if (clockTimer == null) {
                clockTimer = loop.scheduleTask(0, this::advanceClock);
            }
            return false;
        }
        return true;
    }

    private long findReadClockMs(Leader leader) {
        InputWriter writer = shard.getInputWriter();
        return writer == null ? leader.getStore().getIndex().getClockMs() : writer.getReadClockMs();
    }

    private boolean hasUnreadRecord(ShardStore store) {
        return request.positions().stream().anyMatch(position -> {
            int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), position.partition());
            return store.getIndex().getEndOffset(ordinal) > position.offset();
        });
    }

    private void advanceClock() {
        InputWriter writer = shard.getInputWriter();
        long remainingMs = writer == null ? 0 : writer.advanceClockTo(request.minClockMs());
        if (remainingMs > 0) {
            clockTimer = loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(remainingMs), this::advanceClock);
        }
    }

    private void cancelTimer() {
        if (clockTimer != null) {
            clockTimer.cancel();
            clockTimer = null;
        }
    }

    @Override
    public void rejectRequest() {
        cancelTimer();
        responder.sendNotLeader(request.shardId());
    }

    @Override
    public int getPayloadBytes() {
        return 0;
    }
}
