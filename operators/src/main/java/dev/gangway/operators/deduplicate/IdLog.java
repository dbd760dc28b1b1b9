package dev.gangway.operators.deduplicate;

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

    IdLog(MemoryAccount memory) {
        super(memory);
    }

    @Override
    public Cursor createCursor() {
        return new Cursor(this);
    }

    /** Returns the position of the new entry. */
    long appendEntry(long time, long previousPosition, byte[] id, int idOffset, int idLength) {
        Page page = reserveEntry(time, StateEntry.MAX_HEADER_BYTES + idLength);
        int endOffset = StateEntry.encodeEntry(
                page.array, page.getLength(), time - page.baseTime, previousPosition, id, idOffset, idLength);
        return commitEntry(time, endOffset);
    }
}
