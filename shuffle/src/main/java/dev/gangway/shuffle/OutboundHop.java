package dev.gangway.shuffle;

import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one hop of one round: a channel to each peer, with the records that wait for it.
 *
 * <p>A channel's records become a frame when they fill one, at a barrier, or when the hop's flush interval has passed,
 * which bounds the messages per second. A channel sends while it has credit and queues its frames otherwise, so it
 * never blocks the connection or another channel.
 */
final class OutboundHop {
    private static final int FRAME_BYTES = 64 << 10;

    /** The message budget: without barriers, a hop sends at most one partial frame in this time. */
    private static final long FLUSH_INTERVAL_PER_PEER_NS = TimeUnit.MILLISECONDS.toNanos(8);

    private final ShuffleLinks links;
    private final int round;
    private final int hop;
    private final Channel[] channels;
    private final Channel[] channelsByDestination;
    private final RecordBuffer[] buffersByDestination;
    private EventLoop.@Nullable Timer flushTimer;
    private long queuedBytes;

    /** {@code findPeer} maps each of {@code destinations} to the member that receives its frames. */
    OutboundHop(ShuffleLinks links, int round, int hop, int[] destinations, IntUnaryOperator findPeer) {
        this.links = links;
        this.round = round;
        this.hop = hop;
        channelsByDestination = new Channel[links.getMemberCount()];
        buffersByDestination = new RecordBuffer[links.getMemberCount()];
        Map<Integer, Channel> channelsByPeer = new TreeMap<>();
        for (int destination : destinations) {
            Channel channel = channelsByPeer.computeIfAbsent(
                    findPeer.applyAsInt(destination), peer -> new Channel(peer, links.getCreditBytes()));
            channel.destinations.add(destination);
            channelsByDestination[destination] = channel;
            buffersByDestination[destination] = new RecordBuffer();
        }
        channels = channelsByPeer.values().toArray(Channel[]::new);
    }

    void addRecord(int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        RecordBuffer buffer = buffersByDestination[destination];
        int previousSize = buffer.getSize();
        buffer.addRecord(stageId, keyGroup, record, offset, length);
        countBufferedBytes(channelsByDestination[destination], buffer.getSize() - previousSize);
    }

    void addSection(int destination, ByteBuf frame, int length) {

        buffersByDestination[destination].addSection(frame, length);
        countBufferedBytes(channelsByDestination[destination], length);
    }

    /** Sends the barrier on every channel, behind all earlier records. */
    void sendBarrier(long watermark) {
        cancelFlush();
        for (Channel channel : channels) {
            sealFrame(channel, watermark);
        }
    }

    void addCredit(int peer, int byteCount) {
        for (Channel channel : channels) {
            if (channel.peer == peer) {
                channel.creditBytes += byteCount;
                sendQueuedFrames(channel);
            }
        }
    }

    /** Whether the frames that wait for credit are within this hop's budget. */
    boolean isWritable() {
        return queuedBytes <= (long) links.getCreditBytes() * channels.length;
    }

    IntStream streamPeers() {
        return Arrays.stream(channels).mapToInt(channel -> channel.peer);
    }

    /** The peers whose credit a frame waits for. */
    IntStream streamBlockedPeers() {
        return Arrays.stream(channels)
                .filter(channel -> !channel.queuedFrames.isEmpty())
                .mapToInt(channel -> channel.peer);
    }

    void close() {
        cancelFlush();
        for (Channel channel : channels) {
            channel.queuedFrames.forEach(ByteBuf::release);
            channel.queuedFrames.clear();
        }
    }

    private void countBufferedBytes(Channel channel, int byteCount) {
        channel.bufferedBytes += byteCount;
        if (channel.bufferedBytes >= FRAME_BYTES) {
            sealFrame(channel, FrameHeader.NO_BARRIER);
        } else if (flushTimer == null) {
            flushTimer = links.getLoop().scheduleTask(FLUSH_INTERVAL_PER_PEER_NS * channels.length, this::flushRecords);
        }
    }

    private void flushRecords() {
        flushTimer = null;
        for (Channel channel : channels) {
            if (channel.bufferedBytes > 0) {
                sealFrame(channel, FrameHeader.NO_BARRIER);
            }
        }
    }

    private void cancelFlush() {
        if (flushTimer != null) {
            flushTimer.cancel();
            flushTimer = null;
        }
    }

    private void sealFrame(Channel channel, long watermark) {
        int capacity = FrameHeader.SECTIONS_OFFSET
                + channel.destinations.size() * FrameHeader.SECTION_HEADER_BYTES
                + channel.bufferedBytes;
        ByteBuf frame = links.startFrame(FrameHeader.DATA, round, hop, capacity).writeLong(watermark);

        for (int destination : channel.destinations) {
            buffersByDestination[destination].drainToFrame(frame, destination);
        }
        channel.bufferedBytes = 0;
        channel.queuedFrames.add(frame);
        queuedBytes += frame.readableBytes();
        sendQueuedFrames(channel);
    }

    /** A frame may overdraw the credit, so a record larger than the window still passes. */
    private void sendQueuedFrames(Channel channel) {
        while (channel.creditBytes > 0 && !channel.queuedFrames.isEmpty()) {
            ByteBuf frame = channel.queuedFrames.remove();
            channel.creditBytes -= frame.readableBytes();
            queuedBytes -= frame.readableBytes();
            links.sendFrame(channel.peer, frame);
        }
    }

    private static final class Channel {
        final int peer;
        final List<Integer> destinations = new ArrayList<>();
        final ArrayDeque<ByteBuf> queuedFrames = new ArrayDeque<>();
        long creditBytes;
        int bufferedBytes;

        Channel(int peer, int creditBytes) {
            this.peer = peer;
            this.creditBytes = creditBytes;
        }
    }
}
