package dev.gangway.operators.deduplicate;

import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A hash table of fixed capacity from hashes to log positions. A slot is dead once the head of the log has passed its
 * position, and is then overwritten. So expiry costs nothing, and a table of constant size is never rebuilt.
 *
 * <p>A hash selects a page, and a <b>bucket</b> of 64 bytes in it: seven slots and a control word. A slot has 29 bits of
 * the hash, and 35 of the position minus {@link #basePosition}. Slots die in the order of their insertion, so the control
 * word has a cursor that rotates over them. A slot that finds its bucket full takes a later one, which may extend the
 * page. The control word of each bucket that it passes has the highest such position, and a Bloom filter of the hashes.
 */
final class IdTable {
    static final int POSITION_BITS = 35;

    private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
    private static final int HASH_MASK = -1 << (POSITION_BITS - Integer.SIZE);
    private static final int CURSOR_SHIFT = Long.SIZE - 3;
    private static final int BUCKET_WORDS = 8;
    static final int BUCKET_BYTES = BUCKET_WORDS * Long.BYTES;
    private static final int SLOT_COUNT = BUCKET_WORDS - 1;
    /** Just under 256 KiB: few array headers to cache, and no humongous object for the garbage collector. */
    private static final int MAX_PAGE_BUCKETS = 4000;

    /** From this size on, a table is rounded to whole pages, so that it can reuse those of its predecessor. */
    private static final int MIN_FULL_PAGE_COUNT = 6;

    private static final int PAGE_OVERHEAD_BYTES = 24;
    private static final long[] NO_PAGE = new long[0];

    private final MemoryAccount memory;
    private final long[][] pages;
    private final int pageBucketCount;
    private final long basePosition;
    private int allocatedPageCount;

    /** Slots with a lower relative position are dead. It is positive, so a slot of 0 is dead. */
    private long minRelativePosition = 1;

    /** The table has no page until {@link #allocatePages}. */
    IdTable(long bucketCount, long headPosition, MemoryAccount memory) {
        this.memory = memory;
        boolean hasFullPages = bucketCount >= (long) MIN_FULL_PAGE_COUNT * MAX_PAGE_BUCKETS;
        long roundedCount = bucketCount + (hasFullPages ? MAX_PAGE_BUCKETS / 2 : MAX_PAGE_BUCKETS - 1);
        pages = new long[(int) (roundedCount / MAX_PAGE_BUCKETS)][];
        Arrays.fill(pages, NO_PAGE);
        pageBucketCount = hasFullPages ? MAX_PAGE_BUCKETS : (int) (bucketCount / pages.length);
        basePosition = headPosition - 1;
    }

    /** The part of a key's hash that a slot stores, which all other methods expect. */
    static int truncateHash(long hash) {
        return (int) hash & HASH_MASK;
    }

    long countBuckets() {
        return (long) pages.length * pageBucketCount;
    }

    long getBasePosition() {
        return basePosition;
    }

    void setHeadPosition(long headPosition) {
        minRelativePosition = headPosition - basePosition;
    }

    /** The lowest hash of a page, as an unsigned number; 2^32 after the last page. */
    long findFirstHash(int pageIndex) {
        return (((long) pageIndex << Integer.SIZE) + pages.length - 1) / pages.length;
    }

    /** Allocates the missing pages of the hashes below {@code endHash}. */
    void allocatePages(long endHash) {
        while (allocatedPageCount <= ((endHash - 1) * pages.length) >>> Integer.SIZE) {
            replacePage(allocatedPageCount++, new long[countPageWords()]);
        }
    }

    private int countPageWords() {
        return BUCKET_WORDS * (pageBucketCount + 1);
    }

    /** Makes a page of another table the next missing one, if it has the size. */
    private void reusePage(long[] page) {
        if (allocatedPageCount < pages.length && page.length == countPageWords()) {
            Arrays.fill(page, 0);
            replacePage(allocatedPageCount++, page);
        }
    }

    void freePages() {
        allocatedPageCount = 0;
        for (int index = 0; index < pages.length; index++) {
            replacePage(index, NO_PAGE);
        }
    }

    private long[] replacePage(int index, long[] page) {
        memory.addBytes(countBytes(page) - countBytes(pages[index]));
        pages[index] = page;
        return page;
    }

    private static long countBytes(long[] page) {
        return page.length == 0 ? 0 : PAGE_OVERHEAD_BYTES + (long) Long.BYTES * page.length;
    }

    /** The upper half is the index of the page, and the lower one selects the bucket. */
    private long scaleHash(int hash) {
        return (hash & 0xFFFFFFFFL) * pages.length;
    }

    private int findBucket(long scaledHash) {
        return (int) (((scaledHash & 0xFFFFFFFFL) * pageBucketCount) >>> Integer.SIZE) * BUCKET_WORDS;
    }

    /** Loads the bucket, and the next one, of each hash of {@code batch} in the unsigned range. */
    void prefetchBuckets(IdBatch batch, long firstHash, long endHash) {
        int[] hashes = batch.hashes;
        int[] pageIndexes = batch.prefetcher.pageIndexes;
        int[] offsets = batch.prefetcher.offsets;
        int count = 0;
        for (int index = 0; index < batch.idCount; index++) {
            long hash = hashes[index] & 0xFFFFFFFFL;
            long scaledHash = hash * pages.length;
            pageIndexes[count] = (int) (scaledHash >>> Integer.SIZE);
            offsets[count] = findBucket(scaledHash);
            count += (int) ((~(hash - firstHash) & (hash - endHash)) >>> (Long.SIZE - 1));
        }
        batch.prefetcher.loadThreeLines(pages, count);
    }

    /**
     * Adds the ids of {@code batch} from {@code startIndex} on to {@code log} and this table, and returns the index of the
     * first that needs a lookup, has a canonical time, or has a hash outside the unsigned range.
     */
    int addUnseenIds(IdBatch batch, int startIndex, long firstHash, long endHash, IdLog log) {
        int[] hashes = batch.hashes;
        int index = startIndex;
        for (; index < batch.idCount && batch.canonicalTimes[index] == IdBatch.NEW; index++) {
            int hash = hashes[index];
            if ((hash & 0xFFFFFFFFL) < firstHash || (hash & 0xFFFFFFFFL) >= endHash) {
                break;
            }
            long scaledHash = scaleHash(hash);
            long[] page = pages[(int) (scaledHash >>> Integer.SIZE)];
            int bucket = findBucket(scaledHash);
            if (mayContainHash(page, bucket, hash)) {
                break;
            }
            long position =
                    log.appendEntry(batch.times[index], 0, batch.array, batch.offsets[index], batch.lengths[index]);
            long slot = (long) hash << Integer.SIZE | (position - basePosition);
            if (!replaceNextSlot(page, bucket, slot)) {
                searchDeadSlot((int) (scaledHash >>> Integer.SIZE), bucket, slot);
            }
        }
        return index;
    }

    private boolean mayContainHash(long[] page, int bucket, int hash) {
        long control = page[bucket + SLOT_COUNT];
        return hasHash(page[bucket], hash)
                || hasHash(page[bucket + 1], hash)
                || hasHash(page[bucket + 2], hash)
                || hasHash(page[bucket + 3], hash)
                || hasHash(page[bucket + 4], hash)
                || hasHash(page[bucket + 5], hash)
                || hasHash(page[bucket + 6], hash)
                // Both operands are unpredictable, but their conjunction is not.
                || (-(control & selectFilterBit(hash)) & ~((control & POSITION_MASK) - minRelativePosition)) < 0;
    }

    private static boolean hasHash(long slot, int hash) {
        return truncateHash(slot >>> Integer.SIZE) == hash;
    }

    /** From the lowest bits of the hash, which select no bucket. */
    private static long selectFilterBit(int hash) {
        return 1L << POSITION_BITS << (hash >>> (POSITION_BITS - Integer.SIZE) & 15);
    }

    private boolean isLive(long word) {
        return (word & POSITION_MASK) >= minRelativePosition;
    }

    /** The highest position of the live slots with {@code hash} that satisfies {@code filter}, or 0. */
    long findNewestPosition(int hash, LongPredicate filter) {
        long scaledHash = scaleHash(hash);
        long[] page = pages[(int) (scaledHash >>> Integer.SIZE)];
        long newestPosition = 0;
        for (int index = findBucket(scaledHash); index >= 0; index = findNextSlot(page, index, hash)) {
            long slot = page[index];
            long position = basePosition + (slot & POSITION_MASK);
            if (hasHash(slot, hash) && isLive(slot) && position > newestPosition && filter.test(position)) {
                newestPosition = position;
            }
        }
        return newestPosition;
    }

    /** Removes the slot if there is one. */
    void removePosition(int hash, long position) {
        long scaledHash = scaleHash(hash);
        long[] page = pages[(int) (scaledHash >>> Integer.SIZE)];
        for (int index = findBucket(scaledHash); index >= 0; index = findNextSlot(page, index, hash)) {
            if (page[index] == ((long) hash << Integer.SIZE | (position - basePosition))) {
                page[index] = 0;
            }
        }
    }

    /** The next index that a probe for {@code hash} reads, or -1. */
    private int findNextSlot(long[] page, int index, int hash) {
        if ((index & SLOT_COUNT) < SLOT_COUNT - 1) {
            return index + 1;
        }
        long control = page[index + 1];
        return isLive(control) && (control & selectFilterBit(hash)) != 0 ? index + 2 : -1;
    }

    void addPosition(int hash, long position) {
        addSlot((long) hash << Integer.SIZE | (position - basePosition));
    }

    private void addSlot(long slot) {
        long scaledHash = scaleHash(truncateHash(slot >>> Integer.SIZE));
        int pageIndex = (int) (scaledHash >>> Integer.SIZE);
        long[] page = pages[pageIndex];
        int bucket = findBucket(scaledHash);
        if (!replaceNextSlot(page, bucket, slot)) {
            searchDeadSlot(pageIndex, bucket, slot);
        }
    }

    /** Advances the bucket's cursor, and returns whether the slot that it passed was dead and is now {@code slot}. */
    private boolean replaceNextSlot(long[] page, int bucket, long slot) {
        long control = page[bucket + SLOT_COUNT];
        int cursor = (int) (control >>> CURSOR_SHIFT);
        // The cursor skips 7, and then overflows to 0.
        page[bucket + SLOT_COUNT] = control + ((1L + ((cursor + 2) >> 3)) << CURSOR_SHIFT);
        if (isLive(page[bucket + cursor])) {
            return false;
        }
        page[bucket + cursor] = slot;
        return true;
    }

    /** Follows a failed {@link #replaceNextSlot}. Seven failures return a cursor to where it was. */
    private void searchDeadSlot(int pageIndex, int homeBucket, long slot) {
        long[] page = pages[pageIndex];
        for (int bucket = homeBucket, failureCount = 1; ; failureCount++) {
            if (failureCount == SLOT_COUNT) {
                page = markOverflow(pageIndex, bucket, truncateHash(slot >>> Integer.SIZE), slot & POSITION_MASK);
                bucket += BUCKET_WORDS;
                failureCount = 0;
            }
            if (replaceNextSlot(page, bucket, slot)) {
                return;
            }
        }
    }

    /** Returns the page, which then has a bucket after {@code bucket}. */
    private long[] markOverflow(int pageIndex, int bucket, int hash, long relativePosition) {
        long[] page = pages[pageIndex];
        long control = page[bucket + SLOT_COUNT];
        long keptBits = control & (isLive(control) ? ~POSITION_MASK : -1L << CURSOR_SHIFT);
        page[bucket + SLOT_COUNT] =
                keptBits | selectFilterBit(hash) | Math.max(control & POSITION_MASK, relativePosition);
        return bucket + BUCKET_WORDS < page.length
                ? page
                : replacePage(pageIndex, Arrays.copyOf(page, 2 * page.length - BUCKET_WORDS * pageBucketCount));
    }

    /** Adds the live slots of a page to {@code target}, which may then reuse the page. */
    void movePage(int pageIndex, IdTable target) {
        long[] page = pages[pageIndex];
        int liveCount = 0;
        for (int bucket = 0; bucket < page.length; bucket += BUCKET_WORDS) {
            page[bucket + SLOT_COUNT] = 0;
        }
        long min = minRelativePosition;
        for (int index = 0; index < page.length; index++) {
            long slot = page[index];
            page[liveCount] = slot;
            liveCount += (int) (~((slot & POSITION_MASK) - min) >>> 63);
        }
        replacePage(pageIndex, NO_PAGE);
        target.addSlots(page, liveCount, basePosition);
        target.reusePage(page);
    }

    private void addSlots(long[] slots, int slotCount, long slotBasePosition) {
        long shift = slotBasePosition - basePosition;
        for (int index = 0; index < slotCount; index++) {
            addSlot(slots[index] + shift);
        }
    }

    /** Fills an empty table. It first appends the slots to their pages, so that it can arrange each page in the cache. */
    final class Loader {
        private final int[] slotCounts = new int[pages.length];

        /** The loop is short, so that the CPU overlaps the cache misses of its stores. */
        void addPositions(IdBatch batch, long[] positions) {
            int[] hashes = batch.hashes;
            long[][] targets = pages;
            int[] counts = slotCounts;
            for (int idIndex = 0; idIndex < batch.idCount; idIndex++) {
                long hash = hashes[idIndex] & 0xFFFFFFFFL;
                int pageIndex = (int) ((hash * targets.length) >>> Integer.SIZE);
                long[] page = targets[pageIndex];
                int index = counts[pageIndex]++;
                if (index == page.length) {
                    page = replacePage(pageIndex, Arrays.copyOf(page, 2 * index));
                }
                page[index] = hash << Integer.SIZE | (positions[idIndex] - basePosition);
            }
        }

        void finishLoad() {
            long[] slots = new long[Arrays.stream(slotCounts).max().orElseThrow()];
            for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
                System.arraycopy(pages[pageIndex], 0, slots, 0, slotCounts[pageIndex]);
                // Clearing the unused part too loads it sequentially.
                Arrays.fill(pages[pageIndex], 0);
                addSlots(slots, fillBuckets(pages[pageIndex], slots, slotCounts[pageIndex]), basePosition);
            }
        }

        /** Moves the slots that find their bucket full to the start of {@code slots}, and returns their number. */
        private int fillBuckets(long[] page, long[] slots, int slotCount) {
            int remainingCount = 0;
            for (int index = 0; index < slotCount; index++) {
                long slot = slots[index];
                int bucket = findBucket(scaleHash(truncateHash(slot >>> Integer.SIZE)));
                // Until the loop ends, a control word is the number of its bucket's slots.
                int count = (int) page[bucket + SLOT_COUNT];
                int fullFlag = (count + 1) >>> 3;
                page[bucket + count] = slot;
                page[bucket + SLOT_COUNT] = count + 1L - fullFlag;
                slots[remainingCount] = slot;
                remainingCount += fullFlag;
            }
            for (int control = SLOT_COUNT; control < page.length; control += BUCKET_WORDS) {
                page[control] = (page[control] & (page[control] - SLOT_COUNT) >> 63) << CURSOR_SHIFT;
            }
            return remainingCount;
        }
    }
}
