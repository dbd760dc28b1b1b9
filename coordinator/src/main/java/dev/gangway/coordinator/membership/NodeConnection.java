package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Role;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One accepted connection of a worker or log node. It decodes and validates messages for the current {@link Handler}.
 */
public final class NodeConnection implements Connection.Listener {
    private static final long REGISTRATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long CLOSE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final int MAX_DEFERRED_MESSAGE_COUNT = 1024;

    /** Receives the messages that follow the registration. */
    interface Handler {
        void onMessage(NodeMessage message);

        void onClose();
    }

    private final Environment environment;
    private final Connection connection;
    private final BiConsumer<NodeConnection, NodeMessage.Registration> registrar;
    private final EventLoop.Timer registrationTimer;
    private final ArrayDeque<NodeMessage> deferredMessages = new ArrayDeque<>();
    private @Nullable Handler handler;
    private boolean ended;

    /** {@code registrar} gets the first message, and must accept, redirect or close the connection. */
    public NodeConnection(
            Environment environment,
            Connection connection,
            BiConsumer<NodeConnection, NodeMessage.Registration> registrar) {
        this.environment = environment;
        this.connection = connection;
        this.registrar = registrar;
        registrationTimer = environment.loop().scheduleTask(REGISTRATION_TIMEOUT_NS, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        if (ended) {
            return;
        }
        boolean first = handler == null && deferredMessages.isEmpty();
        if (first && !connection.getPeerIdentity().permissions().hasRole(Role.NODE)) {
            throw new MalformedFrameException("the peer's certificate lacks role=" + Role.NODE);
        }
        NodeMessage message = NodeMessage.CODEC.decodeMessage(frame);
        NodeMessageValidator.validateMessage(message, first);
        if (deferredMessages.isEmpty()) {
            dispatchMessage(message);
        } else if (deferredMessages.size() < MAX_DEFERRED_MESSAGE_COUNT) {
            deferredMessages.add(message);
        } else {
            ignoreMessages();
        }
    }

    private void dispatchMessage(NodeMessage message) {
        if (handler == null) {
            registrationTimer.cancel();
            registrar.accept(this, (NodeMessage.Registration) message);
        } else {
            handler.onMessage(message);
        }
    }

    @Override
    public void onClose() {
        registrationTimer.cancel();
        if (!ended) {
            ended = true;
            if (handler != null) {
                handler.onClose();
            }
        }
    }

    /** Sends the node to the leader. The node closes the connection; a close here could overtake the message. */
    public void redirectToLeader(@Nullable Address leaderAddress) {
        sendLastMessage(new CoordinatorMessage.NotLeader(leaderAddress));
    }

    public void sendLastMessage(CoordinatorMessage message) {
        sendFrame(encodeMessage(message));
        closeLater();
    }

    /** Ignores all further messages. The delay limits the rate at which a refused node tries again. */
    void closeLater() {
        ignoreMessages();
        environment.loop().scheduleTask(CLOSE_DELAY_NS, connection::close);
    }

    void ignoreMessages() {
        ended = true;
        deferredMessages.clear();
    }

    /** Keeps {@code registration} and the messages that follow it, until they are resumed or the node is redirected. */
    void deferRegistration(NodeMessage.Registration registration) {
        deferredMessages.add(registration);
    }

    /** Passes the deferred messages to the registrar and its handler. Returns false if the connection has ended. */
    boolean resumeRegistration() {
        if (ended) {
            return false;
        }
        while (!ended && !deferredMessages.isEmpty()) {
            dispatchMessage(deferredMessages.remove());
        }
        return true;
    }

    void acceptRegistration(Handler newHandler) {
        handler = newHandler;
    }

    /** The handler is not told. */
    public void close() {
        ended = true;
        connection.close();
    }

    @Nullable
    Long getCertificateExpiryMs() {
        return connection.getPeerIdentity().certificateExpiryMs();
    }

    ByteBuf encodeMessage(CoordinatorMessage message) {
        return CoordinatorMessage.CODEC.encodeMessage(environment.network().getAllocator(), message);
    }

    /** Takes ownership of {@code frame}. A node that does not read loses its connection. */
    void sendFrame(ByteBuf frame) {
        connection.sendFrame(frame);
        if (connection.getPendingBytes() > MAX_PENDING_BYTES) {
            connection.close();
            environment.loop().executeTask(this::onClose);
        }
    }
}
