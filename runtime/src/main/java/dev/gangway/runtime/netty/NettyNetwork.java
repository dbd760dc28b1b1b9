package dev.gangway.runtime.netty;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and accepts the connections of one event loop, and spreads them over its I/O threads. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach a listener or close the channel.
final class NettyNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final long ACCEPT_BACKOFF_NS = 200_000_000;

    private final NettyEventLoop loop;
    private final List<IoEventLoop> ioThreads;
    private final Transport transport;
    private final ByteBufAllocator allocator;
    private final HostResolver resolver;
    private final @Nullable TlsContexts tls;
    private final SharedReceiveBuffer receiveBuffer = new SharedReceiveBuffer();
    private int nextThreadIndex;

    NettyNetwork(
            NettyEventLoop loop,
            List<IoEventLoop> ioThreads,
            Transport transport,
            ByteBufAllocator allocator,
            HostResolver resolver,
            @Nullable TlsContexts tls) {
        this.loop = loop;
        this.ioThreads = ioThreads;
        this.transport = transport;
        this.allocator = allocator;
        this.resolver = resolver;
        this.tls = tls;
        loop.getThread().terminationFuture().addListener(future -> receiveBuffer.releaseBuffer());
    }

    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        bindAddress(
                address,
                new AcceptHandler(address, acceptor, tls == null ? null : tls.nodeListener(), FrameLimits.FOR_NODES));
    }

    @Override
    public void listenForClients(Address address, Function<Connection, Connection.Listener> acceptor) {
        bindAddress(
                address,
                new AcceptHandler(
                        address, acceptor, tls == null ? null : tls.clientListener(), FrameLimits.createForClients()));
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        NettyConnection connection = NettyConnection.createOutgoing(loop, allocator, listener);
        IoEventLoop ioThread = selectIoThread();
        resolver.resolveAddress(address)
                .thenAccept(resolved ->
                        loop.executeOn(ioThread, () -> openChannel(address, resolved, ioThread, connection)));
        return connection;
    }

    @Override
    public void probeAddress(Address address, Runnable onHandshake) {
        resolver.resolveAddress(address)
                .thenAccept(resolved -> createBootstrap(loop.getThread())
                        .handler(new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelActive(ChannelHandlerContext context) {
                                context.close();
                                loop.executeTask(onHandshake);
                            }
                        })
                        .connect(resolved));
    }

    @Override
    public Runnable watchAddress(Address address, Consumer<Boolean> onEnd) {
        AddressWatch watch = new AddressWatch(loop, onEnd);
        resolver.resolveAddress(address)
                .thenAccept(resolved ->
                        loop.executeTask(() -> watch.openChannel(createBootstrap(loop.getThread()), resolved)));
        return watch::closeChannel;
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return allocator;
    }

    private void openChannel(
            Address address, InetSocketAddress resolved, IoEventLoop ioThread, NettyConnection connection) {
        if (resolved.isUnresolved()) {
            LOG.debug("Cannot resolve {}", address);
            loop.executeTask(connection::onChannelClosed);
            return;
        }
        createBootstrap(ioThread)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslHandler sslHandler = tls == null
                                ? null
                                : tls.outgoing().newHandler(allocator, address.host(), address.port());
                        initializeChannel(channel, sslHandler, FrameLimits.FOR_NODES, connection);
                    }
                })
                .connect(resolved)
                .addListener(future -> {
                    if (!future.isSuccess()) {
                        LOG.debug("Cannot connect to {}: {}", address, String.valueOf(future.cause()));
                        loop.executeTask(
                                isRefusal(future.cause())
                                        ? connection::onConnectionRefused
                                        : connection::onChannelClosed);
                    }
                });
    }

    private Bootstrap createBootstrap(IoEventLoop ioThread) {
        return new Bootstrap()
                .group(ioThread)
                .channelFactory((ChannelFactory<Channel>) transport::createChannel)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    /** Netty also reports a timeout and other errors as a ConnectException, so only the message identifies ECONNREFUSED. */
    private static boolean isRefusal(Throwable failure) {
        return failure instanceof ConnectException
                && String.valueOf(failure.getMessage()).contains("refused");
    }

    /** The server channel belongs to the calling loop, so both steps complete inside this call. */
    private void bindAddress(Address address, AcceptHandler handler) {
        InetSocketAddress resolved = HostResolver.resolveBlocking(address);
        if (resolved.isUnresolved()) {
            throw createListenError(address, new IOException("unknown host"));
        }
        Channel channel = transport.createServerChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        channel.pipeline().addLast(handler);
        ChannelFuture result = loop.getThread().register(channel).awaitUninterruptibly();
        if (result.isSuccess()) {
            result = channel.bind(resolved).awaitUninterruptibly();
        }
        if (!result.isSuccess()) {
            channel.close();
            throw createListenError(address, result.cause());
        }
    }

    private static UncheckedIOException createListenError(Address address, Throwable cause) {
        return new UncheckedIOException(
                "cannot listen on address=" + address + ": " + cause.getMessage(), new IOException(cause));
    }

    private void initializeChannel(
            Channel channel, @Nullable SslHandler sslHandler, FrameLimits limits, NettyConnection connection) {
        FrameDecoder decoder = new FrameDecoder(allocator, limits.maxFrameBytes(), limits.openAccount(() -> {
            LOG.warn("Closing the connection with {}: incomplete frames exceed their limit", channel.remoteAddress());
            loop.executeTask(connection::onChannelEvicted);
            channel.eventLoop().execute(channel::close);
        }));
        transport.configureSocket(channel.config());
        channel.config().setAllocator(allocator);
        boolean sharesBuffer = sslHandler == null && channel.eventLoop().equals(loop.getThread());
        channel.config()
                .setRecvByteBufAllocator(new ReceiveBufferAllocator(
                        sslHandler == null ? decoder : null, sharesBuffer ? receiveBuffer.createReader() : null));
        if (!limits.equals(FrameLimits.FOR_NODES)) {
            channel.pipeline().addLast(new AcknowledgementHandler());
        }
        if (sslHandler != null) {
            channel.pipeline().addLast(sslHandler);
        }
        channel.pipeline().addLast(new SocketHandler(loop, channel, decoder, connection));
    }

    private IoEventLoop selectIoThread() {
        nextThreadIndex = (nextThreadIndex + 1) % ioThreads.size();
        return ioThreads.get(nextThreadIndex);
    }

    /**
     * With Nagle's algorithm, the default of librdkafka, a client sends no request until TCP has acknowledged the previous
     * one. A delayed acknowledgement would make it wait for that request's commit.
     */
    private final class AcknowledgementHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            transport.acknowledgeReads(context.channel());
        }
    }

    private final class AcceptHandler extends ChannelInboundHandlerAdapter {
        private final Address address;
        private final Function<Connection, Connection.Listener> acceptor;
        private final @Nullable SslContext sslContext;
        private final FrameLimits limits;

        AcceptHandler(
                Address address,
                Function<Connection, Connection.Listener> acceptor,
                @Nullable SslContext sslContext,
                FrameLimits limits) {
            this.address = address;
            this.acceptor = acceptor;
            this.sslContext = sslContext;
            this.limits = limits;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            channel.pipeline().addLast(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel registered) {
                    initializeChannel(
                            registered,
                            sslContext == null ? null : sslContext.newHandler(allocator),
                            limits,
                            NettyConnection.createIncoming(loop, allocator, acceptor));
                }
            });
            selectIoThread().register(channel);
        }

        /** Typically the process is out of file descriptors; accepting again at once would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof Error) {
                loop.reportFatalError(cause);
            }
            LOG.warn("Cannot accept a connection on {}: {}", address, cause.toString());
            context.channel().config().setAutoRead(false);
            loop.scheduleTask(
                    ACCEPT_BACKOFF_NS, () -> context.channel().config().setAutoRead(true));
        }
    }
}
