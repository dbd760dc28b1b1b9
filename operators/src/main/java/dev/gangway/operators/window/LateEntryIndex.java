package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The late events by the start of their event time's slide, since a late event leaves a window by its event time. Equal
 * keys or tuples that follow each other closely share a sum, so that a hot key takes no memory per late event.
 */
final class LateEntryIndex {
    /** A list, its arrays, its tree node and its boxed key. */
    private static final int LIST_OVERHEAD_BYTES = 160;
    /** The number of newest sums that are searched for a key. A key that is absent from them is not frequent. */
    private static final int SEARCHED_SUM_COUNT = 8;

    /** Receives the sums of a list in blocks, whose increments are the numbers of events. */
    interface SumVisitor {
        void visitSums(EntryBlock block, byte[] array, long eventTime);
    }

    private static final class SumList {
        /** The keys or tuples. */
        final ByteWriter keys = new ByteWriter(Long.BYTES);
        /** Pairs of a number of events and an offset in {@link #keys}. */
        int[] sums = new int[2];

        int length;

        long getMemoryBytes() {
            return LIST_OVERHEAD_BYTES + (long) sums.length * Integer.BYTES + keys.getArray().length;
        }

        /** The index of the newest of the last sums that has the key or tuple, or -1. */
        int findSum(byte[] array, int offset, int keyLength) {
            int wordLength = Math.min(keyLength, Long.BYTES);
            long word = Bytes.getPartialWord(array, offset, wordLength);
            int end = keys.getLength();
            for (int index = length - 2; index >= Math.max(0, length - 2 * SEARCHED_SUM_COUNT); index -= 2) {
                int start = sums[index + 1];
                if (end - start == keyLength
                        && Bytes.getPartialWord(keys.getArray(), start, wordLength) == word
                        && Arrays.equals(keys.getArray(), start, end, array, offset, offset + keyLength)) {
                    return index;
                }
                end = start;
            }
            return -1;
        }
    }

    private final EntryBlock block;
    private final boolean inlinesKeys;
    private final MemoryAccount memory;
    private final TreeMap<Long, SumList> listsByEventTime = new TreeMap<>();
    /** The events below it have been removed, and are ignored. */
    private long minEventTime = Long.MIN_VALUE;

    LateEntryIndex(EntryBlock block, boolean inlinesKeys, MemoryAccount memory) {
        this.block = block;
        this.inlinesKeys = inlinesKeys;
        this.memory = memory;
    }

    /** Adds an event with the key or tuple at {@code offset}. */
    void addEvent(long eventTime, byte[] array, int offset) {
        if (eventTime < minEventTime) {
            return;
        }
        SumList list = listsByEventTime.computeIfAbsent(eventTime, unused -> new SumList());
        int keyLength = Key.getEncodedLength(array, offset);
        int index = list.findSum(array, offset, keyLength);
        if (index >= 0 && list.sums[index] < Integer.MAX_VALUE) {
            list.sums[index]++;
            return;
        }
        long oldBytes = list.length == 0 ? 0 : list.getMemoryBytes();
        if (list.length == list.sums.length) {
            list.sums = Arrays.copyOf(list.sums, 2 * list.length);
        }
        list.sums[list.length++] = 1;
        list.sums[list.length++] = list.keys.getLength();
        list.keys.writeBytes(array, offset, keyLength);
        if (list.getMemoryBytes() != oldBytes) {
            memory.addBytes(list.getMemoryBytes() - oldBytes);
        }
    }

    /** The inverse of {@link #addEvent}. Events are undone in reverse order, so the same sum is found. */
    void undoEvent(long eventTime, byte[] array, int offset) {
        SumList list = listsByEventTime.get(eventTime);
        if (list == null) {
            return;
        }
        int index = list.findSum(array, offset, Key.getEncodedLength(array, offset));
        if (--list.sums[index] == 0) {
            list.length = index;
            list.keys.truncate(list.sums[index + 1]);
        }
        if (list.length == 0) {
            listsByEventTime.remove(eventTime);
            memory.addBytes(-list.getMemoryBytes());
        }
    }

    void removeEventsBefore(long eventTime) {
        minEventTime = eventTime;
        while (!listsByEventTime.isEmpty() && listsByEventTime.firstKey() < eventTime) {
            memory.addBytes(-listsByEventTime.pollFirstEntry().getValue().getMemoryBytes());
        }
    }

    /** The lowest event time that is at least {@code fromTime}, or {@link EntryCursor#END_TIME}. */
    long findEventTime(long fromTime) {
        Long eventTime = listsByEventTime.ceilingKey(fromTime);
        return eventTime == null ? EntryCursor.END_TIME : eventTime;
    }

    /** Writes the sums from an event time on to a snapshot, one at a time. Those do not change meanwhile. */
    final class SumEncoder {
        private Map.@Nullable Entry<Long, SumList> entry;
        private int index;

        SumEncoder(long fromTime) {
            entry = listsByEventTime.ceilingEntry(fromTime);
        }

        /** Appends the event time, the number of events, and the key or tuple. Returns false after the last sum. */
        boolean writeNextSum(ByteWriter output) {
            if (entry == null) {
                return false;
            }
            SumList list = entry.getValue();
            int offset = list.sums[index + 1];
            output.writeZigzag(entry.getKey());
            output.writeZigzag(list.sums[index]);
            output.writeBytes(list.keys.getArray(), offset, Key.getEncodedLength(list.keys.getArray(), offset));
            index += 2;
            if (index == list.length) {
                entry = listsByEventTime.higherEntry(entry.getKey());
                index = 0;
            }
            return true;
        }
    }

    /** Visits the events with an event time in {@code [fromTime, toTime)}. */
    void visitSums(long fromTime, long toTime, SumVisitor visitor) {
        listsByEventTime.subMap(fromTime, toTime).forEach((eventTime, list) -> {
            byte[] array = list.keys.getArray();
            for (int index = 0; index < list.length; ) {
                block.clearEntries();
                for (; index < list.length && block.entryCount < EntryBlock.CAPACITY; index += 2) {
                    block.addEntry(list.sums[index], array, list.sums[index + 1], inlinesKeys);
                }
                visitor.visitSums(block, array, eventTime);
            }
        });
    }
}
