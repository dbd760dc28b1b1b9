package dev.gangway.log.partition;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.memory.MemoryPressure;
import dev.gangway.log.memory.ReplicaMemory;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log with everything derived from it. An entry changes the {@link ShardState} when it is appended, and
 * the {@link ShardIndex}, in log order, once it is committed. A truncation replaces the whole store.
 *
 * <p>Entries that are loaded from the files enter the index at once, since their effects would take six times its memory.
 * Nothing is served, deleted or sealed by that index before they are committed.
 */
public final class ShardStore {
    /** The heap for a batch or an event of an uncommitted entry. */
    private static final int EFFECT_ITEM_BYTES = 56;

    private final Environment environment;
    private final ShardFiles files;
    private final ReplicaMemory memory;
    private final IndexFileReader indexFiles;
    private final List<ByteBudget.Reservation> writeReservations = new ArrayList<>();
    private final ShardLog log;
    private final ShardState state = new ShardState();
    private final ShardIndex index = new ShardIndex();
    private final StoredBatchReader reader;
    private final BackgroundReads backgroundReads;
    private final Deque<EntryEffect> uncommittedEffects = new ArrayDeque<>();

    /** Sealed segments without an index file, ascending. An index file implies a committed and synced segment. */
    private final Deque<SegmentIndex> unwrittenSegments = new ArrayDeque<>();

    private @Nullable SegmentIndex openSegment;
    private @Nullable SegmentIndex lastWrittenSegment;
    private long uncommittedItemCount;
    private long commitPosition;
    private long tailPosition;
    private long loadedEndPosition;

    private boolean invalidSuffix;
    private boolean writingIndex;
    private boolean closed;

    ShardStore(Environment environment, ShardFiles files, ReplicaMemory memory, ShardLog.Listener listener) {
        this.environment = environment;
        this.files = files;
        log = new ShardLog(environment, files, listener);
        this.memory = memory;
        indexFiles = new IndexFileReader(files, memory.indexReads());
        reader = new StoredBatchReader(indexFiles, log, index);
        backgroundReads = new BackgroundReads(log, memory.backgroundReads());
    }

    /**
     * Takes ownership of consecutive sealed entries, from index 0, that continue the log or start a committed segment beyond
     * its end. {@link ShardLog#flushEntries} starts their write.
     */
    public void appendEntries(ByteBuf entries) {
        if (invalidSuffix) {
            throw new IllegalStateException("cannot append to " + files + " before its invalid suffix is truncated");
        }
        if (Entries.getPosition(entries) > log.getEndPosition()
                && Entries.getType(entries) == EntryType.SEGMENT_START) {
            skipTo(Entries.getPosition(entries));
        }
        for (ByteBuf remaining = entries.slice(); remaining.isReadable(); ) {
            EntryEffect effect = state.applyEntry(Entries.readEntry(remaining));
            uncommittedEffects.add(effect);
            uncommittedItemCount += effect.countItems();
        }
        log.appendEntries(entries);
        updateMemory();
    }

    private void updateMemory() {
        if (closed) {
            return;
        }
        long batchIndexBytes = EFFECT_ITEM_BYTES * uncommittedItemCount
                + getDetailBytes(openSegment)
                + getDetailBytes(lastWrittenSegment);
        for (SegmentIndex segment : unwrittenSegments) {
            batchIndexBytes += segment.getDetailBytes();
        }
        memory.batchIndex().setBytes(batchIndexBytes);
        memory.partitions().setBytes(state.getPartitionBytes());
        // No eviction shrinks the filter, so it must not keep new producers out.
        memory.summaries()
                .setBytes(index.getPackedSummaryBytes() + state.getProducers().getFilterBytes());
        memory.producerTable().setBytes(state.getProducers().getSizeBytes());
    }

    private static long getDetailBytes(@Nullable SegmentIndex segment) {
        return segment == null ? 0 : segment.getDetailBytes();
    }

    /** The files may have been written with more memory, or by a release without a budget. */
    void finishLoad() {
        unwrittenSegments.forEach(SegmentIndex::packRuns);
        if (openSegment != null) {
            openSegment.packRuns();
        }
        releaseMemory(Long.MIN_VALUE);
    }

    /**
     * If memory is scarce, frees what this replica can do without, and returns what only its leader can do.
     *
     * @param timedOutBeforeMs a producer whose last append is earlier cannot retry
     */
    public MemoryPressure releaseMemory(long timedOutBeforeMs) {
        state.getProducers().evictAtCapacity(timedOutBeforeMs);
        updateMemory();
        if (memory.producerTable().isScarce()) {
            state.getProducers().evictTimedOutProducers(timedOutBeforeMs);
            updateMemory();
        }
        if (memory.producerTable().isScarce()) {
            state.getProducers().releaseOffsets();
        }
        if (memory.batchIndex().isScarce()) {
            releaseLastWrittenSegment();
        }
        updateMemory();
        // Otherwise the account shrinks soon anyway, with a commit or an index file.
        boolean needsSeal = memory.batchIndex().isScarce()
                && 2 * getDetailBytes(openSegment) > memory.batchIndex().getBytes();
        return new MemoryPressure(
                needsSeal ? index.getOpenSegment().getBasePosition() : MemoryPressure.NO_SEGMENT,
                memory.isIndexFull(),
                memory.producerTable().isFull(),
                isPartitionTableFull());
    }

