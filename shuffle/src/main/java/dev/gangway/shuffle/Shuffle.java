package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One member's end of an attempt's keyed push shuffle. Each round has its own channels, so no round blocks another.
 *
 * <p>Records are delivered as they arrive; receivers hold them until a watermark releases them. So barriers need no
 * alignment. A barrier only says that all records below its watermark, from all members, have been delivered. Members
 * may send and see different watermarks.
 *
 * <p>One more round, with the index {@link ShuffleConfig#roundCount}, carries only barriers: the acknowledgements of those
 * within a step, which no commit paces.
 */
public final class Shuffle {
    private final ShuffleTransport transport;
    private final ShuffleConfig config;
    private final Receiver receiver;
    private final ShuffleLinks links;
    private final ShuffleRound[] rounds;
    private final Consumer<ByteBuf> frameConsumer = this::dispatchFrame;

    /**
     * Callbacks run on the data loop, possibly inside {@link #sendRecord} or {@link #sendBarrier}, and must not call
     * either.
     */
    public interface Receiver {
        /** {@code record} is valid only during the call. */
        void onRecord(int stageId, int keyGroup, byte[] record, int offset, int length);

        /** The minimum over all members' newest barriers in {@code round} has advanced to {@code barrier}. */
        void onBarrier(int round, CanonicalPosition barrier);

        /** A round may have become writable. */
        void onCredit();

        /** Frames to {@code memberIndex} may be lost, so the attempt cannot continue. */
        void onPeerFailure(int memberIndex);
    }

    /** Receives from now on, and starts to connect to the peers. */
    public Shuffle(ShuffleTransport transport, ShuffleConfig config, Receiver receiver) {
        this.transport = transport;
        this.config = config;
        this.receiver = receiver;
        links = new ShuffleLinks(transport, config);
        rounds = new ShuffleRound[config.roundCount() + 1];
        Arrays.setAll(rounds, round -> new ShuffleRound(links, config, round, receiver));
        transport.addShuffle(config.attempt(), this);
        for (int peer : Arrays.stream(rounds)
                .flatMapToInt(ShuffleRound::streamPeers)
                .distinct()
                .toArray()) {
            // The first frame may be due before the peer's new connection has arrived, so both ends discard the old
            // one.
            transport.discardStaleConnection(config.addresses().get(peer));
            // Only the lower index connects, so that both directions share one connection.
            if (peer > config.memberIndex()) {
                links.getOrConnect(peer);
            }
        }
    }

    /** Copies the record and pushes it towards {@code destination}. Never refuses: callers poll {@link #isWritable}. */
    public void sendRecord(
            int round, int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        rounds[round].sendRecord(destination, stageId, keyGroup, record, offset, length);
    }

    /**
     * No later record of this member is before {@code barrier}, which must increase. */
    public void sendBarrier(int round, CanonicalPosition barrier) {
        rounds[round].sendBarrier(barrier);
    }

    /** False while the sender of {@code round} must produce no more records. */
    public boolean isWritable(int round) {
        return rounds[round].isWritable();
    }

    /**
     * The other members whose barrier or credit this member needs to pass {@code watermark}, in the earliest incomplete round.
     */
    public int[] listAwaitedMembers(long watermark) {
        for (ShuffleRound round : Arrays.copyOf(rounds, config.roundCount())) {
            if (!round.hasBarrierAbove(watermark)) {
                return round.listAwaitedMembers(watermark);
            }
        }
        return new int[0];
    }

    /** The hops of all rounds that precede the earliest one in which this member lacks a barrier above {@code watermark}. */
    public int countCompleteHops(long watermark) {
        int hopCount = 0;
        for (ShuffleRound round : Arrays.copyOf(rounds, config.roundCount())) {
            hopCount += round.countCompleteHops(watermark);
            if (!round.hasBarrierAbove(watermark)) {
                break;
            }
        }
        return hopCount;
    }

    /** Drops the queued frames and all later ones. The connections stay open for the next attempt. */
    public void close() {
        transport.removeShuffle(config.attempt());
        Arrays.stream(rounds).forEach(ShuffleRound::close);
        links.close();
    }

    void handleClose(Connection connection) {
        int peer = links.findPeer(connection);
        if (peer >= 0) {
            receiver.onPeerFailure(peer);
        }
    }

    /** {@code frame} starts at index 0. */
    void receiveFrame(ByteBuf frame) {
        links.receiveFrame(frame, frameConsumer);
    }

    private void dispatchFrame(ByteBuf frame) {
        int sender = frame.getUnsignedShort(FrameHeader.SENDER_OFFSET);
        int round = frame.getUnsignedByte(FrameHeader.ROUND_OFFSET);
        int hop = frame.getUnsignedByte(FrameHeader.HOP_OFFSET);
        if (round >= rounds.length || hop >= ShuffleRound.HOP_COUNT) {
            throw new MalformedFrameException("invalid round=" + round + " or hop=" + hop);
        }
        if (frame.getByte(FrameHeader.TYPE_OFFSET) == FrameHeader.DATA) {
            rounds[round].receiveData(hop, sender, frame);
        } else {
            FrameHeader.requireBytes(frame, FrameHeader.BODY_OFFSET + Integer.BYTES);
            rounds[round].receiveCredit(hop, sender, frame.getInt(FrameHeader.BODY_OFFSET));
        }
    }
}
