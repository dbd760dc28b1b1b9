package dev.gangway.operators.window;

import java.util.Map;
import java.util.TreeMap;

/** An upper bound of the lateness of the entries from any time on. An undo may leave it too high. */
final class LatenessBound {
    /** Rounding a lateness up to this many bits bounds the size of the map. */
    private static final int SIGNIFICANT_BITS = 3;

    private final TreeMap<Long, Long> lastTimesByLateness = new TreeMap<>();

    /** {@code latenessMs} is positive. */
    void addEntry(long time, long latenessMs) {
        long roundingMask = (Long.highestOneBit(latenessMs) - 1) >> (SIGNIFICANT_BITS - 1);
        lastTimesByLateness.merge(latenessMs | roundingMask, time, Math::max);
    }

    /** 0 if no entry from the effective time {@code fromTime} on is late. */
    long findMaxLatenessMs(long fromTime) {
        return lastTimesByLateness.descendingMap().entrySet().stream()
                .filter(entry -> entry.getValue() >= fromTime)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }
}
