package dev.gangway.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/**
 * Duplicates the frames of one late {@link PeerLink} through a third member. Credits return that way too, so the direct
 * connection's queue grows beyond their window. A detour therefore stops when it has used its time or its bytes. The link
 * then stalls, which is how the coordinator learns of a lasting cut.
 */
final class Detour {
    /** TCP's third retransmission follows the loss by 1.4 s. */
    static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

    private final ShuffleLinks links;
    private final long startNs;
    private final DetourEvent event;

    Detour(ShuffleLinks links, DetourEvent event) {
        this.links = links;
        this.event = event;
        startNs = links.getLoop().getNanoTime();
        event.begin();
    }

    /** Leaves {@code frame} unchanged. */
    void sendDuplicate(ByteBuf frame) {
        int byteCount = frame.writerIndex();
        event.exhausted = event.exhausted
                || links.getLoop().getNanoTime() - startNs > MAX_DURATION_NS
                || !links.trySpendDetourBytes(byteCount);
        if (!event.exhausted) {
            event.sentFrameCount++;
            event.sentBytes += byteCount;
            links.sendDuplicate(event.intermediaryIndex, frame);
        }
    }

    void countAcceptedFrame() {
        event.acceptedFrameCount++;
    }

    void close() {
        event.commit();
    }
}
