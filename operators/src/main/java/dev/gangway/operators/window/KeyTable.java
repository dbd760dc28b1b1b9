package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PagePrefetcher;
import java.util.Arrays;

/**
 * A hash table from keys to a few longs, the fields, which are in the slot after the {@link KeyWords word} of the key. An
 * empty slot has only zeros. So an update of an inline key costs one cache miss.
 *
 * <p>The leading bits of a hash select a segment (extendible hashing), and the following ones the home slot for linear
 * probing. Each segment grows, shrinks and splits alone, so no operation pauses. A slot is identified by its segment and
 * the index of its word, until the next {@link #reserveSegment} or {@link #removeSlot}.
 *
 * <p>Invariant: every segment has an empty slot, so every probe terminates.
 */
final class KeyTable {
    private static final int SLOT_COUNT_INDEX = 0;
    private static final int DEPTH_INDEX = 1;
    private static final int KEY_COUNT_INDEX = 2;
    private static final int MAX_KEY_COUNT_INDEX = 3;
    private static final int FIRST_SLOT_INDEX = 4;
    private static final int ARRAY_HEADER_BYTES = 24;

    /** Just under 256 KiB: few segment headers to cache, and no humongous object for the garbage collector. */
    private static final int MAX_SEGMENT_WORDS = 32_000;

    private static final int MIN_SLOT_COUNT = 8;
    private static final int MAX_DEPTH = 18;
    private static final int MIN_SLOTS_PER_KEY_TO_SHRINK = 5;
    private static final int RESIZED_SLOTS_PER_KEY = 2;
    private static final double MIN_SPLIT_LOAD = 0.6;
    private static final double MIN_FULL_LOAD = 0.64;
    private static final double MAX_FULL_LOAD = 0.8;

    /** Visits the slots of a table, and must not insert or remove one. */
    interface SlotVisitor {
        void visitSlot(long[] segment, int index);
    }

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final KeyRecords records;
    private final MemoryAccount memory;
    private final int slotWords;
    private final int fullSlotCount;

    /** The only segment of an empty table. It has no space for a key, and is not accounted. */
    private final long[] emptySegment;

    private long[][] directory;

    /** The slot count (upper half) and depth of each directory entry's segment, whose own header is seldom cached. */
    private long[] directoryShapes = new long[1];

    private int directoryDepth;
    private long keyCount;

    KeyTable(int fieldCount, KeyRecords records, MemoryAccount memory) {
        this.records = records;
        this.memory = memory;
        slotWords = 1 + fieldCount;
        fullSlotCount = MAX_SEGMENT_WORDS / slotWords;
        emptySegment = new long[FIRST_SLOT_INDEX + slotWords];
        emptySegment[SLOT_COUNT_INDEX] = 1;
        directory = new long[][] {emptySegment};
    }

    long getKeyCount() {
        return keyCount;
    }

    long[] getSegment(long word) {
        return directory[getDirectoryIndex(word)];
    }

    /** Like {@link #getSegment}, but the segment has space for another key. */
    long[] reserveSegment(long word) {
        long[] segment = getSegment(word);
        return segment[KEY_COUNT_INDEX] < segment[MAX_KEY_COUNT_INDEX] ? segment : resizeSegment(segment, word);
    }

    private int getDirectoryIndex(long word) {
        return (int) (word >>> Integer.SIZE >>> (Integer.SIZE - directoryDepth));
    }

    int getHomeIndex(long[] segment, long word) {
        long fraction = (word >>> Integer.SIZE << segment[DEPTH_INDEX]) & 0xFFFFFFFFL;
        return FIRST_SLOT_INDEX + slotWords * (int) ((fraction * segment[SLOT_COUNT_INDEX]) >>> Integer.SIZE);
    }

    int getNextIndex(long[] segment, int index) {
        int next = index + slotWords;
        return next == segment.length ? FIRST_SLOT_INDEX : next;
    }

    /** Returns the first slot from {@code index} on that is empty or has the key at {@code keyOffset}. */
    int findSlot(long[] segment, int index, long word, byte[] array, int keyOffset) {
        if (KeyWords.isInline(word)) {
            return findWord(segment, index, word);
        }
        for (; segment[index] != 0; index = getNextIndex(segment, index)) {
            if (KeyWords.hasSameHash(segment[index], word)
                    && records.hasKey(KeyWords.getAddress(segment[index]), array, keyOffset)) {
                break;
            }
        }
        return index;
    }

    /** Returns the first slot from {@code index} on that is empty or has a record with the hash of {@code word}. */
    private int findHash(long[] segment, int index, long word) {
        while (segment[index] != 0 && !KeyWords.hasSameHash(segment[index], word)) {
            index = getNextIndex(segment, index);
        }
        return index;
    }

