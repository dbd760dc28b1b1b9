package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the events of Ratis's threads to the coordinator's state machine, in order, on its event loop.
 *
 * <p>The queue is bounded by the snapshot interval, because Ratis stops applying while it waits for a snapshot.
 */
final class StateMachineRelay {
    private static final long CLOSE_CHECK_INTERVAL_MS = 100;

    private final EventLoop loop;
    private final MetadataLog.StateMachine stateMachine;
    private final StreamedContent emptySnapshot;

    /** Event loop only: the session in which the state machine believes that it leads. */
    private @Nullable LeaderSession announcedSession;

    /** Event loop only: the cluster id of the group whose state the state machine has. */
    private @Nullable String identity;

    private volatile boolean closed;

    /** Runs on the event loop, before {@code stateMachine} has applied anything. */
    StateMachineRelay(EventLoop loop, MetadataLog.StateMachine stateMachine) {
        this.loop = loop;
        this.stateMachine = stateMachine;
        emptySnapshot = stateMachine.captureSnapshot();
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

    /** Returns the restored state, as {@link #captureSnapshot} would. {@code file} is a {@link ChecksummedFile}. */
    CompletableFuture<StreamedContent> restoreSnapshot(Path file) throws IOException {
        InputStream snapshot = ChecksummedFile.openPayload(file);
        CompletableFuture<StreamedContent> restored = new CompletableFuture<>();
        runOnLoop(() -> {
            try (snapshot) {
                stateMachine.restoreSnapshot(snapshot);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            restored.complete(stateMachine.captureSnapshot());
        });
        return restored;
    }

    StreamedContent getEmptySnapshot() {
        return emptySnapshot;
    }

    /** Blocks until the snapshot covers every command passed so far. */
    StreamedContent captureSnapshot() throws IOException {
        return callOnLoop(stateMachine::captureSnapshot);
    }

    /** Blocks until {@code command} has been applied, so that a replay keeps only one in memory. */
    void replayCommand(byte[] command) throws IOException {
        callOnLoop(() -> {
            stateMachine.applyCommand(command);
            return true;
        });
    }

    /** Has no timeout: the duration depends on the size of the state, and a retry would take no less. */
    private <T> T callOnLoop(Supplier<T> task) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        runOnLoop(() -> result.complete(task.get()));
        while (!closed) {
            try {
                return result.get(CLOSE_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                // A closed relay never runs the task, so the loop checks for that.
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted while waiting for the event loop", e);
            } catch (ExecutionException e) {
                throw new IOException(e);
            }
        }
        throw new IOException("the metadata log is closed");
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
