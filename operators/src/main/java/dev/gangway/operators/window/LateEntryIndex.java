package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The counts of late events by the start of their event time's slide, since a late event leaves a window by its event
 * time. Events of a frequent key share a sum, so that a hot key takes no memory per late event. Each sum holds a
 * reference to its key's record. With an {@link AggregateTable}, a sum is followed by its values, and only events with
 * equal values share one.
 */
final class LateEntryIndex {
    /** A list, its tree node and its boxed key. */
    private static final int LIST_OVERHEAD_BYTES = 104;

    /** The number of newest sums that are searched for a key. A key that is absent from them is not frequent. */
    private static final int SEARCHED_SUM_COUNT = 8;

    /** A sum has a signed count in its upper half, and a record's address in its lower half. */
    private static final class SumList {
        long[] sums;

        /** In longs. */
        int length;

        SumList(int capacity) {
            sums = new long[capacity];
        }

        long getMemoryBytes() {
            return LIST_OVERHEAD_BYTES + (long) sums.length * Long.BYTES;
        }
    }

    private final EntryBatch batch = WindowScratch.getCurrent().batch;
    private final CountRecords records;
    private final KeyIndex keys;
    private final @Nullable AggregateTable aggregates;

    /** The longs of one sum. */
    private final int stride;

    private final MemoryAccount memory;
    private final TreeMap<Long, SumList> listsByEventTime = new TreeMap<>();

    LateEntryIndex(CountRecords records, KeyIndex keys, @Nullable AggregateTable aggregates, MemoryAccount memory) {
        this.aggregates = aggregates;
        stride = 1 + (aggregates == null ? 0 : aggregates.getValueCount());
        this.records = records;
        this.keys = keys;
        this.memory = memory;
    }

    /** {@code delta} is 1 for an event, and -1 to undo one. */
    void addEvent(long eventTime, int address, long[] values, int delta) {
        SumList list = listsByEventTime.computeIfAbsent(eventTime, unused -> new SumList(stride));
        long addend = (long) delta << Integer.SIZE;
        // An observed value has no inverse, so an undo must cancel the sum that has the event.
        boolean cancels = delta < 0 && aggregates != null;
        int searchStart = cancels ? 0 : Math.max(0, list.length - SEARCHED_SUM_COUNT * stride);
        for (int index = list.length - stride; index >= searchStart; index -= stride) {
            long count = getCount(list.sums[index]);
            if ((int) list.sums[index] == address
                    && (cancels ? count > 0 : Math.abs(count) < Integer.MAX_VALUE)
                    && Arrays.equals(list.sums, index + 1, index + stride, values, 0, stride - 1)) {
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
        list.sums[list.length] = addend | address;
        records.addReferences(address, 1);
        if (aggregates != null) {
            System.arraycopy(values, 0, list.sums, list.length + 1, stride - 1);
        }
        list.length += stride;
    }

    /** Passes the events of the records in {@code addresses} to {@link AggregateTable#observeValues} again. */
    void observeEvents(AggregateTable table, BitSet addresses) {
        listsByEventTime.forEach((eventTime, list) -> {
            for (int index = 0; index < list.length; index += stride) {
                if (getCount(list.sums[index]) > 0 && addresses.get((int) list.sums[index])) {
                    table.observeValues((int) list.sums[index], eventTime, list.sums, index + 1);
                }
            }
        });
    }

    void removeEventsBefore(long eventTime) {
        while (!listsByEventTime.isEmpty() && listsByEventTime.firstKey() < eventTime) {
            SumList list = listsByEventTime.pollFirstEntry().getValue();
            for (int index = 0; index < list.length; ) {
                int addressCount = 0;
                for (; index < list.length && addressCount < EntryBatch.CAPACITY; index += stride) {
                    batch.addresses[addressCount++] = (int) list.sums[index];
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
            for (int index = 0; index < list.length; index += stride) {
                long count = delta * getCount(list.sums[index]);
                records.addCount((int) list.sums[index], sizeIndex, count);
                if (aggregates != null) {
                    aggregates.addValues((int) list.sums[index], sizeIndex, list.sums, index + 1, count);
                }
            }
            sumCount += list.length / stride;
        }
        return sumCount;
    }

    private static long getCount(long sum) {
        return sum >> Integer.SIZE;
    }
}
