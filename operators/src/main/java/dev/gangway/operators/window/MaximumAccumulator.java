package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A maximum, or a minimum of negated values. A key has one monotonic queue for all sizes: the values that no value of
 * the same or a later event time reaches, by increasing time and decreasing value. A window's result is the first
 * element at or after its start. Random values keep a queue short, and falling ones cost one element per slide.
 *
 * <p>Layout of a queue in longs: its start and end index, its capacity, and then pairs of time and value. A short queue
 * is in the key's record, with a handle in place of the capacity: 0 while the queue is there, and otherwise 1 plus an
 * address in {@link #pages}, or the complement of an index of {@link #largeQueues}.
 */
final class MaximumAccumulator implements Accumulator {
    private static final int HEADER_WORDS = 2;
    private static final int INLINE_CAPACITY = 3;
    private static final int MIN_PAGED_WORDS = 16;
    private static final int MAX_PAGED_WORDS = 256;
    private static final int MAX_CAPACITY_PER_ELEMENT = 16;
    private static final int ELEMENTS_PER_PART = 256;
    private static final long[] NO_WORDS = new long[0];

    private final int sign;
    private final long[] sizesMs;
    private final MemoryAccount memory;
    private final RecordPages pages;
    private final List<long[]> largeQueues = new ArrayList<>();
    private final BitSet usedLargeQueues = new BitSet();

    /** {@code sign} is -1 for a minimum, and otherwise 1. */
    MaximumAccumulator(int sign, long[] sizesMs, MemoryAccount memory) {
        this.sign = sign;
        this.sizesMs = sizesMs;
        this.memory = memory;
        pages = new RecordPages(memory);
    }

    @Override
    public int getWordCount() {
        return HEADER_WORDS + 2 * INLINE_CAPACITY;
    }

    @Override
    public long prefetchWords(long[] words, int offset) {
        long handle = words[offset + 1];
        if (handle == 0) {
            return 0;
        }
        // The smallest queue outside a record has this many words, so these loads need no bounds from its header.
        long[] queue = getArray(handle, words);
        int header = getHeaderOffset(handle, offset);
        return queue[header] + queue[header + MIN_PAGED_WORDS / 2] + queue[header + MIN_PAGED_WORDS - 1];
    }

    @Override
    public boolean isInvertible() {
        return false;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        if (change.factor > 0) {
            observeValue(words, offset, change.eventTime, Bytes.getLong(array, valueOffset), change.minEventTime);
        }
    }

    /** Adds {@code value} to every window that starts at or before {@code eventTime}. None starts before {@code minEventTime}. */
    void observeValue(long[] words, int offset, long eventTime, long value, long minEventTime) {
        if (value == FieldValue.NO_NUMBER) {
            return;
        }
        long handle = words[offset + 1];
        long[] queue = getArray(handle, words);
        int header = getHeaderOffset(handle, offset);
        int end = getEnd(queue, header);
        int start = findFirstAt(queue, header, getStart(queue, header), end, minEventTime);
        int index = end == start || getTime(queue, header, end - 1) < eventTime
                ? end
                : findFirstAt(queue, header, start, end, eventTime);
        if (index < end && getValue(queue, header, index) >= value) {
            return;
        }

        // The new element replaces those from index up to keptIndex.
        int keptIndex = index < end && getTime(queue, header, index) == eventTime ? index + 1 : index;
        while (index > start && getValue(queue, header, index - 1) <= value) {
            index--;
        }
        int newEnd = index + 1 + end - keptIndex;
        int elementCount = newEnd - start;
        long capacity = handle == 0 ? INLINE_CAPACITY : queue[header + 1];
        if (newEnd <= capacity && capacity <= (long) MAX_CAPACITY_PER_ELEMENT * elementCount) {
            copyElements(queue, header, keptIndex, queue, header, index + 1, end - keptIndex);
            putElement(queue, header, index, eventTime, value, start, newEnd);
            return;
        }

        // Moves the queue to the start of new space, or of the record's.
        long newHandle = elementCount <= INLINE_CAPACITY ? 0 : allocateQueue(elementCount);
        long[] target = getArray(newHandle, words);
        int targetHeader = getHeaderOffset(newHandle, offset);
        queue = getArray(handle, words);
        copyElements(queue, header, start, target, targetHeader, 0, index - start);
        copyElements(queue, header, keptIndex, target, targetHeader, index - start + 1, end - keptIndex);
        putElement(target, targetHeader, index - start, eventTime, value, 0, elementCount);
        words[offset + 1] = newHandle;
        freeQueue(handle);
    }

    @Override
    public void clearWords(long[] words, int offset) {
        freeQueue(words[offset + 1]);
        words[offset] = 0;
        words[offset + 1] = 0;
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        long[] queue = getArray(words[offset + 1], words);
        int header = getHeaderOffset(words[offset + 1], offset);
        int start = getStart(queue, header);
        int end = getEnd(queue, header);
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            int index = findFirstAt(queue, header, start, end, windowEnd - sizesMs[sizeIndex]);
            results.lowWords[firstResult + sizeIndex] =
                    index < end ? sign * getValue(queue, header, index) : FieldValue.NO_NUMBER;
        }
    }

    /** Writes the number of the part's elements, and the time and value of each. */
    @Override
    public boolean writeWords(long[] words, int offset, int partIndex, ByteWriter output) {
        long[] queue = getArray(words[offset + 1], words);
        int header = getHeaderOffset(words[offset + 1], offset);
        int end = getEnd(queue, header);
        int partStart = Math.min(end, getStart(queue, header) + partIndex * ELEMENTS_PER_PART);
        int partEnd = Math.min(end, partStart + ELEMENTS_PER_PART);
        output.writeZigzag(partEnd - partStart);
        for (int index = partStart; index < partEnd; index++) {
            output.writeZigzag(getTime(queue, header, index));
            output.writeZigzag(getValue(queue, header, index));
        }
        return partEnd < end;
    }

    @Override
    public void readWords(long[] words, int offset, ByteReader input) {
        for (long count = input.readZigzag(); count > 0; count--) {
            observeValue(words, offset, input.readZigzag(), input.readZigzag(), Long.MIN_VALUE);
        }
    }

    /** The index of the first element in {@code [start, end)} with at least {@code time}, or else {@code end}. */
    private static int findFirstAt(long[] queue, int header, int start, int end, long time) {
        if (start == end || getTime(queue, header, start) >= time) {
            return start;
        }
        int low = start + 1;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getTime(queue, header, middle) < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the handle of a queue without bounds, with space for at least one and a half times {@code elementCount}. */
    private long allocateQueue(int elementCount) {
        int wordCount = Integer.highestOneBit(HEADER_WORDS + 2 * (elementCount + elementCount / 2) - 1) << 1;
        long handle;
        if (wordCount <= MAX_PAGED_WORDS) {
            handle = 1L + pages.allocateRecord(wordCount);
        } else {
            int index = usedLargeQueues.nextClearBit(0);
            if (index == largeQueues.size()) {
                largeQueues.add(NO_WORDS);
            }
            largeQueues.set(index, new long[wordCount]);
            usedLargeQueues.set(index);
            memory.addBytes((long) wordCount * Long.BYTES);
            handle = ~index;
        }
        getArray(handle, NO_WORDS)[getHeaderOffset(handle, 0) + 1] = ((long) wordCount - HEADER_WORDS) / 2;
        return handle;
    }

    private void freeQueue(long handle) {
        if (handle > 0) {
            pages.freeRecord((int) (handle - 1));
        } else if (handle < 0) {
            memory.addBytes(-(long) largeQueues.set((int) ~handle, NO_WORDS).length * Long.BYTES);
            usedLargeQueues.clear((int) ~handle);
        }
    }

    /** Allocating or freeing a queue may replace the array. */
    private long[] getArray(long handle, long[] recordWords) {
        if (handle == 0) {
            return recordWords;
        }
        return handle > 0 ? pages.getWords((int) (handle - 1)) : largeQueues.get((int) ~handle);
    }

    private static int getHeaderOffset(long handle, int recordOffset) {
        if (handle == 0) {
            return recordOffset;
        }
        return handle > 0 ? RecordPages.getOffset((int) (handle - 1)) : 0;
    }

    private static int getStart(long[] queue, int header) {
        return (int) (queue[header] >>> Integer.SIZE);
    }

    private static int getEnd(long[] queue, int header) {
        return (int) queue[header];
    }

    private static long getTime(long[] queue, int header, int index) {
        return queue[header + HEADER_WORDS + 2 * index];
    }

    private static long getValue(long[] queue, int header, int index) {
        return queue[header + HEADER_WORDS + 2 * index + 1];
    }

    /** Also sets the queue's bounds. */
    private static void putElement(long[] queue, int header, int index, long time, long value, int start, int end) {
        queue[header] = (long) start << Integer.SIZE | end;
        queue[header + HEADER_WORDS + 2 * index] = time;
        queue[header + HEADER_WORDS + 2 * index + 1] = value;
    }

    private static void copyElements(
            long[] source,
            int sourceHeader,
            int sourceIndex,
            long[] target,
            int targetHeader,
            int targetIndex,
            int count) {
        if (count > 0) {
            System.arraycopy(
                    source,
                    sourceHeader + HEADER_WORDS + 2 * sourceIndex,
                    target,
                    targetHeader + HEADER_WORDS + 2 * targetIndex,
                    2 * count);
        }
    }
}
