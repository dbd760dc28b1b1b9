package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.lookup.LookupRouter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The commands behind a waiting lookup are bounded by their bytes. */
class PipelineBufferLimitTest {
    private static final int ARGUMENT_BYTES = 1_000_000;

    /** The limit of docs/lookups.md, and the command that exceeds it. */
    private static final long MAX_BUFFERED_BYTES = (32 << 20) + ARGUMENT_BYTES;

    /** The router has no routes, so the lookup waits. The server must keep the argument of each {@code ECHO} until its reply. */
    @Test
    void serverStopsReadingOrClosesTheConnection() throws Exception {
        Simulator simulator = new Simulator(1);
        LookupRouter router = new LookupRouter(
                simulator.addHost("worker").start().createEnvironment(), subscriber -> {}, counts -> {});
        EmbeddedChannel channel = new EmbeddedChannel();
        new LookupServer(router, null).serveChannel(channel);
        channel.writeInbound(Unpooled.copiedBuffer("GANGWAY.GET counts:1 0 10000\r\n", US_ASCII));
        byte[] command = ("*2\r\n$4\r\nECHO\r\n$" + ARGUMENT_BYTES + "\r\n" + "x".repeat(ARGUMENT_BYTES) + "\r\n")
                .getBytes(US_ASCII);

        long unansweredBytes = 0;
        for (int index = 0; index < 40 && channel.isOpen() && channel.config().isAutoRead(); index++) {
            channel.writeInbound(Unpooled.wrappedBuffer(command));
            simulator.runFor(Duration.ofMillis(1));
            channel.runPendingTasks();
            unansweredBytes += ARGUMENT_BYTES - drainReplies(channel);
        }
        channel.finishAndReleaseAll();

        assertThat(unansweredBytes).as("bytes of unanswered commands").isLessThanOrEqualTo(MAX_BUFFERED_BYTES);
    }

    /** A socket reads whenever a handler has requested it, also without auto-read. */
    @Test
    void serverRequestsNoReadAboveItsLimitOfCommands() {
        Simulator simulator = new Simulator(1);
        LookupRouter router = new LookupRouter(
                simulator.addHost("worker").start().createEnvironment(), subscriber -> {}, counts -> {});
        AtomicBoolean isReadRequested = new AtomicBoolean(true);
        EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                isReadRequested.set(true);
            }
        });
        new LookupServer(router, null).serveChannel(channel);
        channel.writeInbound(Unpooled.copiedBuffer("GANGWAY.GET counts:1 0 10000\r\n", US_ASCII));

        int commandCount = 0;
        for (; commandCount < 2_000 && isReadRequested.getAndSet(false); commandCount += 100) {
            channel.writeInbound(Unpooled.copiedBuffer("PING\r\n".repeat(100), US_ASCII));
        }
        assertThat(commandCount).isEqualTo(600);

        simulator.runFor(Duration.ofSeconds(11));
        assertThat(isReadRequested).isTrue();
        channel.finishAndReleaseAll();
    }

    /** Returns the number of bytes that the server has sent since the last call. */
    private static long drainReplies(EmbeddedChannel channel) {
        long byteCount = 0;
        for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
            byteCount += reply.readableBytes();
            reply.release();
        }
        return byteCount;
    }
}
