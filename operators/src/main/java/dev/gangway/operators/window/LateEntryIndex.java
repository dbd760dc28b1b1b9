package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * The log positions of counted late entries, by the start of their event time's slide. The log is ordered by effective
 * time, but a late event leaves a window by its event time.
 */
final class LateEntryIndex {
    /** A list, its tree node and its boxed key. */
    private static final int LIST_OVERHEAD_BYTES = 104;

    /** Positions in increasing order. */
    private static final class PositionList {
        long[] positions = new long[1];
        int length;

        long getMemoryBytes() {
            return LIST_OVERHEAD_BYTES + (long) positions.length * Long.BYTES;
        }
    }

    private final TreeMap<Long, PositionList> listsByEventTime = new TreeMap<>();
    private final MemoryAccount memory;

    LateEntryIndex(MemoryAccount memory) {
        this.memory = memory;
    }

    void addEntry(long eventTime, long position) {
        PositionList list = listsByEventTime.computeIfAbsent(eventTime, unused -> new PositionList());
        long previousBytes = list.length == 0 ? 0 : list.getMemoryBytes();
        if (list.length == list.positions.length) {
            list.positions = Arrays.copyOf(list.positions, 2 * list.length);
        }
        list.positions[list.length++] = position;
        memory.addBytes(list.getMemoryBytes() - previousBytes);
    }

    /** Removes the entries of {@code eventTime} at or after {@code position}. */
    void removeEntriesFrom(long eventTime, long position) {
        PositionList list = listsByEventTime.get(eventTime);
        if (list == null) {
            return;
        }
        while (list.length > 0 && list.positions[list.length - 1] >= position) {
            list.length--;
        }
        if (list.length == 0) {
            removeList(eventTime);
        }
    }

    void removeEntriesBefore(long eventTime) {
        while (!listsByEventTime.isEmpty() && listsByEventTime.firstKey() < eventTime) {
            removeList(listsByEventTime.firstKey());
        }
    }

    /** The lowest event time that is at least {@code fromTime}, or {@link EntryCursor#END_TIME}. */
    long findEventTime(long fromTime) {
        Long eventTime = listsByEventTime.ceilingKey(fromTime);
        return eventTime == null ? EntryCursor.END_TIME : eventTime;
    }

    /** Visits the positions of the entries with an event time in {@code [fromTime, toTime)}. */
    void visitPositions(long fromTime, long toTime, LongConsumer visitor) {
        for (PositionList list : listsByEventTime.subMap(fromTime, toTime).values()) {
            for (int index = 0; index < list.length; index++) {
                visitor.accept(list.positions[index]);
            }
        }
    }

    private void removeList(long eventTime) {
        PositionList list = listsByEventTime.remove(eventTime);
        memory.addBytes(list == null ? 0 : -list.getMemoryBytes());
    }
}
