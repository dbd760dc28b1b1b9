package dev.gangway.coordinator.consensus;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The consensus log of the coordinators. Every method and callback runs on the coordinator's event loop. An
 * implementation keeps a replica whose disk may be old or empty from voting until it has caught up.
 */
public interface MetadataLog {
    /** The log keeps a fixed number of entries behind a snapshot, so this also bounds its disk space. */
    int MAX_ENTRY_BYTES = 256 << 10;

    void start(StateMachine stateMachine);

    /** The limit of one {@link #appendCommand}. */
    default int getMaxEntryBytes() {
        return MAX_ENTRY_BYTES;
    }

    /**
     * Proposes {@code command}; only the leader may. Commands are applied in proposal order. Each is applied at most
     * once, and is applied unless leadership is lost first, which {@link StateMachine#onLeadershipChange} reports.
     */
    void appendCommand(byte[] command);

    /** Asks another replica to lead. Best effort. */
    void transferLeadership();

    /** The node ids of the replicas that are reachable and caught up, this one included. Valid on the leader. */
    List<String> getHealthyReplicas();

    /** Why this replica is not yet a voter, such as the peers it waits for; null once it is. */
    @Nullable
    String getRecoveryStatus();

    /**
     * Equal on all coordinators for the life of a cluster, and different in a copy of it that was started on other
     * addresses. Valid on the leader.
     */
    default String getIdentity() {
        return "";
    }

    /** The deterministic state that the log replicates. */
    interface StateMachine {
        void applyCommand(byte[] command);

        /** Returns the current state, which later commands do not affect. It shares its memory with the state. */
        StreamedContent captureSnapshot();

        /** Replaces the whole state. */
        void restoreSnapshot(InputStream snapshot) throws IOException;

        /** For a log that keeps its snapshots in memory. */
        default byte[] takeSnapshot() {
            try {
                ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
                captureSnapshot().writeTo(snapshot);
                return snapshot.toByteArray();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        default void restoreSnapshot(byte[] snapshot) {
            try {
                restoreSnapshot(new ByteArrayInputStream(snapshot));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /**
         * {@code leading} becomes true only after every earlier committed command has been applied.
         *
         * @param leaderId the leader's node id, if known
         */
        void onLeadershipChange(boolean leading, @Nullable String leaderId);
    }
}
