package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;

/**
 * The start of every frame between two data loops.
 *
 * <p>Layout: version (1 byte), type (1), attempt (8), sender's member index (2), round (1), hop (1), then:
 *
 * <ul>
 *   <li>{@code DATA}: the barrier's time (8; the smallest long for none) and sequence (8), and {@link SectionReader sections}. The barrier follows the frame's records.
 *   <li>{@code CREDIT}: the number of bytes that the receiver of the channel has consumed (4).
 * </ul>
 *
 * A {@code HELLO} frame has only version, type and the sender's address as UTF-8.
 */
final class FrameHeader {
    static final int VERSION = 7;

    static final int HELLO = 0;
    static final int DATA = 1;
    static final int CREDIT = 2;

    static final int TYPE_OFFSET = 1;
    static final int ATTEMPT_OFFSET = 2;
    static final int SENDER_OFFSET = 10;
    static final int ROUND_OFFSET = 12;
    static final int HOP_OFFSET = 13;
    static final int BODY_OFFSET = 14;

    static final int SECTIONS_OFFSET = 30;

    static final CanonicalPosition NO_BARRIER = CanonicalPosition.atTime(Long.MIN_VALUE);

    private FrameHeader() {}

    static ByteBuf writeHeader(ByteBuf frame, int type, long attempt, int sender, int round, int hop) {
        return frame.writeByte(VERSION)
                .writeByte(type)
                .writeLong(attempt)
                .writeShort(sender)
                .writeByte(round)
                .writeByte(hop);
    }

    static void requireBytes(ByteBuf frame, int byteCount) {
        if (byteCount < 0 || frame.readableBytes() < byteCount) {
            throw new MalformedFrameException(
                    "shuffle frame has " + frame.readableBytes() + " bytes where " + byteCount + " are required");
        }
    }
}
