package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    /** Records are normally followed by a barrier within this time, even on a host that is short of CPU. */
    private static final long MIN_FLUSH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ShuffleLinks links;
    private final int round;
    private final int hop;
    private final Runnable flushTask = this::flushRecords;
    private Channel[] channels = new Channel[0];
    private EventLoop.@Nullable Timer flushTimer;
    private long queuedBytes;

    OutboundHop(ShuffleLinks links, int round, int hop) {
        this.links = links;
        this.round = round;
        this.hop = hop;
    }

    /** Returns a new buffer whose records are sent to {@code peer}. */
    Buffer createBuffer(int peer) {
        Channel channel = Arrays.stream(channels)
                .filter(candidate -> candidate.peer == peer)
                .findFirst()
                .orElseGet(() -> addChannel(peer));
        Buffer buffer = new Buffer(channel);
        channel.writers.add(buffer.writer);
        return buffer;
    }

    /** Sends the barrier on every channel, behind all earlier records. */
    void sendBarrier(CanonicalPosition barrier) {
        cancelFlush();
        for (Channel channel : channels) {
            sealFrame(channel, barrier);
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

    private Channel addChannel(int peer) {
        channels = Arrays.copyOf(channels, channels.length + 1);
        channels[channels.length - 1] = new Channel(peer, links.getWindowBytes());
        return channels[channels.length - 1];
    }

    private void countBufferedBytes(Channel channel, int byteCount) {
        channel.bufferedBytes += byteCount;
        if (channel.bufferedBytes >= FRAME_BYTES) {
            sealFrame(channel, FrameHeader.NO_BARRIER);
        } else if (flushTimer == null) {
            flushTimer = links.getLoop()
                    .scheduleTask(
                            Math.max(MIN_FLUSH_INTERVAL_NS, FLUSH_INTERVAL_PER_PEER_NS * channels.length), flushTask);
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

    private void sealFrame(Channel channel, CanonicalPosition barrier) {
        ByteBuf frame = links.startFrame(
                        FrameHeader.DATA, round, hop, FrameHeader.SECTIONS_OFFSET + channel.bufferedBytes)
                .writeLong(barrier.time())
                .writeLong(barrier.sequence());
        int writerCount = channel.writers.size();
        for (int index = 0; index < writerCount; index++) {
            SectionWriter writer = channel.writers.get(index);
            if (writerCount > 1) {
                // Each destination in turn may have filled a frame.
                writer.trimCapacity();
            }
            writer.drainToFrame(frame);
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
            channel.unrequestedBytes += frame.readableBytes();
            if (channel.unrequestedBytes >= links.getCreditBytes() / 2) {
                channel.unrequestedBytes = 0;
                FrameHeader.addFlag(frame, FrameHeader.CREDIT_REQUEST_FLAG);
            }
            links.sendFrame(channel.peer, frame);
        }
    }

    /** Records that wait for the next frame of one channel. */
    final class Buffer {
        private final Channel channel;
        private final SectionWriter writer = new SectionWriter();

        private Buffer(Channel channel) {
            this.channel = channel;
        }

        int getHop() {
            return hop;
        }

        void addRecord(int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
            countBufferedBytes(channel, writer.addRecord(destination, stageId, keyGroup, record, offset, length));
        }

        void addSection(SectionReader reader) {
            countBufferedBytes(channel, writer.addSection(reader));
        }
    }

    private static final class Channel {
        final int peer;
        final List<SectionWriter> writers = new ArrayList<>();
        final ArrayDeque<ByteBuf> queuedFrames = new ArrayDeque<>();
        long creditBytes;
        int bufferedBytes;

        /** Sent since the last request for credit. */
        int unrequestedBytes;

        Channel(int peer, int creditBytes) {
            this.peer = peer;
            this.creditBytes = creditBytes;
        }
    }
}
