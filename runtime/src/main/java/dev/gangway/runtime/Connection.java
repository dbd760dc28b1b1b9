package dev.gangway.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** One connection of a {@link Network}. */
public interface Connection {
    /**
     * Takes ownership of {@code frame} and sends its readable bytes. Frames sent during one event loop task share one
     * write. On a closed connection the frame is released and dropped.
     */
    void sendFrame(ByteBuf frame);

    /** Sends one frame that consists of {@code header} and {@code payload}, and takes ownership of both. */
    default void sendFrame(ByteBuf header, ByteBuf payload) {
        if (payload.isReadable()) {
            sendFrame(Unpooled.wrappedBuffer(header, payload));
        } else {
            payload.release();
            sendFrame(header);
        }
    }

    /** Like {@link #sendFrame(ByteBuf)}, but the write does not wait for the end of the current task. */
    default void sendFrameNow(ByteBuf frame) {
        sendFrame(frame);
    }

    /** Bytes passed to {@link #sendFrame} that the operating system has not yet accepted. */
    long getPendingBytes();

    /**
     * Sends the first byte of the next frame now, and runs {@code onAcknowledged} once the peer's host has acknowledged
     * it. A host resets a socket that its process has closed, so the peer had not closed this connection before the call.
     * Call it at most once between two frames. If the next one has 16 MiB or more, it closes the connection.
     *
     * <p>A transport that does not report acknowledgements runs {@code onAcknowledged} at once.
     */
    default void probePeer(Runnable onAcknowledged) {
        onAcknowledged.run();
    }

    /** Stops or resumes reading from the socket. Frames that were already read are still delivered. */
    void setReadEnabled(boolean enabled);

    /** Idempotent. The listener receives no further callback, not even {@code onClose}. */
    void close();

    /** Valid for an accepted connection, and for an outgoing one once it is open. */
    default PeerIdentity getPeerIdentity() {
        return PeerIdentity.WITHOUT_TLS;
    }

    /** The peer's IP address or host name, or "" in a network without addresses. Valid when {@link #getPeerIdentity} is. */
    default String getPeerHost() {
        return "";
    }

    /** Receives the events of one connection. */
    interface Listener {
        /**
         * {@code frame} is released after the call; retain it to keep it. Throwing {@link MalformedFrameException}
         * closes this connection only, and is followed by {@link #onClose}.
         */
        void onFrame(ByteBuf frame);

        /** The peer closed the connection, or it failed. Called at most once. */
        void onClose();

        /** Replaces {@link #onClose} if the peer's host has answered that no process listens at the address. */
        default void onRefusal() {
            onClose();
        }

        /** Replaces {@link #onClose} if this side has closed the connection, because incomplete frames exceed their limit. */
        default void onEviction() {
            onClose();
        }
    }
}
