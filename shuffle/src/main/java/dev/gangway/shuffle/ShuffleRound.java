package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in one all-to-all exchange. A record takes up to three hops: to its cell's relay, to the relay of
 * its destination's cell, and to its destination. It skips each hop that would begin and end at the same member. A
 * barrier takes all three, and enters a hop when the minimum over the senders of the previous one advances.
 *
 * <p>Deadlock freedom: the last hop consumes every frame at once, and a relay withholds a hop's credit only while a
 * later hop is over budget. Every wait therefore ends at a member that does not wait.
 */
final class ShuffleRound {
    private static final int GATHER_HOP = 0;
    private static final int EXCHANGE_HOP = 1;
    private static final int SCATTER_HOP = 2;
    static final int HOP_COUNT = 3;

    private final int round;
    private final int self;
    private final Shuffle.Receiver receiver;
    private final InboundHop[] inbound = new InboundHop[HOP_COUNT];
    private final OutboundHop[] outbound = new OutboundHop[HOP_COUNT];
    private final SectionReader reader;

    /** A relay has one buffer for each destination, and any other member one for all. The element of this member is null. */
    private final OutboundHop.@Nullable Buffer[] buffersByDestination;

    ShuffleRound(ShuffleLinks links, ShuffleConfig config, int round, Shuffle.Receiver receiver) {
        this.round = round;
        this.receiver = receiver;
        self = config.memberIndex();
        reader = links.getReader();
        Cells cells = config.cells();
        // The acknowledgement round uses the connections of the first.
        int relayRound = round % config.roundCount();
        int relay = cells.findRelay(relayRound, self);

        int[][] sendersByHop = relay == self
                ? new int[][] {cells.listCellMembers(self), cells.listRelays(relayRound), {self}}
                : new int[][] {{self}, {}, {relay}};
        for (int hop = 0; hop < HOP_COUNT; hop++) {
            inbound[hop] = new InboundHop(links, round, hop, sendersByHop[hop], config.baseWatermark());
            outbound[hop] = new OutboundHop(links, round, hop);
        }
        buffersByDestination = new OutboundHop.Buffer[links.getMemberCount()];
        if (relay != self) {
            Arrays.fill(buffersByDestination, outbound[GATHER_HOP].createBuffer(relay));
        }
        for (int destination = 0; destination < buffersByDestination.length; destination++) {
            int destinationRelay = cells.findRelay(relayRound, destination);
            if (destination == self) {
                buffersByDestination[destination] = null;
            } else if (relay == self) {
                buffersByDestination[destination] = destinationRelay == self
                        ? outbound[SCATTER_HOP].createBuffer(destination)
                        : outbound[EXCHANGE_HOP].createBuffer(destinationRelay);
            }
        }
    }

    /** The members to which this one sends, which are also those from which it receives. */
    IntStream streamPeers() {
        return Arrays.stream(outbound).flatMapToInt(OutboundHop::streamPeers);
    }

    void sendRecord(int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        OutboundHop.Buffer buffer = buffersByDestination[destination];
        if (buffer == null) {
            receiver.onRecord(stageId, keyGroup, record, offset, length);
        } else {
            buffer.addRecord(destination, stageId, keyGroup, record, offset, length);
        }
    }

    void sendBarrier(CanonicalPosition barrier) {
        forwardBarrier(GATHER_HOP, barrier);
    }

    boolean isWritable() {
        return isWritableFrom(GATHER_HOP);
    }

    /** Whether this member has received a barrier above {@code watermark} from every member. */
    boolean hasBarrierAbove(long watermark) {
        return inbound[SCATTER_HOP].getBarriers().getBarrier().getWatermark() > watermark;
    }

    /** The other members whose credit is missing, or whose barrier above {@code watermark} in the earliest incomplete hop. */
    int[] listAwaitedMembers(long watermark) {
        IntStream missingSenders = Arrays.stream(inbound)
                .map(hop -> hop.getBarriers().listMissingSenders(watermark))
                .filter(senders -> senders.length > 0)
                .limit(1)
                .flatMapToInt(Arrays::stream);
        return IntStream.concat(missingSenders, Arrays.stream(outbound).flatMapToInt(OutboundHop::streamBlockedPeers))
                .filter(member -> member != self)
                .distinct()
                .toArray();
    }

    int countCompleteHops(long watermark) {
        return (int) Arrays.stream(inbound)
                .takeWhile(hop -> hop.getBarriers().getBarrier().getWatermark() > watermark)
                .count();
    }

    void receiveCredit(int hop, int sender, int byteCount) {
        outbound[hop].addCredit(sender, byteCount);
        for (int earlierHop = GATHER_HOP; earlierHop < hop; earlierHop++) {
            if (isWritableFrom(earlierHop + 1)) {
                inbound[earlierHop].returnAllCredit();
            }
        }
        receiver.onCredit();
    }

    /** {@code frame} starts at index 0. */
    void receiveData(int hop, int sender, ByteBuf frame) {
        FrameHeader.requireBytes(frame, FrameHeader.SECTIONS_OFFSET);
        int senderPosition = inbound[hop].findSenderPosition(sender);
        inbound[hop].countConsumedBytes(
                senderPosition, frame.readableBytes(), FrameHeader.hasFlag(frame, FrameHeader.CREDIT_REQUEST_FLAG));
        frame.readerIndex(FrameHeader.BODY_OFFSET);
        CanonicalPosition barrier = new CanonicalPosition(frame.readLong(), frame.readLong());
        reader.readFrame(frame);
        while (reader.moveToNextSection()) {
            receiveSection(hop);
        }
        if (barrier.isAfter(FrameHeader.NO_BARRIER)) {
            receiveBarrier(hop, senderPosition, barrier);
        }
        if (isWritableFrom(hop + 1)) {
            inbound[hop].returnCredit(senderPosition);
        }
    }

    void close() {
        Arrays.stream(outbound).forEach(OutboundHop::close);
    }

    private void receiveSection(int hop) {
        int destination = reader.getDestination();
        if (destination == self) {
            reader.deliverRecords(receiver);
            return;
        }
        OutboundHop.Buffer buffer =
                destination < buffersByDestination.length ? buffersByDestination[destination] : null;
        if (buffer == null || buffer.getHop() <= hop) {
            throw new MalformedFrameException(
                    "member=" + self + " does not relay hop=" + hop + " to member=" + destination);
        }
        buffer.addSection(reader);
    }

    private void forwardBarrier(int hop, CanonicalPosition barrier) {
        outbound[hop].sendBarrier(barrier);
        if (inbound[hop].hasSender(self)) {
            receiveBarrier(hop, inbound[hop].findSenderPosition(self), barrier);
        }
    }

    private void receiveBarrier(int hop, int senderPosition, CanonicalPosition barrier) {
        BarrierMerger barriers = inbound[hop].getBarriers();
        if (!barriers.addBarrier(senderPosition, barrier)) {
            return;
        }
        if (hop == SCATTER_HOP) {
            receiver.onBarrier(round, barriers.getBarrier());
        } else {
            forwardBarrier(hop + 1, barriers.getBarrier());
        }
    }

    private boolean isWritableFrom(int firstHop) {
        for (int hop = firstHop; hop < HOP_COUNT; hop++) {
            if (!outbound[hop].isWritable()) {
                return false;
            }
        }
        return true;
    }
}
