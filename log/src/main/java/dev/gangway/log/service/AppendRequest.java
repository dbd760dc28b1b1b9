package dev.gangway.log.service;

import dev.gangway.log.partition.JobProgress;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** A worker's append. It waits while the shard has no elected leader here, or lacks the writer's fence. */
record AppendRequest(
        Shard shard, LogRequest.Append request, List<LogRequest.PartLink> links, ByteBuf payload, Responder responder)
        implements WaitingRequests.Request {
    @Override
    public boolean tryComplete() {
        Leader leader = shard.getServingLeader();
        JobWriter writer = shard.getJobWriter();
        if (leader == null || writer == null) {
            if (shard.isBecomingLeader()) {
                return false;
            }
            rejectRequest();
            return true;
        }
        JobProgress job = leader.getStore().getState().getJob();
        if (request.fence() > job.getFence()) {
            return false;
        }
        if (request.fence() < job.getFence()) {
            responder.sendFailure(
                    LogResponse.Code.FENCED, "fence=" + request.fence() + " is below fence=" + job.getFence());
        } else if (job.isDataLost()) {
            responder.sendDataLost(leader, request.shardId());
        } else if (!leader.hasCapacity()) {
            responder.sendRetry("shardId=" + request.shardId() + " has too many unsynced entries");
        } else if (payload.isReadable() && leader.getMemoryLimits().isIndexFull()) {
            responder.sendRetry(
                    "the heap of a replica of shardId=" + request.shardId() + " is too small for its index");
        } else if (payload.isReadable() && !shard.admitAppend(payload.readableBytes())) {
            responder.sendRetry("the replicas of shardId=" + request.shardId() + " have no disk space for the job");
        } else if (!hasAllPartitions()) {
            responder.sendRetry("shardId=" + request.shardId() + " does not hold every partition of the append");
        } else {
            answerAfterCommit(leader, writer.appendRanges(responder.connection(), request.ranges(), links, payload));
        }
        payload.release();
        return true;
    }

    /** A position is reported only once it is durable. One that is too low may mean a loss, or a deposed leader. */
    private void answerAfterCommit(Leader leader, List<LogResponse.Refusal> refusals) {
        Leader.CommitCallback answer = committed -> {
            if (committed) {
                responder.sendResponse(
                        new LogResponse.Appended(responder.requestId(), refusals, leader.findCommittedPosition()));
            } else {
                responder.sendNotLeader(request.shardId());
            }
        };
        for (LogResponse.Refusal refusal : refusals) {
            if (refusal.position()
                    .isBefore(request.ranges().get(refusal.rangeIndex()).previousEnd())) {
                leader.confirmLeadership(answer);
                return;
            }
        }
        leader.awaitCommit(answer);
    }

    private boolean hasAllPartitions() {
        for (LogRequest.Range range : request.ranges()) {
            if (!shard.hasPartition(range.topicId(), range.partition())) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void rejectRequest() {
        payload.release();
        responder.sendRetry("this node does not serve shardId=" + request.shardId() + " with fence=" + request.fence());
    }

    @Override
    public int getMemoryBytes() {
        return WaitingRequests.REQUEST_BYTES + payload.readableBytes();
    }
}
