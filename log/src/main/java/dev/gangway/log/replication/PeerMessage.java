package dev.gangway.log.replication;

import dev.gangway.log.memory.MemoryPressure;
import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages between log nodes. The first message of a connection gives it one of three purposes: the sessions of a node's leaders with
 * their followers on another node ({@link SessionMessage}), copying entries ({@link ReadEntries}, {@link ListSegments}), or monitoring ({@link Ping}), which also carries
 * {@link ForwardingMessage}s.
 */
public sealed interface PeerMessage
        permits ForwardingMessage,
                PeerMessage.SessionMessage,
                PeerMessage.KeepAlive,
                PeerMessage.ReadEntries,
                PeerMessage.EntryData,
                PeerMessage.ListSegments,
                PeerMessage.SegmentList,
                PeerMessage.Ping,
                PeerMessage.RelayRefusal,
                PeerMessage.Pong {
    /** Above every version of the workers' protocol, which shares the port. */
    int VERSION = 134;

    MessageCodec<PeerMessage> CODEC = new MessageCodec<>(
            VERSION,
            List.of(PeerFormats.REPLICATE, PeerFormats.ACK, PeerFormats.KEEP_ALIVE, PingFormats.PING, PingFormats.PONG),
            List.of(
                    Fence.class,
                    Promise.class,
                    Truncate.class,
                    RequestAck.class,
                    EndSession.class,
                    ReadEntries.class,
                    EntryData.class,
                    ListSegments.class,
                    SegmentList.class,
                    LowMemory.class,
                    RelayRefusal.class,
                    ForwardingMessage.StartForwarding.class,
                    ForwardingMessage.ForwardBatches.class,
                    ForwardingMessage.ForwardedResults.class,
                    ForwardingMessage.AwaitRetries.class,
                    ForwardingMessage.CloseProducer.class,
                    ForwardingMessage.RequestReadPass.class,
                    ForwardingMessage.ReadPass.class,
                    ForwardingMessage.EndForwarding.class,
                    ForwardingMessage.HandoverResult.class));

    /** Belongs to the session of one leader with one follower. The leader's node numbers those of a connection. */
    sealed interface SessionMessage extends PeerMessage {
        long sessionId();
    }

    /** Opens a session. A replica that is not loaded, or has promised a higher term, ends it. */
    record Fence(long sessionId, String clusterId, int shardId, long term) implements SessionMessage {}

    /** The replica accepts no entry of an older leader any more. It ends the session if it stops being healthy. */
    record Promise(long sessionId, long incarnation, boolean healthy, LogSummary log) implements SessionMessage {}

    /** Removes the entries from {@code position} on. Answered by another {@link Promise}. */
    record Truncate(long sessionId, long position) implements SessionMessage {}

    /**
     * The payload holds zero or more entries that continue the follower's log.
     *
     * @param joinPosition a recovering follower is healthy once this position is committed and it has synced it
     */
    record Replicate(long sessionId, long commitPosition, long joinPosition) implements SessionMessage {}

    /** Answered by an {@link Ack}. */
    record RequestAck(long sessionId) implements SessionMessage {}

    record Ack(long sessionId, long syncedPosition) implements SessionMessage {}

    /** From either side. The end of the connection ends all its sessions. */
    record EndSession(long sessionId) implements SessionMessage {}

    /** From a follower, with each tick while the pressure lasts. */
    @Since(VersionRange.VERSION_8)
    record LowMemory(long sessionId, MemoryPressure pressure) implements SessionMessage {}

    /** The follower's node returns it. It stands for all sessions of the connection. */
    record KeepAlive() implements PeerMessage {}

    /** Reads the files, also those of a replica that is not loaded. A node that cannot tell closes the connection. */
    record ReadEntries(String clusterId, int shardId, long position) implements PeerMessage {}

    /** The payload holds entries from the requested position, or nothing if they are damaged or missing. */
    record EntryData() implements PeerMessage {}

    /** Asks for the segments that may overlap the given ranges of positions. */
    record ListSegments(String clusterId, int shardId, long[] startPositions, long[] endPositions)
            implements PeerMessage {}

    record SegmentList(long[] bases) implements PeerMessage {}

    /** {@code refusal} is set in the additional ping that announces it. */
    record Ping(long sentNs, NodeReport.@Nullable Refusal refusal, boolean requestsProducers) implements PeerMessage {}

    /** Replaces that ping if the sender cannot reach every live node. The receiver announces the refusal to its own peers. */
    @Since(VersionRange.VERSION_8)
    record RelayRefusal(NodeReport.Refusal refusal) implements PeerMessage {}

    /** A node's status. {@code deadNodeIds} are those of its topology, which has {@code topologyVersion}. */
    record Pong(
            long pingSentNs,
            ClockReport clock,
            NodeReport report,
            SpaceReport space,
            long topologyVersion,
            List<String> deadNodeIds)
            implements PeerMessage {}

    /** Takes ownership of {@code payload}. */
    static ByteBuf encodeFrame(PeerMessage message, ByteBufAllocator allocator, ByteBuf payload) {
        ByteBuf header = CODEC.encodeMessage(allocator, message);
        if (!payload.isReadable()) {
            payload.release();
            return header;
        }
        return allocator
                .compositeBuffer(Integer.MAX_VALUE)
                .addComponent(true, header)
                .addFlattenedComponents(true, payload);
    }
}
