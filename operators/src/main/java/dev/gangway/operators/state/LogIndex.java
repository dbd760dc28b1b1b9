package dev.gangway.operators.state;

/**
 * A hash index whose slots hold the low 35 bits of a position in an {@link EntryLog}. Expiry only moves the head of the
 * log, which makes the slots that point below it dead.
 *
 * <p>A truncated position is unambiguous while it is less than 2^35 below the tail. The log spans at most 5/8 of that,
 * and a sweep removes the dead slots of the whole index each time the tail advances by 1/8.
 */
public abstract class LogIndex extends SegmentedHashTable {
    protected static final long MAX_LOG_SPAN = 1L << (PAYLOAD_BITS - 1);
    private static final long POSITION_MASK = (1L << PAYLOAD_BITS) - 1;

    private final EntryLog indexedLog;
    private long nextSweepPosition = 1L << Integer.SIZE;

    protected LogIndex(EntryLog indexedLog, MemoryAccount memory) {
        super(memory);
        this.indexedLog = indexedLog;
    }

    /** The result is at least the tail position if the slot is dead. */
    protected final long decodePosition(long slot) {
        long head = indexedLog.getHeadPosition();
        return head + ((slot - head) & POSITION_MASK);
    }

    /**
     * Call it regularly while the log grows. Hash values and positions are swept at the same rate, so one round takes 2^32
     * positions. Returns false if the log exceeds {@link #MAX_LOG_SPAN}.
     */
    protected final boolean sweepAheadOfTail() {
        while (nextSweepPosition <= indexedLog.getTailPosition()) {
            if (indexedLog.getTailPosition() - indexedLog.getHeadPosition() > MAX_LOG_SPAN) {
                return false;
            }
            nextSweepPosition += sweepNextSegment();
        }
        return true;
    }

    @Override
    protected final int collectLiveSlots(long[] segment, long[] liveSlots) {
        long head = indexedLog.getHeadPosition();
        long span = indexedLog.getTailPosition() - head;
        int liveCount = 0;
        for (int index = FIRST_SLOT_INDEX; index < segment.length; index++) {
            long slot = segment[index];
            liveSlots[liveCount] = slot;
            // The sign bits stand for slot != 0 and position < tail. A branch on them would be unpredictable.
            liveCount += (int) (((slot | -slot) & (((slot - head) & POSITION_MASK) - span)) >>> 63);
        }
        return liveCount;
    }
}
