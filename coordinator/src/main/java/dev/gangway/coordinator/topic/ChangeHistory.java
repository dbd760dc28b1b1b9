package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage.Origin;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The version, time and author of the last change of each subject, in this term. An author is a client connection or a
 * log node. Its own changes arrive in order, so only those of other authors conflict with its requests.
 */
final class ChangeHistory {
    private static final int MAX_SUBJECT_COUNT = 1 << 16;

    /** Precedes every version that a request can have. */
    private static final long NO_CHANGE_VERSION = 0;

    /** {@code first} is the first of the author's consecutive changes, or null if this one is. */
    private record LastChange(
            long version,
            long timeNs,
            long author,
            @Nullable LastChange first) {
        LastChange getFirst() {
            return first == null ? this : first;
        }
    }

    /** A request is conditional on an outdated version. */
    static final class ConflictException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        final Reply.Status status;
        final long version;
        final long ageNs;

        ConflictException(Reply.Status status, long version, long ageNs) {
            this.status = status;
            this.version = version;
            this.ageNs = ageNs;
        }
    }

    private final LeaderClock clock;
    private final Reply.Status conflictStatus;
    private final Map<Record, LastChange> changesBySubject = new LinkedHashMap<>();
    /** At least as new as the changes that were evicted, or made before this term. */
    private LastChange unknownChange;

    private long version;

    /**
     * @param firstVersion positive and random, so that no version of another term is valid
     * @param hasEarlierChanges whether an earlier term may have changed a subject
     */
    ChangeHistory(LeaderClock clock, long firstVersion, Reply.Status conflictStatus, boolean hasEarlierChanges) {
        this.clock = clock;
        this.conflictStatus = conflictStatus;
        version = firstVersion;
        unknownChange = new LastChange(hasEarlierChanges ? version : NO_CHANGE_VERSION, clock.getNanoTime(), -1, null);
    }

    long getVersion() {
        return version;
    }

    void recordChange(Record subject, long author) {
        LastChange previous = changesBySubject.remove(subject);
        LastChange first = previous != null && previous.author() == author ? previous.getFirst() : null;
        putChange(subject, new LastChange(++version, clock.getNanoTime(), author, first));
    }

    /** For a subject that begins to exist now, so that no earlier term has changed it. */
    void recordNewSubject(Record subject) {
        if (!changesBySubject.containsKey(subject)) {
            putChange(subject, new LastChange(NO_CHANGE_VERSION, clock.getNanoTime(), -1, null));
        }
    }

    private void putChange(Record subject, LastChange change) {
        changesBySubject.put(subject, change);
        if (changesBySubject.size() > MAX_SUBJECT_COUNT) {
            Iterator<LastChange> oldestFirst = changesBySubject.values().iterator();
            LastChange evicted = oldestFirst.next();
            if (evicted.version() != NO_CHANGE_VERSION) {
                unknownChange = new LastChange(evicted.version(), evicted.timeNs(), -1, null);
            }
            oldestFirst.remove();
        }
    }

    /**
     * Throws a {@link ConflictException} if another author has changed one of {@code subjects} after the version of
     * {@code origin}. It names the newest such change.
     *
     * @param strict whether a subject that is not in the history counts as changed at its start
     */
    void requireUnchanged(List<? extends Record> subjects, Origin origin, boolean strict) {
        LastChange newest = null;
        for (Record subject : subjects) {
            LastChange last = changesBySubject.getOrDefault(subject, strict ? unknownChange : null);
            if (last != null && last.version() != NO_CHANGE_VERSION && last.author() != origin.connectionId()) {
                LastChange change = origin.probed() ? last.getFirst() : last;
                newest = newest == null || change.version() > newest.version() ? change : newest;
            }
        }
        if (newest != null && (origin.version() < newest.version() || origin.version() > version)) {
            throw new ConflictException(conflictStatus, newest.version(), clock.getNanoTime() - newest.timeNs());
        }
    }
}
