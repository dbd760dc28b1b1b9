package dev.gangway.runtime.netty;

import dev.gangway.runtime.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connection of {@link Network#watchAddress}.
 *
 * <p>Thread ownership: the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach a listener or close the channel.
final class AddressWatch extends ChannelInboundHandlerAdapter {
    private final NettyEventLoop loop;
    private final Consumer<Boolean> onEnd;
    private @Nullable Channel channel;
    private boolean isClosed;

    AddressWatch(NettyEventLoop loop, Consumer<Boolean> onEnd) {
        this.loop = loop;
        this.onEnd = onEnd;
    }

    void openChannel(Bootstrap bootstrap, InetSocketAddress address) {
        if (!isClosed) {
            ChannelFuture result = bootstrap.handler(this).connect(address);
            channel = result.channel();
            result.addListener(future -> {
                if (!future.isSuccess()) {
                    reportEnd(false);
                }
            });
        }
    }

    void closeChannel() {
        isClosed = true;
        if (channel != null && channel.isRegistered()) {
            channel.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportEnd(true);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void reportEnd(boolean wasEstablished) {
        loop.executeTask(() -> {
            if (!isClosed) {
                closeChannel();
                onEnd.accept(wasEstablished);
            }
        });
    }
}
