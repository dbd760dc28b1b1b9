package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.EntryLog;
import dev.gangway.operators.state.MemoryAccount;

/**
 * The included fields of a key group's events, from their arrival until their rows are committed. The event's entry in a
 * {@link WindowLog} keeps its key's record alive for longer than that.
 *
 * <p>Layout: the effective time (long), the record's address (int), the length of the fields (int), the fields.
 */
final class IncludedFieldsLog extends EntryLog {
    private static final int ADDRESS_OFFSET = Long.BYTES;
    private static final int LENGTH_OFFSET = ADDRESS_OFFSET + Integer.BYTES;
    private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;

    static final class Cursor extends EntryCursor {
        private int entryOffset;

        private Cursor(IncludedFieldsLog log) {
            super(log);
        }

        @Override
        protected void decodeEntry(int offset) {
            entryOffset = offset;
            time = Bytes.getLong(array, offset);
            endOffset = offset + HEADER_BYTES + Bytes.getInt(array, offset + LENGTH_OFFSET);
        }

        int getAddress() {
            return Bytes.getInt(array, entryOffset + ADDRESS_OFFSET);
        }

        void wrapFields(ByteReader fields) {
            fields.wrapArray(array, entryOffset + HEADER_BYTES, endOffset - entryOffset - HEADER_BYTES);
        }
    }

    private final Cursor rowCursor = new Cursor(this);

    IncludedFieldsLog(MemoryAccount memory) {
        super(memory);
    }

    /** The cursor that {@link SlidingWindow} keeps at the first event whose window has not ended. */
    Cursor getRowCursor() {
        return rowCursor;
    }

    @Override
    public Cursor createCursor() {
        return new Cursor(this);
    }

    void appendEntry(long time, int address, byte[] fields, int start, int end) {
        Page page = reserveEntry(time, HEADER_BYTES + end - start);
        int offset = page.getLength();
        Bytes.putLong(page.array, offset, time);
        Bytes.putInt(page.array, offset + ADDRESS_OFFSET, address);
        Bytes.putInt(page.array, offset + LENGTH_OFFSET, end - start);
        System.arraycopy(fields, start, page.array, offset + HEADER_BYTES, end - start);
        commitEntry(time, offset + HEADER_BYTES + end - start);
    }
}
