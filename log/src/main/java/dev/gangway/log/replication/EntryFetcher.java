package dev.gangway.log.replication;

import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.TermHistory;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies entries from another replica, one request at a time, and accepts only those of a known log. */
final class EntryFetcher implements PeerConnection.Listener {
    private final LocalNode node;
    private final int shardId;
    private final PeerConnection connection;
    private @Nullable Request request;

    private record Request(long position, long limit, TermHistory terms, Consumer<ByteBuf> callback) {}

    EntryFetcher(LocalNode node, int shardId, String peerId) {
        this.node = node;
        this.shardId = shardId;
        connection = new PeerConnection(node, peerId, this);
    }

    /**
     * Requests entries that start in [position, limit) and have the terms of {@code terms}. The data is empty after a
     * failure or timeout, and is released after the callback.
     */
    void fetchEntries(long position, long limit, TermHistory terms, Consumer<ByteBuf> callback) {
        connection.maintainConnection();
        request = new Request(position, limit, terms, callback);
        onConnect();
    }

    void maintainConnection() {
        if (request != null) {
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
            connection.sendMessage(
                    new PeerMessage.ReadEntries(node.getTopology().clusterId(), shardId, request.position));
        }
    }

    @Override
    public void onMessage(PeerMessage message, ByteBuf payload) {
        if (request == null || !(message instanceof PeerMessage.EntryData)) {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
        ByteBuf intactEntries =
                payload.slice(payload.readerIndex(), Entries.measureValidPrefix(payload, request.position));
        int acceptedBytes = 0;
        while (intactEntries.isReadable()) {
            ByteBuf entry = Entries.readEntry(intactEntries);
            long position = Entries.getPosition(entry);
            if (position >= request.limit || !request.terms.hasTermAt(position, Entries.getTerm(entry))) {
                break;
            }
            acceptedBytes += entry.readableBytes();
        }
        completeFetch(intactEntries.slice(0, acceptedBytes));
    }

    @Override
    public void onDisconnect() {
        completeFetch(Unpooled.EMPTY_BUFFER);
    }

    private void completeFetch(ByteBuf entries) {
        Request completed = request;
        request = null;
        if (completed != null) {
            completed.callback.accept(entries);
        }
    }
}
