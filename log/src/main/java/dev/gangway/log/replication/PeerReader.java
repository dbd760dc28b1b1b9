package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.ShardInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the union of the other replicas' files. It asks the peer that last had entries first, and at first a follower. */
final class PeerReader {
    private final LocalNode node;
    private final ShardInfo shard;
    private final List<EntryFetcher> fetchers = new ArrayList<>();
    private final Set<String> answeredPeerIds = new HashSet<>();

    PeerReader(LocalNode node, ShardInfo shard) {
        this.node = node;
        this.shard = shard;
        node.findPeerIds(shard).stream()
                .sorted(Comparator.comparing(shard.leader()::equals))
                .forEach(peerId -> fetchers.add(new EntryFetcher(node, shard.id(), peerId)));
    }

    /** Like {@link EntryFetcher#fetchEntries}, from any peer. */
    void fetchEntries(long position, long limit, Predicate<ByteBuf> filter, Consumer<ByteBuf> callback) {
        answeredPeerIds.clear();
        askPeers(List.copyOf(fetchers), position, limit, filter, callback);
    }

    private void askPeers(
            List<EntryFetcher> remaining,
            long position,
            long limit,
            Predicate<ByteBuf> filter,
            Consumer<ByteBuf> callback) {
        if (remaining.isEmpty()) {
            callback.accept(Unpooled.EMPTY_BUFFER);
            return;
        }
        EntryFetcher fetcher = remaining.get(0);
        fetcher.fetchEntries(position, limit, filter, entries -> {
            if (entries.isReadable()) {
                preferPeer(fetcher.getPeerId());
                callback.accept(entries);
                return;
            }
            if (fetcher.hasAnswered()) {
                answeredPeerIds.add(fetcher.getPeerId());
            }
            askPeers(remaining.subList(1, remaining.size()), position, limit, filter, callback);
        });
    }

    void preferPeer(String peerId) {
        fetchers.sort(Comparator.comparing(fetcher -> !fetcher.getPeerId().equals(peerId)));
    }

    /** After an empty result, the voters that may have the entry. */
    List<String> findSilentVoters(boolean includeSelf) {
        List<String> voters = new ArrayList<>(node.findSilentVoters(shard, answeredPeerIds));
        if (includeSelf) {
            voters.add(node.getId());
        }
        return voters;
    }

    void handleTick() {
        List.copyOf(fetchers).forEach(EntryFetcher::maintainConnection);
    }

    void close() {
        fetchers.forEach(EntryFetcher::close);
    }
}
