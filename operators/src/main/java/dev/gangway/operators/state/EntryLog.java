package dev.gangway.operators.state;

/**
 * An in-memory sequence of entries in time order. It grows at the tail, expires at the head in whole pages, and is
 * truncated by an undo. A subclass defines the encoding of an entry, and an {@link EntryCursor} that reads it.
 *
 * <p>A position is {@code pageNumber << PAGE_BITS | offset}; it is positive, and increases with each entry. Pages start
 * small and grow with the log, so that a key group with few entries takes little memory.
 */
public abstract class EntryLog {
    static final int PAGE_BITS = 14;
    static final int MAX_PAGE_BYTES = 1 << PAGE_BITS;

    private static final int MIN_PAGE_BYTES = 512;
    private static final int PAGE_OVERHEAD_BYTES = 72;

    /** Unused bytes at the end of each page, which let a key be read and written in whole longs. */
    protected static final int PADDING_BYTES = Long.BYTES;

    /** Stands for the last page of an empty log, and fills the unused elements of the ring. Never written. */
    private static final Page NO_PAGE = new Page(StateEntry.NO_BYTES, Long.MIN_VALUE, 0);

    /** Consecutive entries. */
    public static final class Page {
        public final byte[] array;

        /** The time of the first entry. */
        public final long baseTime;

        /** The total length of all earlier pages, released ones included. */
        final long precedingBytes;

        long lastTime;
        int length;
        int entryCount;

        Page(byte[] array, long baseTime, long precedingBytes) {
            this.array = array;
            this.baseTime = baseTime;
            this.precedingBytes = precedingBytes;
            lastTime = baseTime;
        }

        /** The offset after the last entry. */
        public int getLength() {
            return length;
        }
    }

    private final MemoryAccount memory;
    private Page[] ring = {NO_PAGE};
    private Page lastPage = NO_PAGE;
    private long firstPageNumber = 1;
    private long endPageNumber = 1;
    private long entryCount;
    private long totalPageBytes;

