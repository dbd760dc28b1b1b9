package dev.gangway.shuffle;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one member in one attempt. The first frame to a peer fixes the connection for the whole attempt,
 * so frames arrive in order and without gaps, or the attempt fails.
 */
final class ShuffleLinks {
    private final ShuffleTransport transport;
    private final ShuffleConfig config;

    private final @Nullable Connection[] connections;
    private final int creditBytes;
    private final SectionReader reader = new SectionReader();

    ShuffleLinks(ShuffleTransport transport, ShuffleConfig config) {
        this.transport = transport;
        this.config = config;

        connections = new Connection[config.addresses().size()];
        creditBytes = config.computeCreditBytes();
    }

    EventLoop getLoop() {
        return transport.getEnvironment().loop();
    }

    /** All rounds share it, since each frame is read at once. */
    SectionReader getReader() {
        return reader;
    }

    int getMemberCount() {
        return connections.length;
    }

    int getCreditBytes() {
        return creditBytes;
    }

    ByteBuf startFrame(int type, int round, int hop, int capacity) {
        ByteBuf frame = transport.getEnvironment().network().getAllocator().buffer(capacity);
        return FrameHeader.writeHeader(frame, type, config.attempt(), config.memberIndex(), round, hop);
    }

    void sendFrame(int peer, ByteBuf frame) {

        Connection connection = connections[peer];
        if (connection == null) {
            connection = transport.getOrConnect(config.addresses().get(peer));
            connections[peer] = connection;
        }
        // The member that sends a round's last barrier continues with its next pass in the same task.
        connection.sendFrameNow(frame);
    }

    /** The member that this attempt sends to over {@code connection}, or -1. */
    int findPeer(Connection connection) {
        return Arrays.asList(connections).indexOf(connection);
    }
}
