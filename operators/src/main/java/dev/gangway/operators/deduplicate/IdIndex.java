package dev.gangway.operators.deduplicate;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import java.util.SplittableRandom;

/**
 * Keeps an {@link IdTable} of the right size for an {@link IdLog}. A resize moves one page at a time to a new table, in
 * hash order, so it neither pauses nor holds both tables in full. It also renews the base of the slots' positions.
 */
final class IdIndex {
    private static final long HASH_COUNT = 1L << Integer.SIZE;
    private static final long POSITION_COUNT = 1L << IdTable.POSITION_BITS;
    private static final long MAX_LOG_SPAN = POSITION_COUNT / 2;

    /** Ids per bucket of seven. Of the new ids, 6% find their bucket full at this load, and 10% at the maximum. */
    private static final double STEADY_LOAD = 3.9;

    private static final double MIN_STEADY_LOAD = 3.2;
    private static final double MAX_LOAD = 4.6;
    /** Until the first id expires, the log keeps growing. */
    private static final double GROWING_LOAD = 2.9;

    private static final int SPARE_BUCKET_COUNT = 2;

    /** A resize then lasts while the ids grow by a tenth, and allocates 200 bytes for each. */
    private static final int IDS_PER_MOVED_PAGE = 2048;

    /** Without new ids, a growing table moves a page in this many releases. */
    private static final int RELEASES_PER_MOVED_PAGE = 16;

    /** Below this size a table grows by a varying factor, so that key groups with equal rates later resize at different times. */
    private static final int MAX_STAGGERED_ID_COUNT = 16_384;

    private static final double MAX_STAGGERED_LOAD = 4.2;

    private final IdLog log;
    private final MemoryAccount memory;
    private final long initialHeadPosition;

    private IdTable table;
    /** Has the hashes from {@link #movedEndHash} on. It is {@link #table} unless a resize is under way. */
    private IdTable formerTable;

    private long movedEndHash = HASH_COUNT;
    private int movedPageCount;
    private long idsSinceMove;

    IdIndex(IdLog log, MemoryAccount memory) {
        this.log = log;
        this.memory = memory;
        initialHeadPosition = log.getHeadPosition();
        table = new IdTable(1, initialHeadPosition, memory);
        formerTable = table;
    }

    static long estimateBytes(double idCount) {
        return (long) (idCount / STEADY_LOAD * IdTable.BUCKET_BYTES);
    }

    /** Requires a call of {@link #prepareForIds} or {@link #startLoad} since the last {@link #clearSlots}. */
    IdTable selectTable(int hash) {
        return (hash & 0xFFFFFFFFL) < movedEndHash ? table : formerTable;
    }

    /** See {@link IdTable#addUnseenIds}. */
    int addUnseenIds(IdBatch batch, int startIndex) {
        return (batch.hashes[startIndex] & 0xFFFFFFFFL) < movedEndHash
                ? table.addUnseenIds(batch, startIndex, 0, movedEndHash, log)
                : formerTable.addUnseenIds(batch, startIndex, movedEndHash, HASH_COUNT, log);
    }

    /** Overlaps the cache misses of the following operations on the hashes of {@code batch}. */
    void prefetchBuckets(IdBatch batch) {
        table.prefetchBuckets(batch, 0, movedEndHash);
        if (movedEndHash < HASH_COUNT) {
            formerTable.prefetchBuckets(batch, movedEndHash, HASH_COUNT);
        }
    }

    /** Frees all pages. */
    void clearSlots() {
        formerTable.freePages();
        table.freePages();
        table = new IdTable(1, log.getHeadPosition(), memory);
        formerTable = table;
        movedEndHash = HASH_COUNT;
    }

    /** Replaces the content with about one slot for each entry of the log. */
    IdTable.Loader startLoad() {
        clearSlots();
        table = createTable(log.getEntryCount(), STEADY_LOAD);
        formerTable = table;
        table.allocatePages(HASH_COUNT);
        return table.new Loader();
    }

    /** Precedes the addition of {@code idCount} slots, which is at most {@link IdBatch#CAPACITY}. */
    void prepareForIds(int idCount) {
        long maxIdCount = log.getEntryCount() + idCount;
        long positionSpan = log.getTailPosition() - formerTable.getBasePosition();
        if (movedEndHash == HASH_COUNT) {
            table.allocatePages(HASH_COUNT);
            if (maxIdCount > MAX_LOAD * table.countBuckets() || positionSpan > POSITION_COUNT * 3 / 4) {
                startResize(maxIdCount);
            }
        }
        idsSinceMove += idCount;
        while (movedEndHash < HASH_COUNT
                && (idsSinceMove >= IDS_PER_MOVED_PAGE || positionSpan > POSITION_COUNT * 7 / 8)) {
            moveNextPage();
        }
    }

    /** Follows a release that leaves entries in the log, and frees some of the memory that the remaining entries do not need. */
    void followHead() {
        table.setHeadPosition(log.getHeadPosition());
        formerTable.setHeadPosition(log.getHeadPosition());
        if (movedEndHash < HASH_COUNT) {
            idsSinceMove += IDS_PER_MOVED_PAGE / RELEASES_PER_MOVED_PAGE;
            if (idsSinceMove >= IDS_PER_MOVED_PAGE || table.countBuckets() < formerTable.countBuckets()) {
                moveNextPage();
            }
        } else if (hasExpiredIds() && log.getEntryCount() + IdBatch.CAPACITY < MIN_STEADY_LOAD * table.countBuckets()) {
            startResize(log.getEntryCount());
        }
    }

    private boolean hasExpiredIds() {
        return log.getHeadPosition() > initialHeadPosition;
    }

    private void startResize(long idCount) {
        table = createTable(idCount, hasExpiredIds() ? STEADY_LOAD : chooseGrowingLoad(idCount));
        movedPageCount = 0;
        moveNextPage();
    }

    private double chooseGrowingLoad(long idCount) {
        return idCount >= MAX_STAGGERED_ID_COUNT
                ? GROWING_LOAD
                : new SplittableRandom(log.getTailPosition() ^ log.getLastTime() << Short.SIZE)
                        .nextDouble(GROWING_LOAD, MAX_STAGGERED_LOAD);
    }

    private IdTable createTable(long idCount, double load) {
        if (log.getTailPosition() - log.getHeadPosition() > MAX_LOG_SPAN) {
            throw new StateLimitException("one key group retains idCount=" + log.getEntryCount() + " in more than "
                    + MAX_LOG_SPAN + " bytes; shorten deduplicate.retention or raise max_parallelism");
        }
        return new IdTable((long) (idCount / load) + SPARE_BUCKET_COUNT, log.getHeadPosition(), memory);
    }

    private void moveNextPage() {
        idsSinceMove = 0;
        movedEndHash = formerTable.findFirstHash(movedPageCount + 1);
        table.allocatePages(movedEndHash);
        formerTable.movePage(movedPageCount++, table);
        if (movedEndHash == HASH_COUNT) {
            formerTable = table;
        }
    }
}
