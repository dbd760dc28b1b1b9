package dev.gangway.shuffle;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frames between this member and one peer in one attempt, in both directions.
 *
 * <p>Every frame is sent over the direct connection, which the first one fixes for the whole attempt. So frames arrive in
 * order and without gaps, or the attempt fails. While that connection is late, a {@link Detour} also carries
 * duplicates. The receiver accepts only the next sequence number, from either path. A lost duplicate therefore costs only
 * time, and nothing waits for a detour.
 *
 * <p>Each frame acknowledges those that have arrived directly, so traffic in both directions needs no further message
 * and no timer. Otherwise a frame requests an acknowledgement, and a detour lasts from that request's timeout until its
 * answer. Sequence numbers may overflow, so only their differences are compared. See
 * journal/decisions/shuffle-detours.md.
 */
final class PeerLink {
    /** Just below the usual barrier interval, in which the peer's own frames acknowledge. */
    private static final long MAX_UNACKNOWLEDGED_NS = TimeUnit.MILLISECONDS.toNanos(15);

    /** After this long without a frame, the next one is not expected soon enough to make the request. */
    private static final long SPARSE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ShuffleLinks links;
    private final EventLoop loop;
    private final int peer;
    private final boolean mayDetour;
    private final AdaptiveTimeout timeout = new AdaptiveTimeout();
    private final Runnable timeoutTask = this::handleTimeout;

    /** The newest frames that are neither acknowledged nor duplicated. Credits bound them, since they acknowledge too. */
    private final ArrayDeque<RetainedFrame> retainedFrames = new ArrayDeque<>();

    private @Nullable Connection connection;
    private int sentCount;
    private long lastSendNs;

    private boolean requestPending;
    private int requestSequence;
    private long requestNs;
    private EventLoop.@Nullable Timer requestTimer;
    private @Nullable Detour detour;

    private int acceptedCount;
    private int directCount;
    private boolean acknowledgementDue;

    private record RetainedFrame(ByteBuf frame, int sequence, long sendNs) {}

    PeerLink(ShuffleLinks links, int peer, boolean mayDetour) {
        this.links = links;
        this.peer = peer;
        this.mayDetour = mayDetour;
        loop = links.getLoop();
        lastSendNs = loop.getNanoTime();
    }

    boolean usesConnection(Connection candidate) {
        return candidate.equals(connection);
    }

    /** Takes ownership of {@code frame}, which starts at index 0. */
    void sendFrame(ByteBuf frame) {
        int sequence = sentCount++;
        frame.setInt(FrameHeader.SEQUENCE_OFFSET, sequence);
        setAcknowledgement(frame);
        if (mayDetour) {
            long nowNs = loop.getNanoTime();
            if (!requestPending && needsRequest(nowNs)) {
                requestAcknowledgement(frame, sequence, nowNs);
            }
            lastSendNs = nowNs;
            if (detour == null) {
                retainedFrames.add(new RetainedFrame(frame.retain(), sequence, nowNs));
            } else {
                detour.sendDuplicate(frame);
            }
        }
        sendDirectly(frame);
    }

    /** Passes {@code frame} to {@code consumer} if it is the peer's next one. */
    void receiveFrame(ByteBuf frame, Consumer<ByteBuf> consumer) {
        receiveAcknowledgement(frame.getInt(FrameHeader.ACKNOWLEDGED_COUNT_OFFSET));
        int type = frame.getByte(FrameHeader.TYPE_OFFSET);
        if (type == FrameHeader.ACKNOWLEDGEMENT) {
            return;
        }
        int sequence = frame.getInt(FrameHeader.SEQUENCE_OFFSET);
        if (!FrameHeader.hasFlag(frame, FrameHeader.DETOUR_FLAG)) {
            if (sequence - acceptedCount > 0) {
                throw new MalformedFrameException(
                        "sequence=" + sequence + " of member=" + peer + " skips sequence=" + acceptedCount);
            }
            directCount = sequence + 1;
            acknowledgementDue = FrameHeader.hasFlag(frame, FrameHeader.REQUEST_FLAG);
        } else if (sequence == acceptedCount && type != FrameHeader.PROBE && mayDetour) {
            // The other direction is probably late too, and its own timeout would add to the peer's.
            startDetour().countAcceptedFrame();
        }
        if (sequence == acceptedCount) {
            if (type != FrameHeader.PROBE) {
                consumer.accept(frame);
            }
            acceptedCount++;
        }
        if (acknowledgementDue) {
            sendDirectly(setAcknowledgement(createEmptyFrame(FrameHeader.ACKNOWLEDGEMENT)));
        }
    }

