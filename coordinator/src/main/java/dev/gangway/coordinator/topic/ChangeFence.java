package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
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

    private final ChangeHistory<String, Long> history;
    private long changeNumber;
    private final LongSupplier numberClock;

    /** {@code firstNumber} is positive and random, so that no number of another term is valid. Numbers follow the microseconds of {@code clock}. */
    ChangeFence(long firstNumber, LeaderClock clock) {
        long startNs = clock.getNanoTime();
        numberClock = () -> firstNumber + TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime() - startNs);
        history = new ChangeHistory<>(firstNumber);
        changeNumber = firstNumber;
    }

    long getChangeNumber() {
        changeNumber = Math.max(changeNumber, numberClock.getAsLong());
        return changeNumber;
    }

    boolean isCurrent(String subject, long incarnation, long seenNumber) {
        return seenNumber <= changeNumber && seenNumber >= history.findForeignNumber(subject, incarnation);
    }

    void recordChange(String subject, long incarnation) {
        changeNumber = getChangeNumber() + 1;
        history.recordChange(subject, incarnation, changeNumber);
    }
}
