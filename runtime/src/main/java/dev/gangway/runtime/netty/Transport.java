package dev.gangway.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** The socket implementation. Timers have microsecond resolution with epoll, and millisecond resolution with NIO. */
public enum Transport {
    EPOLL,
    NIO;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

    /** TCP_THIN_LINEAR_TIMEOUTS: a connection with few packets in flight retransmits six times before it backs off. */
    private static final ChannelOption<Integer> THIN_LINEAR_TIMEOUTS =
            new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", 6, 16);

    public static Transport selectAvailable() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    public IoHandlerFactory createIoHandlerFactory() {
        return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    Channel createChannel() {
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public ServerChannel createServerChannel() {
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Sends the TCP acknowledgement of what has been read now, instead of with the response. Linux resets the option. */
    void acknowledgeReads(Channel channel) {
        if (this == EPOLL && channel.isActive()) {
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
        }
    }

    /** Keepalive probes free the connections of a host that disappeared. */
    public void configureSocket(ChannelConfig config) {
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (this == EPOLL) {
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
            config.setOption(THIN_LINEAR_TIMEOUTS, 1);
        }
    }
}
