package dev.gangway.log.partition;

import dev.gangway.log.memory.ReplicaMemory;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryScanner;
import dev.gangway.log.storage.EntryScanner.IntactEntry;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a {@link ShardStore} from a replica's files, without blocking. It removes no intact entry before the limit.
 *
 * <ol>
 *   <li>Remove everything at or after the limit, newest segment first, and the last segment's index file.
 *   <li>Take the sealed segments from their index files. A missing or damaged one becomes a gap.
 *   <li>Replay the tail: the segments from the last position that is known to be committed. Normally that is one.
 *   <li>At a damaged entry that an intact one follows, copy the range between them from the peers and continue. If no
 *       peer has it, the log ends there, and the files keep an {@linkplain ShardStore#hasInvalidSuffix invalid suffix}.
 *   <li>Truncate what follows the last intact entry: a torn write, or the stale bytes of a recycled file.
 *   <li>Write the entries of the last write again. After a failed sync Linux keeps them readable and marks their
 *       pages as clean, so another sync alone would store nothing.
 * </ol>
 *
 * A disk error goes to the error handler of the files.
 */
public final class ShardLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardLoader.class);
    private static final int READ_BYTES = 1 << 20;

    private final Environment environment;
    private final ShardFiles files;
    private final ReplicaMemory memory;
    private final NavigableMap<Long, Long> sizes;
    private final ShardLog.Listener listener;
    private final PeerSource peers;
    private final Consumer<ShardStore> callback;

    /** The replayed entries of the current segment that its last write may have held. */
    private final Deque<ByteBuf> recentChunks = new ArrayDeque<>();

    private SealedSegmentLoader sealedSegments;
    private ShardStore store;
    private @Nullable IntactEntry nextIntactEntry;

    /** The position of an entry that no replica has. */
    private long lostPosition = Long.MAX_VALUE;

    private boolean canceled;

    /** The other replicas' files. */
    public interface PeerSource {
        /**
         * Fetches entries of one segment from {@code position} on that lead to {@code next}. They are empty once every peer has
         * answered that it has none, and are released after the callback.
         *
         * @param previousTerm the term of the entry before {@code position}, or 0 if it is unknown
         */
        void fetchEntries(long position, long previousTerm, IntactEntry next, Consumer<ByteBuf> callback);
    }

    public ShardLoader(
            Environment environment,
            ShardFiles files,
            ReplicaMemory memory,
            ShardLog.Listener listener,
            PeerSource peers,
            Consumer<ShardStore> callback) {
        this.environment = environment;
        this.files = files;
        this.memory = memory;
        this.listener = listener;
        this.peers = peers;
        this.callback = loadedStore -> {
            loadedStore.finishLoad();
            callback.accept(loadedStore);
        };
        sizes = files.getSegmentSizes();
        store = new ShardStore(environment, files, memory, listener);
        sealedSegments = new SealedSegmentLoader(store.getIndexFiles(), this::findTail);
    }

    /** Loads the entries before {@code limit} and removes the others. The files must be drained. */
    public void loadEntries(long limit) {
        if (sizes.isEmpty()) {
            finishLoad();
        } else if (sizes.lastKey() >= limit || sizes.lastEntry().getValue() == 0) {
            files.deleteSegment(sizes.lastKey(), () -> loadEntries(limit));
        } else {
            sealedSegments = new SealedSegmentLoader(store.getIndexFiles(), this::findTail);
            files.truncateSegment(sizes.lastKey(), limit - sizes.lastKey(), sealedSegments::loadSegments);
        }
    }

    /** The caller then drains the files. */
    public void cancelLoad() {
        canceled = true;
        releaseChunks();
    }

    private void findTail() {
        if (!canceled) {
            Long base = sizes.floorKey(getCommittedPosition());
            replayTail(base == null ? sizes.firstKey() : base);
        }
    }

    private long getCommittedPosition() {
        return Math.max(files.getTailPosition(), sealedSegments.getCommittedPosition());
    }

    private void replayTail(long base) {
        sealedSegments.restoreSegments(store, base);
        store.startTail(base, base <= getCommittedPosition() ? base : 0);
        readEntries(base, base);
    }

    private void readEntries(long base, long position) {
        Long nextBase = sizes.higherKey(base);
        if (nextBase != null && position == nextBase) {
            startSegment(base, position, () -> readEntries(position, position));
            return;
        }
        Consumer<ByteBuf> onData = entries -> {
            if (!canceled && entries.isReadable()) {
                replayEntries(base, position, entries);
            } else if (!canceled) {
                findIntactEntry(base, position);
            }
            entries.release();
        };
        files.readEntries(
                base, position, nextBase == null ? Long.MAX_VALUE : nextBase, READ_BYTES, onData, this::handleError);
    }

    /** Ends the segment at {@code base}, which was synced before the one at {@code nextBase} was created. */
    private void startSegment(long base, long nextBase, Runnable next) {
        releaseChunks();
        store.getLog().restoreSegment(base, nextBase);
        files.finishRepair(base, next);
    }

    private void replayEntries(long base, long position, ByteBuf entries) {
        long endPosition = position + entries.readableBytes();
        for (ByteBuf remaining = entries.slice(); remaining.isReadable(); ) {
            store.replayEntry(Entries.readEntry(remaining));
        }
        if (files.hasUnfinishedRepair(base)) {
            files.writeDurably(base, position, entries.retain(), () -> readEntries(base, endPosition));
            return;
        }
        while (!recentChunks.isEmpty()
                && Entries.peekPosition(recentChunks.getFirst())
                                + recentChunks.getFirst().readableBytes()
                        <= position - ShardLog.MAX_WRITE_BYTES) {
            recentChunks.removeFirst().release();
        }
        recentChunks.add(entries.retain());
        readEntries(base, endPosition);
    }

    private void findIntactEntry(long base, long position) {
        if (nextIntactEntry != null && nextIntactEntry.position() > position) {
            repairEntries(base, position, nextIntactEntry);
            return;
        }
        Consumer<@Nullable IntactEntry> onResult = next -> {
            if (canceled) {
                return;
            }
            nextIntactEntry = next;
            if (next == null) {
                truncateTornWrite(base, position);
            } else if (next.position() >= lostPosition) {
                endAtLostEntry(base, position);
            } else {
                repairEntries(base, position, next);
            }
        };
        new EntryScanner(files, onResult, this::handleError).scanSegment(base, position + 1);
    }

    private void repairEntries(long base, long position, IntactEntry next) {
        peers.fetchEntries(position, store.getState().getTerms().findLastTerm(), next, entries -> {
            if (!entries.isReadable()) {
                LOGGER.warn(
                        "No replica of {} has the entry at position={}, which an intact one follows at position={}",
                        files,
                        position,
                        next.position());
                endAtLostEntry(base, position);
                return;
            }
            LOGGER.warn("Repairing {} bytes of {} at position={}", entries.readableBytes(), files, position);
            boolean startsSegment = position > base && Entries.getType(entries.slice()) == EntryType.SEGMENT_START;
            long targetBase = startsSegment ? position : base;
            files.writeRepair(targetBase, position, entries.retainedSlice(), () -> readEntries(base, position));
        });
    }

    private void endAtLostEntry(long base, long position) {
        lostPosition = position;
        if (position > base) {
            store.getLog().restoreSegment(base, position);
        } else if (store.findTailPosition() == base) {
            // The state before the tail is known only from the tail's first entry, or from replaying an earlier
            // segment.
            store = new ShardStore(environment, files, memory, listener);
            Long earlierBase = sizes.lowerKey(base);
            if (earlierBase != null) {
                nextIntactEntry = null;
                replayTail(earlierBase);
                return;
            }
        }
        store.markInvalidSuffix();
        releaseChunks();
        callback.accept(store);
    }

    private void truncateTornWrite(long base, long position) {
        if (position == base || sizes.lastKey() > base) {
            LOGGER.warn("Truncating {} at position={}: no later entry is intact", files, position);
            releaseChunks();
            store = new ShardStore(environment, files, memory, listener);
            loadEntries(position);
        } else if (position < base + sizes.getOrDefault(base, 0L)) {
            LOGGER.info("Truncating {} at position={}: a torn write or unused bytes follow", files, position);
            files.truncateSegment(base, position - base, () -> rewriteLastWrite(base, position));
        } else {
            rewriteLastWrite(base, position);
        }
    }

    private void rewriteLastWrite(long base, long endPosition) {
        ByteBuf chunk = recentChunks.poll();
        if (chunk != null) {
            files.writeEntries(base, Entries.peekPosition(chunk), chunk, () -> rewriteLastWrite(base, endPosition));
        } else {
            store.getLog().restoreSegment(base, endPosition);
            files.syncSegment(base, () -> files.finishRepair(base, this::finishLoad));
        }
    }

    private void finishLoad() {
        if (files.getTailPosition() > store.findTailPosition()) {
            files.writeTailPosition(store.getCommitPosition(), () -> callback.accept(store));
        } else {
            callback.accept(store);
        }
    }

    private void releaseChunks() {
        recentChunks.forEach(ByteBuf::release);
        recentChunks.clear();
    }

    private void handleError(IOException error) {
        if (!canceled) {
            files.reportError(error);
        }
    }
}
