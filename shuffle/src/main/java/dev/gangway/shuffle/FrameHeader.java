package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;

/**
 * The start of every frame between two data loops.
 *
 * <p>Layout: version (1 byte), type (1), attempt (8), sender's member index (2), round (1), hop (1), the fields of the
 * {@link PeerLink}, then:
 *
 * <ul>
 *   <li>{@code DATA}: the barrier's time (8; the smallest long for none) and sequence (8), and {@link SectionReader sections}. The barrier follows the frame's records.
 *   <li>{@code CREDIT}: the number of bytes that the receiver of the channel has consumed (4).
 *   <li>{@code ACKNOWLEDGEMENT}: nothing. It has no sequence number.
 *   <li>{@code PROBE}: nothing. It only requests an acknowledgement.
 * </ul>
 *
 * The link's fields are flags (1), the receiver's member index (2), the frame's sequence number (4), and the number of
 * frames that the sender has received directly from the receiver (4).
 *
 * <p>A {@code HELLO} frame has only version, type and the sender's address as UTF-8.
 */
final class FrameHeader {
    static final int VERSION = 7;

    static final int HELLO = 0;
    static final int DATA = 1;
    static final int CREDIT = 2;
    static final int ACKNOWLEDGEMENT = 3;
    static final int PROBE = 4;

    /** The receiver must acknowledge this frame at once. */
    static final int REQUEST_FLAG = 1;

    /** The frame is a duplicate that passes a third member. */
    static final int DETOUR_FLAG = 2;

    /** The receiver must return the channel's credit, since its sender's window may be smaller than its own. Release 0.6.0 ignores it. */
    static final int CREDIT_REQUEST_FLAG = 4;

    static final int TYPE_OFFSET = 1;
    static final int ATTEMPT_OFFSET = 2;
    static final int SENDER_OFFSET = 10;
    static final int ROUND_OFFSET = 12;
    static final int HOP_OFFSET = 13;
    static final int FLAGS_OFFSET = 14;
    static final int RECEIVER_OFFSET = 15;
    static final int SEQUENCE_OFFSET = 17;
    static final int ACKNOWLEDGED_COUNT_OFFSET = 21;
    static final int BODY_OFFSET = 25;

    static final int SECTIONS_OFFSET = BODY_OFFSET + 2 * Long.BYTES;

    static final CanonicalPosition NO_BARRIER = CanonicalPosition.atTime(Long.MIN_VALUE);

    private FrameHeader() {}

    /** Leaves the link's fields zero. */
    static ByteBuf writeHeader(ByteBuf frame, int type, long attempt, int sender, int round, int hop) {
        return frame.writeByte(VERSION)
                .writeByte(type)
                .writeLong(attempt)
                .writeShort(sender)
                .writeByte(round)
                .writeByte(hop)
                .writeMedium(0)
                .writeLong(0);
    }

    static boolean hasFlag(ByteBuf frame, int flag) {
        return (frame.getByte(FLAGS_OFFSET) & flag) != 0;
    }

    static ByteBuf addFlag(ByteBuf frame, int flag) {
        return frame.setByte(FLAGS_OFFSET, frame.getByte(FLAGS_OFFSET) | flag);
    }

    static void requireBytes(ByteBuf frame, int byteCount) {
        if (byteCount < 0 || frame.readableBytes() < byteCount) {
            throw new MalformedFrameException(
                    "shuffle frame has " + frame.readableBytes() + " bytes where " + byteCount + " are required");
        }
    }
}
