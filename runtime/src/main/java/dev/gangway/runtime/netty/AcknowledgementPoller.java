package dev.gangway.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Waits until the peer's host has acknowledged new bytes. That proves that the peer had not closed its socket, since a
 * closed one answers with a reset.
 */
public final class AcknowledgementPoller {
    private static final int TCP_ESTABLISHED = 1;

    /** Also the coarsest resolution of the times in {@code TCP_INFO}. */
    private static final long POLL_INTERVAL_MS = 10;

    private AcknowledgementPoller() {}

    public static boolean isSupported(Channel channel) {
        return channel instanceof EpollSocketChannel;
    }

    /**
     * Call it on the thread of {@code channel}, after a write that began at {@code startNs} or later.
     *
     * @param isFlushed whether the kernel has accepted every write
     * @param onAcknowledged runs on that thread, unless the channel closes first
     */
    public static void pollAcknowledgement(
            Channel channel, long startNs, BooleanSupplier isFlushed, Runnable onAcknowledged) {
        if (!channel.isActive()) {
            return;
        }
        long maxAgeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) + POLL_INTERVAL_MS;
        EpollTcpInfo info = ((EpollSocketChannel) channel).tcpInfo();
        // A byte that a closed window or a local firewall holds back is not counted as unacknowledged.
        if (isFlushed.getAsBoolean()
                && info.state() == TCP_ESTABLISHED
                && info.unacked() == 0
                && info.lastDataSent() <= maxAgeMs
                && info.lastAckRecv() <= info.lastDataSent()) {
            onAcknowledged.run();
        } else {
            var unused = channel.eventLoop()
                    .schedule(
                            () -> pollAcknowledgement(channel, startNs, isFlushed, onAcknowledged),
                            POLL_INTERVAL_MS,
                            TimeUnit.MILLISECONDS);
        }
    }
}
