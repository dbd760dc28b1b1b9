package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Refuses a forwarded change if its subject was changed through another node after the sender had last looked.
 *
 * <p>Every reply carries a change number. A log node takes one, then checks that its client still waits, and then sends
 * the change with that number. A client that gives up and continues elsewhere does so after that check, so its later
 * change has a higher number. The changes of one node arrive in order.
 */
final class ChangeFence {
    /** For changes that no log node has forwarded. Incarnations are positive. */
    static final long NO_NODE = 0;

    private static final int MAX_SUBJECT_COUNT = 1 << 16;

    /** {@code foreignNumber} is that of the last change through any other node. */
    private record LastChange(long number, long incarnation, long foreignNumber) {}

    private final Map<String, LastChange> changesBySubject = new LinkedHashMap<>();
    private long oldestNumber;
    private long changeNumber;
    private final LongSupplier numberClock;

    /** {@code firstNumber} is positive and random, so that no number of another term is valid. Numbers follow the microseconds of {@code clock}. */
    ChangeFence(long firstNumber, LeaderClock clock) {
        long startNs = clock.getNanoTime();
        numberClock = () -> firstNumber + TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime() - startNs);
        oldestNumber = firstNumber;
        changeNumber = firstNumber;
    }

    long getChangeNumber() {
        changeNumber = Math.max(changeNumber, numberClock.getAsLong());
        return changeNumber;
    }

    boolean isCurrent(String subject, long incarnation, long seenNumber) {
        return seenNumber <= changeNumber && seenNumber >= findForeignNumber(subject, incarnation);
    }

    void recordChange(String subject, long incarnation) {
        changeNumber = getChangeNumber() + 1;
        LastChange change = new LastChange(changeNumber, incarnation, findForeignNumber(subject, incarnation));
        changesBySubject.remove(subject);
        changesBySubject.put(subject, change);
        if (changesBySubject.size() > MAX_SUBJECT_COUNT) {
            Iterator<LastChange> oldestFirst = changesBySubject.values().iterator();
            oldestNumber = oldestFirst.next().number();
            oldestFirst.remove();
        }
    }

    private long findForeignNumber(String subject, long incarnation) {
        LastChange last = changesBySubject.get(subject);
        if (last == null) {
            return oldestNumber;
        }
        return last.incarnation() == incarnation ? last.foreignNumber() : last.number();
    }
}