    private boolean isPartitionTableFull() {
        return memory.partitions().isScarceAfter(ShardState.PARTITION_BYTES);
    }

    /** The structure whose growth this replica needs refused; null if there is none. Only input has producers and waits for partitions. */
    public @Nullable String findFullStructure(boolean input) {
        if (memory.summaries().isFull()) {
            return "segment summaries";
        } else if (memory.batchIndex().isFull()) {
            return "batch indexes";
        } else if (input
                && (memory.producerTable().isFull() || memory.producerMonitor().isFull())) {
            return "producers";
        }
        return memory.partitions().isFull() || (input && isPartitionTableFull()) ? "partitions" : null;
    }

    private void releaseLastWrittenSegment() {
        if (lastWrittenSegment != null) {
            lastWrittenSegment.releaseDetails();
            lastWrittenSegment = null;
        }
    }

    /** Keeps the segments that have an index file. The rest of the log before {@code position} becomes a gap. */
    private void skipTo(long position) {
        commitThrough(position);
        sealOpenSegment();
        long gapStart = unwrittenSegments.isEmpty()
                ? log.getEndPosition()
                : unwrittenSegments.getFirst().getBasePosition();
        unwrittenSegments.clear();
        index.removeSegments(gapStart);
        log.skipTo(position, gapStart);
        startTail(position, position);
    }

    /** Appends entries that were validated and continue the log. The caller keeps its reference. */
    public void appendAll(ByteBuf entries) {
        if (entries.isReadable()) {
            appendEntries(entries.readRetainedSlice(entries.readableBytes()));
        }
        log.flushEntries();
    }

    /** Applies an entry that the files hold. */
    void replayEntry(ByteBuf entry) {
        EntryEffect effect = state.applyEntry(entry);
        loadedEndPosition = effect.endPosition();
        indexEffect(effect);
    }

    /**
     * Adds a segment from its index file, before any entry is replayed.
     *
     * @param start null if the segment follows the previous one
     */
    void restoreSealedSegment(SegmentIndex segment, @Nullable SegmentStart start) {
        if (start != null) {
            index.addGap(start);
        }
        index.addSealedSegment(segment);
        log.restoreSegment(segment.getBasePosition(), segment.getEndPosition());
    }

    /** The next entry starts the segment at {@code position}. */
    void startTail(long position, long committedPosition) {
        tailPosition = position;
        commitPosition = committedPosition;
    }

    /** Whether gaps may be filled: the index has them once the tail's first entry is committed. */
    public boolean isTailCommitted() {
        return commitPosition > tailPosition;
    }

    /** Adds a segment of a gap, whose entries and index file are durable. */
    public void fillGap(IndexRebuilder rebuilder) {
        SegmentIndex segment = rebuilder.getSegment();
        segment.releaseDetails();
        index.fillGap(rebuilder.getStart(), segment);
        log.restoreSegment(segment.getBasePosition(), segment.getEndPosition());
    }

    /** Records that a quorum has synced the entries that end at or before {@code position}. */
    public void commitThrough(long position) {
        commitPosition = Math.max(commitPosition, Math.min(position, loadedEndPosition));
        while (!uncommittedEffects.isEmpty() && uncommittedEffects.getFirst().endPosition() <= position) {
            EntryEffect effect = uncommittedEffects.removeFirst();
            uncommittedItemCount -= effect.countItems();
            commitPosition = effect.endPosition();
            indexEffect(effect);
        }
    }

    private void indexEffect(EntryEffect effect) {
        if (effect.newSegment() != null) {
            sealOpenSegment();
            openSegment = effect.newSegment();
        }
        index.applyEffect(effect);
    }

    private void sealOpenSegment() {
        if (openSegment != null) {
            unwrittenSegments.add(openSegment);
            openSegment = null;
        }
    }

    /**
     * Writes the index files that are due, and deletes the segments before the committed log start.
     *
     * @param retainedPosition nothing at or after it is deleted
     */
    public void maintainFiles(LongSupplier retainedPosition) {
        if (closed || commitPosition < loadedEndPosition) {
            return;
        }
        writeNextIndex();
        if (writingIndex && unwrittenSegments.isEmpty()) {
            // A skip has removed the segment whose index is being written.
            return;
        }
        long deletablePosition = Math.min(index.getLogStart().dataPosition(), retainedPosition.getAsLong());
        SegmentIndex unwritten = unwrittenSegments.peek();
        log.deleteBefore(
                unwritten == null ? deletablePosition : Math.min(deletablePosition, unwritten.getBasePosition()),
                () -> maintainFiles(retainedPosition));
    }

