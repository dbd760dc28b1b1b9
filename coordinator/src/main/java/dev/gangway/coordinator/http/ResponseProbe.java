package dev.gangway.coordinator.http;

import dev.gangway.runtime.netty.AcknowledgementPoller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a client still waits for its response, by sending the first byte of the status line early. TCP may
 * deliver a request minutes after its client has given up and made other changes.
 */
final class ResponseProbe extends ChannelOutboundHandlerAdapter {
    private ResponseProbe() {}

    /** Completes on the thread of {@code channel}, and never if the client has left. Call it once per connection. */
    static CompletableFuture<Channel> confirmClientWaits(Channel channel) {
        if (!AcknowledgementPoller.isSupported(channel)) {
            return CompletableFuture.completedFuture(channel);
        }
        CompletableFuture<Channel> confirmed = new CompletableFuture<>();
        ChannelHandlerContext codec = channel.pipeline().context(HttpServerCodec.class);
        long startNs = System.nanoTime();
        ChannelFuture write = codec.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {'H'}));
        channel.pipeline().addBefore(codec.name(), null, new ResponseProbe());
        AcknowledgementPoller.pollAcknowledgement(
                channel, startNs, write::isSuccess, () -> confirmed.complete(channel));
        return confirmed;
    }

    /** Omits the byte that the client already has. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.pipeline().remove(this);
        var unused = context.write(((ByteBuf) message).skipBytes(1), promise);
    }
}
