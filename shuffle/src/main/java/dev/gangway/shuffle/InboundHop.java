package dev.gangway.shuffle;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The receiving side of one hop of one round: the barriers of its senders, and the credit to return to each. */
final class InboundHop {
    private final ShuffleLinks links;
    private final int round;
    private final int hop;
    private final int[] senders;
    private final int[] consumedBytes;
    private final boolean[] creditRequested;
    private final BarrierMerger barriers;

    InboundHop(ShuffleLinks links, int round, int hop, int[] senders, long baseWatermark) {
        this.links = links;
        this.round = round;
        this.hop = hop;
        this.senders = senders;
        consumedBytes = new int[senders.length];
        creditRequested = new boolean[senders.length];
        barriers = new BarrierMerger(senders, baseWatermark);
    }

    BarrierMerger getBarriers() {
        return barriers;
    }

    boolean hasSender(int member) {
        return Arrays.binarySearch(senders, member) >= 0;
    }

    int findSenderPosition(int sender) {
        int position = Arrays.binarySearch(senders, sender);
        if (position < 0) {
            throw new MalformedFrameException("member=" + sender + " is no sender of round=" + round + " hop=" + hop);
        }
        return position;
    }

    void countConsumedBytes(int senderPosition, int byteCount, boolean requestsCredit) {
        consumedBytes[senderPosition] += byteCount;
        creditRequested[senderPosition] |= requestsCredit;
    }

    /** Returns credit in steps of half of the sender's window, or of this member's if that is less, so light traffic causes almost no credit messages. */
    void returnCredit(int senderPosition) {
        int byteCount = consumedBytes[senderPosition];
        if (creditRequested[senderPosition] || byteCount >= links.getCreditBytes() / 2) {
            creditRequested[senderPosition] = false;
            consumedBytes[senderPosition] = 0;
            ByteBuf frame = links.startFrame(FrameHeader.CREDIT, round, hop, FrameHeader.BODY_OFFSET + Integer.BYTES);
            links.sendFrame(senders[senderPosition], frame.writeInt(byteCount));
        }
    }

    void returnAllCredit() {
        for (int position = 0; position < senders.length; position++) {
            returnCredit(position);
        }
    }
}
