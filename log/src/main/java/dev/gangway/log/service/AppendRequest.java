package dev.gangway.log.service;

import dev.gangway.log.partition.JobProgress;
import dev.gangway.log.partition.ShardState;
import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's append. It waits while the shard has no elected leader here, or has not fenced the attempt. */
record AppendRequest(Shard shard, LogRequest.Append request, ByteBuf payload, Responder responder)
        implements WaitingRequests.Request {
    private static final Logger LOGGER = LoggerFactory.getLogger(AppendRequest.class);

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
        if (request.attempt() > job.getAttempt()) {
            return false;
        }
        long nextSequence = job.getNextSequence(request.memberIndex());
        if (request.attempt() < job.getAttempt()) {
            responder.sendFailure(
                    LogResponse.Code.FENCED,
                    "attempt=" + request.attempt() + " is fenced by attempt=" + job.getAttempt());
        } else if (job.isDataLost()) {
            responder.sendDataLost(leader, request.shardId());
        } else if (request.sequence() < nextSequence) {
            acknowledgeAppend(leader, responder, request.shardId());
        } else if (request.sequence() > nextSequence) {
            responder.sendRetry("sequence=" + request.sequence() + " is after the expected " + nextSequence);
        } else if (!leader.hasCapacity()) {
            responder.sendRetry("shardId=" + request.shardId() + " has too many unsynced entries");
        } else if (!hasAllPartitions()) {
            responder.sendRetry("shardId=" + request.shardId() + " does not hold every partition of the append");
        } else if (!isInEpochOrder(leader.getStore().getState())) {
            LOGGER.error(
                    "Refusing epoch={} of memberIndex={}: a partition has a later epoch",
                    request.epoch(),
                    request.memberIndex());
            responder.sendRetry("a partition already has a batch of an epoch after epoch=" + request.epoch());
        } else {
            writer.appendBatches(request, payload);
            acknowledgeAppend(leader, responder, request.shardId());
        }
        payload.release();
        return true;
    }

    private static void acknowledgeAppend(Leader leader, Responder responder, int shardId) {
        leader.awaitCommit(committed -> {
            if (committed) {
                responder.sendResponse(new LogResponse.Appended(responder.requestId()));
            } else {
                responder.sendNotLeader(shardId);
            }
        });
    }

    private boolean isInEpochOrder(ShardState state) {
        for (int index = 0; index < request.partitions().length; index++) {
            int slot = state.getPartitions().findSlot(request.topicIds()[index], request.partitions()[index]);
            if (state.getJob().hasLaterEpoch(slot, request.epoch())) {
                return false;
            }
        }
        return true;
    }

    private boolean hasAllPartitions() {
        for (int index = 0; index < request.partitions().length; index++) {
            if (!shard.hasPartition(request.topicIds()[index], request.partitions()[index])) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void rejectRequest() {
        payload.release();
        responder.sendRetry(
                "this node does not serve shardId=" + request.shardId() + " for attempt=" + request.attempt());
    }

    @Override
    public int getPayloadBytes() {
        return payload.readableBytes();
    }
}
