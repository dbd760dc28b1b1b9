package dev.gangway.runtime.netty;

import dev.gangway.runtime.ConnectionBudget;
import dev.gangway.runtime.Network;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one port may receive.
 *
 * @param partialFrames bounds their incomplete frames together; null for nodes, whose protocols bound what is in flight
 */
record FrameLimits(int maxFrameBytes, @Nullable ConnectionBudget partialFrames) {
    static final FrameLimits FOR_NODES = new FrameLimits(Network.MAX_FRAME_BYTES, null);

    static FrameLimits createForClients() {
        return new FrameLimits(Network.MAX_CLIENT_FRAME_BYTES, new ConnectionBudget(Network.MAX_PARTIAL_CLIENT_BYTES));
    }

    /** Returns the receiver of the size of one connection's incomplete frame. */
    LongConsumer openAccount(Runnable closeAction) {
        return partialFrames == null ? byteCount -> {} : partialFrames.openAccount(closeAction)::setBufferedBytes;
    }
}
