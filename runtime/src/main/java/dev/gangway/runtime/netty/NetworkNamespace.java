package dev.gangway.runtime.netty;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Identifies this process's network namespace. Linux reuses the inode numbers of namespaces, but not their cookies. */
final class NetworkNamespace {
    private static final int SOL_SOCKET = 1;

    /** Since Linux 5.14. */
    private static final int SO_NETNS_COOKIE = 71;

    /** A process keeps its namespace. */
    static final long COOKIE = readCookie();

    private NetworkNamespace() {}

    /** 0 on a system without {@code SO_NETNS_COOKIE}. */
    private static long readCookie() {
        if (!Epoll.isAvailable()) {
            return 0;
        }
        ByteBuffer cookie = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
        Socket socket = Socket.newSocketStream();
        try {
            try {
                socket.getRawOpt(SOL_SOCKET, SO_NETNS_COOKIE, cookie);
            } finally {
                socket.close();
            }
            return cookie.getLong(0);
        } catch (IOException | ChannelException e) {
            return 0;
        }
    }
}
