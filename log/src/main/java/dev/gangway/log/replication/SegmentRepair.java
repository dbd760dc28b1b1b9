package dev.gangway.log.replication;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.RebuildMemory;
import dev.gangway.log.partition.IndexRebuilder;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes one segment, entry by entry, from the union of the local file and the peers' files, and writes its index file.
 * Segments are identical on all replicas, so the repair changes no position and the replica keeps serving meanwhile.
 *
 * <p>In a segment of the log, only damaged ranges are written. A segment of a gap is written whole, because nothing proves that its
 * readable entries are durable.
 */
final class SegmentRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
    private static final int READ_BYTES = 1 << 20;

    /** Larger writebacks would delay the syncs of live entries. */
    private static final int MAX_UNSYNCED_BYTES = 4 << 20;

    private final ShardFiles files;
    private final ShardStore store;
    private final PeerReader peers;
    private final ByteBudget.Account account;
    private final LongPredicate isListedBase;
    private final Listener listener;
    private final long base;
    private final boolean inGap;
    private final boolean needsIndex;
    private final IndexRebuilder rebuilder = new IndexRebuilder();
    private final RebuildMemory memory;
    private long end;
    private long syncedPosition;
    private boolean closed;

    /** Covers one chunk, from its read until it is written. */
    private ByteBudget.@Nullable Reservation reservation;

    interface Listener {
        /** Runs {@code next} once the repair may continue. */
        void onProgress(int byteCount, Runnable next);

        /** {@code failure} is null after a success. */
        void onFinished(@Nullable Failure failure);
    }

    /**
     * No peer supplied the entry at {@code position}, or it is {@code unreadable} after it was written again.
     *
     * @param end the segment ends here at the latest
     * @param silentVoters the replicas that may have it. If there are none, it is lost
     */
    record Failure(long position, long end, List<String> silentVoters, boolean unreadable) {
        Failure(long position, long end, List<String> silentVoters) {
            this(position, end, silentVoters, false);
        }
    }

    /**
     * The segment ends at {@code limit}, or earlier if another one starts there.
     *
     * @param isListedBase whether some replica has a file that starts at a position. It may be from a deposed leader, so
     *     it ends this segment only if the entry at that position is lost
     */
    SegmentRepair(
            ShardFiles files,
            ShardStore store,
            PeerReader peers,
            ByteBudget budget,
            long base,
            long limit,
            LongPredicate isListedBase,
            Listener listener) {
        this.isListedBase = isListedBase;
        this.files = files;
        this.store = store;
        this.peers = peers;
        account = budget.openAccount();
        this.base = base;
        this.listener = listener;
        memory = store.getMemory().rebuildFactory().get();
        end = limit;
        syncedPosition = base;
        inGap = !store.getLog().containsPosition(base);
        needsIndex = inGap || store.isIndexWritten(base);
    }

    void start() {
        if (inGap) {
            files.beginRepair(base, () -> readLocalEntries(base));
        } else {
            readLocalEntries(base);
        }
    }

    private void readLocalEntries(long position) {
        if (closed) {
            return;
        } else if (position == end) {
            completeSegment();
            return;
        }
        account.reserveBytes(READ_BYTES, READ_BYTES, granted -> {
            reservation = granted;
            if (closed) {
                granted.release();
            } else {
                readChunk(position);
            }
        });
    }

    private void releaseReservation() {
        account.setHeldBytes(0);
        if (reservation != null) {
            reservation.release();
        }
    }

    private void readChunk(long position) {
        Consumer<ByteBuf> onData = data -> {
            ByteBuf entries = Entries.slicePrefix(data, this::isOwnEntry);
            if (!closed && entries.isReadable()) {
                addEntries(position, entries, inGap, this::readLocalEntries);
            } else if (!closed) {
                fetchEntries(position, false);
            }
            data.release();
        };
        files.readEntries(base, position, end, READ_BYTES, onData, error -> {
            if (!closed) {
                fetchEntries(position, true);
            }
        });
    }

    private boolean isOwnEntry(ByteBuf entry) {
        return store.getState().getTerms().containsEntry(entry)
                && (Entries.getPosition(entry) > base || Entries.getType(entry) == EntryType.SEGMENT_START);
    }

    /** After {@code readFailed}, the local file may still have the entry. */
    private void fetchEntries(long position, boolean readFailed) {
        peers.fetchEntries(position, end, this::isOwnEntry, entries -> {
            boolean startsSegment = entries.isReadable()
                    ? Entries.getType(entries.slice()) == EntryType.SEGMENT_START
                    : isListedBase.test(position)
                            && peers.findSilentVoters(readFailed).isEmpty();
            if (position > base && startsSegment) {
                end = position;
                completeSegment();
            } else if (!entries.isReadable()) {
                finishRepair(new Failure(position, end, peers.findSilentVoters(readFailed)));
            } else {
                if (!inGap) {
                    LOGGER.warn("Repairing {} at position={} from a peer", files, position);
                }
                addEntries(
                        position,
                        entries,
                        true,
                        readFailed ? nextPosition -> verifyReadable(position, nextPosition) : this::readLocalEntries);
            }
        });
    }

    /** A write repairs a bad sector, but not a disk whose reads keep failing. */
    private void verifyReadable(long position, long nextPosition) {
        Consumer<ByteBuf> onData = data -> {
            data.release();
            readLocalEntries(nextPosition);
        };
        files.readEntries(
                base,
                position,
                nextPosition,
                READ_BYTES,
                onData,
                error -> finishRepair(new Failure(position, end, peers.findSilentVoters(true), true)));
    }

    private void addEntries(long position, ByteBuf entries, boolean needsWrite, LongConsumer onAdded) {
        int byteCount = entries.readableBytes();
        long nextPosition = position + byteCount;
        rebuilder.addEntries(entries.slice());
        account.setHeldBytes(Math.max(0, byteCount - READ_BYTES));
        Runnable next = () -> {
            releaseReservation();
            memory.awaitGrowth(
                    rebuilder.getSizeBytes(), () -> listener.onProgress(byteCount, () -> onAdded.accept(nextPosition)));
        };
        if (!needsWrite) {
            next.run();
        } else if (!inGap) {
            files.writeRepair(base, position, entries.retainedSlice(), next);
        } else if (nextPosition == end || nextPosition - syncedPosition >= MAX_UNSYNCED_BYTES) {
            syncedPosition = nextPosition;
            files.writeDurably(base, position, entries.retainedSlice(), next);
        } else {
            files.writeEntries(base, position, entries.retainedSlice(), next);
        }
    }

    private void completeSegment() {
        Long staleBase = files.getSegmentSizes().higherKey(base);
        if (closed) {
            return;
        } else if (inGap && staleBase != null && staleBase < end) {
            // Its file would hide the rest of this segment from peers and from the next load.
            files.deleteSegment(staleBase, this::completeSegment);
        } else if (!needsIndex) {
            finishRepair(null);
        } else if (!inGap) {
            store.writeIndex(rebuilder, () -> finishRepair(null));
        } else if (syncedPosition < end) {
            syncedPosition = end;
            files.syncSegment(base, this::completeSegment);
        } else {
            store.writeIndex(rebuilder, () -> files.finishRepair(base, this::fillGap));
        }
    }

    private void fillGap() {
        if (!closed) {
            store.fillGap(rebuilder);
            finishRepair(null);
        }
    }

    private void finishRepair(@Nullable Failure failure) {
        if (!closed) {
            close();
            listener.onFinished(failure);
        }
    }

    /** The caller also closes the peer reader. */
    void close() {
        closed = true;
        releaseReservation();
        memory.close();
    }

    boolean isWaitingForMemory() {
        return memory.isWaiting();
    }

    long getBase() {
        return base;
    }
}
