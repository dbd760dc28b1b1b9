package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.TreeMap;

/**
 * The counts of late events by the start of their event time's slide, since a late event leaves a window by its event
 * time. Events of a frequent key share a sum, so that a hot key takes no memory per late event. Each sum holds a
 * reference to its key's record.
 */
final class LateEntryIndex {
    /** A list, its tree node and its boxed key. */
    private static final int LIST_OVERHEAD_BYTES = 104;

    /** The number of newest sums that are searched for a key. A key that is absent from them is not frequent. */
    private static final int SEARCHED_SUM_COUNT = 8;

    /** A sum has a signed count in its upper half, and a record's address in its lower half. */
    private static final class SumList {
        long[] sums = new long[1];
        int length;

        long getMemoryBytes() {
            return LIST_OVERHEAD_BYTES + (long) sums.length * Long.BYTES;
        }
    }

    private final EntryBatch batch = WindowScratch.getCurrent().batch;
    private final CountRecords records;
    private final KeyIndex keys;
    private final MemoryAccount memory;
    private final TreeMap<Long, SumList> listsByEventTime = new TreeMap<>();

    LateEntryIndex(CountRecords records, KeyIndex keys, MemoryAccount memory) {
        this.records = records;
        this.keys = keys;
        this.memory = memory;
    }

    /** {@code delta} is 1 for an event, and -1 to undo one. */
    void addEvent(long eventTime, int address, int delta) {
        SumList list = listsByEventTime.computeIfAbsent(eventTime, unused -> new SumList());
        long addend = (long) delta << Integer.SIZE;
        for (int index = list.length - 1; index >= Math.max(0, list.length - SEARCHED_SUM_COUNT); index--) {
            if ((int) list.sums[index] == address && Math.abs(getCount(list.sums[index])) < Integer.MAX_VALUE) {
                list.sums[index] += addend;
                return;
            }
        }
        if (list.length == 0) {
            memory.addBytes(list.getMemoryBytes());
        } else if (list.length == list.sums.length) {
            list.sums = Arrays.copyOf(list.sums, 2 * list.length);
            memory.addBytes((long) list.length * Long.BYTES);
        }
        list.sums[list.length++] = addend | address;
        records.addReferences(address, 1);
    }

    void removeEventsBefore(long eventTime) {
        while (!listsByEventTime.isEmpty() && listsByEventTime.firstKey() < eventTime) {
            SumList list = listsByEventTime.pollFirstEntry().getValue();
            for (int start = 0; start < list.length; start += EntryBatch.CAPACITY) {
                int addressCount = Math.min(EntryBatch.CAPACITY, list.length - start);
                for (int index = 0; index < addressCount; index++) {
                    batch.addresses[index] = (int) list.sums[start + index];
                }
                keys.releaseRecords(batch, addressCount);
            }
            memory.addBytes(-list.getMemoryBytes());
        }
    }

    /** The lowest event time that is at least {@code fromTime}, or {@link EntryCursor#END_TIME}. */
    long findEventTime(long fromTime) {
        Long eventTime = listsByEventTime.ceilingKey(fromTime);
        return eventTime == null ? EntryCursor.END_TIME : eventTime;
    }

    /**
     * Adds {@code delta} to a count for each event with an event time in {@code [fromTime, toTime)}. Returns the number
     * of sums.
     */
    long addToCounts(long fromTime, long toTime, int sizeIndex, int delta) {
        long sumCount = 0;
        for (SumList list : listsByEventTime.subMap(fromTime, toTime).values()) {
            for (int index = 0; index < list.length; index++) {
                records.addCount((int) list.sums[index], sizeIndex, delta * getCount(list.sums[index]));
            }
            sumCount += list.length;
        }
        return sumCount;
    }

    private static long getCount(long sum) {
        return sum >> Integer.SIZE;
    }
}
