package dev.gangway.operators.deduplicate;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.WatermarkJump;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one key group's canonical copies: a log in time order, and a hash index of its entries.
 *
 * <p>A lookup compares the whole id and the stored time, so a result never depends on when memory was freed. If an id
 * returns after the retention, its new entry takes the slot of the previous one, and stores that position for an undo.
 *
 * <p>Ids from the changelog are only appended to the log. They are indexed on request, or when a lookup needs them. That
 * takes no lookup, so an id may have several slots.
 */
final class IdSet {
    private static final long ALL_INDEXED = Long.MAX_VALUE;

    private UpdatedDuration retention;
    /** Without the {@link #inputJumps}. */
    private UpdatedDuration ownRetention;

    private List<WatermarkJump> inputJumps = List.of();
    /** See {@link UpdateHistory#findSuspendedRetention}. */
    private UpdatedDuration.@Nullable FormerValue suspendedRetention;

    private long suspensionEndMs = Long.MIN_VALUE;
    private final IdLog log;
    private final IdIndex index;
    private final IdLog.Cursor candidate;
    /** The entries from this position on are not in the index. */
    private long unindexedPosition = ALL_INDEXED;
    /** The time of the last entry from the changelog. An undo that reaches it cannot restore the slots. */
    private long lastRestoredTime = Long.MIN_VALUE;

    IdSet(long retentionMs, MemoryAccount memory) {
        retention = UpdatedDuration.createConstant(retentionMs);
        ownRetention = retention;
        log = new IdLog(memory);
        index = new IdIndex(log, memory);
        candidate = log.createCursor();
    }

    /** {@code newRetention} must agree with the former one at the times of all entries and releases. */
    void setRetention(UpdatedDuration newRetention, UpdateHistory updates) {
        retention = newRetention;
        ownRetention = new UpdatedDuration(newRetention.currentMs(), updates.retentions());
        inputJumps = updates.listInputJumps();
        suspendedRetention = updates.findSuspendedRetention();
        suspensionEndMs = suspendedRetention == null ? Long.MIN_VALUE : Objects.requireNonNull(updates.liveFromMs());
    }

    /** The earliest time of an entry that a copy at {@code time} duplicates. Before the end of a jump, its suspension only keeps the ids. */
    long findMinCanonicalTime(long time) {
        for (int jumpIndex = 0; jumpIndex < inputJumps.size(); jumpIndex++) {
            if (time == inputJumps.get(jumpIndex).toMs()) {
                return retention.subtractFrom(time);
            }
        }
        long retainedTime = ownRetention.subtractFrom(time);
        return suspendedRetention != null && time < suspensionEndMs && time > suspendedRetention.untilMs()
                ? Math.max(retainedTime, time - suspendedRetention.durationMs())
                : retainedTime;
    }

    UpdatedDuration getRetention() {
        return retention;
    }

    long getIdCount() {
        return log.getEntryCount();
    }

    long countIdBytes() {
        return log.countBytesFrom(log.getHeadPosition());
    }

    /** What {@link #completeIndex} would allocate. */
    long estimateIndexBytes() {
        long unindexedBytes = log.countBytesFrom(unindexedPosition);
        return unindexedBytes == 0
                ? 0
                : IdIndex.estimateBytes((double) log.getEntryCount() * unindexedBytes / countIdBytes());
    }

    long getLastTime() {
        return log.getLastTime();
    }

    /** Appends the entries of a changelog batch, whose ids are known to be new. */
    void restoreIds(byte[] batch, int offset, int limit, long baseTime) {
        if (unindexedPosition == ALL_INDEXED) {
            unindexedPosition = log.getTailPosition();
        }
        log.appendBatch(batch, offset, limit, baseTime);
        lastRestoredTime = log.getLastTime();
    }

    /** Indexes about {@code maxIdCount} more of the restored ids. Returns whether all are indexed. */
    boolean extendIndex(long maxIdCount) {
        if (unindexedPosition != ALL_INDEXED && maxIdCount > 0) {
            indexIds(maxIdCount, (batch, positions) -> {
                index.prepareForIds(batch.idCount);
                index.prefetchBuckets(batch);
                for (int idIndex = 0; idIndex < batch.idCount; idIndex++) {
                    index.selectTable(batch.hashes[idIndex]).addPosition(batch.hashes[idIndex], positions[idIndex]);
                }
            });
        }
        return unindexedPosition == ALL_INDEXED;
    }

    /** Passes the hashes and positions of about {@code maxIdCount} unindexed ids to {@code indexer}. */
    private void indexIds(long maxIdCount, BiConsumer<IdBatch, long[]> indexer) {
        IdBatch batch = new IdBatch();
        long[] positions = new long[IdBatch.CAPACITY];
        long position = seekUnindexedEntry().getPosition();
        for (long idCount = 0; idCount < maxIdCount && position < log.getTailPosition(); idCount += batch.idCount) {
            position = log.readHashes(position, batch, positions);
            indexer.accept(batch, positions);
        }
        unindexedPosition = position < log.getTailPosition() ? position : ALL_INDEXED;
    }

