package dev.gangway.operators.window;

/** Rounds times to multiples of a slide. It remembers the last result, since consecutive times are mostly close. */
final class Slide {
    private final long slideMs;
    private long lastStart;

    Slide(long slideMs) {
        this.slideMs = slideMs;
    }

    /** The largest multiple of the slide that is at most {@code time}. */
    long findStart(long time) {
        if (slideMs == 1) {
            return time;
        }
        if (time < lastStart || time - lastStart >= slideMs) {
            lastStart = time - Math.floorMod(time, slideMs);
        }
        return lastStart;
    }

    /** The first window end above {@code time}. */
    long findEnd(long time) {
        return findStart(time) + slideMs;
    }

    /** Whether every window of {@code sizeMs} that contains {@code eventTime} has ended at {@code effectiveTime}. */
    boolean isTooLate(long eventTime, long effectiveTime, long sizeMs) {
        return eventTime < findEnd(effectiveTime) - sizeMs;
    }
}