    /** Returns the slot of an inline key in its reserved segment, which may be new. */
    int findOrInsertWord(long[] segment, long word) {
        int index = findWord(segment, getHomeIndex(segment, word), word);
        // Whether the key is new is unpredictable. An inline word is odd.
        long newCount = ~segment[index] & 1;
        segment[index] = word;
        segment[KEY_COUNT_INDEX] += newCount;
        keyCount += newCount;
        return index;
    }

    /** Returns the first slot from {@code index} on that is empty or has {@code slotWord}. */
    int findWord(long[] segment, int index, long slotWord) {
        for (long found = segment[index]; found != slotWord && found != 0; found = segment[index]) {
            index = getNextIndex(segment, index);
        }
        return index;
    }

    int findExistingWord(long[] segment, long slotWord) {
        return requireKey(segment, findWord(segment, getHomeIndex(segment, slotWord), slotWord));
    }

    /** Returns {@code index}, unless its slot is empty. */
    static int requireKey(long[] segment, int index) {
        if (segment[index] == 0) {
            throw new IllegalStateException("an entry is counted, but the slot at index=" + index + " has no key");
        }
        return index;
    }

    /**
     * Subtracts the on-time entries of {@code block} from {@code index} up to {@code toTime} from one field of their inline keys, and
     * returns the index after them. With {@code removesEmpty}, a key is removed when that field is 0.
     */
    int subtractEntries(EntryBlock block, int index, long toTime, int field, boolean removesEmpty) {
        long[] words = block.keyWords;
        long[] increments = block.increments;
        long[] times = block.times;
        do {
            long[] segment = getSegment(words[index]);
            int slot = findExistingWord(segment, words[index]);
            segment[slot + field] -= Increments.getOnTimeCount(increments[index]);
            if (removesEmpty && segment[slot + field] == 0) {
                removeSlot(segment, slot);
            }
        } while (times[++index] < toTime);
        return index;
    }

    /** See {@link #removeSlot}. */
    void removeWord(long slotWord) {
        long[] segment = getSegment(slotWord);
        removeSlot(segment, findExistingWord(segment, slotWord));
    }

    /** Returns the slot of {@code slotWord}, which was at {@code oldIndex} before other keys were inserted. */
    int relocateSlot(long[] segment, int oldIndex, long slotWord) {
        return oldIndex < segment.length && segment[oldIndex] == slotWord
                ? oldIndex
                : findWord(segment, getHomeIndex(segment, slotWord), slotWord);
    }

    /** Stores a key in the empty slot that {@link #findSlot} has returned for a reserved segment. */
    void insertKey(long[] segment, int index, long word, byte[] array, int keyOffset) {
        if (KeyWords.isInline(word)) {
            segment[index] = word;
        } else {
            segment[index] = KeyWords.addAddress(word, records.createRecord(array, keyOffset));
        }
        segment[KEY_COUNT_INDEX]++;
        keyCount++;
    }

    /** Frees the slot and its record, and moves later slots of its cluster back so that probes still find them. */
    void removeSlot(long[] segment, int index) {
        long word = segment[index];
        if (!KeyWords.isInline(word)) {
            records.freeRecord(KeyWords.getAddress(word));
        }
        int emptyIndex = index;
        for (int next = getNextIndex(segment, index); segment[next] != 0; next = getNextIndex(segment, next)) {
            // As unsigned values, these differences are ordered like the distances along the wrapping probe sequence.
            int homeDistance = next - getHomeIndex(segment, segment[next]);
            if (homeDistance + Integer.MIN_VALUE >= next - emptyIndex + Integer.MIN_VALUE) {
                copySlot(segment, next, segment, emptyIndex);
                emptyIndex = next;
            }
        }
        copySlot(emptySegment, FIRST_SLOT_INDEX, segment, emptyIndex);
        keyCount--;
        if (MIN_SLOTS_PER_KEY_TO_SHRINK * --segment[KEY_COUNT_INDEX] + MIN_SLOT_COUNT < segment[SLOT_COUNT_INDEX]) {
            resizeSegment(segment, word);
        }
    }

    private void copySlot(long[] source, int sourceIndex, long[] target, int targetIndex) {
        // C2 unrolls a counted loop, whose setup then costs more than these few words.
        int end = sourceIndex + slotWords;
        do {
            target[targetIndex++] = source[sourceIndex++];
        } while (sourceIndex != end);
    }