    void close() {
        finishRequest();
        while (!retainedFrames.isEmpty()) {
            retainedFrames.remove().frame().release();
        }
    }

    private boolean needsRequest(long nowNs) {
        RetainedFrame oldest = retainedFrames.peek();
        return detour != null
                || nowNs - lastSendNs >= SPARSE_INTERVAL_NS
                || (oldest != null && nowNs - oldest.sendNs() >= MAX_UNACKNOWLEDGED_NS);
    }

    private void requestAcknowledgement(ByteBuf frame, int sequence, long nowNs) {
        FrameHeader.addFlag(frame, FrameHeader.REQUEST_FLAG);
        requestPending = true;
        requestSequence = sequence;
        requestNs = nowNs;
        if (detour == null) {
            requestTimer = loop.scheduleTask(timeout.getTimeoutNs(nowNs), timeoutTask);
        }
    }

    /** If this loop was paused or busy itself, the answer is unread in its socket. */
    private void handleTimeout() {
        int sequence = requestSequence;
        loop.executeAfterReads(() -> {
            if (requestPending && requestSequence == sequence && detour == null) {
                timeout.backOff(loop.getNanoTime());
                startDetour();
            }
        });
    }

    Detour startDetour() {
        if (detour == null) {
            RetainedFrame oldest = retainedFrames.peek();
            detour = links.createDetour(peer, oldest == null ? 0 : loop.getNanoTime() - oldest.sendNs());
            while (!retainedFrames.isEmpty()) {
                ByteBuf frame = retainedFrames.remove().frame();
                detour.sendDuplicate(frame);
                frame.release();
            }
            if (!requestPending) {
                sendFrame(createEmptyFrame(FrameHeader.PROBE));
            }
            links.startDetoursToHost(peer);
        }
        return detour;
    }

    private ByteBuf createEmptyFrame(int type) {
        return links.startFrame(type, 0, 0, FrameHeader.BODY_OFFSET);
    }

    private void receiveAcknowledgement(int acknowledgedCount) {
        while (!retainedFrames.isEmpty()
                && acknowledgedCount - retainedFrames.element().sequence() > 0) {
            retainedFrames.remove().frame().release();
        }
        if (requestPending && acknowledgedCount - requestSequence > 0) {
            timeout.addRoundTrip(requestNs, loop.getNanoTime());
            finishRequest();
        }
    }

    private void finishRequest() {
        requestPending = false;
        if (requestTimer != null) {
            requestTimer.cancel();
            requestTimer = null;
        }
        if (detour != null) {
            detour.close();
            detour = null;
        }
    }

    private ByteBuf setAcknowledgement(ByteBuf frame) {
        acknowledgementDue = false;
        return frame.setShort(FrameHeader.RECEIVER_OFFSET, peer)
                .setInt(FrameHeader.ACKNOWLEDGED_COUNT_OFFSET, directCount);
    }

    private void sendDirectly(ByteBuf frame) {
        if (connection == null) {
            connection = links.getOrConnect(peer);
        }
        // The member that sends a round's last barrier continues with its next pass in the same task.
        connection.sendFrameNow(frame);
    }
}
