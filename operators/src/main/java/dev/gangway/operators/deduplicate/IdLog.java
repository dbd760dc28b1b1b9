package dev.gangway.operators.deduplicate;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.EntryLog;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;

/**
 * The retained ids in time order. Each is a {@link StateEntry} whose value is the position of its previous entry, or 0.
 */
final class IdLog extends EntryLog {
    static final class Cursor extends EntryCursor {
        private final StateEntry entry = new StateEntry();

        private Cursor(IdLog log) {
            super(log);
        }

        @Override
        protected void decodeEntry(int offset) {
            endOffset = entry.decodeEntry(array, offset, baseTime);
            time = entry.getTime();
        }

        long getPreviousPosition() {
            return entry.getValue();
        }

        /** The array that contains the id's encoding. */
        byte[] getArray() {
            return array;
        }

        int computeHash() {
            return IdBatch.computeHash(array, entry.getKeyOffset(), entry.getKeyLength());
        }

        int getKeyOffset() {
            return entry.getKeyOffset();
        }

        int getKeyLength() {
            return entry.getKeyLength();
        }
    }

    /** By how much an entry of a batch may grow. */
    private static final int MAX_EXTRA_BYTES = Bytes.MAX_VARINT_BYTES;

    private final StateEntry firstEntry = new StateEntry();

    IdLog(MemoryAccount memory) {
        super(memory);
    }

    @Override
    public Cursor createCursor() {
        return new Cursor(this);
    }

    /** Appends the entries of a changelog batch. Only their times are encoded again, so that each page has one base time. */
    void appendBatch(byte[] batch, int offset, int limit, long baseTime) {
        while (offset < limit) {
            int end = firstEntry.decodeEntry(batch, offset, baseTime);
            Page page = reserveEntry(firstEntry.getTime(), MAX_EXTRA_BYTES + end - offset);
            offset = copyEntries(batch, offset, limit, baseTime - page.baseTime, page);
        }
    }

    /** Returns the offset of the first entry that does not fit into {@code page}. */
    private int copyEntries(byte[] batch, int offset, int limit, long shiftMs, Page page) {
        byte[] target = page.array;
        int maxEnd = target.length - PADDING_BYTES - MAX_EXTRA_BYTES;
        int position = page.getLength();
        int count = 0;
        long header = 0;
        while (offset < limit) {
            long batchHeader = batch[offset];
            int keyOffset = offset + 1;
            if (batchHeader < 0) {
                batchHeader = Bytes.getVarint(batch, offset);
                keyOffset = offset + Bytes.getVarintSize(batchHeader);
            }
            int length = Key.getEncodedLength(batch, keyOffset);
            if (position + length > maxEnd) {
                break;
            }
            header = batchHeader + 2 * shiftMs;
            position = Bytes.putVarint(target, position, header);
            Bytes.copyPadded(batch, keyOffset, target, position, length);
            position += length;
            offset = keyOffset + length;
            count++;
        }
        commitEntries(count, page.baseTime + (header >>> 1), position);
        return offset;
    }

    /**
     * Stores the hash and the position of the next entries of one page, from the entry at {@code position} on. Returns
     * the position after them.
     */
    long readHashes(long position, IdBatch batch, long[] positions) {
        Page page = findPage(position);
        byte[] array = page.array;
        int[] hashes = batch.hashes;
        int offset = getPageOffset(position);
        long pagePosition = position - offset;
        int end = page.getLength();
        int count = 0;
        for (; offset < end && count < IdBatch.CAPACITY; count++) {
            positions[count] = pagePosition + offset;
            boolean hasValue = (array[offset] & 1) != 0;
            offset = skipVarint(array, offset);
            offset = hasValue ? skipVarint(array, offset) : offset;
            int length = Key.getEncodedLength(array, offset);
            hashes[count] = IdBatch.computeHash(array, offset, length);
            offset += length;
        }
        batch.idCount = count;
        return offset < end ? pagePosition + offset : findPageEnd(position);
    }

    private static int skipVarint(byte[] array, int offset) {
        while (array[offset++] < 0) {
            // The last byte has no high bit.
        }
        return offset;
    }

    /** Returns the position of the new entry. */
    long appendEntry(long time, long previousPosition, byte[] id, int idOffset, int idLength) {
        Page page = reserveEntry(time, StateEntry.MAX_HEADER_BYTES + idLength);
        int endOffset = StateEntry.encodeEntry(
                page.array, page.getLength(), time - page.baseTime, previousPosition, id, idOffset, idLength);
        return commitEntry(time, endOffset);
    }
}
