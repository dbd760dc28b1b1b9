package dev.gangway.coordinator.topic;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When each subject was last changed, and by whom. A subject that is unknown, because it was evicted or changed before
 * this term, counts as changed at the oldest number.
 */
final class ChangeHistory<S, A> {
    private static final int MAX_SUBJECT_COUNT = 1 << 16;

    /** {@code foreignNumber} is that of the last change by any other author. */
    private record LastChange<A>(long number, A author, long foreignNumber) {}

    private final Map<S, LastChange<A>> changesBySubject = new LinkedHashMap<>();
    private long oldestNumber;

    ChangeHistory(long firstNumber) {
        oldestNumber = firstNumber;
    }

    /** {@code number} never decreases. */
    void recordChange(S subject, A author, long number) {
        LastChange<A> change = new LastChange<>(number, author, findForeignNumber(subject, author));
        changesBySubject.remove(subject);
        changesBySubject.put(subject, change);
        if (changesBySubject.size() > MAX_SUBJECT_COUNT) {
            Iterator<LastChange<A>> oldestFirst = changesBySubject.values().iterator();
            oldestNumber = oldestFirst.next().number();
            oldestFirst.remove();
        }
    }

    /** At least the number of the last change of {@code subject} that is not by {@code author}. */
    long findForeignNumber(S subject, A author) {
        LastChange<A> last = changesBySubject.get(subject);
        if (last == null) {
            return oldestNumber;
        }
        return last.author().equals(author) ? last.foreignNumber() : last.number();
    }
}
