package dev.gangway.log.service;

import dev.gangway.log.input.InputWriter;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.TraceEvents;
import dev.gangway.protocol.log.LogRequest;

/** A worker's read of an input shard. It waits while this node is being elected, and until the committed clock or read clock has reached the requested time, or a record has arrived. */
final class InputFetch implements WaitingRequests.Request {
    private final Shard shard;
    private final LogRequest.FetchInput request;
    private final Responder responder;
    private final TraceEvents.InputFetch event = new TraceEvents.InputFetch();

    InputFetch(Shard shard, LogRequest.FetchInput request, Responder responder) {
        this.shard = shard;
        this.request = request;
        this.responder = responder;
        event.begin();
    }

    @Override
    public boolean tryComplete() {
        Leader leader = shard.getServingLeader();
        InputWriter writer = shard.getInputWriter();
        if (leader == null) {
            if (shard.isBecomingLeader()) {
                return false;
            }
            rejectRequest();
        } else if (hasReachedClocks(leader) || (request.untilFirstRecord() && hasUnreadRecord(leader.getStore()))) {
            InputRequests.fetchInput(leader, request, findReadClockMs(leader), responder);
            event.shardId = request.shardId();
            event.requestedClockMs = request.minClockMs();
            event.readClockMs = findReadClockMs(leader);
            event.logClockMs = leader.getStore().getState().getClockMs();
            event.commit();
        } else {
            if (writer != null) {
                writer.requestRead(request.minClockMs(), request.untilFirstRecord());
            }
            return false;
        }
        return true;
    }

    private boolean hasReachedClocks(Leader leader) {
        return leader.getStore().getIndex().getClockMs() >= request.minClockMs()
                && findReadClockMs(leader) >= request.minReadClockMs();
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

    @Override
    public void rejectRequest() {
        responder.sendNotLeader(request.shardId());
    }

    @Override
    public int getMemoryBytes() {
        return InputRequests.estimateRequestBytes(request);
    }
}
