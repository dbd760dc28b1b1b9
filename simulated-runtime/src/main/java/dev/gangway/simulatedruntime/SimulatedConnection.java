package dev.gangway.simulatedruntime;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. A frame moves from the sender's {@code framesInFlight} to the receiver's {@code
 * receivedFrames}, which does not require either process to run, and from there to the receiver's listener.
 */
final class SimulatedConnection implements Connection {
    private final SimulatedProcess process;
    private final SimulatedNetwork network;
    private final EventQueue events;
    private final ArrayDeque<Segment> framesInFlight = new ArrayDeque<>();
    private final ArrayDeque<Segment> receivedFrames = new ArrayDeque<>();
    private @Nullable SimulatedConnection peer;
    private @Nullable Listener listener;
    /** Bytes that were sent and that the peer's listener has not received. */
    private long undeliveredBytes;

    private long stallEndNs = Long.MIN_VALUE;
    private boolean open = true;
    private boolean failed;
    private boolean readEnabled = true;
    private boolean transmissionPending;
    private boolean readPending;

    /**
     * A frame, or with a null {@code payload} the end of the stream. One with a {@code hostAction} is for the receiver's
     * operating system only.
     */
    private record Segment(
            long arrivalTimeNs,
            byte @Nullable [] payload,
            @Nullable Runnable hostAction) {
        int getByteCount() {
            return payload == null || hostAction != null ? 0 : Integer.BYTES + payload.length;
        }
    }

    SimulatedConnection(SimulatedProcess process, SimulatedNetwork network) {
        this.process = process;
        this.network = network;
        events = network.getEvents();
        network.addConnection(this);
    }

    @Override
    public void sendFrame(ByteBuf frame) {
        if (open && !failed && process.isRunning()) {
            enqueueSegment(ByteBufUtil.getBytes(frame));
        }
        frame.release();
    }

    @Override
    public void probePeer(Runnable onAcknowledged) {
        Runnable receiveAcknowledgement = () -> process.scheduleTask(0, () -> {
            if (open) {
                onAcknowledged.run();
            }
        });
        if (open && !failed && process.isRunning()) {
            enqueueSegment(
                    new byte[0],
                    () -> Objects.requireNonNull(peer).enqueueSegment(new byte[0], receiveAcknowledgement));
        }
    }

    @Override
    public String getPeerHost() {
        return peer == null ? "" : peer.process.getHost().getName();
    }

    @Override
    public long getPendingBytes() {
        if (!open) {
            return 0;
        }
        return peer == null ? undeliveredBytes : Math.max(0, undeliveredBytes - network.getSocketBufferBytes());
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        readEnabled = enabled;
        scheduleRead();
    }

    /** Frames that the operating system has not accepted are lost. */
    @Override
    public void close() {
        if (!open) {
            return;
        }
        while (getPendingBytes() > 0 && !framesInFlight.isEmpty()) {
            undeliveredBytes -= framesInFlight.removeLast().getByteCount();
        }
        open = false;
        receivedFrames.clear();
        network.removeConnection(this);
        if (process.getHost().isPoweredOn()) {
            enqueueSegment(null);
        }
    }

