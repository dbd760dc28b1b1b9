package dev.gangway.operators.window;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/**
 * The totals that some keys have at one window end, less those of the entries that a reader has seen. So they stand for the
 * entries that it has skipped. Requires {@link WindowKeyGroup#canCopyTotals}.
 */
public final class BaseTotals {
    final WindowTotals totals;

    private final WindowSizes sizes;
    private final long slideMs;
    private final long windowEnd;

    BaseTotals(JobSpec.Window window, RowLayout layout, long windowEnd, MemoryAccount memory) {
        sizes = new WindowSizes(window);
        totals = new WindowTotals(window, layout, sizes, memory);
        slideMs = window.slideMs();
        this.windowEnd = windowEnd;
    }

    /** Whether each size counts an entry at all window ends from {@code firstWindowEnd} on or at none, and it causes no row there. */
    public boolean isInner(long time, long increment, long firstWindowEnd) {
        long eventTime = findEventTime(time, increment);
        return time < firstWindowEnd - slideMs
                && sizes.findMask(eventTime, firstWindowEnd) == sizes.findMask(eventTime, windowEnd);
    }

    private static long findEventTime(long time, long increment) {
        return Increments.isLate(increment) ? time - Increments.getLatenessMs(increment) : time;
    }

    /** Subtracts an entry of one of the keys. {@code tuple} starts with its key, or its tuple without included fields. */
    public void removeEntry(long time, long increment, byte[] tuple) {
        boolean isLate = Increments.isLate(increment);
        int sizeMask = sizes.findMask(findEventTime(time, increment), windowEnd);
        if (time < windowEnd && sizeMask != 0) {
            long word = KeyWords.computeWord(tuple, TupleLayout.findKeyOffset(tuple, 0), totals.inlinesKeys());
            totals.removeEntry(word, tuple, 0, sizeMask, isLate ? 1 : Increments.getOnTimeCount(increment), 1, false);
        }
    }
}
