package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardLoader;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryScanner.IntactEntry;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ShardInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches damaged entries of a loading replica's tail from all peers at once. It gives up only when every voter has
 * answered. That costs no availability: a replica that has lost entries votes only together with all others.
 *
 * <p>The tail may be uncommitted, so a peer may hold other entries at the same positions. One leader writes all entries
 * of a term, so an entry belongs to this log if it has the term that precedes the next intact entry, or if its peer holds
 * that entry too.
 */
final class TailRepair implements ShardLoader.PeerSource {
    private final LocalNode node;
    private final Supplier<ShardInfo> shard;
    private final Map<String, EntryFetcher> fetchersByPeerId = new TreeMap<>();
    private final Set<String> answeredPeerIds = new HashSet<>();
    private @Nullable Request request;

    private record Request(long position, long previousTerm, IntactEntry next, Consumer<ByteBuf> callback) {}

    TailRepair(LocalNode node, Supplier<ShardInfo> shard) {
        this.node = node;
        this.shard = shard;
    }

    @Override
    public void fetchEntries(long position, long previousTerm, IntactEntry next, Consumer<ByteBuf> callback) {
        request = new Request(position, previousTerm, next, callback);
        handleTick();
    }

    void handleTick() {
        List.copyOf(fetchersByPeerId.values()).forEach(EntryFetcher::maintainConnection);
        Request current = request;
        if (current == null) {
            return;
        }
        for (String peerId : node.findPeerIds(shard.get())) {
            if (!answeredPeerIds.contains(peerId) && !fetchersByPeerId.containsKey(peerId)) {
                askPeer(current, new EntryFetcher(node, shard.get().id(), peerId));
            }
        }
        checkAnswers(current);
    }

    private void askPeer(Request current, EntryFetcher fetcher) {
        fetchersByPeerId.put(fetcher.getPeerId(), fetcher);
        IntactEntry next = current.next;
        if (current.previousTerm == next.term()) {
            fetchDamagedEntries(current, fetcher, false);
            return;
        }
        fetcher.fetchEntries(
                next.position(), Long.MAX_VALUE, entry -> Entries.getTerm(entry) == next.term(), entries -> {
                    if (fetcher.hasAnswered()) {
                        fetchDamagedEntries(current, fetcher, entries.isReadable());
                    } else {
                        fetchersByPeerId.remove(fetcher.getPeerId());
                    }
                });
    }

    private void fetchDamagedEntries(Request current, EntryFetcher fetcher, boolean containsNextEntry) {
        fetcher.fetchEntries(
                current.position,
                current.next.position(),
                entry -> containsNextEntry || Entries.getTerm(entry) == current.next.previousTerm(),
                entries -> {
                    if (entries.isReadable()) {
                        completeRequest(current, entries);
                        return;
                    }
                    fetcher.close();
                    fetchersByPeerId.remove(fetcher.getPeerId());
                    if (fetcher.hasAnswered()) {
                        answeredPeerIds.add(fetcher.getPeerId());
                        checkAnswers(current);
                    }
                });
    }

    private void checkAnswers(Request current) {
        if (findSilentVoters().isEmpty()) {
            completeRequest(current, Unpooled.EMPTY_BUFFER);
        }
    }

    private List<String> findSilentVoters() {
        return node.findSilentVoters(shard.get(), answeredPeerIds);
    }

    private void completeRequest(Request completed, ByteBuf entries) {
        close();
        completed.callback.accept(entries);
    }

    /** Null unless a request is in progress. */
    @Nullable
    RecoveryWait findWait() {
        return request == null
                ? null
                : new RecoveryWait(
                        RecoveryReport.Wait.REPLICAS,
                        0,
                        "the entry at position=" + request.position + " is damaged; waiting for "
                                + String.join(", ", findSilentVoters()));
    }

    void close() {
        request = null;
        fetchersByPeerId.values().forEach(EntryFetcher::close);
        fetchersByPeerId.clear();
        answeredPeerIds.clear();
    }
}
