package dev.gangway.log.replication;

import dev.gangway.log.partition.IndexRebuilder;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.protocol.cluster.ShardInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one segment, replaces each damaged range with another replica's copy, and rewrites the index file. Segments are
 * identical on all replicas, so the repair changes no position and the replica keeps serving meanwhile.
 */
final class SegmentRepair {
    static final long NO_DAMAGE = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
    private static final int READ_BYTES = 1 << 20;

    private final LocalNode node;
    private final int shardId;
    private final List<String> peerIds;
    private final ShardFiles files;
    private final ShardStore store;
    private final long base;
    private final long end;
    private final boolean hasIndex;
    private final IndexRebuilder rebuilder = new IndexRebuilder();
    private @Nullable EntryFetcher fetcher;
    private @Nullable String failure;
    private long damagedPosition = NO_DAMAGE;
    private boolean finished;

    SegmentRepair(LocalNode node, ShardInfo shard, ShardFiles files, ShardStore store, long base) {
        this.node = node;
        shardId = shard.id();
        peerIds = node.findPeerIds(shard);
        this.files = files;
        this.store = store;
        this.base = base;
        end = Math.min(store.getLog().findSegmentEnd(base), store.getLog().getSyncedPosition());
        hasIndex = store.isIndexWritten(base);
    }

    void start() {
        readLocalEntries(base);
    }

    private void readLocalEntries(long position) {
        if (position == end) {
            if (hasIndex) {
                files.writeIndex(base, rebuilder.encodeFile(node.getAllocator()), this::close);
            } else {
                close();
            }
            return;
        }
        Consumer<ByteBuf> onData = entries -> {
            if (!finished && entries.isReadable()) {
                long nextPosition = position + entries.readableBytes();
                rebuilder.addEntries(entries);
                readLocalEntries(nextPosition);
            } else if (!finished) {
                fetchEntries(position, 0);
            }
            entries.release();
        };
        files.readEntries(base, position, end, READ_BYTES, onData, error -> onData.accept(Unpooled.EMPTY_BUFFER));
    }

    private void fetchEntries(long position, int peerIndex) {
        closeFetcher();
        if (peerIndex == peerIds.size()) {
            failure = "no reachable replica has an intact entry at position=" + position;
            damagedPosition = position;
            LOGGER.error("Cannot repair shardId={}: {}", shardId, failure);
            close();
            return;
        }
        fetcher = new EntryFetcher(node, shardId, peerIds.get(peerIndex));
        fetcher.fetchEntries(position, end, store.getState().getTerms(), entries -> {
            if (!entries.isReadable()) {
                fetchEntries(position, peerIndex + 1);
                return;
            }
            long nextPosition = position + entries.readableBytes();
            LOGGER.warn("Repairing position={} of shardId={} from {}", position, shardId, peerIds.get(peerIndex));
            files.writeDurably(base, position, entries.retainedSlice(), () -> readLocalEntries(nextPosition));
            rebuilder.addEntries(entries);
        });
    }

    void handleTick() {
        if (fetcher != null) {
            fetcher.maintainConnection();
        }
    }

    void close() {
        finished = true;
        closeFetcher();
    }

    private void closeFetcher() {
        if (fetcher != null) {
            fetcher.close();
            fetcher = null;
        }
    }

    boolean isFinished() {
        return finished;
    }

    /** The position of the entry that no peer supplied, or {@link #NO_DAMAGE}. */
    long getDamagedPosition() {
        return damagedPosition;
    }

    long getBase() {
        return base;
    }

    @Nullable
    String getFailure() {
        return failure;
    }
}
