package dev.gangway.shuffle;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One member's end of an attempt's keyed push shuffle.
 *
 * <p>Records are delivered as they arrive, whatever their epoch; receivers hold them until a watermark releases them. So
 * barriers need no alignment. A barrier only says that all records of its epoch, from all members, have been delivered.
 *
 * <p>Deadlock freedom: the last hop consumes every frame at once, a relay withholds credit only while its own second hop
 * is over budget, and each round has separate channels. Every wait therefore ends at a member that does not wait.
 */
public final class Shuffle {
    private static final int ROW_HOP = 0;
    private static final int COLUMN_HOP = 1;

    private final ShuffleTransport transport;
    private final ShuffleConfig config;
    private final Receiver receiver;
    private final ShuffleLinks links;
    private final OutboundHop[][] outbound;
    private final InboundHop[][] inbound;
    private final RecordBuffer deliveryBuffer = new RecordBuffer();

    /** Callbacks run on the data loop, possibly inside {@link #send} or {@link #sendBarrier}, and must not call either. */
    public interface Receiver {
        /** {@code record} is valid only during the call. */
        void onRecord(int stageId, int keyGroup, byte[] record, int offset, int length);

        /** Every member has ended {@code epoch} in {@code round}; {@code watermark} is the minimum of theirs. */
        void onBarrier(int round, long epoch, long watermark);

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
        links = new ShuffleLinks(transport, config, this::receiveFrame);
        Grid grid = config.grid();
        int self = config.memberIndex();
        int[] members = IntStream.range(0, grid.memberCount()).toArray();
        int[] sources = grid.listSources(self);
        int[] column = grid.listColumn(self);
        outbound = new OutboundHop[config.roundCount()][];
        inbound = new InboundHop[config.roundCount()][];
        for (int round = 0; round < config.roundCount(); round++) {
            outbound[round] = new OutboundHop[] {
                new OutboundHop(links, round, ROW_HOP, members, destination -> grid.findRelay(self, destination)),
                new OutboundHop(links, round, COLUMN_HOP, column, destination -> destination)
            };
            inbound[round] = new InboundHop[] {
                new InboundHop(links, round, ROW_HOP, sources, config.baseEpoch()),
                new InboundHop(links, round, COLUMN_HOP, column, config.baseEpoch())
            };
        }
        transport.addShuffle(config.attempt(), this);
        // Only the lower index connects, so that both directions share one connection.
        Stream.of(grid.listRelays(self), sources, column)
                .flatMapToInt(Arrays::stream)
                .distinct()
                .filter(peer -> peer > self)
                .forEach(peer -> transport.prepareConnection(config.addresses().get(peer)));
    }

    /** Copies the record and pushes it towards {@code destination}. Never refuses: callers poll {@link #isWritable}. */
    public void send(int round, int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        if (destination == config.memberIndex()) {
            receiver.onRecord(stageId, keyGroup, record, offset, length);
        } else {
            outbound[round][ROW_HOP].addRecord(destination, stageId, keyGroup, record, offset, length);
        }
    }

    /** Ends {@code epoch} in {@code round}. No later record of this member has an effective time below the watermark. */
    public void sendBarrier(int round, long epoch, long watermark) {
        outbound[round][ROW_HOP].sendBarrier(epoch, watermark);
    }

    /** False while the sender of {@code round} must produce no more records. */
    public boolean isWritable(int round) {
        return outbound[round][ROW_HOP].isWritable();
    }

    /** The other members whose barrier or credit this member needs for {@code epoch}, in the earliest incomplete hop. */
    public int[] listAwaitedMembers(long epoch) {
        for (int round = 0; round < inbound.length; round++) {
            for (int hop = ROW_HOP; hop <= COLUMN_HOP; hop++) {
                int[] missingSenders = inbound[round][hop].getBarriers().listMissingSenders(epoch);
                if (missingSenders.length > 0) {
                    return IntStream.concat(Arrays.stream(missingSenders), outbound[round][hop].streamBlockedPeers())
                            .filter(member -> member != config.memberIndex())
                            .distinct()
                            .toArray();
                }
            }
        }
        return new int[0];
    }

    /** Drops the queued frames and all later ones. The connections stay open for the next attempt. */
    public void close() {
        transport.removeShuffle(config.attempt());
        Arrays.stream(outbound).flatMap(Arrays::stream).forEach(OutboundHop::close);
    }

    void handleClose(Connection connection) {
        int peer = links.findPeer(connection);
        if (peer >= 0) {
            receiver.onPeerFailure(peer);
        }
    }

    /** {@code frame} starts at index 0. */
    void receiveFrame(ByteBuf frame) {
        int sender = frame.getUnsignedShort(FrameHeader.SENDER_OFFSET);
        int round = frame.getUnsignedByte(FrameHeader.ROUND_OFFSET);
        int hop = frame.getUnsignedByte(FrameHeader.HOP_OFFSET);
        if (round >= inbound.length || hop > COLUMN_HOP) {
            throw new MalformedFrameException("unknown round=" + round + " or hop=" + hop);
        }
        if (frame.getByte(FrameHeader.TYPE_OFFSET) == FrameHeader.DATA) {
            receiveData(frame, sender, round, hop);
            return;
        }
        FrameHeader.requireBytes(frame, FrameHeader.BODY_OFFSET + Integer.BYTES);
        outbound[round][hop].addCredit(sender, frame.getInt(FrameHeader.BODY_OFFSET));
        if (hop == ROW_HOP) {
            receiver.onCredit();
        } else if (outbound[round][COLUMN_HOP].isWritable()) {
            inbound[round][ROW_HOP].returnAllCredit();
        }
    }

    private void receiveData(ByteBuf frame, int sender, int round, int hop) {
        FrameHeader.requireBytes(frame, FrameHeader.SECTIONS_OFFSET);
        InboundHop channels = inbound[round][hop];
        OutboundHop relay = outbound[round][COLUMN_HOP];
        int senderPosition = channels.findSenderPosition(sender);
        channels.countConsumedBytes(senderPosition, frame.readableBytes());
        frame.readerIndex(FrameHeader.SECTIONS_OFFSET);
        while (frame.isReadable()) {
            FrameHeader.requireBytes(frame, FrameHeader.SECTION_HEADER_BYTES);
            int destination = frame.readUnsignedShort();
            int length = frame.readInt();
            FrameHeader.requireBytes(frame, length);
            if (destination == config.memberIndex()) {
                deliveryBuffer.addSection(frame, length);
                deliveryBuffer.drainToReceiver(receiver);
            } else {
                relay.addSection(destination, frame, length);
            }
        }
        long epoch = frame.getLong(FrameHeader.EPOCH_OFFSET);
        BarrierMerger barriers = channels.getBarriers();
        if (epoch != FrameHeader.NO_BARRIER
                && barriers.addBarrier(senderPosition, epoch, frame.getLong(FrameHeader.WATERMARK_OFFSET))) {
            if (hop == ROW_HOP) {
                relay.sendBarrier(epoch, barriers.getWatermark());
            } else {
                receiver.onBarrier(round, epoch, barriers.getWatermark());
            }
        }
        if (hop == COLUMN_HOP || relay.isWritable()) {
            channels.returnCredit(senderPosition);
        }
    }
}
