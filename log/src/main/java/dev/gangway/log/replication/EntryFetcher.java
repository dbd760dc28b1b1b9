package dev.gangway.log.replication;

import dev.gangway.log.storage.Entries;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads another replica's files, one request at a time. */
final class EntryFetcher implements PeerConnection.Listener {
    /** Ends a request to a peer without an address. Any other ends when its connection times out. */
    private static final long REQUEST_TIMEOUT_MS = 3_000;

    private final LocalNode node;
    private final int shardId;
    private final String peerId;
    private final PeerConnection connection;
    private @Nullable Request request;
    private boolean answered;

    /** {@code callback} receives null if the peer has not answered. */
    private record Request(PeerMessage message, long sentNs, BiConsumer<@Nullable PeerMessage, ByteBuf> callback) {}

    EntryFetcher(LocalNode node, int shardId, String peerId) {
        this.node = node;
        this.shardId = shardId;
        this.peerId = peerId;
        connection = new PeerConnection(node, peerId, this);
    }

    /**
     * Requests entries of one segment that lie in [position, limit) and that {@code filter} accepts. The data is empty
     * after a failure or timeout, and is released after the callback.
     */
    void fetchEntries(long position, long limit, Predicate<ByteBuf> filter, Consumer<ByteBuf> callback) {
        sendRequest(
                new PeerMessage.ReadEntries(node.getTopology().clusterId(), shardId, position), (response, payload) -> {
                    ByteBuf intactEntries =
                            payload.slice(payload.readerIndex(), Entries.measureValidPrefix(payload, position));
                    callback.accept(Entries.slicePrefix(
                            intactEntries,
                            entry ->
                                    Entries.getPosition(entry) + entry.readableBytes() <= limit && filter.test(entry)));
                });
    }

    /** Requests the bases of the segments that may overlap {@code ranges}, which maps each start to its end. */
    void listSegments(NavigableMap<Long, Long> ranges, Consumer<long[]> callback) {
        PeerMessage message = new PeerMessage.ListSegments(
                node.getTopology().clusterId(),
                shardId,
                ranges.keySet().stream().mapToLong(Long::longValue).toArray(),
                ranges.values().stream().mapToLong(Long::longValue).toArray());
        sendRequest(
                message,
                (response, payload) ->
                        callback.accept(response instanceof PeerMessage.SegmentList list ? list.bases() : new long[0]));
    }

    private void sendRequest(PeerMessage message, BiConsumer<@Nullable PeerMessage, ByteBuf> callback) {
        connection.maintainConnection();
        connection.maintainConnection(); // The first call may have closed an idle connection.
        request = new Request(message, node.getNanoTime(), callback);
        onConnect();
    }

    /** Whether the last request was answered, so that an empty result means that the peer has nothing. */
    boolean hasAnswered() {
        return answered;
    }

    String getPeerId() {
        return peerId;
    }

    void maintainConnection() {
        if (request != null
                && connection.getSilenceMs() > REQUEST_TIMEOUT_MS
                && node.getElapsedMs(request.sentNs) > REQUEST_TIMEOUT_MS) {
            Request expired = request;
            close();
            request = expired;
            onDisconnect();
        } else if (request != null) {
            connection.maintainConnection();
        }
    }

    void close() {
        request = null;
        connection.closeConnection();
    }

    @Override
    public void onConnect() {
        if (request != null) {
            connection.sendMessage(request.message);
        }
    }

    @Override
    public void onMessage(PeerMessage message, ByteBuf payload) {
        if (request == null
                || !(message instanceof PeerMessage.EntryData || message instanceof PeerMessage.SegmentList)) {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
        completeRequest(message, payload);
    }

    @Override
    public void onDisconnect() {
        completeRequest(null, Unpooled.EMPTY_BUFFER);
    }

    private void completeRequest(@Nullable PeerMessage response, ByteBuf payload) {
        Request completed = request;
        request = null;
        if (completed != null) {
            answered = response != null;
            completed.callback.accept(response, payload);
        }
    }
}
