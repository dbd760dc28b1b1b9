package dev.gangway.operators.state;

/**
 * A position in an {@link EntryLog}; a subclass decodes the entry there. At the end of the log the time is {@link
 * #END_TIME}, so a loop up to a time needs no second condition.
 */
public abstract class EntryCursor {
    /** Above every effective time; adding a valid duration does not overflow. */
    public static final long END_TIME = 1L << 62;

    /** The array, base time and length of the current page. */
    protected byte[] array = StateEntry.NO_BYTES;

    protected long baseTime;
    protected int pageLength;

    /** The time of the current entry, and the offset after it. */
    protected long time = END_TIME;

    protected int endOffset;

    private final EntryLog log;
    private long position;

    /** The cursor has no entry until it is positioned. */
    protected EntryCursor(EntryLog log) {
        this.log = log;
    }

    /** Decodes the entry at {@code offset} of {@link #array}, and sets {@link #time} and {@link #endOffset}. */
    protected abstract void decodeEntry(int offset);

    public final long getTime() {
        return time;
    }

    public final long getPosition() {
        return position;
    }

    /**
     * Moves to the first entry at or after {@code target}, which is an entry's position or an earlier tail position.
     */
    public final void seekPosition(long target) {
        position = Math.max(target, log.getHeadPosition());
        if (position >= log.getTailPosition()) {
            array = StateEntry.NO_BYTES;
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
        decodeEntry(EntryLog.getPageOffset(position));
    }

    /** Moves to the first entry at or after {@code targetTime}. */
    public final void seekTime(long targetTime) {
        seekPosition(log.findPagePosition(targetTime));
        while (time < targetTime) {
            moveToNext();
        }
    }

    /** Requires an entry. */
    public final void moveToNext() {
        int offset = endOffset;
        position = (position & -EntryLog.MAX_PAGE_BYTES) | offset;
        if (offset < pageLength) {
            decodeEntry(offset);
        } else {
            seekPosition(position);
        }
    }

    /** Moves a cursor that reached the end of the log to the first entry that was appended since. */
    public final void resumeAtEnd() {
        if (time == END_TIME) {
            seekPosition(position);
        }
    }
}