    /** Skips the entries that no later copy can duplicate. */
    private IdLog.Cursor seekUnindexedEntry() {
        lastRestoredTime = log.getLastTime();
        IdLog.Cursor entry = log.createCursor();
        entry.seekPosition(unindexedPosition);
        if (entry.getTime() != EntryCursor.END_TIME && entry.getTime() < retention.subtractFrom(lastRestoredTime)) {
            entry.seekTime(retention.subtractFrom(lastRestoredTime));
        }
        return entry;
    }

    /** Indexes all restored ids. */
    void completeIndex() {
        if (unindexedPosition > log.getHeadPosition() || log.getEntryCount() == 0) {
            extendIndex(Long.MAX_VALUE);
            return;
        }
        IdTable.Loader loader = index.startLoad();
        indexIds(Long.MAX_VALUE, loader::addPositions);
        loader.finishLoad();
    }

    /**
     * Adds each id that has no entry within the retention before its time, and sets {@link IdBatch#canonicalTimes} for
     * the others. It skips an id whose canonical time is already set.
     */
    void addIds(IdBatch batch) {
        completeIndex();
        index.prepareForIds(batch.idCount);
        index.prefetchBuckets(batch);
        for (int idIndex = 0; idIndex < batch.idCount; ) {
            int nextIndex = index.addUnseenIds(batch, idIndex);
            if (nextIndex == idIndex) {
                addId(batch, nextIndex++);
            }
            idIndex = nextIndex;
        }
    }

    private void addId(IdBatch batch, int idIndex) {
        int hash = batch.hashes[idIndex];
        IdTable table = index.selectTable(hash);
        long previousPosition = findPreviousEntry(table, batch, idIndex);
        if (batch.canonicalTimes[idIndex] == IdBatch.NEW) {
            table.addPosition(
                    hash,
                    log.appendEntry(
                            batch.times[idIndex],
                            previousPosition,
                            batch.array,
                            batch.offsets[idIndex],
                            batch.lengths[idIndex]));
        }
    }

    /** Sets the canonical time of a duplicate. For a new id, it removes the slot of an expired entry, and returns its position or 0. */
    private long findPreviousEntry(IdTable table, IdBatch batch, int idIndex) {
        if (batch.canonicalTimes[idIndex] != IdBatch.NEW) {
            return 0;
        }
        int hash = batch.hashes[idIndex];
        long position = table.findNewestPosition(
                hash,
                candidatePosition ->
                        hasId(candidatePosition, batch.array, batch.offsets[idIndex], batch.lengths[idIndex]));
        if (position == 0) {
            return 0;
        }
        candidate.seekPosition(position);
        if (candidate.getTime() >= findMinCanonicalTime(batch.times[idIndex])) {
            batch.canonicalTimes[idIndex] = candidate.getTime();
        } else {
            table.removePosition(hash, position);
        }
        return position;
    }

    private boolean hasId(long position, byte[] array, int offset, int length) {
        candidate.seekPosition(position);
        int keyOffset = candidate.getKeyOffset();
        return Arrays.equals(
                candidate.getArray(), keyOffset, keyOffset + candidate.getKeyLength(), array, offset, offset + length);
    }

    /** Removes the entries at or after {@code watermark}. */
    void undoFrom(long watermark) {
        if (log.getLastTime() < watermark) {
            return;
        }
        if (watermark <= lastRestoredTime) {
            index.clearSlots();
            unindexedPosition = 0;
        } else {
            undoSlots(watermark);
        }
        log.truncateFrom(watermark);
    }

    private void undoSlots(long watermark) {
        IdLog.Cursor entry = log.createCursor();
        entry.seekTime(watermark);
        for (long newTail = entry.getPosition(); entry.getTime() != EntryCursor.END_TIME; entry.moveToNext()) {
            int hash = entry.computeHash();
            IdTable table = index.selectTable(hash);
            table.removePosition(hash, entry.getPosition());
            if (entry.getPreviousPosition() >= log.getHeadPosition() && entry.getPreviousPosition() < newTail) {
                table.addPosition(hash, entry.getPreviousPosition());
            }
        }
    }

    /** Frees entries that no copy at or after {@code watermark} can duplicate. */
    void releaseBefore(long watermark) {
        evictBefore(retention.subtractFrom(watermark));
    }

    /** Frees entries below {@code time}, which no undo reaches. */
    void evictBefore(long time) {
        log.releaseBefore(time);
        if (unindexedPosition <= log.getHeadPosition() || log.getEntryCount() == 0) {
            index.clearSlots();
        } else {
            index.followHead();
        }
    }
}
