package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Passes the events of Ratis's threads to the coordinator's state machine, in order, on its event loop.
 *
 * <p>The queue is bounded by the snapshot interval, because Ratis stops applying while it waits for a snapshot.
 */
final class StateMachineRelay {
    private static final long CALL_TIMEOUT_S = 5;

    private final EventLoop loop;
    private final MetadataLog.StateMachine stateMachine;
    private final byte[] emptySnapshot;

    /** Event loop only: the session in which the state machine believes that it leads. */
    private @Nullable LeaderSession announcedSession;

    /** Event loop only: the cluster id of the group whose state the state machine has. */
    private @Nullable String identity;

    private volatile boolean closed;

    /** Runs on the event loop, before {@code stateMachine} has applied anything. */
    StateMachineRelay(EventLoop loop, MetadataLog.StateMachine stateMachine) {
        this.loop = loop;
        this.stateMachine = stateMachine;
        emptySnapshot = stateMachine.takeSnapshot();
    }

    void setIdentity(String clusterId) {
        runOnLoop(() -> identity = clusterId);
    }

    @Nullable
    String getIdentity() {
        return identity;
    }

    void applyCommand(byte[] command) {
        runOnLoop(() -> stateMachine.applyCommand(command));
    }

    void restoreSnapshot(byte[] snapshot) {
        runOnLoop(() -> stateMachine.restoreSnapshot(snapshot));
    }

    /** Blocks until the snapshot covers every command passed so far. */
    byte[] takeSnapshot() throws IOException {
        CompletableFuture<byte[]> snapshot = new CompletableFuture<>();
        runOnLoop(() -> snapshot.complete(stateMachine.takeSnapshot()));
        try {
            return snapshot.get(CALL_TIMEOUT_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for a snapshot", e);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the event loop took no snapshot within " + CALL_TIMEOUT_S + " s", e);
        }
    }

    /** Returns the state at the end of {@code log}. */
    byte[] replayLog(LogUnion log) throws IOException {
        restoreSnapshot(log.snapshot() == null ? emptySnapshot : log.snapshot());
        log.commands().forEach(this::applyCommand);
        return takeSnapshot();
    }

    void announceLeading(LeaderSession session, String nodeId) {
        runOnLoop(() -> {
            announcedSession = session;
            stateMachine.onLeadershipChange(true, nodeId);
        });
    }

    void announceFollowing(@Nullable String leaderId) {
        runOnLoop(() -> {
            // The ended session drops what the callback still proposes.
            stateMachine.onLeadershipChange(false, leaderId);
            announcedSession = null;
        });
    }

    @Nullable
    LeaderSession getAnnouncedSession() {
        return announcedSession;
    }

    /** Ends all calls to the state machine. */
    void close() {
        closed = true;
    }

    private void runOnLoop(Runnable task) {
        if (closed) {
            return;
        }
        loop.executeTask(() -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
