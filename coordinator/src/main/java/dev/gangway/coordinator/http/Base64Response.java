package dev.gangway.coordinator.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;

/** Sends a file as one JSON string in Base64, with one chunk in memory at a time, and closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Base64Response {
    /** A multiple of 3, so that only the last chunk has padding. */
    private static final int CHUNK_BYTES = 3 << 16;

    private static final byte[] QUOTE = {'"'};

    private final ChannelHandlerContext context;
    private final InputStream content;

    /** Takes ownership of {@code content}. */
    Base64Response(ChannelHandlerContext context, InputStream content) {
        this.context = context;
        this.content = content;
    }

    void sendResponse() {
        context.channel().closeFuture().addListener(closed -> content.close());
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        Responses.setHeaders(head, "application/json");
        HttpUtil.setTransferEncodingChunked(head, true);
        context.write(head);
        sendChunk(QUOTE);
    }

    private void sendChunk(byte[] chunk) {
        context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)))
                .addListener(written -> {
                    if (written.isSuccess()) {
                        context.executor().execute(this::sendNextChunk);
                    } else {
                        context.close();
                    }
                });
    }

    private void sendNextChunk() {
        try {
            byte[] bytes = content.readNBytes(CHUNK_BYTES);
            if (bytes.length > 0) {
                sendChunk(Base64.getEncoder().encode(bytes));
            } else {
                context.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(QUOTE)))
                        .addListener(ChannelFutureListener.CLOSE);
            }
        } catch (IOException e) {
            // The client sees an incomplete response.
            context.close();
        }
    }
}
