package dev.gangway.operators.state;

/**
 * A position in an {@link EntryLog}, and the entry there. At least 7 readable bytes follow the entry's key. At the end
 * of the log the time is {@link #END_TIME}, so a loop up to a time needs no second condition.
 */
public final class EntryCursor extends StateEntry {
    /** Above every effective time; adding a valid duration does not overflow. */
    public static final long END_TIME = 1L << 62;

    private final EntryLog log;
    private long position;
    private long baseTime;
    private int pageLength;

    /** Starts at the head of the log. */
    public EntryCursor(EntryLog log) {
        this.log = log;
        seekPosition(log.getHeadPosition());
    }

    public long getPosition() {
        return position;
    }

    /** Moves to the first entry at or after {@code target}, which is an entry's position or an earlier tail position. */
    public void seekPosition(long target) {
        position = Math.max(target, log.getHeadPosition());
        if (position >= log.getTailPosition()) {
            array = NO_BYTES;
            time = END_TIME;
            return;
        }
        long pageNumber = position >>> EntryLog.PAGE_BITS;
        EntryLog.Page page = log.getPage(pageNumber);
        if (EntryLog.getPageOffset(position) == page.length) {
            position = (pageNumber + 1) << EntryLog.PAGE_BITS;
            page = log.getPage(pageNumber + 1);
        }
        array = page.array;
        baseTime = page.baseTime;
        pageLength = page.length;
        decodeEntry(EntryLog.getPageOffset(position), baseTime);
    }

    /** Moves to the first entry at or after {@code targetTime}. */
    public void seekTime(long targetTime) {
        seekPosition(log.findPagePosition(targetTime));
        while (time < targetTime) {
            moveToNext();
        }
    }

    /** Requires an entry. */
    public void moveToNext() {
        int offset = getEndOffset();
        position = (position & -EntryLog.MAX_PAGE_BYTES) | offset;
        if (offset < pageLength) {
            decodeEntry(offset, baseTime);
        } else {
            seekPosition(position);
        }
    }

    /** Moves a cursor that reached the end of the log to the first entry that was appended since. */
    public void resumeAtEnd() {
        if (time == END_TIME) {
            seekPosition(position);
        }
    }
}
