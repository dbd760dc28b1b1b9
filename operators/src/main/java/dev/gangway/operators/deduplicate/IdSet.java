package dev.gangway.operators.deduplicate;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.LogIndex;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one key group's canonical copies: a log in time order, and a hash index of each id's newest entry.
 *
 * <p>A lookup compares the whole id and the stored time, so a result
 * never depends on when memory was freed. If an id returns after the retention, the value of its new entry is the
 * position of the previous one, which lets an undo restore the slot.
 *
 * <p>Ids from the changelog are only appended to the log. They are indexed on request, or when a lookup needs them.
 */
final class IdSet extends LogIndex {
    private static final long ALL_INDEXED = Long.MAX_VALUE;
    private static final int PREFETCH_ID_COUNT = 256;

    /** Most ids are new, and the probe for one ends at an empty slot. */
    private static final int PROBE_LENGTH = 8;

    private UpdatedDuration retention;
    /** See {@link UpdateHistory#findSuspendedRetention}. */
    private UpdatedDuration.@Nullable FormerValue suspendedRetention;

    private long suspensionEndMs = Long.MIN_VALUE;
    private final IdLog log;
    private final IdLog.Cursor candidate;
    /** The entries from this position on are not in the index. */
    private long unindexedPosition = ALL_INDEXED;
    /** The time of the last entry from the changelog. An undo that reaches it cannot restore the slots. */
    private long lastRestoredTime = Long.MIN_VALUE;

    IdSet(long retentionMs, MemoryAccount memory) {
        this(retentionMs, new IdLog(memory), memory);
    }

    private IdSet(long retentionMs, IdLog log, MemoryAccount memory) {
        super(log, memory);
        retention = UpdatedDuration.createConstant(retentionMs);
        this.log = log;
        candidate = log.createCursor();
    }

    /** {@code newRetention} must agree with the former one at the times of all entries and releases. */
    void setRetention(UpdatedDuration newRetention, UpdateHistory updates) {
        retention = newRetention;
        suspendedRetention = updates.findSuspendedRetention();
        suspensionEndMs = suspendedRetention == null ? Long.MIN_VALUE : Objects.requireNonNull(updates.liveFromMs());
    }

    /** The earliest time of an entry that a copy at {@code time} duplicates. */
    private long findMinCanonicalTime(long time) {
        long retainedTime = retention.subtractFrom(time);
        return suspendedRetention != null && time < suspensionEndMs && time > suspendedRetention.untilMs()
                ? Math.max(retainedTime, time - suspendedRetention.durationMs())
                : retainedTime;
    }

    UpdatedDuration getRetention() {
        return retention;
    }

    static int computeHash(byte[] array, int offset, int length) {
        return truncateHash((int) Key.computeHash(array, offset, length));
    }

    long getIdCount() {
        return log.getEntryCount();
    }

    long getLastTime() {
        return log.getLastTime();
    }

    /** Appends an id from the changelog, which is known to be new. */
    void restoreId(long time, byte[] array, int offset, int length) {
        if (unindexedPosition == ALL_INDEXED) {
            unindexedPosition = log.getTailPosition();
        }
        log.appendEntry(time, 0, array, offset, length);
        sweepDeadSlots();
        lastRestoredTime = time;
    }

    /** Indexes about {@code maxIdCount} more of the restored ids. */
    void extendIndex(long maxIdCount) {
        if (unindexedPosition == ALL_INDEXED) {
            return;
        }
        IdBatch batch = new IdBatch();
        IdLog.Cursor entry = log.createCursor();
        entry.seekPosition(unindexedPosition);
        for (long idCount = 0;
                idCount < maxIdCount && entry.getTime() != EntryCursor.END_TIME;
                idCount += batch.idCount) {
            batch.resetBatch(entry.getArray());
            for (; batch.idCount < PREFETCH_ID_COUNT && entry.getArray() == batch.array; entry.moveToNext()) {
                batch.addId(entry.getTime(), entry.getKeyOffset());
                batch.results[batch.idCount - 1] = entry.getPosition();
            }
            indexEntries(batch);
        }
        unindexedPosition = entry.getTime() == EntryCursor.END_TIME ? ALL_INDEXED : entry.getPosition();
    }

    /** Points the slot of each id at the position in {@link IdBatch#results}. */
    private void indexEntries(IdBatch batch) {
        prefetchSlots(batch.hashes, 0, batch.idCount, PROBE_LENGTH);
        for (int index = 0; index < batch.idCount; index++) {
            int hash = batch.hashes[index];
            int offset = batch.offsets[index];
            long[] segment = getSegment(hash);
            int slotIndex = findSlot(segment, hash, batch.array, offset, Key.getEncodedLength(batch.array, offset));
            if (segment[slotIndex] == 0) {
                slotIndex = claimSlot(segment, hash, slotIndex);
            }
            getSegment(hash)[slotIndex] = encodeSlot(hash, batch.results[index]);
        }
    }

