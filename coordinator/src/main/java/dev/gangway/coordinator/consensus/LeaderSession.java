package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A period within one Raft term in which the state machine may propose commands.
 *
 * <p>It begins with an empty command, whose commit shows that every earlier entry has been applied. It ends at the
 * first proposal that fails, and no later proposal enters the log. So the applied commands are always a prefix of the
 * proposed ones. Ratis can reject a proposal and stay leader, as during a failed leadership transfer; a new session
 * then follows.
 */
final class LeaderSession {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderSession.class);
    private static final int MAX_QUEUED_PROPOSALS = 4096;

    /** Ratis rejects a proposal while 64 MiB of them are uncommitted, and one command may have more. */
    private static final int MAX_SUBMITTED_BYTES = 8 << 20;

    private final Semaphore submissionBytes = new Semaphore(MAX_SUBMITTED_BYTES);
    private final ClientId clientId = ClientId.randomId();
    private final RaftServer.Division division;
    private final StateMachineRelay relay;
    private final long term;

    /**
     * A submission blocks until Ratis has queued the entry, which may wait for the disk. One thread keeps the order.
     */
    private final ExecutorService proposerThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_PROPOSALS),
            task -> new Thread(task, "consensus-proposer"));

    private final AtomicLong proposedCount = new AtomicLong();
    private final AtomicLong appliedCount = new AtomicLong();
    private volatile long lastProgressNs;
    private volatile boolean ended;

    LeaderSession(RaftServer.Division division, StateMachineRelay relay) {
        this.division = division;
        this.relay = relay;
        term = division.getInfo().getCurrentTerm();
    }

    void beginSession() {
        proposeCommand(new byte[0]);
    }

    void proposeCommand(byte[] command) {
        if (countPendingProposals() == 0) {
            lastProgressNs = System.nanoTime();
        }
        long callId = proposedCount.getAndIncrement();
        try {
            proposerThread.execute(() -> submitCommand(callId, command));
        } catch (RejectedExecutionException e) {
            endSession();
        }
    }

    private void submitCommand(long callId, byte[] command) {
        int byteCount = command.length;
        submissionBytes.acquireUninterruptibly(byteCount);
        if (ended) {
            submissionBytes.release(byteCount);
            return;
        }
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callId)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(command)))
                .build();
        try {
            // A rejection completes the future before this call returns, so it precedes the next submission.
            var unused = division.getRaftServer()
                    .submitClientRequestAsync(request)
                    .whenComplete((reply, error) -> {
                        submissionBytes.release(byteCount);
                        if (error == null && reply.isSuccess()) {
                            recordApplied();
                        } else {
                            recordFailure(error == null ? reply.getException() : error);
                        }
                    });
        } catch (IOException e) {
            recordFailure(e);
        }
    }

    private synchronized void recordApplied() {
        lastProgressNs = System.nanoTime();
        if (appliedCount.incrementAndGet() == 1 && !ended) {
            relay.announceLeading(this, PeerIds.getNodeId(division.getId().toString()));
        }
    }

    private void recordFailure(@Nullable Throwable error) {
        if (!ended) {
            LOG.info("Leadership in term={} ends with a rejected proposal: {}", term, String.valueOf(error));
            endSession();
        }
    }

    /** Ratis calls this under its lock, immediately before it appends a proposal. */
    boolean admitsProposal(ClientId proposerId) {
        return !ended
                && clientId.equals(proposerId)
                && term == division.getInfo().getCurrentTerm();
    }

    /** Returns for how long proposals have been pending without any being applied. */
    long measureStallNs() {
        return countPendingProposals() == 0 ? 0 : System.nanoTime() - lastProgressNs;
    }

    private long countPendingProposals() {
        return proposedCount.get() - appliedCount.get();
    }

    boolean hasEnded() {
        return ended;
    }

    synchronized void endSession() {
        if (!ended) {
            // The announcement comes first, so that it precedes that of the next session.
            relay.announceFollowing(null);
            ended = true;
            proposerThread.shutdown();
            submissionBytes.release(MAX_SUBMITTED_BYTES);
        }
    }
}
