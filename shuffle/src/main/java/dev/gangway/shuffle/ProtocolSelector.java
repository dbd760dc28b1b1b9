package dev.gangway.shuffle;

import dev.gangway.runtime.Connection;
import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Passes an accepted connection's events to the listener that the first byte of its first frame selects. */
final class ProtocolSelector implements Connection.Listener {
    private final IntFunction<Connection.Listener> selector;
    private Connection.@Nullable Listener listener;

    ProtocolSelector(IntFunction<Connection.Listener> selector) {
        this.selector = selector;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        if (listener == null) {
            FrameHeader.requireBytes(frame, 1);
            listener = selector.apply(frame.getUnsignedByte(frame.readerIndex()));
        }
        listener.onFrame(frame);
    }

    @Override
    public void onClose() {
        if (listener != null) {
            listener.onClose();
        }
    }
}