    /** Indexes all restored ids. */
    void completeIndex() {
        // A suspended retention may span several entries of one id.
        if (unindexedPosition <= log.getHeadPosition()
                && (log.getEntryCount() == 0 || retention.subtractFrom(log.getLastTime()) >= suspensionEndMs)) {
            loadIndex();
        } else {
            unindexedPosition = Math.max(unindexedPosition, log.getHeadPosition());
            extendIndex(Long.MAX_VALUE);
        }
    }

    /** Needs no lookup: the ids of the last retention all differ, and no later copy can duplicate an older entry. */
    private void loadIndex() {
        unindexedPosition = ALL_INDEXED;
        lastRestoredTime = log.getLastTime();
        if (log.getEntryCount() == 0) {
            return;
        }
        startLoad(log.getEntryCount());
        IdLog.Cursor entry = log.createCursor();
        for (entry.seekTime(retention.subtractFrom(lastRestoredTime));
                entry.getTime() != EntryCursor.END_TIME;
                entry.moveToNext()) {
            int hash = computeHash(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
            loadSlot(encodeSlot(hash, entry.getPosition()));
        }
        finishLoad();
    }

    /** Adds each id that has no entry within the retention before its time, and sets {@link IdBatch#results}. */
    void addIds(IdBatch batch) {
        completeIndex();
        for (int start = 0; start < batch.idCount; start += PREFETCH_ID_COUNT) {
            int end = Math.min(start + PREFETCH_ID_COUNT, batch.idCount);
            sweepDeadSlots();
            prefetchSlots(batch.hashes, start, end, PROBE_LENGTH);
            for (int index = start; index < end; index++) {
                batch.results[index] =
                        addId(batch.times[index], batch.hashes[index], batch.array, batch.offsets[index]);
            }
        }
    }

    long readTime(long position) {
        candidate.seekPosition(position);
        return candidate.getTime();
    }

    /** Removes the entries at or after {@code watermark}. */
    void undoFrom(long watermark) {
        if (log.getLastTime() < watermark) {
            return;
        }
        if (watermark <= lastRestoredTime) {
            clearSlots();
            unindexedPosition = 0;
        } else {
            undoSlots(watermark);
        }
        log.truncateFrom(watermark);
    }

    private void undoSlots(long watermark) {
        IdLog.Cursor entry = log.createCursor();
        entry.seekTime(watermark);
        long newTail = entry.getPosition();
        long deadPosition = log.getHeadPosition() - 1;
        for (; entry.getTime() != EntryCursor.END_TIME; entry.moveToNext()) {
            // An id's slot points to the last of its entries; the first removed one knows what to restore.
            long previous = entry.getPreviousPosition();
            if (previous < newTail) {
                int hash = computeHash(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
                long[] segment = getSegment(hash);
                int index = findSlot(segment, hash, entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
                segment[index] = encodeSlot(hash, Math.max(previous, deadPosition));
            }
        }
    }

    /** Frees entries that no copy at or after {@code watermark} can duplicate. */
    void releaseBefore(long watermark) {
        log.releaseBefore(retention.subtractFrom(watermark));

        shrinkSegment(unindexedPosition <= log.getHeadPosition() ? 0 : log.getEntryCount());
    }

    private long addId(long time, int hash, byte[] array, int offset) {
        int length = Key.getEncodedLength(array, offset);
        long[] segment = getSegment(hash);
        int index = findSlot(segment, hash, array, offset, length);
        long previousPosition = 0;
        if (segment[index] == 0) {
            index = claimSlot(segment, hash, index);
            segment = getSegment(hash);
        } else if (candidate.getTime() >= findMinCanonicalTime(time)) {
            return ~candidate.getPosition();
        } else {
            previousPosition = candidate.getPosition();
        }
        long position = log.appendEntry(time, previousPosition, array, offset, length);
        segment[index] = encodeSlot(hash, position);
        return position;
    }

    /** Returns the index of the id's slot, with {@link #candidate} at its entry, or else that of an empty slot. */
    private int findSlot(long[] segment, int hash, byte[] array, int offset, int length) {
        int index = getHomeIndex(segment, hash);
        for (long slot = segment[index]; slot != 0; slot = segment[index]) {
            if (getHash(slot) == hash && refersToId(slot, array, offset, length)) {
                break;
            }
            index = getNextIndex(segment, index);
        }
        return index;
    }

    private boolean refersToId(long slot, byte[] array, int offset, int length) {
        long position = decodePosition(slot);
        if (position >= log.getTailPosition()) {
            return false;
        }
        candidate.seekPosition(position);
        int keyOffset = candidate.getKeyOffset();
        return Arrays.equals(
                candidate.getArray(), keyOffset, keyOffset + candidate.getKeyLength(), array, offset, offset + length);
    }

    private void sweepDeadSlots() {
        if (!sweepAheadOfTail()) {
            throw new StateLimitException("one key group retains idCount=" + getIdCount() + " in more than "
                    + MAX_LOG_SPAN + " bytes; shorten deduplicate.retention or raise max_parallelism");
        }
    }
}
