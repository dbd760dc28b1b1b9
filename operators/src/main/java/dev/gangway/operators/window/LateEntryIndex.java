package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.TreeMap;

/**
 * The record addresses of counted late entries, by the start of their event time's slide. The log is ordered by
 * effective time, but a late event leaves a window by its event time.
 */
final class LateEntryIndex {
    /** A list, its tree node and its boxed key. */
    private static final int LIST_OVERHEAD_BYTES = 104;

    /** Addresses in the order of their entries in the log. */
    private static final class AddressList {
        int[] addresses = new int[2];
        int length;

        long getMemoryBytes() {
            return LIST_OVERHEAD_BYTES + (long) addresses.length * Integer.BYTES;
        }
    }

    private final CountRecords records;
    private final MemoryAccount memory;
    private final TreeMap<Long, AddressList> listsByEventTime = new TreeMap<>();

    LateEntryIndex(CountRecords records, MemoryAccount memory) {
        this.records = records;
        this.memory = memory;
    }

    void addEntry(long eventTime, int address) {
        AddressList list = listsByEventTime.computeIfAbsent(eventTime, unused -> new AddressList());
        if (list.length == 0) {
            memory.addBytes(list.getMemoryBytes());
        } else if (list.length == list.addresses.length) {
            list.addresses = Arrays.copyOf(list.addresses, 2 * list.length);
            memory.addBytes((long) list.length * Integer.BYTES);
        }
        list.addresses[list.length++] = address;
    }

    /**
     * Removes the newest entry of {@code eventTime}. A rewind calls it once for each of the log's last late entries.
     */
    void removeLastEntry(long eventTime) {
        AddressList list = listsByEventTime.get(eventTime);
        if (list == null) {
            throw new IllegalStateException("no late entry has eventTime=" + eventTime);
        }
        if (--list.length == 0) {
            listsByEventTime.remove(eventTime);
            memory.addBytes(-list.getMemoryBytes());
        }
    }

    void removeEntriesBefore(long eventTime) {
        while (!listsByEventTime.isEmpty() && listsByEventTime.firstKey() < eventTime) {
            memory.addBytes(-listsByEventTime.pollFirstEntry().getValue().getMemoryBytes());
        }
    }

    /** The lowest event time that is at least {@code fromTime}, or {@link EntryCursor#END_TIME}. */
    long findEventTime(long fromTime) {
        Long eventTime = listsByEventTime.ceilingKey(fromTime);
        return eventTime == null ? EntryCursor.END_TIME : eventTime;
    }

    /**
     * Adds {@code delta} to a count for each entry with an event time in {@code [fromTime, toTime)}; returns their
     * number.
     */
    long addToCounts(long fromTime, long toTime, int sizeIndex, int delta) {
        long entryCount = 0;
        for (AddressList list : listsByEventTime.subMap(fromTime, toTime).values()) {
            for (int index = 0; index < list.length; index++) {
                records.addCount(list.addresses[index], sizeIndex, delta);
            }
            entryCount += list.length;
        }
        return entryCount;
    }
}
