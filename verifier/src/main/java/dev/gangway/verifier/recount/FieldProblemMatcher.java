package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Pairs the canonical copies whose fields a window stage cannot use with their exception rows of one reason,
 * in either order of arrival. Thread-safe. */
final class FieldProblemMatcher {
    /** All copies that could be canonical share the id and the effective time. */
    private record Entry(long idHash, long timeMs, List<String> texts) {
        long hashEvent() {
            return Hashes.hashPair(idHash, timeMs);
        }
    }

    /** Unmatched entries by the input record's location. */
    private static final class Entries {
        final Map<Long, Entry> byLocation = new TreeMap<>();

        /** Only those that an entry of another copy may match. */
        final Map<Long, Long> locationsByEvent = new HashMap<>();

        /** Returns false if the location already had an entry. */
        boolean addEntry(long location, Entry entry, boolean matchesOtherCopies) {
            if (matchesOtherCopies) {
                locationsByEvent.put(entry.hashEvent(), location);
            }
            return byLocation.put(location, entry) == null;
        }

        @Nullable
        Entry removeEntry(long location, long eventHash, boolean matchesOtherCopies) {
            long found = matchesOtherCopies && !byLocation.containsKey(location)
                    ? locationsByEvent.getOrDefault(eventHash, location)
                    : location;
            Entry entry = byLocation.remove(found);
            if (entry != null) {
                locationsByEvent.remove(entry.hashEvent(), found);
            }
            return entry;
        }
    }

    /** The texts of an expected entry are its fields, and a received one has its detail. */
    private final Entries expected = new Entries();

    private final Entries received = new Entries();
    private final String topic;
    private final String reason;
    private final Violations violations;

    FieldProblemMatcher(String topic, Reason reason, Violations violations) {
        this.reason = reason.getText();
        this.topic = topic;
        this.violations = violations;
    }

    /** If the record {@code isAmbiguous}, it may have been late, and then the row names another copy of its event. */
    synchronized void addExpectedRow(
            long location, long idHash, long timeMs, boolean isAmbiguous, List<String> fields) {
        Entry row = received.removeEntry(location, Hashes.hashPair(idHash, timeMs), isAmbiguous);
        if (row == null) {
            expected.addEntry(location, new Entry(idHash, timeMs, fields), isAmbiguous);
        } else {
            checkDetail(location, fields, row.texts.get(0));
        }
    }

    synchronized void addReceivedRow(long location, long idHash, long timeMs, String detail) {
        Entry copy = expected.removeEntry(location, Hashes.hashPair(idHash, timeMs), true);
        if (copy != null) {
            checkDetail(location, copy.texts, detail);
        } else if (!received.addEntry(location, new Entry(idHash, timeMs, List.of(detail)), true)) {
            reportRecord(Violation.DUPLICATE_ROW, location, "has two " + reason + " rows");
        }
    }

    /** Gives the received row of the input record at {@code location}, if there is one, the id that it has left out. */
    synchronized void restoreId(long location, long idHash) {
        Entry row = received.removeEntry(location, 0, false);
        if (row != null) {
            addReceivedRow(location, idHash, row.timeMs, row.texts.get(0));
        }
    }

    synchronized long getMissingCount() {
        return expected.byLocation.size();
    }

    /** Without {@code knowsAllStages}, an unmatched row may belong to another stage or share. */
    synchronized void reportUnmatchedRows(boolean knowsAllStages) {
        expected.byLocation.forEach((location, copy) ->
                reportRecord(Violation.MISSING_EXCEPTION, location, "has no " + reason + " row for " + copy.texts));
        if (knowsAllStages) {
            received.byLocation
                    .keySet()
                    .forEach(location -> reportRecord(
                            Violation.WRONG_EXCEPTION,
                            location,
                            "has a " + reason + " row, but is complete, not canonical or already reported"));
        }
    }

    private void checkDetail(long location, List<String> fields, String detail) {
        if (!fields.stream().allMatch(detail::contains)) {
            reportRecord(
                    Violation.WRONG_EXCEPTION,
                    location,
                    "lacks " + fields + ", which its " + reason + " row does not name");
        }
    }

    private void reportRecord(Violation kind, long location, String problem) {
        violations.addViolation(kind, topic, () -> "input " + Locations.describeLocation(location) + " " + problem);
    }
}
