package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.worker.lookup.LookupRouter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;

/**
 * A connection to a private {@link LookupServer} without a socket, for the warm-up.
 *
 * <p>Thread ownership: the router's loop.
 */
public final class InMemoryRedisClient {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    public InMemoryRedisClient(LookupRouter router, ByteBufAllocator allocator) {
        channel.config().setAllocator(allocator);
        new LookupServer(router, null).serveChannel(channel);
    }

    /** {@code key} must be ASCII. */
    public void sendGet(String key) {
        ByteBuf command = channel.alloc().ioBuffer();
        command.writeCharSequence("*2\r\n$3\r\nGET\r\n$" + key.length() + "\r\n" + key + "\r\n", US_ASCII);
        channel.writeInbound(command);
    }

    /** Discards the replies that have arrived, and returns the number of their answers. Each is one flat JSON object. */
    public long discardReplies() {
        long answerCount = 0;
        for (ByteBuf replies = channel.readOutbound(); replies != null; replies = channel.readOutbound()) {
            answerCount += replies.toString(US_ASCII)
                    .chars()
                    .filter(character -> character == '{')
                    .count();
            replies.release();
        }
        return answerCount;
    }

    public void close() {
        channel.finishAndReleaseAll();
    }
}
