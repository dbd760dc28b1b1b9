package dev.gangway.coordinator.http;

import dev.gangway.coordinator.consensus.RatisMetadataLog;
import dev.gangway.coordinator.consensus.RecoveryControl;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.netty.Transport;
import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP API, {@code /metrics} and the web page of one coordinator, on one thread of its own. */
public final class AdminHttpServer implements AutoCloseable {
    static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_CONNECTIONS = 256;
    private static final int IDLE_TIMEOUT_S = 300;

    private final AdminHttpConfig config;
    private final AdminApi api;
    private final Dashboard dashboard;
    private final MetricsPage metricsPage;
    private final Transport transport = Transport.selectAvailable();
    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("admin-http"), transport.createIoHandlerFactory());
    private int connectionCount;

    /** The connections that have sent no complete request, oldest first. At the limit they give way to new ones. */
    private final Set<Channel> silentChannels = new LinkedHashSet<>();

    /** {@code recovery} is the coordinator's {@link RatisMetadataLog}. */
    public AdminHttpServer(AdminHttpConfig config, AdminService service, RecoveryControl recovery) {
        this.config = config;
        ClusterViewReader viewReader = new ClusterViewReader(config, service, recovery, thread);
        api = new AdminApi(service, recovery, viewReader);
        dashboard = new Dashboard(config, viewReader);
        metricsPage = new MetricsPage(viewReader, config.credentials());
    }

    /**
     * Binds the port. Any thread may call this.
     *
     * @throws UncheckedIOException if the address is unusable
     */
    public void start() {
        Address address = config.listenAddress();
        TlsCredentials credentials = config.credentials();
        SslContext sslContext =
                credentials == null ? null : credentials.createListenerContext(credentials.getTrustManager());
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channelFactory(transport::createServerChannel)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel, sslContext);
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), new IOException(bound.cause()));
        }
        var unused = thread.scheduleAtFixedRate(
                dashboard::recordSamples, 0, JobHistory.SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void acceptConnection(SocketChannel channel, @Nullable SslContext sslContext) {
        channel.closeFuture().addListener(closed -> {
            connectionCount--;
            silentChannels.remove(channel);
        });
        silentChannels.add(channel);
        if (++connectionCount > MAX_CONNECTIONS) {
            silentChannels.iterator().next().close();
        }
        if (!channel.isOpen()) {
            return;
        }
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_S))
                .addLast(new HttpServerCodec())
                .addLast(new HttpObjectAggregator(MAX_REQUEST_BYTES, true))
                .addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object request) {
                        silentChannels.remove(channel);
                        context.fireChannelRead(request);
                    }
                })
                .addLast(new RequestHandler(new RequestGuard(config), api, dashboard, metricsPage));
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