    protected EntryLog(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Returns a cursor that has not been positioned. */
    public abstract EntryCursor createCursor();

    /** No retained entry has a lower position. */
    public long getHeadPosition() {
        return firstPageNumber << PAGE_BITS;
    }

    /** Above the position of every entry, and at most that of the next one. */
    public long getTailPosition() {
        return entryCount == 0 ? getHeadPosition() : (endPageNumber - 1) << PAGE_BITS | lastPage.length;
    }

    /** The time of the last entry, or {@code Long.MIN_VALUE} if the log is empty. */
    public long getLastTime() {
        return lastPage.lastTime;
    }

    public long getEntryCount() {
        return entryCount;
    }

    /** The encoded size of the retained entries at or after {@code position}. */
    public long countBytesFrom(long position) {
        if (position >= getTailPosition() || entryCount == 0) {
            return 0;
        }
        long start = Math.max(position, getHeadPosition());
        long startBytes = getPage(start >>> PAGE_BITS).precedingBytes + getPageOffset(start);
        return lastPage.precedingBytes + lastPage.length - startBytes;
    }

    /**
     * Returns the last page, with space for {@code maxBytes}, which must fit the largest page. The caller encodes an entry and calls
     * {@link #commitEntry}.
     */
    protected final Page reserveEntry(long time, int maxBytes) {
        Page page = lastPage;
        if (time < page.lastTime) {
            throw new IllegalStateException("time=" + time + " is below the last entry's time=" + page.lastTime);
        }
        return page.length + maxBytes + PADDING_BYTES > page.array.length
                ? appendPage(time, maxBytes + PADDING_BYTES)
                : page;
    }

    /** Returns the position of the entry that ends at {@code endOffset} of the last page. */
    protected final long commitEntry(long time, int endOffset) {
        Page page = lastPage;
        long position = (endPageNumber - 1) << PAGE_BITS | page.length;
        page.length = endOffset;
        page.lastTime = time;
        page.entryCount++;
        entryCount++;
        return position;
    }

    /** Like {@link #commitEntry}, for {@code count} entries of which the last has {@code lastTime}. */
    protected final void commitEntries(int count, long lastTime, int endOffset) {
        lastPage.length = endOffset;
        lastPage.lastTime = lastTime;
        lastPage.entryCount += count;
        entryCount += count;
    }

    /** Whether {@link #releaseBefore} would free a page. */
    public boolean canReleaseBefore(long time) {
        return entryCount > 0 && getPage(firstPageNumber).lastTime < time;
    }

    /** Frees the pages whose entries are all below {@code time}. */
    public void releaseBefore(long time) {
        while (canReleaseBefore(time)) {
            freePage(firstPageNumber++);
        }
        if (entryCount == 0) {
            lastPage = NO_PAGE;
        }
    }

    /** Removes the entries at or after {@code time}. Every cursor must then be positioned again. */
    public void truncateFrom(long time) {
        while (entryCount > 0 && lastPage.baseTime >= time) {
            freePage(--endPageNumber);
            lastPage = entryCount == 0 ? NO_PAGE : getPage(endPageNumber - 1);
        }
        if (entryCount == 0 || lastPage.lastTime < time) {
            return;
        }
        EntryCursor cursor = createCursor();
        int keptCount = 0;
        for (cursor.seekPosition((endPageNumber - 1) << PAGE_BITS); cursor.getTime() < time; cursor.moveToNext()) {
            lastPage.lastTime = cursor.getTime();
            keptCount++;
        }
        entryCount -= lastPage.entryCount - keptCount;
        lastPage.entryCount = keptCount;
        lastPage.length = getPageOffset(cursor.getPosition());
    }

    /** The page of a retained entry. */
    protected final Page findPage(long position) {
        return getPage(position >>> PAGE_BITS);
    }

    /** The position after the page of {@code position}. */
    protected static long findPageEnd(long position) {
        return (position | (MAX_PAGE_BYTES - 1)) + 1;
    }

    protected static int getPageOffset(long position) {
        return (int) position & (MAX_PAGE_BYTES - 1);
    }

    Page getPage(long pageNumber) {
        return ring[(int) pageNumber & (ring.length - 1)];
    }

    /** The position of the first page with an entry at or after {@code time}, or else the tail position. */
    public long findPagePosition(long time) {
        long low = firstPageNumber;
        long high = endPageNumber;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (getPage(middle).lastTime < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return Math.min(low << PAGE_BITS, getTailPosition());
    }

    private Page appendPage(long baseTime, int minBytes) {
        if (endPageNumber - firstPageNumber == ring.length) {
            Page[] larger = new Page[2 * ring.length];
            for (long pageNumber = firstPageNumber; pageNumber < endPageNumber; pageNumber++) {
                larger[(int) pageNumber & (larger.length - 1)] = getPage(pageNumber);
            }
            ring = larger;
        }
        // A page of at most a sixteenth of the log bounds the unused space in the first and last pages.
        int pageBytes = (int) Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, totalPageBytes / 32));
        lastPage = new Page(
                memory.acquireBuffer(Math.max(pageBytes, minBytes)),
                baseTime,
                lastPage.precedingBytes + lastPage.length);
        ring[(int) endPageNumber++ & (ring.length - 1)] = lastPage;
        totalPageBytes += lastPage.array.length;
        memory.addBytes(PAGE_OVERHEAD_BYTES);
        return lastPage;
    }

    private void freePage(long pageNumber) {
        Page page = getPage(pageNumber);
        ring[(int) pageNumber & (ring.length - 1)] = NO_PAGE;
        entryCount -= page.entryCount;
        totalPageBytes -= page.array.length;
        memory.addBytes(-PAGE_OVERHEAD_BYTES);
        memory.recycleBuffer(page.array);
    }
}
