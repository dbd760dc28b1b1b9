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
    private final Cells cells;
    private final int ownCell;
    private final int[] indexesInCell;

    /** The element of this member is null. */
    private final OutboundHop.@Nullable Section[] sectionsByDestination;

    private final RecordBuffer.RecordSink localSink = this::deliverRecord;
    private final RecordBuffer.RecordSink scatterSink = this::scatterRecord;
    private final RecordBuffer deliveryBuffer = new RecordBuffer();

    ShuffleRound(ShuffleLinks links, ShuffleConfig config, int round, Shuffle.Receiver receiver) {
        this.round = round;
        this.receiver = receiver;
        self = config.memberIndex();
        cells = config.cells();
        ownCell = cells.findCell(self);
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
        indexesInCell = new int[links.getMemberCount()];
        sectionsByDestination = new OutboundHop.Section[links.getMemberCount()];
        for (int destination = 0; destination < indexesInCell.length; destination++) {
            int cell = cells.findCell(destination);
            indexesInCell[destination] = destination - cells.getFirstMember(cell);
            if (destination != self) {
                int hop = relay != self ? GATHER_HOP : cell != ownCell ? EXCHANGE_HOP : SCATTER_HOP;
                int peer = hop == SCATTER_HOP
                        ? destination
                        : cells.findRelay(relayRound, hop == GATHER_HOP ? self : destination);
                sectionsByDestination[destination] = outbound[hop].getOrCreateSection(peer, cell);
            }
        }
    }

    /** The members to which this one sends, which are also those from which it receives. */
    IntStream streamPeers() {
        return Arrays.stream(outbound).flatMapToInt(OutboundHop::streamPeers);
    }

    void sendRecord(int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        OutboundHop.Section section = sectionsByDestination[destination];
        if (section == null) {
            receiver.onRecord(stageId, keyGroup, record, offset, length);
        } else {
            section.addRecord(indexesInCell[destination], stageId, keyGroup, record, offset, length);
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
        inbound[hop].countConsumedBytes(senderPosition, frame.readableBytes());
        frame.readerIndex(FrameHeader.BODY_OFFSET);
        CanonicalPosition barrier = new CanonicalPosition(frame.readLong(), frame.readLong());
        while (frame.isReadable()) {
            receiveSection(hop, frame);
        }
        if (!barrier.equals(FrameHeader.NO_BARRIER)) {
            receiveBarrier(hop, senderPosition, barrier);
        }
        if (isWritableFrom(hop + 1)) {
            inbound[hop].returnCredit(senderPosition);
        }
    }

    void close() {
        Arrays.stream(outbound).forEach(OutboundHop::close);
    }

    private void receiveSection(int hop, ByteBuf frame) {
        FrameHeader.requireBytes(frame, FrameHeader.SECTION_HEADER_BYTES);
        int cell = frame.readUnsignedShort();
        int length = frame.readInt();
        FrameHeader.requireBytes(frame, length);
        if (cell == ownCell) {
            deliveryBuffer.addSection(frame, length);
            deliveryBuffer.drainToSink(hop == SCATTER_HOP || cells.getCellSize(cell) == 1 ? localSink : scatterSink);
            return;
        }
        OutboundHop.Section section =
                cell < cells.countCells() ? sectionsByDestination[cells.getFirstMember(cell)] : null;
        if (section == null || section.getHop() <= hop) {
            throw new MalformedFrameException("this member does not relay hop=" + hop + " to cell=" + cell);
        }
        section.addEncodedRecords(frame, length);
    }

    private void deliverRecord(int indexInCell, int stageId, int keyGroup, byte[] record, int offset, int length) {
        if (indexInCell != indexesInCell[self]) {
            throw new MalformedFrameException("a record for indexInCell=" + indexInCell + " reached member=" + self);
        }
        receiver.onRecord(stageId, keyGroup, record, offset, length);
    }

    private void scatterRecord(int indexInCell, int stageId, int keyGroup, byte[] record, int offset, int length) {
        if (indexInCell >= cells.getCellSize(ownCell)) {
            throw new MalformedFrameException("cell=" + ownCell + " has no member with indexInCell=" + indexInCell);
        }
        sendRecord(cells.getFirstMember(ownCell) + indexInCell, stageId, keyGroup, record, offset, length);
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
