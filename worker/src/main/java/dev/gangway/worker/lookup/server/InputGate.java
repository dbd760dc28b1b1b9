package dev.gangway.worker.lookup.server;

import dev.gangway.worker.lookup.LookupRouter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayDeque;

/**
 * Keeps one connection's input undecoded while the router is saturated. Decoded requests are objects that each collection
 * must copy, and its pause stops the data loops too. Connections take turns, one read at a time.
 */
final class InputGate extends ChannelDuplexHandler {
    /** The waiting connections of one server. */
    static final class Queue {
        /** Requests that arrive behind this much input are refused at once. */
        private static final long MAX_WAITING_BYTES = 1 << 20;

        private final LookupRouter router;
        private final ArrayDeque<InputGate> gates = new ArrayDeque<>();
        private long waitingBytes;

        Queue(LookupRouter router) {
            this.router = router;
            router.setCapacityListener(() -> {
                while (!gates.isEmpty() && !router.isSaturated()) {
                    gates.remove().releaseInput();
                }
            });
        }
    }

    private final Queue queue;
    private final ClientConnection client;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private long waitingBytes;

    InputGate(Queue queue, ClientConnection client) {
        this.queue = queue;
        this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (events.isEmpty() && queue.gates.isEmpty() && !queue.router.isSaturated()) {
            context.fireChannelRead(message);
        } else if (events.isEmpty() && queue.waitingBytes > Queue.MAX_WAITING_BYTES) {
            client.refuseRequests(() -> context.fireChannelRead(message));
        } else {
            if (events.isEmpty()) {
                queue.gates.add(this);
                client.setInputWaiting(true);
            }
            int byteCount = ((ByteBuf) message).readableBytes();
            waitingBytes += byteCount;
            queue.waitingBytes += byteCount;
            events.add(() -> context.fireChannelRead(message));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (events.isEmpty()) {
            context.fireChannelReadComplete();
        } else {
            events.add(context::fireChannelReadComplete);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (events.isEmpty()) {
            context.fireUserEventTriggered(event);
        } else {
            events.add(() -> context.fireUserEventTriggered(event));
        }
    }

    /**
     * Netty would close a connection whose input has ended, and drop its pending responses. Its decoders also request a read while
     * reading is paused, unless they have passed a message on.
     */
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()
                && !(context.channel() instanceof DuplexChannel socket && socket.isInputShutdown())) {
            context.read();
        }
    }

    /** The closed connection ignores the requests, and the decoder frees their buffers. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (queue.gates.remove(this)) {
            releaseInput();
        }
        context.fireChannelInactive();
    }

    private void releaseInput() {
        queue.waitingBytes -= waitingBytes;
        waitingBytes = 0;
        while (!events.isEmpty()) {
            events.remove().run();
        }
        client.setInputWaiting(false);
    }
}
