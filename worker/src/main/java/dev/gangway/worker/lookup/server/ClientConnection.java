package dev.gangway.worker.lookup.server;

import dev.gangway.runtime.ConnectionBudget;
import dev.gangway.worker.lookup.LookupError;
import dev.gangway.worker.lookup.LookupRequest;
import dev.gangway.worker.lookup.LookupSession;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What both protocols do with a connection: order the responses, bound its memory, and close it.
 *
 * <p>Reading pauses while the session has a backlog, but not while the client reads no responses: a stock client may write a whole pipeline first.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private final Channel channel;
    private final LookupSession session;
    private final ConnectionBudget.Account account;
    private Runnable outputWriter = () -> {};
    private long requestBytes;
    private boolean closing;
    private boolean inputWaiting;

    ClientConnection(Channel channel, LookupSession session, ConnectionBudget budget) {
        this.channel = channel;
        this.session = session;
        account = budget.openAccount(() -> {
            LOG.warn(
                    "Closing the lookup connection with {}: its buffered bytes exceed their limit",
                    channel.remoteAddress());
            channel.eventLoop().execute(channel::close);
        });
        session.setDeliveryListener(this::flushResponses);
        channel.closeFuture().addListener(closed -> {
            closing = true;
            session.close();
            account.setBufferedBytes(0);
        });
    }

    Channel getChannel() {
        return channel;
    }

    /** {@code writer} runs before each flush. */
    void setOutputWriter(Runnable writer) {
        outputWriter = writer;
    }

    /** The memory of requests that are not yet submitted. */
    void setRequestBytes(long byteCount) {
        requestBytes = byteCount;
    }

    /** The memory of the last submitted request, which counts until its response is written. */
    void addSubmittedBytes(long byteCount) {
        if (!closing) {
            session.addRequestBytes(byteCount);
            updateAutoRead();
        }
    }

    void setInputWaiting(boolean waiting) {
        inputWaiting = waiting;
        updateAutoRead();
    }

    /** The lookups that {@code decoding} submits are refused as overload. */
    void refuseRequests(Runnable decoding) {
        session.setRefusing(true);
        decoding.run();
        session.setRefusing(false);
    }

    void submitRequest(LookupRequest request, Consumer<List<byte[]>> onAnswers, Consumer<LookupError> onError) {
        if (!closing) {
            session.submitRequest(request, onAnswers, onError);
            updateAutoRead();
        }
    }

    /** Runs {@code action} after the responses to the earlier requests. */
    void runInOrder(Runnable action) {
        submitRequest(LookupRequest.EMPTY, answers -> action.run(), error -> action.run());
    }

    /** Ignores further requests. */
    void closeAfterResponses() {
        runInOrder(() -> {
            outputWriter.run();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        });
        closing = true;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateAccount();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAccount();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            closeAfterResponses();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterError(channel, cause);
    }

    /** Logs only the class of {@code cause}, since a parser's message may quote a key. */
    static void closeAfterError(Channel channel, Throwable cause) {
        if (!(cause instanceof IOException) && channel.isOpen()) {
            Throwable origin = Objects.requireNonNullElse(cause.getCause(), cause);
            LOG.warn(
                    "Closing the lookup connection with {}: {}",
                    channel.remoteAddress(),
                    origin.getClass().getSimpleName());
        }
        channel.close();
    }

    private void flushResponses() {
        outputWriter.run();
        channel.flush();
        updateAutoRead();
        updateAccount();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(!inputWaiting && !session.hasBacklog());
    }

    private void updateAccount() {
        account.setBufferedBytes(
                channel.isActive() ? requestBytes + session.getRequestBytes() + channel.bytesBeforeWritable() : 0);
    }
}
