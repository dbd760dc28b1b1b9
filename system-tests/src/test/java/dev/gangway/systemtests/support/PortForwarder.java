package dev.gangway.systemtests.support;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.TimeUnit;

/** Forwards TCP connections between loopback ports, like the port mapping of a container. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes both channels.
public final class PortForwarder implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    public void forwardPort(int sourcePort, int targetPort) {
        new ServerBootstrap()
                .group(thread)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel source) {
                        connectTarget(source, targetPort);
                    }
                })
                .bind(HOST, sourcePort)
                .syncUninterruptibly();
    }

    private void connectTarget(Channel source, int targetPort) {
        var connection = new Bootstrap()
                .group(thread)
                .channel(NioSocketChannel.class)
                .handler(new Relay(source))
                .connect(HOST, targetPort);
        source.pipeline().addLast(new Relay(connection.channel()));
        connection.addListener(result -> {
            if (result.isSuccess()) {
                source.config().setAutoRead(true);
            } else {
                source.close();
            }
        });
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static final class Relay extends ChannelInboundHandlerAdapter {
        private final Channel destination;

        Relay(Channel destination) {
            this.destination = destination;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            destination.writeAndFlush(message);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            destination.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            context.close();
        }
    }
}
