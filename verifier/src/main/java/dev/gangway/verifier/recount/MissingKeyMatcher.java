package dev.gangway.verifier.recount;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Pairs the canonical copies that lack window keys with their exception rows, in either order of arrival. Thread-safe. */
final class MissingKeyMatcher {
    /** Both maps are keyed by the input record's location, and hold only unmatched entries. */
    private final Map<Long, List<String>> expectedFields = new TreeMap<>();

    private final Map<Long, String> receivedDetails = new TreeMap<>();
    private final String topic;
    private final Violations violations;

    MissingKeyMatcher(String topic, Violations violations) {
        this.topic = topic;
        this.violations = violations;
    }

    synchronized void addExpectedRow(long location, List<String> fields) {
        String detail = receivedDetails.remove(location);
        if (detail == null) {
            expectedFields.put(location, fields);
        } else {
            checkDetail(location, fields, detail);
        }
    }

    synchronized void addReceivedRow(long location, String detail) {
        List<String> fields = expectedFields.remove(location);
        if (fields != null) {
            checkDetail(location, fields, detail);
        } else if (receivedDetails.put(location, detail) != null) {
            reportRecord(Violation.DUPLICATE_ROW, location, "has two missing_key rows");
        }
    }

    synchronized long getMissingCount() {
        return expectedFields.size();
    }

    /** Without {@code knowsAllStages}, an unmatched row may belong to another stage or share. */
    synchronized void reportUnmatchedRows(boolean knowsAllStages) {
        expectedFields.forEach(
                (location, fields) -> reportRecord(Violation.MISSING_EXCEPTION, location, "lacks " + fields));
        if (knowsAllStages) {
            receivedDetails
                    .keySet()
                    .forEach(location -> reportRecord(
                            Violation.WRONG_EXCEPTION,
                            location,
                            "has a missing_key row, but is complete, not canonical or already reported"));
        }
    }

    private void checkDetail(long location, List<String> fields, String detail) {
        if (!fields.stream().allMatch(detail::contains)) {
            reportRecord(
                    Violation.WRONG_EXCEPTION,
                    location,
                    "lacks " + fields + ", which its missing_key row does not name");
        }
    }

    private void reportRecord(Violation kind, long location, String problem) {
        violations.addViolation(kind, topic, () -> "input " + Locations.describeLocation(location) + " " + problem);
    }
}