    private void writeNextIndex() {
        SegmentIndex segment = unwrittenSegments.peek();
        if (writingIndex || segment == null || segment.getEndPosition() > log.getSyncedPosition()) {
            return;
        }
        writingIndex = true;
        writeIndex(segment, () -> {
            writingIndex = false;
            if (!unwrittenSegments.remove(segment)) {
                return;
            }
            if (segment.getEndPosition() > files.getTailPosition()) {
                files.writeTailPosition(segment.getEndPosition(), () -> {});
            }
            releaseLastWrittenSegment();
            lastWrittenSegment = segment;
            writeNextIndex();
        });
    }

    /** Writes the index file of a repaired segment. */
    public void writeIndex(IndexRebuilder rebuilder, Runnable callback) {
        writeIndex(rebuilder.getSegment(), callback);
    }

    private void writeIndex(SegmentIndex segment, Runnable callback) {
        files.removeStaleBytes(segment.getBasePosition(), segment.getEndPosition());
        int byteCount = (int) Math.min(Integer.MAX_VALUE, segment.estimateFileBytes() + IndexEncoder.STEP_BYTES);
        memory.indexWrites().reserveBytes(byteCount, byteCount, reservation -> {
            if (closed) {
                reservation.release();
                return;
            }
            // A failed write has no callback, but closes the store.
            writeReservations.add(reservation);
            encodeIndex(segment, () -> {
                writeReservations.remove(reservation);
                reservation.release();
                callback.run();
            });
        });
    }

    private void encodeIndex(SegmentIndex segment, Runnable callback) {
        IndexEncoder.encodeFile(environment, segment, data -> {
            if (closed) {
                data.release();
            } else {
                files.writeIndex(segment.getBasePosition(), data, callback);
            }
        });
    }

    /** Whether the segment that starts at {@code base} should have an index file. */
    public boolean isIndexWritten(long base) {
        SegmentIndex firstUnwritten = unwrittenSegments.isEmpty() ? openSegment : unwrittenSegments.getFirst();
        return firstUnwritten != null && base < firstUnwritten.getBasePosition();
    }

    /** The retained entries that this replica lacks, as the end of each range by its start. */
    public NavigableMap<Long, Long> findGaps() {
        return log.findGaps(state.getLogStart().dataPosition());
    }

    /** The bytes of retained entries that this replica lacks. */
    public long getMissingBytes() {
        return log.countGapBytes(state.getLogStart().dataPosition());
    }

    /** The base of the newest segment whose first entry is committed. The log has no gap after it. */
    public long findTailPosition() {
        return commitPosition > tailPosition ? log.findSegmentBase(commitPosition - 1) : tailPosition;
    }

    /** Whether the files hold entries after a damaged one at the log's end. A reload must truncate them before any append. */
    public boolean hasInvalidSuffix() {
        return invalidSuffix;
    }

    void markInvalidSuffix() {
        invalidSuffix = true;
    }

    /** Yields whether the index file of a sealed segment is intact. */
    public void verifyIndex(long base, Consumer<Boolean> callback) {
        SegmentIndex.readSummary(indexFiles, base, segment -> {
            if (segment == null || segment.getBasePosition() != base) {
                callback.accept(false);
            } else {
                segment.packSummary(null);
                segment.verifyRuns(indexFiles, 0, callback);
            }
        });
    }

    public void close() {
        closed = true;
        log.close();
        backgroundReads.close();
        memory.clearStoreAccounts();
        writeReservations.forEach(ByteBudget.Reservation::release);
    }

    public long getCommitPosition() {
        return commitPosition;
    }

    /** Whether the index has the newest segment and the newest log start, and only committed entries. */
    public boolean isIndexCurrent() {
        return commitPosition >= loadedEndPosition
                && !index.getSegments().isEmpty()
                && state.getLogStart().equals(index.getLogStart())
                && log.findSegmentBase(log.getEndPosition())
                        == index.getOpenSegment().getBasePosition();
    }

    public ShardFiles getFiles() {
        return files;
    }

    IndexFileReader getIndexFiles() {
        return indexFiles;
    }

    public ReplicaMemory getMemory() {
        return memory;
    }

    public ShardLog getLog() {
        return log;
    }

    public ShardState getState() {
        return state;
    }

    public ShardIndex getIndex() {
        return index;
    }

    /** The last retained {@code FAULTS} event, committed or not. */
    public @Nullable LogEvent findLastFaultEvent() {
        return uncommittedEffects.stream()
                .flatMap(effect -> effect.events().stream())
                .filter(event -> event.kind() == LogEvent.Kind.FAULTS)
                .reduce((earlier, later) -> later)
                .or(index::findLastFaultEvent)
                .orElse(null);
    }

    public BackgroundReads getBackgroundReads() {
        return backgroundReads;
    }

    public StoredBatchReader getReader() {
        return reader;
    }
}