    /** Loads the cache lines that probes for {@code words} will read. */
    void prefetchSlots(long[] words, int wordCount) {
        if (directory[0] == emptySegment) {
            return;
        }
        PagePrefetcher prefetcher = scratch.prefetcher;
        int[] pageIndexes = prefetcher.pageIndexes;
        int[] offsets = prefetcher.offsets;
        long[] shapes = directoryShapes;
        for (int index = 0; index < wordCount; index++) {
            int directoryIndex = getDirectoryIndex(words[index]);
            long shape = shapes[directoryIndex];
            long fraction = (words[index] >>> Integer.SIZE << shape) & 0xFFFFFFFFL;
            long slotCount = shape >>> Integer.SIZE;
            pageIndexes[index] = directoryIndex;
            offsets[index] = Math.min(
                    FIRST_SLOT_INDEX + slotWords * (int) ((fraction * slotCount) >>> Integer.SIZE),
                    FIRST_SLOT_INDEX + slotWords * (int) slotCount - 1 - PagePrefetcher.CACHE_LINE_WORDS);
        }
        prefetcher.loadTwoLines(directory, wordCount);
    }

    /**
     * Finds the first record with the hash of each word, which is almost always the key's, after {@link #prefetchSlots}.
     * Returns the number of records, whose addresses it leaves in {@link WindowScratch#prefetchTargets}.
     */
    int findCandidates(long[] words, int wordCount) {
        int[] addresses = scratch.prefetchTargets;
        int addressCount = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long word = words[wordIndex];
            if (!KeyWords.isInline(word)) {
                long[] segment = getSegment(word);
                int index = findHash(segment, getHomeIndex(segment, word), word);
                addresses[addressCount] = KeyWords.getAddress(segment[index]);
                addressCount += segment[index] == 0 ? 0 : 1;
            }
        }
        return addressCount;
    }

    void visitSlots(SlotVisitor visitor) {
        for (SlotCursor slots = new SlotCursor(); slots.moveToNextSlot(); ) {
            visitor.visitSlot(slots.segment, slots.index);
        }
    }

    /** Iterates over the keys of a table, which gains and loses none meanwhile. */
    final class SlotCursor {
        long[] segment = emptySegment;
        int index = FIRST_SLOT_INDEX;
        private int nextDirectoryIndex;

        /** Returns false after the last key. */
        boolean moveToNextSlot() {
            do {
                if (index + slotWords < segment.length) {
                    index += slotWords;
                } else if (nextDirectoryIndex < directory.length) {
                    segment = directory[nextDirectoryIndex];
                    nextDirectoryIndex += countDirectoryEntries(segment);
                    index = FIRST_SLOT_INDEX;
                } else {
                    return false;
                }
            } while (segment[index] == 0);
            return true;
        }
    }

    /** Appends the encoding of the key that {@code slotWord} stands for. */
    void writeKey(long slotWord, ByteWriter output) {
        int start = output.getLength();
        if (KeyWords.isInline(slotWord)) {
            output.writeLong(KeyWords.decodeInline(slotWord));
        } else {
            int address = KeyWords.getAddress(slotWord);
            long[] words = records.getWords(address);
            int index = records.getKeyOffset(address);
            do {
                output.writeLong(words[index++]);
            } while (output.getLength() - start < Key.getEncodedLength(output.getArray(), start));
        }
        output.truncate(start + Key.getEncodedLength(output.getArray(), start));
    }

    /** Sizes a table without segments for {@code expectedCount} keys. Keys in hash order would cluster in a growing table. */
    void reserveKeys(long expectedCount) {
        if (directory[0] != emptySegment || expectedCount == 0) {
            return;
        }
        while (RESIZED_SLOTS_PER_KEY * (expectedCount >> directoryDepth) * slotWords > MAX_SEGMENT_WORDS
                && directoryDepth < MAX_DEPTH) {
            directoryDepth++;
        }
        directory = new long[1 << directoryDepth][];
        directoryShapes = new long[directory.length];
        for (int index = 0; index < directory.length; index++) {
            long prefix = (long) index << (Integer.SIZE - directoryDepth) << Integer.SIZE;
            installSegment(
                    createSegment(RESIZED_SLOTS_PER_KEY * (expectedCount >> directoryDepth)),
                    prefix | KeyWords.encodeInline(index) >>> MAX_DEPTH,
                    directoryDepth,
                    0);
        }
    }

    /** Frees the segments if there is no key. */
    void releaseIfEmpty() {
        if (keyCount == 0 && directory[0] != emptySegment) {
            for (int index = 0; index < directory.length; index += countDirectoryEntries(directory[index])) {
                memory.addBytes(-countBytes(directory[index]));
            }
            directory = new long[][] {emptySegment};
            directoryShapes = new long[1];
            directoryDepth = 0;
        }
    }

    private int countDirectoryEntries(long[] segment) {
        return 1 << (directoryDepth - segment[DEPTH_INDEX]);
    }

    private long countBytes(long[] segment) {
        return segment == emptySegment ? 0 : ARRAY_HEADER_BYTES + (long) segment.length * Long.BYTES;
    }

    /**
     * Replaces {@code segment} by one that suits its number of keys, or by two. Returns that of {@code word}.
     *
     * <p>The halves have the full size, and one reuses the array. So a large table grows without garbage, which the collector
     * would have copied to the old generation first.
     */
    private long[] resizeSegment(long[] segment, long word) {
        int depth = (int) segment[DEPTH_INDEX];
        long segmentKeyCount = segment[KEY_COUNT_INDEX];
        memory.addBytes(-countBytes(segment));
        if (segmentKeyCount < MIN_SPLIT_LOAD * fullSlotCount || depth == MAX_DEPTH) {
            long slotCount = RESIZED_SLOTS_PER_KEY * segmentKeyCount;
            slotCount = depth == MAX_DEPTH ? slotCount : Math.min(slotCount, fullSlotCount);
            installSegment(createSegment(slotCount), word, depth, segmentKeyCount);
            moveSlots(segment, segment.length);
            return getSegment(word);
        }
        if (depth == directoryDepth) {
            doubleDirectory();
        }
        long splitBit = Long.MIN_VALUE >>> depth;
        long upperCount = 0;
        for (int index = FIRST_SLOT_INDEX; index < segment.length; index += slotWords) {
            upperCount += segment[index] << depth >>> (Long.SIZE - 1);
        }
        long lowerCount = segmentKeyCount - upperCount;
        long[] source = segment;
        long[] lower = segment;
        if (segment[SLOT_COUNT_INDEX] == fullSlotCount && countHalfSlots(lowerCount) == fullSlotCount) {
            source = scratch.copySegment(segment);
            Arrays.fill(lower, FIRST_SLOT_INDEX, lower.length, 0);
        } else {
            lower = createSegment(countHalfSlots(lowerCount));
        }
        installSegment(lower, word & ~splitBit, depth + 1, lowerCount);
        installSegment(createSegment(countHalfSlots(upperCount)), word | splitBit, depth + 1, upperCount);
        moveSlots(source, segment.length);
        return getSegment(word);
    }

    /** The full size, unless the hashes are skewed. */
    private long countHalfSlots(long halfKeyCount) {
        return MIN_SLOTS_PER_KEY_TO_SHRINK * halfKeyCount < fullSlotCount
                ? RESIZED_SLOTS_PER_KEY * halfKeyCount
                : Math.max(fullSlotCount, RESIZED_SLOTS_PER_KEY * halfKeyCount);
    }

    private void doubleDirectory() {
        long[][] segments = directory;
        long[] shapes = directoryShapes;
        directory = new long[2 * segments.length][];
        directoryShapes = new long[directory.length];
        Arrays.setAll(directory, index -> segments[index / 2]);
        Arrays.setAll(directoryShapes, index -> shapes[index / 2]);
        directoryDepth++;
    }

    private void moveSlots(long[] source, int length) {
        for (int index = FIRST_SLOT_INDEX; index < length; index += slotWords) {
            long word = source[index];
            if (word != 0) {
                long[] target = getSegment(word);
                int targetIndex = findWord(target, getHomeIndex(target, word), 0);
                copySlot(source, index, target, targetIndex);
            }
        }
    }

    private long[] createSegment(long minSlotCount) {
        return new long[FIRST_SLOT_INDEX + Math.toIntExact(Math.max(MIN_SLOT_COUNT, minSlotCount)) * slotWords];
    }

    /** Assigns empty slots to the {@code segmentKeyCount} keys that share {@code depth} leading bits with {@code word}. */
    private void installSegment(long[] segment, long word, int depth, long segmentKeyCount) {
        int slotCount = (segment.length - FIRST_SLOT_INDEX) / slotWords;
        // The limit varies, since segments that fill at the same rate would all be resized in the same barriers.
        double fullLoad = MIN_FULL_LOAD + (MAX_FULL_LOAD - MIN_FULL_LOAD) * (word >>> (Integer.SIZE + 1) & 0xFF) / 0xFF;
        segment[SLOT_COUNT_INDEX] = slotCount;
        segment[DEPTH_INDEX] = depth;
        segment[KEY_COUNT_INDEX] = segmentKeyCount;
        segment[MAX_KEY_COUNT_INDEX] = (long) (slotCount * fullLoad);
        int entryCount = countDirectoryEntries(segment);
        int first = getDirectoryIndex(word) & -entryCount;
        Arrays.fill(directory, first, first + entryCount, segment);
        Arrays.fill(directoryShapes, first, first + entryCount, (long) slotCount << Integer.SIZE | depth);
        memory.addBytes(countBytes(segment));
    }
}