    boolean isOpen() {
        return open;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    boolean connectsHosts(SimulatedHost localHost, SimulatedHost remoteHost) {
        return peer != null
                && process.getHost().equals(localHost)
                && peer.process.getHost().equals(remoteHost);
    }

    void setListener(Listener listener) {
        this.listener = listener;
    }

    void attachPeer(SimulatedConnection peer) {
        this.peer = peer;
        retransmitFrames();
    }

    /** The process has ended. A random suffix of the frames in flight had not left it. */
    void abortConnection() {
        int keptFrameCount = network.getRandom().nextInt(framesInFlight.size() + 1);
        while (framesInFlight.size() > keptFrameCount) {
            undeliveredBytes -= framesInFlight.removeLast().getByteCount();
        }
        close();
    }

    /** This end observes a reset. */
    void failConnection() {
        failConnection(Listener::onClose);
    }

    /** No process listens at the address. */
    void refuseConnection() {
        failConnection(Listener::onRefusal);
    }

    private void failConnection(Consumer<Listener> notification) {
        failed = true;
        framesInFlight.clear();
        receivedFrames.clear();
        process.scheduleTask(network.sampleDelayNs(), () -> closeAndNotify(notification));
    }

    /** No frame that is sent from now on arrives before {@code endNs}. */
    void stallUntil(long endNs) {
        stallEndNs = endNs;
    }

    void retransmitFrames() {
        transmissionPending = true;
        events.scheduleAction(network.sampleDelayNs(), this::transmitFrames);
    }

    private void enqueueSegment(byte @Nullable [] payload) {
        enqueueSegment(payload, null);
    }

    private void enqueueSegment(byte @Nullable [] payload, @Nullable Runnable hostAction) {
        long delayNs = network.sampleDelayNs()
                + network.sampleLossDelayNs(process.getHost(), peer == null ? null : peer.process.getHost());
        Segment segment = new Segment(Math.max(stallEndNs, events.getTimeNs() + delayNs), payload, hostAction);
        framesInFlight.add(segment);
        undeliveredBytes += segment.getByteCount();
        if (!transmissionPending && peer != null) {
            transmissionPending = true;
            events.scheduleAction(delayNs, this::transmitFrames);
        }
    }

    private void transmitFrames() {
        SimulatedConnection receiver = Objects.requireNonNull(peer);
        if (!framesInFlight.isEmpty() && !network.canReach(process.getHost(), receiver.process.getHost())) {
            network.addBlockedSender(this);
            return;
        }
        while (!framesInFlight.isEmpty() && framesInFlight.element().arrivalTimeNs() <= events.getTimeNs()) {
            if (network.dropsFrame(
                    process.getHost(),
                    receiver.process.getHost(),
                    framesInFlight.element().getByteCount())) {
                network.addBlockedSender(this);
                return;
            }
            receiver.receiveSegment(framesInFlight.remove());
        }
        transmissionPending = !framesInFlight.isEmpty();
        if (transmissionPending) {
            events.scheduleAction(framesInFlight.element().arrivalTimeNs() - events.getTimeNs(), this::transmitFrames);
        }
    }

    private void receiveSegment(Segment segment) {
        if (!open) {
            // A host answers data for an unknown connection with a reset. After a power loss, the peer has no other
            // way to learn that the connection is gone.
            if (segment.payload() != null && framesInFlight.isEmpty()) {
                enqueueSegment(null);
            }
        } else if (!failed && segment.hostAction() != null) {
            segment.hostAction().run();
        } else if (!failed) {
            receivedFrames.add(segment);
            scheduleRead();
        }
    }

    private void scheduleRead() {
        if (!readPending && readEnabled && !receivedFrames.isEmpty()) {
            readPending = true;
            process.scheduleTask(0, this::readFrames);
        }
    }

    /** Models one read of the socket: its frames are delivered even if the listener disables reading meanwhile. */
    private void readFrames() {
        readPending = false;
        if (!readEnabled) {
            return;
        }
        while (!receivedFrames.isEmpty()) {
            Segment segment = receivedFrames.remove();
            Objects.requireNonNull(peer).undeliveredBytes -= segment.getByteCount();
            byte[] payload = segment.payload();
            if (payload == null || payload.length > Network.MAX_FRAME_BYTES || !tryDeliverFrame(payload)) {
                closeAndNotify(Listener::onClose);
            }
        }
    }

    private boolean tryDeliverFrame(byte[] payload) {
        process.getHost().addReceivedBytes(payload.length);
        ByteBuf frame = Unpooled.wrappedBuffer(payload);
        try {
            Objects.requireNonNull(listener).onFrame(frame);
            return true;
        } catch (MalformedFrameException error) {
            return false;
        } finally {
            frame.release();
        }
    }

    private void closeAndNotify(Consumer<Listener> notification) {
        if (open) {
            close();
            notification.accept(Objects.requireNonNull(listener));
        }
    }
}
