package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.TupleLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one key that the windows between two times count. */
final class KeyHistory {
    /** A {@link MovedEntry}, the header of its array, and its slot in the list. */
    private static final int MOVED_OVERHEAD_BYTES = 72;

    /** A sum of correctable events of one round, or of earlier ones, as an on-time entry in the slide of their event times. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record MovedEntry(long time, long increment, byte[] tuple, long roundEnd) {}

    /** Has the window ends of all rounds of the scan. */
    final LateKey lateKey;

    private final byte[] key;
    private final long startTime;
    private final long endTime;
    private final MemoryAccount memory;
    private final List<MovedEntry> movedEntries = new ArrayList<>(1);

    /** As in the changelog, with {@code startTime} as their base time. Null once they are dropped. */
    private @Nullable ByteWriter entries = new ByteWriter(0);

    private boolean isReleased;

    KeyHistory(LateKey lateKey, long startTime, MemoryAccount parentMemory) {
        this.lateKey = lateKey;
        key = lateKey.copyEncoding();
        this.startTime = startTime;
        endTime = lateKey.lastWindowEnd();
        memory = parentMemory.createChild();
    }

    /** Whether the key or tuple at {@code offset} has this key. */
    boolean hasKey(byte[] array, int offset) {
        int start = TupleLayout.findKeyOffset(array, offset);
        return Arrays.equals(key, 0, key.length, array, start, start + Key.getEncodedLength(array, start));
    }

    boolean containsTime(long time) {
        return time >= startTime && time < endTime;
    }

    void addEntry(StateEntry entry, byte[] array) {
        if (entries == null || !containsTime(entry.getTime())) {
            return;
        }
        int capacity = entries.getArray().length;
        StateEntry.writeEntry(
                entries,
                entry.getTime() - startTime,
                entry.getValue(),
                array,
                entry.getKeyOffset(),
                entry.getKeyLength());
        if (entries.getArray().length > capacity) {
            memory.addBytes(entries.getArray().length - capacity);
        }
    }

    void addMovedEntry(MovedEntry entry) {
        movedEntries.add(entry);
        memory.addBytes(MOVED_OVERHEAD_BYTES + entry.tuple.length);
    }

    /** In time order. */
    List<MovedEntry> sortMovedEntries() {
        movedEntries.sort(Comparator.comparingLong(MovedEntry::time));
        return movedEntries;
    }

    /** What {@link #dropEntries} would free. */
    int countEntryBytes() {
        return entries == null ? 0 : entries.getArray().length;
    }

    /** Keeps only the moved entries. The others must then be read from the changelog again. */
    void dropEntries() {
        memory.addBytes(-countEntryBytes());
        entries = null;
    }

    void releaseMemory() {
        memory.close();
        entries = null;
        movedEntries.clear();
        isReleased = true;
    }

    boolean isReleased() {
        return isReleased;
    }

    /** Returns null if the entries were dropped. */
    @Nullable
    EntrySource openEntries() {
        return entries == null ? null : new StoredEntries(entries);
    }

    private final class StoredEntries implements EntrySource {
        private final StateEntry entry = new StateEntry();
        private final ByteWriter bytes;
        private int offset;
        private int nextOffset;

        StoredEntries(ByteWriter bytes) {
            this.bytes = bytes;
        }

        @Override
        public @Nullable StateEntry peekEntry(WorkBudget work) {
            if (isFinished()) {
                return null;
            }
            nextOffset = entry.decodeEntry(bytes.getArray(), offset, startTime);
            return entry;
        }

        @Override
        public byte[] getArray() {
            return bytes.getArray();
        }

        @Override
        public void removeEntry() {
            offset = nextOffset;
        }

        @Override
        public boolean isFinished() {
            return offset == bytes.getLength();
        }
    }
}
